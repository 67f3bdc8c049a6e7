//! The client's flows: registration, login, change, reset, deletion and revocation check.
//!
//! Each module imports only from its own layer and those before it, and without a cycle:
//!
//! 1. Values and traits: `input_error`, `input`, `error`, `storage`, `carriers`, `platform`,
//!    `account_key`.
//! 2. State: `delivery`, `documents`, `attempts`, `channels`, `quorum_cache`, `shared`, `client`,
//!    `items`, `device`.
//! 3. Requests: `operation`, `driver`, `exchange`, `quorum`, `quorum_check`, `cluster_update`.
//! 4. Protocols: `login`, `code_backup`, `key_transfer`, `write`, `refresh`.
//! 5. The public operations: `recovery`, `flows`, `key_flows`.

mod account_key;
mod attempts;
mod carriers;
mod channel_pool;
mod channels;
mod client;
mod cluster_update;
mod code_backup;
mod credential;
#[doc(hidden)]
pub mod delivery;
mod device;
mod device_keys;
mod documents;
mod driver;
mod error;
mod error_code;
mod exchange;
mod export_key;
mod flows;
mod future;
mod inheritance;
mod input;
mod input_error;
mod items;
mod key_flows;
mod key_log;
mod key_transfer;
mod login;
mod migration_key;
mod operation;
mod options;
mod platform;
mod policy;
mod quorum;
#[cfg(not(target_arch = "wasm32"))]
mod quorum_cache;
#[cfg(not(target_arch = "wasm32"))]
mod quorum_check;
mod raw;
mod recovery;
mod recovery_code;
mod refresh;
mod session;
mod session_login;
mod shared;
mod storage;
mod ticket;
mod ticket_revocation;
mod timed_storage;
mod unicode;
mod write;

pub use account_key::{AccountKey, AccountKeyStatus};
pub use carriers::{Carrier, CarrierError, Carriers};
pub use client::{Client, ClientConfig};
pub use credential::{Registration, build_credential, build_registration};
pub use device::DeviceState;
pub use device_keys::DeviceKeys;
pub use error::ClientError;
pub use error_code::{ErrorCode, ErrorSubcode};
pub use future::{PlatformFuture, ThreadSafe};
pub use input::{Password, Username};
pub use input_error::{InputError, MAX_PASSWORD_BYTES, MAX_USERNAME_BYTES, StorageError};
pub use migration_key::{DeletionKey, MigrationKey, RowKey};
pub use options::{LoginOptions, RegisterOptions, WriteOptions};
pub use platform::{Platform, PlatformRng};
pub use policy::{PasswordCheck, PasswordPolicy};
pub use raw::RequestError;
pub use recovery_code::RecoveryCode;
pub use session::{Session, SessionRequest};
pub use storage::Storage;
pub use ticket::{Ticket, TicketSource};
pub use write::WriteReceipt;
