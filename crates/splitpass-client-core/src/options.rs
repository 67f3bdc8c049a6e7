//! The optional arguments of the client's operations.

use super::{DeviceState, RecoveryCode, Ticket};

/// The options of [`super::Client::register`].
#[derive(Debug, Default)]
pub struct RegisterOptions<'a> {
    /// A `register` ticket, which is required unless sign-up is open.
    pub ticket: Option<&'a Ticket>,
    /// Receives the account's device key. Default: the client's storage does.
    pub device: Option<&'a mut DeviceState>,
}

/// The options of [`super::Client::login`].
#[derive(Debug, Default)]
pub struct LoginOptions<'a> {
    /// The account's state on this device. Default: the one in the client's storage.
    pub device: Option<&'a mut DeviceState>,
    /// An `admit` ticket for a throttled account, or a `change` ticket for the login's refresh.
    pub ticket: Option<&'a Ticket>,
    /// Admits a device without a device key while other people's guesses throttle the account.
    pub recovery_code: Option<&'a RecoveryCode>,
}

/// The options of every write other than a registration.
#[derive(Debug, Default)]
pub struct WriteOptions<'a> {
    /// The account's state on this device. Default: the one in the client's storage.
    pub device: Option<&'a mut DeviceState>,
    /// The ticket that the write needs. A write by password also takes an `admit` ticket.
    pub ticket: Option<&'a Ticket>,
}
