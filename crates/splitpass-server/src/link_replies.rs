//! Packs the replies to one relay into few datagrams, across the batches that asked for them.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::transport::ReplyPacket;
use splitpass_protocol::transport::link::{
    DatagramSize, LinkReply, LinkReplyBody, group_packets, measure_packet,
};
use tokio::task::AbortHandle;

/// How long a reply waits for the other requests of its link. See `journal/login-latency.md`.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(4);
/// This many replies are flushed without waiting.
const MAX_REPLY_COUNT: usize = 256;

/// The relay's address and its `link_id`.
type LinkKey = (IpAddr, u64);

/// The buffer of each link that has a request in progress.
#[derive(Default)]
pub(crate) struct ReplyBuffers(Mutex<HashMap<LinkKey, Weak<ReplyBuffer>>>);

/// The unsent replies of one link. Its requests in progress share it, and the last to drop it sends them.
pub(crate) struct ReplyBuffer {
    link: LinkKey,
    buffers: Arc<ReplyBuffers>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    replies: Vec<(Arc<ReturnPath>, ReplyPacket)>,
    timer: Option<AbortHandle>,
}

/// Where the replies to one message go. All paths with the same `link` lead to the same relay.
pub(crate) struct ReturnPath<Sender: ?Sized = dyn FnMut(Vec<u8>) + Send> {
    link: LinkKey,
    size: DatagramSize,
    send: Mutex<Sender>,
}

impl ReturnPath {
    pub(crate) fn new(
        address: IpAddr,
        link_id: u64,
        size: DatagramSize,
        send: impl FnMut(Vec<u8>) + Send + 'static,
    ) -> Arc<Self> {
        Arc::new(ReturnPath { link: (address, link_id), size, send: Mutex::new(send) })
    }

    pub(crate) fn send_reply(&self, body: LinkReplyBody) {
        self.send.lock()(LinkReply { link_id: self.link.1, body }.encode());
    }
}

impl ReplyBuffers {
    /// Returns the buffer of the link that `path` belongs to, or a new one.
    pub(crate) fn acquire_buffer(self: &Arc<Self>, path: &ReturnPath) -> Arc<ReplyBuffer> {
        let (link, mut buffers) = (path.link, self.0.lock());
        buffers.get(&link).and_then(Weak::upgrade).unwrap_or_else(|| {
            let buffer =
                Arc::new(ReplyBuffer { link, buffers: Arc::clone(self), state: Mutex::default() });
            buffers.insert(link, Arc::downgrade(&buffer));
            buffer
        })
    }
}

impl ReplyBuffer {
    /// Must be called inside a runtime.
    pub(crate) fn add_reply(self: Arc<Self>, path: Arc<ReturnPath>, reply: ReplyPacket) {
        let mut state = self.state.lock();
        state.replies.push((path, reply));
        if state.replies.len() >= MAX_REPLY_COUNT {
            drop(state);
            self.flush_replies();
        } else if state.timer.is_none() {
            let buffer = Arc::downgrade(&self);
            let task = tokio::spawn(async move {
                tokio::time::sleep(FLUSH_TIMEOUT).await;
                buffer.upgrade().inspect(|buffer| buffer.flush_replies());
            });
            state.timer = Some(task.abort_handle());
        }
    }

    fn flush_replies(&self) {
        let State { mut replies, timer } = std::mem::take(&mut *self.state.lock());
        timer.inspect(AbortHandle::abort);
        // A minimal datagram holds the replies to a finish and to a start, but not those to two finishes.
        replies.sort_by_cached_key(|(_, reply)| Reverse(measure_packet(reply)));
        let (paths, replies): (Vec<_>, Vec<_>) = replies.into_iter().unzip();
        // Each datagram takes another reply's path, so a burst spreads over the relay's ports.
        let mut index = 0;
        let size = paths.iter().map(|path| path.size).min().unwrap_or(DatagramSize::Minimal);
        for group in group_packets(replies, size.count_reply_bytes()) {
            let path = &paths[index];
            index += group.len();
            path.send_reply(LinkReplyBody::Packets(group));
        }
    }
}

impl Drop for ReplyBuffer {
    fn drop(&mut self) {
        self.flush_replies();
        let mut buffers = self.buffers.0.lock();
        // A later request may have replaced the entry.
        if buffers.get(&self.link).is_some_and(|buffer| buffer.strong_count() == 0) {
            buffers.remove(&self.link);
        }
    }
}

#[cfg(test)]
mod tests {
    use splitpass_protocol::transport::{ReplyBody, RequestId};
    use tokio::time::{Instant, sleep};

    use super::*;

    #[derive(Default)]
    struct Links {
        buffers: Arc<ReplyBuffers>,
        datagrams: Arc<Mutex<Vec<Datagram>>>,
        size: Option<DatagramSize>,
    }

    /// The milliseconds since its request, the relay's host and `link_id`, and the number of replies.
    type Datagram = (u128, u8, u64, usize);

    impl Links {
        /// Returns the function that answers the request with a reply of the given length.
        fn begin_request(&self, host: u8, link_id: u64) -> impl FnOnce(usize) {
            let (datagrams, start_time) = (Arc::clone(&self.datagrams), Instant::now());
            let size = self.size.unwrap_or(DatagramSize::Minimal);
            let path = ReturnPath::new([192, 0, 2, host].into(), link_id, size, move |bytes| {
                let LinkReply { link_id, body } = LinkReply::decode(&bytes).unwrap();
                let LinkReplyBody::Packets(packets) = body else { panic!("{body:?}") };
                let time_ms = start_time.elapsed().as_millis();
                datagrams.lock().push((time_ms, host, link_id, packets.len()));
            });
            let buffer = self.buffers.acquire_buffer(&path);
            let id = RequestId { channel: [0; 8], counter: 0 };
            move |length| {
                buffer.add_reply(path, ReplyPacket { id, body: ReplyBody::Sealed(vec![0; length]) })
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn replies_leave_with_the_last_reply_of_the_same_address_and_link() {
        let links = Links::default();
        let requests =
            [(1, 1), (1, 2), (2, 1), (1, 1)].map(|(host, id)| links.begin_request(host, id));
        for answer_request in requests {
            answer_request(0);
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(*links.datagrams.lock(), [(1, 1, 2, 1), (2, 2, 1, 1), (3, 1, 1, 2)]);
        assert!(links.buffers.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_request_delays_each_other_reply_by_at_most_the_timeout() {
        let links = Links::default();
        let _slow_request = links.begin_request(1, 1);
        for _ in 0..2 {
            links.begin_request(1, 1)(0);
            sleep(2 * FLUSH_TIMEOUT).await;
        }
        assert_eq!(*links.datagrams.lock(), [(FLUSH_TIMEOUT.as_millis(), 1, 1, 1); 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn replies_fill_the_datagram_size_of_their_batch() {
        for (size, expected_count) in
            [(DatagramSize::Minimal, 12), (DatagramSize::Ethernet, 6), (DatagramSize::Jumbo, 1)]
        {
            let links = Links { size: Some(size), ..Links::default() };
            let requests = [(); 12].map(|()| links.begin_request(1, 1));
            requests.into_iter().for_each(|answer_request| answer_request(618));
            assert_eq!(links.datagrams.lock().len(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn short_replies_fill_the_datagrams_of_long_ones() {
        let links = Links::default();
        for (answer_request, length) in
            [525, 525, 618, 618].map(|it| (links.begin_request(1, 1), it))
        {
            answer_request(length);
        }
        assert_eq!(*links.datagrams.lock(), [(0, 1, 1, 2); 2]);
    }
}
