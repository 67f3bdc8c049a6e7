//! The device keys that a login tries only after operators have throttled all its other keys.
//!
//! A device has a key for each of its writes that may have committed, without a limit.

use std::sync::Arc;

use splitpass_crypto::SigningKey;
use splitpass_protocol::ticket::Action;

use super::cleanup::Outcome;
use super::{Goal, Handshake, Login};
use crate::operation::Operation;
use crate::{ClientError, DeviceState, Ticket};

/// One [`Login`] tries this many device keys within half of the default timeout, and then a recovery
/// code and a ticket.
const RECENT_KEY_COUNT: usize = 10;

/// Returns the older and the recent keys of `device`.
pub(super) fn split_keys(device: &DeviceState) -> (Vec<SigningKey>, Vec<SigningKey>) {
    let mut keys = device.list_keys();
    let recent_keys = keys.split_off(keys.len().saturating_sub(RECENT_KEY_COUNT));
    (keys, recent_keys)
}

/// Tries one older key per round trip. Returns `None` if operators admit none before the deadline.
///
/// The first key is random, so repeated logins reach every key.
pub(super) async fn try_older_keys(
    operation: &mut Operation,
    handshake: &Handshake,
    goal: &Goal,
    device: &DeviceState,
    ticket: Option<&Ticket>,
) -> Option<Outcome> {
    let mut keys = Some(split_keys(device).0).filter(|keys| !keys.is_empty())?;
    let offset = usize::from_le_bytes(operation.get_platform().generate_bytes()) % keys.len();
    keys.rotate_left(offset);
    let ticket = ticket.filter(|ticket| ticket.get_action() != Action::Admit);
    while let Some(key) = keys.last()
        && operation.get_monotonic_time() < operation.deadline
    {
        let state = DeviceState {
            device_key: Some(key.clone()),
            failed_on_partial_answers: device.failed_on_partial_answers,
            ..DeviceState::default()
        };
        // A node prefers only the first attempt of a channel.
        operation.channels = Arc::default();
        let login = Login::new(operation.clone(), handshake, goal.clone(), &state, ticket);
        let outcome = login.run_to_completion().await;
        operation.clone_from(&outcome.operation);
        match outcome.result {
            _ if outcome.needs_own_element => {}
            Err(ClientError::Throttled { .. }) => drop(keys.pop()),
            Err(ClientError::Unavailable(_)) => break,
            _ => return Some(outcome),
        }
    }
    None
}
