//! Second factors.

mod assurance;

pub use self::assurance::Assurance;
