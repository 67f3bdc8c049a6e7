//! Reading and replacing this operator's share in a stored record, which stays the same otherwise.

use splitpass_protocol::cluster::OperatorKeys;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::store::{Store, StoreError, Table};
use splitpass_protocol::{AccountId, OperatorIndex};

use super::login_record::{LocalShare, reencrypt_shares};
use super::share_copies::{ShareCopy, StateId};
use super::storage::{RecordBatch, RecordRow, parse_key, read_record};
use super::summary::ShareStatus;
use super::{EncryptedShare, LoginCredential, LoginRecord};
use crate::Node;

const SAMPLED_ROW_COUNT: usize = 64;

/// Fails if the store was written under another storage key, as before the operator was replaced.
///
/// The node would otherwise report shares that it cannot decrypt, and never recover them.
pub(crate) fn check_storage_key(store: &dyn Store, keys: &OperatorKeys) -> Result<(), StoreError> {
    // Corrupt rows have their own repair.
    let rows = store.scan(Table::Logins, &[0; 32], &[0xff; 32], SAMPLED_ROW_COUNT);
    for (key, value) in rows.unwrap_or_default() {
        let (account, login): (_, LoginRecord) = (AccountId(parse_key(&key)?), decode(&value)?);
        if let Some(credential) = login.account.filter(|it| it.encrypted_share.is_some())
            && credential.decrypt_share(keys, &account).is_none()
        {
            return Err(StoreError::Unavailable(
                "the storage key in operator.key does not decrypt the stored shares; if the operator \
                 was replaced since they were written, start with an empty data directory"
                    .to_owned(),
            ));
        }
    }
    Ok(())
}

/// Returns the status of the share and the login row of the record, if it has the state `id`.
pub(crate) fn read_login(
    node: &Node,
    id: &StateId,
) -> Result<Option<(Option<ShareStatus>, LoginRecord)>, StoreError> {
    let _guard = node.lock_account(&id.account);
    Ok(read_rows(node, id)?.map(|(row, login)| (row.get_share_status(), login)))
}

/// The caller holds the account's lock.
fn read_rows(node: &Node, id: &StateId) -> Result<Option<(RecordRow, LoginRecord)>, StoreError> {
    match RecordRow::read(node, &id.account)? {
        Some(row) if row.get_version().digest == id.digest => {
            Ok(node.store.read(Table::Logins, &id.account.0)?.map(|login| (row, login)))
        }
        _ => Ok(None),
    }
}

/// Stores the result of `build_share` for each of `shares` whose state is current and lacks a share.
/// The accounts are distinct and in one partition. Returns the number of changed records.
pub(crate) fn store_shares<T>(
    node: &Node,
    shares: &[(StateId, T)],
    build_share: impl Fn(&AccountId, &LoginCredential, &T) -> LocalShare,
) -> Result<usize, StoreError> {
    let Some((first_id, _)) = shares.first() else { return Ok(0) };
    let _guard = node.lock_account(&first_id.account);
    let (mut changes, mut changed_count) = (RecordBatch::new(node), 0);
    for (id, value) in shares {
        let Some((held, mut login)) = read_rows(node, id)? else { continue };
        let Some(credential) = login.account.as_ref().filter(|it| it.encrypted_share.is_none())
        else {
            continue;
        };
        let share = match build_share(&id.account, credential, value) {
            LocalShare::Missing if held.get_share_status() != Some(ShareStatus::Unreadable) => {
                LocalShare::PossiblyInvalid
            }
            share => share,
        };
        let mut row = held.clone();
        row.set_share(node, &mut login, share);
        if row.get_share_status() != held.get_share_status() {
            changes.replace_record(&id.account, Some(&held), Some((&row, &login)));
            changed_count += 1;
        }
    }
    changes.commit()?;
    Ok(changed_count)
}

