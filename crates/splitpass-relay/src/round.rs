//! The replies to one client request, which the links collect.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_protocol::transport::{Hint, ReplyBody, ReplyPacket, RequestId};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::{Instant, timeout_at};

/// After a third of its default timeout a client takes a request for lost, and opens a second connection.
const ROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// A reply is overdue after 1.25 round trips and this long.
const OVERDUE_MARGIN: Duration = Duration::from_millis(30);
/// If all other replies are due by then, a complete first round waits this long for them. The
/// client then needs no third request: see `journal/relay-link.md`.
const DUE_REPLY_TIMEOUT: Duration = Duration::from_millis(10);

/// Wakes its request only when enough replies have arrived.
pub(crate) struct Round {
    state: Mutex<State>,
    completion: Notify,
}

/// One packet's part in a [`Round`]. It does not keep the round alive.
pub(crate) struct Waiter {
    round: Weak<Round>,
    is_awaited: bool,
    seems_lost: bool,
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
    /// Those of them that seem lost.
    lost_count: usize,
    /// Whether the round has its answers, and only waits for replies that are due.
    has_quorum: bool,
    /// Whether every awaited reply has taken longer than [`compute_reply_timeout`].
    is_overdue: bool,
}

/// Returns the time after which a reply is overdue: lost, or held up at its node.
fn compute_reply_timeout(round_trip: Duration) -> Duration {
    round_trip.saturating_add(round_trip / 4 + OVERDUE_MARGIN)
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
            lost_count: 0,
            has_quorum: false,
            is_overdue: false,
        };
        Arc::new(Self { state: Mutex::new(state), completion: Notify::new() })
    }

    pub(crate) fn create_waiter(self: &Arc<Self>, is_awaited: bool) -> Waiter {
        Waiter { round: Arc::downgrade(self), is_awaited, seems_lost: false }
    }

    /// Returns when it is time for the response. `round_trip` is the longest of the awaited packets.
    ///
    /// An overdue round ends with any answer, so that the client can retransmit or use a spare operator.
    pub(crate) async fn wait_for_replies(&self, round_trip: Duration, is_first_round: bool) {
        let start_time = Instant::now();
        self.wait_until_complete(start_time + compute_reply_timeout(round_trip).min(ROUND_TIMEOUT))
            .await;
        self.state.lock().is_overdue = true;
        self.wait_until_complete(start_time + ROUND_TIMEOUT).await;
        if is_first_round && round_trip <= start_time.elapsed() + DUE_REPLY_TIMEOUT {
            self.await_all();
            self.wait_until_complete(Instant::now() + DUE_REPLY_TIMEOUT).await;
        }
    }

    pub(crate) fn take_replies(&self) -> Vec<Reply> {
        self.state.lock().replies.take().unwrap_or_default()
    }

    async fn wait_until_complete(&self, deadline: Instant) {
        let wait = async {
            while !self.state.lock().is_complete() {
                self.completion.notified().await;
            }
        };
        let _ = timeout_at(deadline, wait).await;
    }

    /// Makes the round incomplete until all awaited packets have answers, or one more has a hint.
    fn await_all(&self) {
        let mut state = self.state.lock();
        (state.missing_answer_count, state.is_overdue) = (state.outstanding_count, false);
        state.has_quorum = true;
    }
}

impl Waiter {
    pub(crate) fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Records that the packet seems lost. Returns whether the other packets cannot complete the round.
    pub(crate) fn report_loss(&mut self) -> bool {
        let Some(round) = self.round.upgrade().filter(|_| self.is_awaited) else { return false };
        let mut state = round.state.lock();
        state.lost_count += usize::from(!std::mem::replace(&mut self.seems_lost, true));
        !state.has_quorum && state.outstanding_count < state.missing_answer_count + state.lost_count
    }

    /// Counts an answer that the caller adds to the response itself.
    pub(crate) fn add_external_answer(self) {
        if let Some(round) = self.round.upgrade() {
            self.count_reply(&mut round.state.lock(), true);
        }
    }

    /// Returns whether `reply` is in time for the response.
    pub(crate) fn add_reply(self, reply: Reply) -> bool {
        let Some(round) = self.round.upgrade() else { return false };
        let state = &mut *round.state.lock();
        let Some(replies) = &mut state.replies else { return false };
        let is_answer = !reply.is_hint();
        replies.push(reply);
        self.count_reply(state, is_answer);
        if state.is_complete() {
            round.completion.notify_one();
        }
        true
    }

    fn count_reply(&self, state: &mut State, is_answer: bool) {
        if self.is_awaited {
            state.outstanding_count -= 1;
            state.lost_count -= usize::from(self.seems_lost);
            state.missing_answer_count =
                state.missing_answer_count.saturating_sub(is_answer.into());
        }
    }
}

impl State {
    fn is_complete(&self) -> bool {
        self.missing_answer_count == 0
            || self.outstanding_count < self.missing_answer_count
            || self.is_overdue && self.replies.iter().flatten().any(|reply| !reply.is_hint())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Awaits three of the first `awaited_count` packets, whose longest round trip is `round_trip_ms`.
    /// Returns the time of the response in ms, and its number of replies.
    async fn run_round(
        awaited_count: usize,
        round_trip_ms: u64,
        reply_times_ms: &[u64],
    ) -> (u128, usize) {
        let (round, start_time) = (Round::new(awaited_count, 3), Instant::now());
        for (index, &time_ms) in reply_times_ms.iter().enumerate() {
            let waiter = round.create_waiter(index < awaited_count);
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(time_ms)).await;
                let (id, body) =
                    (RequestId { channel: [0; 8], counter: 0 }, ReplyBody::Sealed(vec![]));
                waiter.add_reply(Reply { packet: ReplyPacket { id, body }, permit: None });
            });
        }
        round.wait_for_replies(Duration::from_millis(round_trip_ms), awaited_count == 5).await;
        (start_time.elapsed().as_millis(), round.take_replies().len())
    }

    #[tokio::test(start_paused = true)]
    async fn first_round_waits_briefly_for_replies_that_are_due_and_not_for_a_far_operator() {
        assert_eq!(run_round(5, 110, &[10, 20, 40, 45, 110]).await, (40, 3));
        assert_eq!(run_round(5, 48, &[10, 20, 40, 45, 48]).await, (48, 5));
        assert_eq!(run_round(5, 48, &[10, 20, 40, 45, 900]).await, (50, 4));
    }

    #[tokio::test(start_paused = true)]
    async fn overdue_round_ends_with_the_replies_that_it_has_or_with_its_first() {
        assert_eq!(run_round(3, 40, &[10, 20, 900, 5, 60]).await, (80, 4));
        assert_eq!(run_round(3, 40, &[300, 900, 900]).await, (300, 1));
        assert_eq!(run_round(3, 40, &[9000, 9000, 9000]).await, (3000, 0));
    }
}
