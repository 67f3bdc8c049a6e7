//! Whether a write has used or voided a ticket. `docs/internals/tickets.md` gives the rules.

use std::time::Duration;

use splitpass_protocol::Timestamp;
use splitpass_protocol::account::WriteKind;
use splitpass_protocol::message::{AUTHORIZATION_LIFETIME, MAX_AUTHORIZATION_LIFETIME, Refusal};
use splitpass_protocol::ticket::{Action, TicketClaims, TicketError};

use super::revocations::is_revoked;
use super::{WriteTerms, is_future_dated};
use crate::Node;
use crate::records::storage::RecordRow;
use crate::records::{History, LoginRecord};

/// How far a write's time can be ahead of its signers' time.
const MAX_WRITE_LEAD: Duration = MAX_AUTHORIZATION_LIFETIME.saturating_sub(AUTHORIZATION_LIFETIME);

impl WriteTerms {
    /// Fails if a refresh has used the ticket, or another write or a revocation is at or after its issue time.
    pub(crate) fn check_unused(
        &self,
        node: &Node,
        claims: &TicketClaims,
        record: &LoginRecord,
    ) -> Result<(), Refusal> {
        if is_revoked(node, &self.account, claims)? {
            return Err(TicketError::Superseded.into());
        }
        let TicketClaims { action, issued_at, .. } = *claims;
        let Some(history) = record.history.filter(|it| issued_at <= it.write_time) else {
            return Ok(());
        };
        let serving_start = node.lock_account(&self.account).get_serving_start();
        let row = (RecordRow::read(node, &self.account)?)
            .filter(|row| row.get_version().version == record.version)
            .ok_or(TicketError::Superseded)?;
        let is_unused = if is_future_dated(node, history.write_time) {
            // If the node's time has shown `issued_at` before, the present time may be the wrong one.
            let skip_end = node.find_skip_end(issued_at).ok_or(TicketError::Superseded)?;
            self.is_certainly_unused(node, claims, history, &row)
                && issued_at > estimate_write_time(node, &row, serving_start, skip_end)?
        } else {
            // A further refresh would not raise `write_time`, so no lineage would record its ticket.
            self.intent.kind != WriteKind::Refresh
                && row
                    .lineage
                    .is_some_and(|it| it.permits_ticket(issued_at, action == Action::Change))
        };
        is_unused.then_some(()).ok_or(TicketError::Superseded.into())
    }

    /// Returns whether no write that could have used the ticket is dated within its validity. If the
    /// issuer's clock was fast too, a used ticket is later than the true time of its write.
    fn is_certainly_unused(
        &self,
        node: &Node,
        claims: &TicketClaims,
        history: History,
        row: &RecordRow,
    ) -> bool {
        let TicketClaims { action, issued_at, expiry, .. } = *claims;
        let times = issued_at..=expiry + node.get_cluster().get_settings().get_context_lifetime();
        self.intent.kind.is_by_provider()
            && issued_at > History::get_provider_writes(Some(history)).time
            || row.lineage.as_ref().is_some_and(|lineage| lineage.excludes_write(action, times))
    }
}

/// Returns an upper bound on the true time of the last write in `row`, whose `write_time` is in the
/// future. `serving_start` is the monotonic time since which the node serves the account. The fast
/// clocks began at `skip_end`.
fn estimate_write_time(
    node: &Node,
    row: &RecordRow,
    serving_start: Duration,
    skip_end: Timestamp,
) -> Result<Timestamp, Refusal> {
    // If the present time is the wrong one, the estimate is too early and revives used tickets.
    if !node.is_time_unanimous() {
        return Err(Refusal::NotReady(
            "the account's last write is dated in the future, and not all five operators' clocks \
             confirm the present time"
                .to_owned(),
        ));
    }
    let age = match &row.lineage {
        Some(lineage) => lineage.compute_age(node),
        None => node.environment.get_monotonic_time().saturating_sub(serving_start),
    };
    let ballot_time = (row.get_version().decided_at)
        .map(|(_, ballot)| ballot.time)
        .filter(|time| *time + node.get_cluster().get_settings().get_context_lifetime() < skip_end);
    Ok((node.get_time() - age).max(ballot_time.unwrap_or_default()) + MAX_WRITE_LEAD)
}
