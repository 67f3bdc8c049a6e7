//! Registration grants.

use std::ops::Deref;
use std::time::SystemTime;

use rand::CryptoRng;
use splitpass_protocol::{ClusterId, Timestamp};

use crate::{Action, InputError, SigningKey, Ticket, Username};

/// A `register` [`Ticket`], which a registrar can issue with the cluster's identifier alone.
#[derive(Clone, Debug)]
pub struct Grant(Ticket);

impl Grant {
    /// Signs a grant for `username` that is valid once, from now until `expiry`. `cluster.json` must
    /// list `registrar_key`.
    pub fn issue(
        cluster_id: &ClusterId,
        username: &Username,
        registrar_key: &SigningKey,
        expiry: Timestamp,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Self {
        let validity = SystemTime::now().into()..expiry;
        Self(Ticket::sign(cluster_id, username, Action::Register, registrar_key, validity, rng))
    }

    /// As [`Ticket::parse`].
    pub fn parse(text: &str) -> Result<Self, InputError> {
        Ticket::parse(text).map(Self)
    }
}

impl Deref for Grant {
    type Target = Ticket;

    fn deref(&self) -> &Ticket {
        &self.0
    }
}
