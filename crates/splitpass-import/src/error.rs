//! The errors of a whole call, and of one input row.

use splitpass_client::ClientError;
use splitpass_rows::FormatError;

use crate::MAX_LEGACY_PASSWORD_BYTES;

/// Why a call failed. No variant contains a secret.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The cluster's verdict, as for a login or a deletion.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The table cannot be read or written.
    #[error("cannot use the table: {0}")]
    Table(String),
    /// A move is recorded, but a file of the table still has the salt. Repeat the call.
    #[error("cannot use the table: another connection delays the erasure of a salt")]
    ErasureDelayed,
    /// The import's input cannot be read, or is in no known format.
    #[error("cannot read the input: {0}")]
    Input(String),
    /// The password is too long.
    #[error("the password has more than {MAX_LEGACY_PASSWORD_BYTES} bytes")]
    PasswordTooLong,
    /// The hash function failed, for example because its memory is not available.
    #[error("cannot compute the legacy hash: {0}")]
    Hash(String),
}

/// Why a row was not imported. No variant quotes a field, because any field may be a hash.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message describes its variant")]
pub enum RowError {
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("`hash` is not a bcrypt ($2a$, $2b$, $2y$), Argon2, PBKDF2 or ASP.NET Identity hash")]
    UnknownAlgorithm,
    #[error("`hash` names no algorithm; if it is from Firebase, pass --firebase-hash-config")]
    MissingFirebaseConfig,
    #[error(
        "`hash` has a digest of {0} bytes and is probably truncated; if the old system made digests \
         of that length, pass --digest-length {0}"
    )]
    DigestLength(usize),
    #[error("`hash` has an Argon2 digest that is truncated after {0} bytes")]
    TruncatedDigest(usize),
    #[error("`hash` has a truncated or malformed {0}")]
    MalformedHash(&'static str),
    #[error("`hash` has {name} {value}; it must be from {minimum} to {maximum}")]
    OutOfRange { name: &'static str, value: u64, minimum: u64, maximum: u64 },
    #[error("`id` was already imported with another hash, which stays in effect")]
    DifferentHash,
    #[error("an earlier row with this `id` was rejected, and may be another user's")]
    RepeatedId,
    #[error("`id` was already imported, and its guess limit prevents a comparison of the hashes")]
    Throttled,
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        Self::Table(error.to_string())
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Input(error.to_string())
    }
}
