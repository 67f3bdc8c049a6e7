//! The limits on keys, batches and transactions.

use splitpass_protocol::store::{StoreError, WriteBatch};

const MAX_KEY_BYTES: usize = 255;
const MAX_BATCH_BYTES: usize = 16 << 20;
pub(crate) const URGENT_TRANSACTION_BYTES: usize = 4 << 20;

pub(crate) fn validate_batch(batch: &WriteBatch) -> Result<(), StoreError> {
    let mut batch_bytes = 0;
    for mutation in &batch.0 {
        validate_key(&mutation.key)?;
        batch_bytes += mutation.key.len() + mutation.value.as_ref().map_or(0, Vec::len);
    }
    if batch_bytes > MAX_BATCH_BYTES {
        return Err(StoreError::Unavailable(format!(
            "the batch has {batch_bytes} bytes; the limit is {MAX_BATCH_BYTES}"
        )));
    }
    Ok(())
}

pub(crate) fn validate_key(key: &[u8]) -> Result<(), StoreError> {
    if (1..=MAX_KEY_BYTES).contains(&key.len()) {
        return Ok(());
    }
    Err(StoreError::Unavailable(format!(
        "the key has {} bytes; expected 1 to {MAX_KEY_BYTES}",
        key.len()
    )))
}
