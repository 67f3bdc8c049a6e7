//! A node's tables under a memory limit.

use std::net::Ipv4Addr;
use std::num::NonZeroU32;

use splitpass_protocol::message::Request;
use splitpass_protocol::transport::MAX_DATAGRAM_BYTES;

use crate::raw_http::{read_peak_memory_bytes, start_single_node};
use crate::raw_packets::{RawChannel, RawSocket};

const WINDOW_LENGTH: usize = 50;

#[test]
fn new_channels_stop_adding_memory_once_their_table_is_full() {
    let cluster = start_single_node(|config| config.limits.memory_mib = NonZeroU32::new(256));
    let (document, socket) =
        (cluster.read_cluster(), RawSocket::connect(&cluster, Ipv4Addr::LOCALHOST));
    let open_channels = |channel_count: usize| {
        for _ in 0..channel_count / WINDOW_LENGTH {
            for _ in 0..WINDOW_LENGTH {
                let packet = RawChannel::open(&document, 1).seal(&Request::GetStatus);
                socket.send(&packet.encode(MAX_DATAGRAM_BYTES));
            }
            (0..WINDOW_LENGTH).for_each(|_| drop(socket.receive()));
        }
        read_peak_memory_bytes(&cluster)
    };
    let full_bytes = open_channels(10_000);
    // Without the limit, these add about 20 MiB.
    let added_mib = (open_channels(30_000) - full_bytes) >> 20;
    assert!(added_mib < 8, "30,000 more channels added {added_mib} MiB");
}
