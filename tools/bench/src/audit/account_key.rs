//! The attempts to obtain an account key from [`Evidence`].

use itertools::Itertools as _;
use splitpass_crypto::{AccountRootKey, SymmetricKey};
use splitpass_node::records::decode_key_state;
use splitpass_protocol::AccountId;
use splitpass_protocol::store::Table;

use super::evidence::Evidence;

/// Returns whether `export_key`, or any 32 bytes of the evidence, open a wrap of the account's key or
/// are that key. Returns `None` for an account without a key.
pub(super) fn search_account_key(
    account: &AccountId,
    evidence: &Evidence,
    export_key: Option<SymmetricKey>,
) -> Option<bool> {
    let rows = evidence.rows.iter().filter(|(table, _)| *table == Table::Records);
    let boxes = rows.filter_map(|(_, row)| decode_key_state(row)?.get_box().cloned());
    let wraps: Vec<_> = boxes
        .flat_map(|it| {
            let key_id = it.password_wrap.key_id;
            [(key_id, it.password_wrap.ciphertext), (key_id, it.code_wrap)]
                .into_iter()
                .chain(it.previous_wrap.map(|wrap| (wrap.key_id, wrap.ciphertext)))
        })
        .unique()
        .collect();
    let candidates = evidence.iter_key_candidates().map(SymmetricKey::from_bytes);
    let is_found = |candidate: SymmetricKey| {
        let candidate_id = AccountRootKey::from(candidate.clone()).compute_id();
        wraps.iter().any(|(key_id, ciphertext)| {
            *key_id == candidate_id
                || AccountRootKey::unwrap(ciphertext, &candidate, &account.0, key_id).is_ok()
        })
    };
    (!wraps.is_empty()).then(|| export_key.into_iter().chain(candidates).any(is_found))
}
