//! The replies to one client request, which the links collect.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket, RequestId};
use tokio::sync::{Notify, OwnedSemaphorePermit};

/// Wakes its request only when enough replies have arrived.
pub(crate) struct Round {
    state: Mutex<State>,
    completion: Notify,
}

/// One packet's part in a [`Round`]. It does not keep the round alive.
pub(crate) struct Waiter {
    round: Weak<Round>,
    is_awaited: bool,
}

/// A reply, with the permit that bounds the number of large ones in memory.
#[derive(Clone)]
pub(crate) struct Reply {
    pub(crate) packet: ReplyPacket,
    pub(crate) permit: Option<Arc<OwnedSemaphorePermit>>,
}

struct State {
    /// `None` once the response is built.
    replies: Option<Vec<Reply>>,
    missing_answer_count: usize,
    /// The awaited packets without a reply.
    outstanding_count: usize,
}

impl Reply {
    pub(crate) fn from_hint(id: RequestId, hint: Hint) -> Self {
        Self { packet: ReplyPacket { id, body: ReplyBody::Hint(hint) }, permit: None }
    }

    pub(crate) fn is_hint(&self) -> bool {
        matches!(self.packet.body, ReplyBody::Hint(_))
    }
}

impl Round {
    /// The round is complete when `answer_count` of the `awaited_count` packets have replies other
    /// than hints, or when too many have hints for that.
    pub(crate) fn new(awaited_count: usize, answer_count: usize) -> Arc<Self> {
        let state = State {
            replies: Some(Vec::with_capacity(awaited_count)),
            missing_answer_count: answer_count.min(awaited_count),
            outstanding_count: awaited_count,
        };
        Arc::new(Self { state: Mutex::new(state), completion: Notify::new() })
    }

    pub(crate) fn create_waiter(self: &Arc<Self>, is_awaited: bool) -> Waiter {
        Waiter { round: Arc::downgrade(self), is_awaited }
    }

    /// Returns once the round is complete or `timeout` has passed.
    pub(crate) async fn wait_until_complete(&self, timeout: Duration) {
        let wait = async {
            while !self.state.lock().is_complete() {
                self.completion.notified().await;
            }
        };
        let _ = tokio::time::timeout(timeout, wait).await;
    }

    /// Makes the round incomplete until all awaited packets have answers, or one more has a hint.
    pub(crate) fn await_all(&self) {
        let mut state = self.state.lock();
        state.missing_answer_count = state.outstanding_count;
    }

    pub(crate) fn take_replies(&self) -> Vec<Reply> {
        self.state.lock().replies.take().unwrap_or_default()
    }
}

impl Waiter {
    pub(crate) fn is_waiting(&self) -> bool {
        self.round.strong_count() > 0
    }

    /// Returns whether `reply` is in time for the response. It is called at most once.
    pub(crate) fn add_reply(&self, reply: Reply) -> bool {
        let Some(round) = self.round.upgrade() else { return false };
        let state = &mut *round.state.lock();
        let Some(replies) = &mut state.replies else { return false };
        if self.is_awaited {
            state.outstanding_count -= 1;
            state.missing_answer_count =
                state.missing_answer_count.saturating_sub((!reply.is_hint()).into());
        }
        replies.push(reply);
        if state.is_complete() {
            round.completion.notify_one();
        }
        true
    }
}

impl State {
    fn is_complete(&self) -> bool {
        self.missing_answer_count == 0 || self.outstanding_count < self.missing_answer_count
    }
}
