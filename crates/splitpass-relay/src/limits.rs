//! Keeps one source from using up the relay, or what the operators allow the whole relay.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use splitpass_protocol::OPERATOR_COUNT;
use splitpass_protocol::transport::RequestPacket;
use splitpass_server::RateLimitConfig;
use splitpass_server::service::{ConnectionLimiter, RateTable, SourcePermit};

/// The packets that a source may send to each operator for an operation that it may begin.
const PACKETS_PER_OPERATION: u32 = 8;

pub(crate) struct SourceLimits {
    start_time: Instant,
    connections: Arc<ConnectionLimiter>,
    operators: [PacketLimits; OPERATOR_COUNT],
}

/// What a source may send to one operator.
struct PacketLimits {
    /// The packets of an operation's first round. Their limit is reached first, so that logins can
    /// finish. A source can evade it, because the counter is its own claim.
    first_packets: RateTable,
    all_packets: RateTable,
}

impl SourceLimits {
    pub(crate) fn new(operations_per_second: NonZeroU32) -> Self {
        let scale_rate = |factor| {
            operations_per_second.saturating_mul(NonZeroU32::new(factor).expect("factor is not 0"))
        };
        let defaults = RateLimitConfig::default();
        let build_table = |factor| {
            RateTable::new(scale_rate(factor), defaults.burst_seconds, &UnwrapErr(SysRng).random())
        };
        let operators = std::array::from_fn(|_| PacketLimits {
            first_packets: build_table(1),
            all_packets: build_table(PACKETS_PER_OPERATION),
        });
        let config = RateLimitConfig {
            connections_per_second: defaults.connections_per_second.max(scale_rate(2)),
            max_open_connections: defaults.max_open_connections.max(scale_rate(10)),
            ..defaults
        };
        let connections = ConnectionLimiter::new(&config, &UnwrapErr(SysRng).random());
        Self { start_time: Instant::now(), connections, operators }
    }

    pub(crate) fn admit_connection(&self, address: IpAddr) -> Option<SourcePermit> {
        self.connections.admit_connection(address, self.start_time.elapsed())
    }

    /// Admits all of `packets` or none, so that no operator evaluates a login that cannot finish.
    pub(crate) fn admit_packets(&self, address: IpAddr, packets: &[RequestPacket]) -> bool {
        let now = self.start_time.elapsed();
        // Later rounds repeat the starts whose replies were late.
        let is_first_round = packets.iter().all(|packet| packet.get_id().counter == 0);
        packets.iter().all(|packet| {
            let limits = &self.operators[packet.operator.to_offset()];
            (!is_first_round || limits.first_packets.admit(address, now))
                && limits.all_packets.admit(address, now)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::build_packet;

    #[test]
    fn a_source_cannot_spend_all_operators_limits_on_one() {
        let limits = SourceLimits::new(NonZeroU32::MIN);
        let is_admitted = |_: &u32| limits.admit_packets([192, 0, 2, 1].into(), &[build_packet(1)]);
        // The burst is 80, and the loop may take a moment.
        assert!((80..160).contains(&(0..1000).filter(is_admitted).count()));
    }
}
