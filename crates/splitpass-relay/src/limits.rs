//! Keeps one source from using up the relay, or what the operators allow the whole relay.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use splitpass_protocol::OPERATOR_COUNT;
use splitpass_protocol::transport::RequestPacket;
use splitpass_server::RateLimitConfig;
use splitpass_server::service::{RateLimiter, RateTable, Source, SourcePermit};

/// The packets that a source may send to each operator for an operation that it may begin.
const PACKETS_PER_OPERATION: u32 = 8;

pub(crate) struct SourceLimits {
    start_time: Instant,
    connections: Arc<RateLimiter>,
    /// The first packet of each channel. Its limit is reached first, so that logins can finish.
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
            RateTable::new(scale_rate(factor * OPERATOR_COUNT as u32), defaults.burst_seconds)
        };
        let (first_packets, all_packets) = (build_table(1), build_table(PACKETS_PER_OPERATION));
        let config = RateLimitConfig {
            connections_per_second: defaults.connections_per_second.max(scale_rate(2)),
            max_open_connections: defaults.max_open_connections.max(scale_rate(10)),
            ..defaults
        };
        let connections = RateLimiter::new(&config).expect("the default limits are enabled");
        Self { start_time: Instant::now(), connections, first_packets, all_packets }
    }

    pub(crate) fn admit_connection(&self, address: IpAddr) -> Option<SourcePermit> {
        self.connections.admit_connection(address)
    }

    /// Admits all of `packets` or none, so that no operator evaluates a login that cannot finish.
    pub(crate) fn admit_packets(&self, address: IpAddr, packets: &[RequestPacket]) -> bool {
        let (source, now) = (Source::new(address), self.start_time.elapsed());
        // Later rounds repeat the starts whose replies were late.
        let is_first_round = packets.iter().all(|packet| packet.get_id().counter == 0);
        packets.iter().all(|_| {
            (!is_first_round || self.first_packets.admit(source, now))
                && self.all_packets.admit(source, now)
        })
    }
}
