//! The optional arguments of the client's operations.

use super::{DeviceState, Ticket};

/// The options of [`super::Client::register`].
#[derive(Debug, Default)]
pub struct RegisterOptions<'a> {
    /// A `register` ticket, which is required unless sign-up is open.
    pub ticket: Option<&'a Ticket>,
    /// Receives the account's device key.
    pub device: Option<&'a mut DeviceState>,
}

/// The options of [`super::Client::login`].
#[derive(Debug, Default)]
pub struct LoginOptions<'a> {
    /// The account's state on this device. With its device key, a botnet cannot lock the owner out.
    pub device: Option<&'a mut DeviceState>,
    /// An `admit` ticket for a throttled account, or a `change` ticket for the login's refresh.
    pub ticket: Option<&'a Ticket>,
}

/// The options of every write other than a registration.
#[derive(Debug, Default)]
pub struct WriteOptions<'a> {
    /// The account's state on this device. The write replaces its device key.
    pub device: Option<&'a mut DeviceState>,
    /// The ticket that the write needs. A write by password also takes an `admit` ticket.
    pub ticket: Option<&'a Ticket>,
}
