//! The device keys of a device's writes, each in an item that no other operation saves.
//!
//! Two outdated saves can remove a key from both copies of the [`DeviceKeys`]. A throttled login
//! then finds it here. A write wins a slot by Lamport's splitter, which needs only atomic loads and
//! saves: it saves `.claim`, finds no `.used`, saves `.used`, and finds its own `.claim` unchanged.
//! At most one write passes all four steps, however long any of them takes.
//!
//! | Item | Contents |
//! |---|---|
//! | `SLOT_ID.claim` | The public key of the last write that tried the slot, until one has won it |
//! | `SLOT_ID.used` | Nothing. Every earlier slot has this item too, so it is never removed. |
//! | `SLOT_ID.entry` | The [`DeviceKeys`] with the winner's key. The slot ten later takes over those that are not obsolete. |

use futures::future::join;
use splitpass_crypto::{Digest, SigningKey, compute_digest};

use super::StorageError;
use super::device_keys::DeviceKeys;
use super::items::Items;

/// Concurrent writes can all lose a slot.
const MAX_TRY_COUNT: u64 = 16;
/// The last slots, which have an item `.entry`.
const ENTRY_COUNT: u64 = 10;

/// Saves the `key` of a write that is authorized for `version` of the account `name`, whose
/// `known_keys` tell which earlier keys are obsolete.
pub(super) async fn append_key(
    items: &Items,
    name: &Digest,
    version: u64,
    key: &SigningKey,
    known_keys: &DeviceKeys,
) -> Result<(), StorageError> {
    let (start, claim) = (count_slots(items, name).await?, key.get_public_key());
    for index in start..start + MAX_TRY_COUNT {
        let slot_id = derive_slot_id(name, index);
        items.save(&slot_id, "claim", &claim).await?;
        if is_used(items, name, index).await? {
            continue;
        }
        items.save(&slot_id, "used", &()).await?;
        if items.load(&slot_id, "claim").await? == Some(claim) {
            let unread_id = derive_slot_id(name, index.wrapping_sub(ENTRY_COUNT));
            let unread_keys = items.load(&unread_id, "entry").await?.unwrap_or_default();
            let mut keys = known_keys.select_recent(unread_keys);
            keys.insert(version, key.expose_seed());
            let removals = join(items.remove(&slot_id, "claim"), items.remove(&unread_id, "entry"));
            return join(items.save(&slot_id, "entry", &keys), removals).await.0;
        }
    }
    Err(StorageError(format!("other writes have taken {MAX_TRY_COUNT} slots in a row")))
}

/// Returns the keys in the last slots of the account `name`.
pub(super) async fn load_keys(items: &Items, name: &Digest) -> Result<DeviceKeys, StorageError> {
    let (mut keys, end) = (DeviceKeys::default(), count_slots(items, name).await?);
    for index in end.saturating_sub(ENTRY_COUNT)..end {
        keys.merge(&items.load(&derive_slot_id(name, index), "entry").await?.unwrap_or_default());
    }
    Ok(keys)
}

/// Finds the first unused slot with a logarithmic number of loads.
async fn count_slots(items: &Items, name: &Digest) -> Result<u64, StorageError> {
    let (mut count, mut step) = (0, 1);
    while step <= u32::MAX.into() && is_used(items, name, count + step - 1).await? {
        (count, step) = (count + step, 2 * step);
    }
    while step > 1 {
        step /= 2;
        if is_used(items, name, count + step - 1).await? {
            count += step;
        }
    }
    Ok(count)
}

async fn is_used(items: &Items, name: &Digest, index: u64) -> Result<bool, StorageError> {
    Ok(items.load::<()>(&derive_slot_id(name, index), "used").await?.is_some())
}

fn derive_slot_id(name: &Digest, index: u64) -> Digest {
    compute_digest("splitpass/5/key-slot", &[&name.0, &index.to_le_bytes()])
}