/// Tries again to open a share that did not open at adoption, when its key may not have been loaded.
/// Returns whether that changed its status.
pub(crate) fn reopen_share(node: &Node, account: &AccountId) -> Result<bool, StoreError> {
    let (cluster, keys) = (node.get_cluster(), node.get_keys());
    let login: Option<LoginRecord> = node.store.read(Table::Logins, &account.0)?;
    let Some(LoginCredential { header, encrypted_share: None, .. }) =
        login.and_then(|it| it.account)
    else {
        return Ok(false);
    };
    let key_epoch = header.key_epochs[node.operator.to_offset()];
    if keys.get_sealing_key(key_epoch).is_none()
        && matches!(LocalShare::from_failure(&cluster, &keys, key_epoch), LocalShare::Missing)
    {
        return Ok(false);
    }
    let state = {
        let _guard = node.lock_account(account);
        read_record(node, account)?.state
    };
    let credential = state.live.as_ref().map(|live| &live.credential);
    let share = reencrypt_shares(&cluster, &keys, &[(account, credential)]).remove(0).share;
    let id = StateId { account: *account, digest: state.compute_digest() };
    Ok(store_shares(node, &[(id, share)], |_, _, share| share.clone())? > 0)
}

/// Gives `row` and `login`, which replace `held`, what the node has of the shares of their state.
///
/// An abort replaces a record and keeps its state, whose key the operator may have erased. Outside a
/// takeover, a new state lacks its share if any user has sealed it to such a key.
pub(super) fn inherit_shares(
    node: &Node,
    account: &AccountId,
    held: Option<&RecordRow>,
    (row, login): (&mut RecordRow, &mut LoginRecord),
    is_partition_complete: bool,
) {
    let held = held.filter(|held| held.get_version().digest == row.get_version().digest);
    row.share_copies = held.map(|held| held.share_copies.clone()).unwrap_or_default();
    if row.get_share_status() != Some(ShareStatus::Unreadable) {
        return;
    }
    let share = match held.map(RecordRow::get_share_status) {
        None => is_partition_complete.then_some(LocalShare::PossiblyInvalid),
        Some(Some(ShareStatus::PossiblyInvalid | ShareStatus::Invalid)) => {
            Some(LocalShare::PossiblyInvalid)
        }
        Some(status) => {
            // A row that is lost to corruption must not prevent its own repair.
            let held_login = node.store.read(Table::Logins, &account.0).ok().flatten();
            held_login.and_then(|it| EncryptedShare::from_rows(status, it)).map(LocalShare::Held)
        }
    };
    if let Some(share) = share {
        row.set_share(node, login, share);
    }
}

/// Stores each of `copies` whose state is current. One under another key replaces the stored one only
/// if `may_replace`. The accounts are distinct and in one partition. Returns the number of current states.
pub(crate) fn store_copies(
    node: &Node,
    owner: OperatorIndex,
    copies: &[(StateId, ShareCopy)],
    may_replace: bool,
) -> Result<usize, StoreError> {
    let Some((first_id, _)) = copies.first() else { return Ok(0) };
    let _guard = node.lock_account(&first_id.account);
    let (mut changes, mut current_count) = (RecordBatch::new(node), 0);
    for (id, copy) in copies {
        let Some(held) = read_row(node, id)? else { continue };
        current_count += 1;
        if (held.share_copies.get(&owner)).is_none_or(|it| may_replace && it.key_id != copy.key_id)
        {
            let mut row = held.clone();
            row.share_copies.insert(owner, copy.clone());
            changes.replace_row(&id.account, &held, &row);
        }
    }
    changes.commit()?;
    Ok(current_count)
}

/// Returns the account's row, if it has the state `id` and a credential.
pub(crate) fn read_row(node: &Node, id: &StateId) -> Result<Option<RecordRow>, StoreError> {
    let row = RecordRow::read(node, &id.account)?;
    Ok(row.filter(|row| row.get_version().digest == id.digest && row.get_share_status().is_some()))
}
