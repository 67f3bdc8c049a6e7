//! Selects the protocol that recovers each of a list of this operator's shares.

use std::collections::BTreeMap;

use splitpass_protocol::store::StoreError;

use super::requester::{Outcome, Requester, store_in_chunks};
use super::{committed, restoration, uncommitted};
use crate::Node;
use crate::pacer::{Pacer, ROW_COST};
use crate::records::StateId;
use crate::records::login_record::LocalShare;
use crate::records::shares::read_login;

/// The states with a commitment in one request. A backlogged helper needs about 2 s for them.
const COMMITTED_BATCH_SIZE: usize = 512;

/// Recovers the shares of `states`, which ascend within one partition and fit in one [`super::Batch`].
///
/// The node's own record selects the protocol, so that no helper can make it skip a commitment.
pub(super) async fn recover_states(
    node: &Node,
    states: Vec<StateId>,
) -> Result<Outcome, StoreError> {
    let (mut committed_states, mut uncommitted_states) = (Vec::new(), Vec::new());
    let mut pacer = Pacer::for_bulk_work(node);
    for &id in &states {
        match read_login(node, &id)?.and_then(|(_, login)| Some(login.account?.header.record)) {
            Some(record) if record.has_commitment() => committed_states.push((id, record)),
            Some(_) => uncommitted_states.push(id),
            None => {}
        }
        pacer.add_cost(2 * ROW_COST).await;
    }
    let mut requester =
        Requester { node, outcome: Outcome::default(), possibly_invalid_states: BTreeMap::new() };
    for states in committed_states.chunks(COMMITTED_BATCH_SIZE) {
        if let Err(error) = committed::recover_batch(&mut requester, states).await {
            requester.outcome.failure = Some((states[0].0.account, error.to_string()));
        }
    }
    if !uncommitted_states.is_empty() {
        uncommitted::recover_states(&mut requester, uncommitted_states).await;
    }
    if requester.outcome.resolved_count < states.len() {
        restoration::restore_shares(&mut requester, &states).await?;
    }
    let marked_states =
        Vec::from_iter(requester.possibly_invalid_states.values().map(|id| (*id, ())));
    store_in_chunks(node, &marked_states, |_, _, ()| LocalShare::PossiblyInvalid).await?;
    Ok(requester.outcome)
}
