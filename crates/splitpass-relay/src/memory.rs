//! Divides the process's memory limit among everything that clients and nodes can make a relay hold.

use std::num::NonZeroU32;

use splitpass_protocol::OPERATOR_COUNT;
use splitpass_protocol::message::MAX_REPLY_BYTES;
use splitpass_server::service::read_memory_limit_bytes;

/// TLS records, a partial request and socket buffers.
const CONNECTION_BYTES: u64 = 128 << 10;
/// A packet and its reply, each of which fits a datagram, with their table entries.
const PENDING_PACKET_BYTES: u64 = 3 << 10;
/// An HTTPS request to a node, with its connection.
const POST_BYTES: u64 = 64 << 10;
/// The body from the node, the decoded reply and the response.
const LARGE_REPLY_BYTES: u64 = 3 * MAX_REPLY_BYTES as u64;
const MAX_LARGE_REPLY_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct MemoryLimits {
    pub(crate) connection_count: usize,
    /// Of all links together.
    pub(crate) pending_packet_count: usize,
    /// HTTPS requests in progress to one operator.
    pub(crate) post_count: usize,
    /// Replies of one operator that exceed a datagram.
    pub(crate) large_reply_count: usize,
}

impl MemoryLimits {
    /// Divides the limit of the process's control group, or the machine's memory, or `max_mib` if that is less.
    pub(crate) fn read(max_mib: Option<NonZeroU32>) -> Self {
        let max_bytes = max_mib.map(|mib| u64::from(mib.get()) << 20);
        Self::divide(
            read_memory_limit_bytes().into_iter().chain(max_bytes).min().unwrap_or(u64::MAX),
        )
    }

    fn divide(limit_bytes: u64) -> Self {
        let count_items = |divisor: usize, item_bytes: u64| {
            (limit_bytes / divisor as u64 / item_bytes).clamp(1, 1 << 24) as usize
        };
        Self {
            connection_count: count_items(2, CONNECTION_BYTES),
            pending_packet_count: count_items(8, PENDING_PACKET_BYTES),
            post_count: count_items(16 * OPERATOR_COUNT, POST_BYTES),
            large_reply_count: count_items(4 * OPERATOR_COUNT, LARGE_REPLY_BYTES)
                .min(MAX_LARGE_REPLY_COUNT),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_of_256_mib_bounds_every_table() {
        let expected_limits = MemoryLimits {
            connection_count: 1024,
            pending_packet_count: 10_922,
            post_count: 51,
            large_reply_count: 1,
        };
        assert_eq!(MemoryLimits::divide(256 << 20), expected_limits);
        assert_eq!(MemoryLimits::divide(u64::MAX).large_reply_count, MAX_LARGE_REPLY_COUNT);
    }
}
