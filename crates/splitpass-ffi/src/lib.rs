//! The client and the verifier, as UniFFI exports them to Python, Kotlin, Java and Swift.
//!
//! Every call blocks its thread, and any number of threads may share an object. Challenges and
//! logins are the JSON texts that the npm package and the command line exchange.
//! `docs/guide/bindings.md` has examples.

mod account_key;
mod client;
mod error;
mod executor;
mod runtime;
mod ticket;
mod verifier;

pub use account_key::{AccountKey, AccountKeyLogin, AccountKeyStatus};
pub use client::{Client, ClientOptions, Session, WriteResult};
pub use error::SplitpassError;
pub use ticket::{TicketIssuer, TicketSource};
pub use verifier::{ExpiringStore, VerifiedSession, Verifier, VerifierOptions};

uniffi::setup_scaffolding!("splitpass");
