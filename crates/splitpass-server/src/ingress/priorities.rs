//! The limits on priority tokens.

use std::time::{Duration, Instant};

use splitpass_crypto::SymmetricKey;
use splitpass_protocol::Timestamp;
use splitpass_protocol::transport::{PriorityKey, RequestPacket};

use crate::overload::RecentHashes;
use crate::rate_limit::{RateTable, Source};

/// All tokens of one account move one packet ahead per interval, with a burst of ten.
const USE_INTERVAL: Duration = Duration::from_secs(2);
const BURST_DURATION: Duration = Duration::from_secs(20);

pub(crate) struct Priorities {
    key: PriorityKey,
    uses: RateTable,
    /// A copy of a packet must not use up its account's rate.
    recent_uses: RecentHashes,
    start_time: Instant,
}

impl Priorities {
    pub(crate) fn new(enumeration_key: &SymmetricKey) -> Self {
        Self {
            key: PriorityKey::new(enumeration_key),
            uses: RateTable::with_interval(USE_INTERVAL, BURST_DURATION),
            recent_uses: RecentHashes::new(),
            start_time: Instant::now(),
        }
    }

    /// Returns whether `packet` precedes those without a token.
    pub(super) fn admit(&self, packet: &RequestPacket, time: Timestamp) -> bool {
        self.key.verify(packet, time).is_some_and(|it| {
            self.recent_uses.insert(it.id)
                && self
                    .uses
                    .admit(Source::from_bytes(&it.account_prefix), self.start_time.elapsed())
        })
    }
}

#[cfg(test)]
mod tests {
    use splitpass_fixtures::generate_value;
    use splitpass_protocol::transport::RequestBody;
    use splitpass_protocol::{AccountId, AttemptId};

    use super::*;

    #[test]
    fn all_tokens_of_an_account_share_one_rate_which_copies_do_not_use() {
        let priorities = Priorities::new(&SymmetricKey::from_bytes(&[1; 32]));
        let (rng, time) = (&mut rand::rng(), Timestamp(0));
        let mut build_packet = |account| {
            let attempt = AttemptId(rand::random());
            let token = priorities.key.issue(&AccountId([account; 32]), &attempt, time);
            let body = RequestBody::Sealed(generate_value(rng));
            let packet = RequestPacket { body, ..generate_value(rng) };
            RequestPacket { priority: token.prove(&packet, time), ..packet }
        };
        let packet = build_packet(1);
        assert_eq!((0..50).filter(|_| priorities.admit(&packet, time)).count(), 1);
        let count = (0..50).filter(|_| priorities.admit(&build_packet(1), time)).count();
        assert!((9..15).contains(&count), "{count}");
        assert!(priorities.admit(&build_packet(2), time));
    }
}
