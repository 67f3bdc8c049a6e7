//! Second factors: passkeys, TOTP and backup codes.
//!
//! An account with factors has no session, and so no code or token, before one of them is shown.
//! Its password gives only a [`PendingLogin`], whichever flow has set or used it. Its first factor
//! ends every other session. Each function that changes factors needs the account's lock.

mod backup_codes;
mod ceremonies;
mod changes;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod import;
mod passkeys;
mod pending_logins;
mod proofs;
mod store;
#[cfg(test)]
mod tests;
mod totp;

pub use self::changes::{
    Enrollment, add_factor, create_factors_page, remove_factor, remove_factors,
    replace_backup_codes, start_enrollment,
};
pub use self::import::{convert_factors, insert_imported_factors};
pub use self::pending_logins::{PendingLogin, load_prompt};
pub use self::proofs::{Proof, create_passkey_challenge, verify_proof};
pub use self::store::{Factor, list_factors};
