//! Packs the replies to one relay into few datagrams, across the batches that asked for them.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::transport::ReplyPacket;
use splitpass_protocol::transport::link::{
    LinkReply, LinkReplyBody, REPLY_CAPACITY_BYTES, group_packets, measure_packet,
};
use tokio::time::{Instant, sleep_until};

/// The least time between two flushes. The first reply after an idle period is sent at once.
const FLUSH_INTERVAL: Duration = Duration::from_millis(4);
/// This many replies are flushed without waiting.
const MAX_REPLY_COUNT: usize = 256;

/// The replies that wait for the next flush. A task is due to flush them, unless there are none.
#[derive(Default)]
pub(crate) struct ReplyBuffer(Mutex<State>);

#[derive(Default)]
struct State {
    replies: Vec<(Arc<ReturnPath>, ReplyPacket)>,
    flush_time: Option<Instant>,
}

/// Where the replies to one message go. All paths with the same `link` lead to the same relay.
pub(crate) struct ReturnPath<Sender: ?Sized = dyn FnMut(Vec<u8>) + Send> {
    link: (IpAddr, u64),
    send: Mutex<Sender>,
}

impl ReturnPath {
    pub(crate) fn new(
        address: IpAddr,
        link_id: u64,
        send: impl FnMut(Vec<u8>) + Send + 'static,
    ) -> Arc<Self> {
        Arc::new(ReturnPath { link: (address, link_id), send: Mutex::new(send) })
    }

    pub(crate) fn send_reply(&self, body: LinkReplyBody) {
        self.send.lock()(LinkReply { link_id: self.link.1, body }.encode());
    }
}

impl ReplyBuffer {
    /// Must be called inside a runtime.
    pub(crate) fn add_reply(self: Arc<Self>, path: Arc<ReturnPath>, reply: ReplyPacket) {
        let mut state = self.0.lock();
        state.replies.push((path, reply));
        let (count, flush_time) = (state.replies.len(), state.flush_time);
        drop(state);
        if count >= MAX_REPLY_COUNT {
            self.flush_replies();
        } else if count == 1 {
            tokio::spawn(async move {
                if let Some(time) = flush_time.filter(|time| *time > Instant::now()) {
                    sleep_until(time).await;
                }
                self.flush_replies();
            });
        }
    }

    fn flush_replies(&self) {
        let empty_state =
            State { replies: Vec::new(), flush_time: Some(Instant::now() + FLUSH_INTERVAL) };
        let mut replies = std::mem::replace(&mut *self.0.lock(), empty_state).replies;
        // A datagram holds the replies to a finish and to a start, but not those to two finishes.
        replies.sort_by_cached_key(|(_, reply)| Reverse(measure_packet(reply)));
        let mut links = HashMap::new();
        for (path, reply) in replies {
            let (paths, replies): &mut (Vec<_>, Vec<_>) = links.entry(path.link).or_default();
            paths.push(path);
            replies.push(reply);
        }
        for (paths, replies) in links.into_values() {
            // Each datagram takes another reply's path, so a burst spreads over the relay's ports.
            let mut index = 0;
            for group in group_packets(replies, REPLY_CAPACITY_BYTES) {
                let path = &paths[index];
                index += group.len();
                path.send_reply(LinkReplyBody::Packets(group));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use splitpass_protocol::transport::{ReplyBody, RequestId};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn replies_share_a_datagram_only_with_those_of_the_same_address_and_link() {
        let (buffer, datagrams) =
            (Arc::new(ReplyBuffer::default()), Arc::new(Mutex::new(Vec::new())));
        let start_time = Instant::now();
        for (host, link_id) in [(1, 1), (1, 1), (1, 2), (2, 1), (1, 1)] {
            let datagrams = Arc::clone(&datagrams);
            let path = ReturnPath::new([192, 0, 2, host].into(), link_id, move |bytes| {
                let reply = LinkReply::decode(&bytes).unwrap();
                let LinkReplyBody::Packets(packets) = reply.body else { panic!("{reply:?}") };
                datagrams.lock().push((
                    start_time.elapsed().as_millis(),
                    host,
                    reply.link_id,
                    packets.len(),
                ));
            });
            let (id, body) = (RequestId { channel: [0; 8], counter: 0 }, ReplyBody::Sealed(vec![]));
            Arc::clone(&buffer).add_reply(path, ReplyPacket { id, body });
            tokio::task::yield_now().await;
        }
        tokio::time::sleep(2 * FLUSH_INTERVAL).await;
        datagrams.lock().sort_unstable();
        assert_eq!(*datagrams.lock(), [(0, 1, 1, 1), (4, 1, 1, 2), (4, 1, 2, 1), (4, 2, 1, 1)]);
    }

    #[tokio::test(start_paused = true)]
    async fn short_replies_fill_the_datagrams_of_long_ones() {
        let (buffer, counts) = (Arc::new(ReplyBuffer::default()), Arc::new(Mutex::new(Vec::new())));
        let sent_counts = Arc::clone(&counts);
        let path = ReturnPath::new([192, 0, 2, 1].into(), 1, move |bytes| {
            let body = LinkReply::decode(&bytes).unwrap().body;
            let LinkReplyBody::Packets(packets) = body else { panic!("{body:?}") };
            sent_counts.lock().push(packets.len());
        });
        for length in [525, 525, 618, 618] {
            let id = RequestId { channel: [0; 8], counter: 0 };
            let reply = ReplyPacket { id, body: ReplyBody::Sealed(vec![0; length]) };
            Arc::clone(&buffer).add_reply(Arc::clone(&path), reply);
        }
        tokio::time::sleep(FLUSH_INTERVAL).await;
        assert_eq!(*counts.lock(), [2, 2]);
    }
}
