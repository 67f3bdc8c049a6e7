//! Joins the two halves of a write, which arrive as separate requests in either order.
//!
//! The second half carries the write's reply, so it waits if it arrives before the first.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use futures::channel::oneshot;
use parking_lot::Mutex;
use splitpass_crypto::EncapsulatedKey;
use splitpass_protocol::message::Request;
use splitpass_protocol::transport::{MAX_WRITE_HALF_BYTES, RequestBody, RequestPacket, WriteHalf};

use crate::Node;

/// How long a half waits for the other. The write's authorization has expired by then.
const HALF_LIFETIME: Duration = Duration::from_secs(4);
/// The most halves that a node holds. The oldest is evicted, and the other half of a write normally
/// follows within a millisecond.
const MAX_HALF_COUNT: usize = 4096;

/// At most one half for each channel.
#[derive(Default)]
pub(crate) struct WriteHalves(Mutex<HalfTable>);

#[derive(Default)]
struct HalfTable {
    entries: HashMap<EncapsulatedKey, HeldHalf>,
    /// The arrival time and the channel of each entry, by sequence number.
    arrivals: BTreeMap<u64, (Duration, EncapsulatedKey)>,
    next_sequence_number: u64,
}

struct HeldHalf {
    sequence_number: u64,
    /// The counter of the write's first half.
    first_counter: u32,
    half: Half,
}

enum Half {
    First(Vec<u8>),
    /// Takes the bytes of the first half.
    Second(oneshot::Sender<Vec<u8>>),
}

impl Node {
    /// Returns the request to serve for `request`, which `packet` contained, or `None` for silence.
    ///
    /// A second half becomes the whole write. An oversized or malformed one stays a half, which
    /// [`Self::handle_request`] refuses. Other requests are unchanged.
    pub(crate) async fn join_write_halves(
        &self,
        packet: &RequestPacket,
        request: Request,
    ) -> Option<Request> {
        let RequestBody::Sealed(sealed) = &packet.body else { return Some(request) };
        let add_half = |first_counter, half| {
            let now = self.environment.get_monotonic_time();
            self.write_halves.0.lock().add_half(sealed.encapsulated_key, first_counter, half, now);
        };
        match request {
            Request::WriteHalf(WriteHalf::First(bytes)) if bytes.len() <= MAX_WRITE_HALF_BYTES => {
                add_half(sealed.counter, Half::First(bytes));
                None
            }
            Request::WriteHalf(WriteHalf::Second(ref bytes))
                if bytes.len() <= MAX_WRITE_HALF_BYTES && sealed.counter > 0 =>
            {
                let (sender, receiver) = oneshot::channel();
                add_half(sealed.counter - 1, Half::Second(sender));
                let first_bytes =
                    self.environment.run_with_timeout(HALF_LIFETIME, receiver).await?.ok()?;
                let write = WriteHalf::join(&first_bytes, bytes);
                Some(write.map_or(request, |write| Request::Write(Box::new(write))))
            }
            request => Some(request),
        }
    }
}

impl WriteHalves {
    /// Frees the halves that have expired at `now`.
    pub(crate) fn remove_expired(&self, now: Duration) {
        self.0.lock().evict_halves(now, MAX_HALF_COUNT);
    }
}

impl HalfTable {
    fn add_half(&mut self, key: EncapsulatedKey, first_counter: u32, half: Half, now: Duration) {
        self.evict_halves(now, MAX_HALF_COUNT);
        // A replayed half of an earlier write must not displace that of the client's retry.
        if self.entries.get(&key).is_some_and(|held| held.first_counter > first_counter) {
            return;
        }
        let held = self.entries.remove(&key).and_then(|held| {
            self.arrivals.remove(&held.sequence_number);
            (held.first_counter == first_counter).then_some(held.half)
        });
        match (held, half) {
            (Some(Half::First(bytes)), Half::Second(sender))
            | (Some(Half::Second(sender)), Half::First(bytes)) => _ = sender.send(bytes),
            (_, half) => {
                self.evict_halves(now, MAX_HALF_COUNT - 1);
                let sequence_number = self.next_sequence_number;
                self.next_sequence_number += 1;
                self.arrivals.insert(sequence_number, (now, key));
                self.entries.insert(key, HeldHalf { sequence_number, first_counter, half });
            }
        }
    }

    /// Removes the expired halves, and the oldest beyond `max_count`.
    fn evict_halves(&mut self, now: Duration, max_count: usize) {
        while let Some(oldest) = self.arrivals.first_entry()
            && (self.entries.len() > max_count || oldest.get().0 + HALF_LIFETIME <= now)
        {
            self.entries.remove(&oldest.remove().1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(index: usize) -> EncapsulatedKey {
        EncapsulatedKey(std::array::from_fn(|offset| (index >> (8 * (offset % 2))) as u8))
    }

    fn add_first_half(table: &mut HalfTable, channel_index: usize, first_counter: u32) {
        let half = Half::First(vec![first_counter as u8]);
        table.add_half(build_key(channel_index), first_counter, half, Duration::ZERO);
    }

    /// Returns the bytes of the first half, if the table has it.
    fn add_second_half(
        table: &mut HalfTable,
        channel_index: usize,
        first_counter: u32,
    ) -> Option<Vec<u8>> {
        let (sender, mut receiver) = oneshot::channel();
        let key = build_key(channel_index);
        table.add_half(key, first_counter, Half::Second(sender), Duration::ZERO);
        receiver.try_recv().ok().flatten()
    }

    #[test]
    fn full_table_evicts_its_oldest_half() {
        let table = &mut HalfTable::default();
        (0..=MAX_HALF_COUNT).for_each(|index| add_first_half(table, index, 2));
        assert_eq!([table.entries.len(), table.arrivals.len()], [MAX_HALF_COUNT; 2]);
        assert_eq!(add_second_half(table, 1, 2), Some(vec![2]));
        assert_eq!(add_second_half(table, 0, 2), None);
    }

    #[test]
    fn channel_holds_only_the_half_of_its_newest_write() {
        let table = &mut HalfTable::default();
        [2, 4, 4, 2].into_iter().for_each(|counter| add_first_half(table, 0, counter));
        assert_eq!([table.entries.len(), table.arrivals.len()], [1; 2]);
        assert_eq!(add_second_half(table, 0, 2), None);
        assert_eq!(add_second_half(table, 0, 4), Some(vec![4]));
        assert!(table.entries.is_empty() && table.arrivals.is_empty());
    }
}
