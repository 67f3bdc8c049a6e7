//! Mutual exclusion of the replacements of two operators, each of which needs the other's shares.
//!
//! Before it counts the shares for the last time, the command that applies a replacement reserves it
//! at one node of each other operator. Two such commands ask three of the same nodes.
//!
//! An operator's reservation does not hold up its own replacement, or it could veto that. Two
//! replacements can therefore overlap, but not three, so three operators keep their shares.

use std::time::Duration;

use splitpass_crypto::PublicSigningKey;
use splitpass_protocol::OperatorIndex;
use splitpass_protocol::cluster::{Cluster, NodeAddress};

use super::{PeerRequest, PeerResponse};
use crate::peer::build_variant_error;
use crate::{Node, PeerError};

/// Exceeds the time that a command takes to publish a replacement.
pub const RESERVATION_LIFETIME: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub(super) struct Reservation {
    operator: OperatorIndex,
    /// The reservation ends when `cluster.json` names another.
    signing_key: PublicSigningKey,
    /// On the monotonic clock.
    expiry: Duration,
}

impl Node {
    /// Reserves the replacement of `replaced` for a command of `requester`, whose `cluster.json` has
    /// `revision`. Returns false if another operator's is reserved, or may have been applied since.
    pub fn reserve_replacement(
        &self,
        requester: OperatorIndex,
        replaced: OperatorIndex,
        revision: u64,
    ) -> bool {
        let mut reservations = self.shares.reservations.lock();
        let (cluster, now) = (self.get_cluster(), self.environment.get_monotonic_time());
        let mut others = replaced.iter_peers().filter_map(|it| reservations[it.to_offset()]);
        let is_conflict = others.any(|other| {
            let is_applied = other.signing_key != get_signing_key(&cluster, other.operator);
            other.operator != replaced
                && now < other.expiry
                && (!is_applied || revision < cluster.get_revision())
        });
        if !is_conflict {
            let (signing_key, expiry) =
                (get_signing_key(&cluster, replaced), now + RESERVATION_LIFETIME);
            reservations[requester.to_offset()] =
                Some(Reservation { operator: replaced, signing_key, expiry });
        }
        !is_conflict
    }

    /// Returns the result of [`Self::reserve_replacement`] at the node at `address`.
    pub async fn request_reservation(
        &self,
        (operator, address): (OperatorIndex, &NodeAddress),
        (replaced, revision): (OperatorIndex, u64),
        timeout: Duration,
    ) -> Result<bool, PeerError> {
        let request =
            crate::PeerRequest::Shares(PeerRequest::ReserveReplacement { replaced, revision });
        match self.call_node(operator, address, &request, timeout).await? {
            PeerResponse::Reservation { is_granted } => Ok(is_granted),
            _ => Err(build_variant_error()),
        }
    }
}

fn get_signing_key(cluster: &Cluster, operator: OperatorIndex) -> PublicSigningKey {
    cluster.get_operator(operator).get_current_keys().signing_key
}
