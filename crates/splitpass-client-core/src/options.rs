//! The optional arguments of the client's operations.

use super::{DeviceState, Grant};

/// The options of [`super::Client::register`].
#[derive(Debug, Default)]
pub struct RegisterOptions<'a> {
    /// A registrar's permission, which is required unless sign-up is open.
    pub grant: Option<&'a Grant>,
    /// Receives the account's device key.
    pub device: Option<&'a mut DeviceState>,
}

/// The options of [`super::Client::login`].
#[derive(Debug, Default)]
pub struct LoginOptions<'a> {
    /// The account's state on this device. With its device key, a botnet cannot lock the owner out.
    pub device: Option<&'a mut DeviceState>,
}

/// The options of a password change, a reset or a deletion.
#[derive(Debug, Default)]
pub struct WriteOptions<'a> {
    /// The account's state on this device. The write replaces its device key.
    pub device: Option<&'a mut DeviceState>,
}
