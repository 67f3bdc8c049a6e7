//! The Splitpass client for native programs, on Tokio and rustls.
//!
//! ```no_run
//! use splitpass_client::{ClientConfig, Cluster, SessionRequest, create_client};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let cluster = Cluster::from_json(&std::fs::read_to_string("cluster.json")?)?;
//! let client = create_client(cluster.into(), ClientConfig::default());
//! client.register("alice", "tulip anchor nine", Default::default()).await?;
//! let session = client.login("alice", "tulip anchor nine", &SessionRequest::default(), Default::default()).await?;
//! let (token, proof) = (session.encode_token(), session.compute_proof());
//! # Ok(())
//! # }
//! ```
//!
//! The flows belong to `splitpass_client_core` and run on any [`Platform`]. This crate adds
//! [`NativePlatform`].

mod carriers;
mod connector;
mod datagrams;
mod file_storage;
mod https;
mod pacer;
mod platform;
mod sockets;
mod state_directory;

use std::sync::Arc;

pub use connector::count_connection_attempts;
pub use file_storage::FileStorage;
pub use platform::{ConnectionMode, NativeOptions, NativePlatform};
pub use splitpass_client_core::{
    AccountKey, AccountKeyStatus, Carrier, CarrierError, Carriers, Client, ClientConfig,
    ClientError, DeviceKeys, DeviceState, ErrorCode, ErrorSubcode, InputError, LoginOptions,
    MAX_PASSWORD_BYTES, MAX_USERNAME_BYTES, Password, PasswordCheck, PasswordPolicy, Platform,
    PlatformFuture, RecoveryCode, RegisterOptions, RequestError, Session, SessionRequest, Storage,
    StorageError, ThreadSafe, Ticket, TicketSource, Username, WriteOptions, WriteReceipt,
};
pub use splitpass_crypto::{
    AccountKeyId, Argon2Profile, CryptoError, Digest, Element, OprfOutput, SigningKey,
    StretchedOutput, SymmetricKey, Zeroizing,
};
pub use splitpass_protocol::cluster::{Cluster, ClusterError, NodeAddress};
pub use splitpass_protocol::encoding::DecodeError;
pub use splitpass_protocol::session::{Challenge, Token};
pub use splitpass_protocol::statement::{Certified, SessionClaims};
pub use splitpass_protocol::ticket::{Action, TicketError};
pub use splitpass_protocol::{AccountId, ClusterId, Nonce, OperatorIndex, Timestamp};
pub use state_directory::StateDirectory;

/// Returns a client with the default [`NativeOptions`]. Its operations need a Tokio runtime.
pub fn create_client(cluster: Arc<Cluster>, config: ClientConfig) -> Client {
    Client::new(cluster, Arc::new(NativePlatform::new(NativeOptions::default())), config)
}
