//! Revocations, by which a registrar voids its tickets for an account without a write.
//!
//! A revocation is a `reset` ticket whose holder has signed it for that purpose. It voids what a reset
//! with that ticket would void, so it needs no further permission. Any node can verify a copy.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::AccountId;
use splitpass_protocol::context::build_revocation_input;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::message::{Refusal, Response};
use splitpass_protocol::store::{StoreError, Table, WriteBatch};
use splitpass_protocol::ticket::{Action, TicketClaims, TicketProof};

use super::{is_future_dated, is_ticket_signed, verify_ticket};
use crate::Node;

const ROW_PREFIX: &[u8] = b"tickets/revoked/";

/// An account's revocations: a value in [`Table::Metadata`], and what a takeover copies.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Revocations {
    /// The account.
    pub account: AccountId,
    /// The latest of each registrar.
    pub proofs: Vec<TicketProof>,
}

/// Serves [`splitpass_protocol::message::Request::RevokeTickets`].
pub(crate) async fn revoke_tickets(
    node: &Node,
    account: AccountId,
    proof: TicketProof,
) -> Result<Response, Refusal> {
    let input = build_revocation_input(node.get_cluster().get_id(), &account);
    verify_ticket(node, &proof, Action::Reset, &account, &input)?;
    let epochs = {
        let guard = node.lock_account(&account);
        let epochs = guard.check_serving()?;
        store_revocation(node, account, proof)?;
        epochs
    };
    node.store.flush().await?;
    Ok(Response::RevokeTickets { epochs })
}

/// Returns whether the registrar in `claims` has revoked that ticket for `account`.
pub(super) fn is_revoked(
    node: &Node,
    account: &AccountId,
    claims: &TicketClaims,
) -> Result<bool, StoreError> {
    let row: Option<Revocations> = node.store.read(Table::Metadata, &build_row_key(account))?;
    Ok(row.is_some_and(|row| row.covers_ticket(claims)))
}

/// Returns the revocations of the first `limit` of `accounts` that have any.
pub(crate) fn export_revocations(
    node: &Node,
    accounts: RangeInclusive<AccountId>,
    limit: usize,
) -> Result<Vec<Revocations>, StoreError> {
    let [first_key, last_key] = [accounts.start(), accounts.end()].map(build_row_key);
    let rows = node.store.scan(Table::Metadata, &first_key, &last_key, limit)?;
    rows.iter().map(|(_, value)| Ok(decode(value)?)).collect()
}

/// Stores another node's revocations, as far as they are signed by a listed registrar with `reset`.
pub(crate) fn import_revocations(node: &Node, page: Vec<Revocations>) -> Result<(), Refusal> {
    let cluster = node.get_cluster();
    for Revocations { account, mut proofs } in page {
        let input = build_revocation_input(cluster.get_id(), &account);
        // One proof for each listed registrar bounds the work for a malicious source's page.
        let mut registrars = BTreeSet::new();
        proofs.retain(|TicketProof { claims, .. }| {
            claims.action == Action::Reset
                && cluster.get_settings().get_actions(&claims.registrar).contains(&Action::Reset)
                && !is_future_dated(node, claims.issued_at)
                && registrars.insert(claims.registrar.0)
        });
        for proof in proofs {
            if !is_revoked(node, &account, &proof.claims)? {
                if !is_ticket_signed(node, &proof, &account, &input) {
                    return Err(Refusal::InvalidProof);
                }
                let _guard = node.lock_account(&account);
                store_revocation(node, account, proof)?;
            }
        }
    }
    Ok(())
}

impl Revocations {
    fn covers_ticket(&self, claims: &TicketClaims) -> bool {
        let mut revocations = self.proofs.iter().map(|proof| proof.claims);
        revocations.any(|it| it.registrar == claims.registrar && it.issued_at >= claims.issued_at)
    }
}

/// The caller holds the lock of `account`.
fn store_revocation(node: &Node, account: AccountId, proof: TicketProof) -> Result<(), StoreError> {
    let (key, mut batch) = (build_row_key(&account), WriteBatch::default());
    let row = node.store.read(Table::Metadata, &key)?;
    let mut row = row.unwrap_or(Revocations { account, proofs: Vec::new() });
    if !row.covers_ticket(&proof.claims) {
        row.proofs.retain(|other| other.claims.registrar != proof.claims.registrar);
        row.proofs.push(proof);
        batch.put(Table::Metadata, &key, &row);
        node.store.write(batch)?;
    }
    Ok(())
}

fn build_row_key(account: &AccountId) -> Vec<u8> {
    [ROW_PREFIX, &account.0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<Revocations>("version-6/row-revocations");
    }
}
