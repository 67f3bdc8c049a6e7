//! Congestion control for the session checks that one client sends to one set of nodes.
//!
//! Checks arrive at their own rate, and each repeats its requests for 10 s. Unlimited, they would
//! quadruple their packets at an overloaded node, and so cost it the logins that it could still serve.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;

const INITIAL_SIZE: usize = 64;
const MIN_SIZE: usize = 4;
const MAX_SIZE: usize = 1 << 14;
/// Beyond this the oldest waiting check fails.
const MAX_WAITER_COUNT: usize = 1 << 16;

/// Bounds the checks in progress. Each timely one adds a slot, and each late one halves their number.
#[derive(Clone)]
pub(crate) struct Window(Arc<Mutex<State>>);

struct State {
    size: usize,
    slot_count: usize,
    /// The newest comes first, because the oldest would often get its slot just before its deadline.
    waiters: VecDeque<oneshot::Sender<Slot>>,
}

/// One check's permission to send. Dropping it frees the slot and leaves the window's size unchanged.
pub(crate) struct Slot(Window);

impl Window {
    pub fn new() -> Self {
        let state = State { size: INITIAL_SIZE, slot_count: 0, waiters: VecDeque::new() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Returns a slot, or else the receiver of a later one.
    pub fn acquire_slot(&self) -> Result<Slot, oneshot::Receiver<Slot>> {
        let mut state = self.0.lock();
        if state.slot_count < state.size {
            state.slot_count += 1;
            return Ok(Slot(self.clone()));
        }
        while state.waiters.back().is_some_and(oneshot::Sender::is_canceled) {
            state.waiters.pop_back();
        }
        state.waiters.truncate(MAX_WAITER_COUNT - 1);
        let (sender, receiver) = oneshot::channel();
        state.waiters.push_front(sender);
        Err(receiver)
    }

    pub fn is_unused(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }

    /// Reserves a free slot for the newest waiter.
    fn pop_waiter(&self) -> Option<oneshot::Sender<Slot>> {
        let state = &mut *self.0.lock();
        if state.slot_count >= state.size {
            return None;
        }
        let waiter =
            std::iter::from_fn(|| state.waiters.pop_front()).find(|it| !it.is_canceled())?;
        state.slot_count += 1;
        Some(waiter)
    }
}

impl Slot {
    pub fn is_only_slot(&self) -> bool {
        self.0.0.lock().slot_count == 1
    }

    pub fn record_success(self) {
        let state = &mut *self.0.0.lock();
        state.size = (state.size + 1).min(MAX_SIZE);
    }

    /// The check continues without its slot, so that one undecidable account cannot block the others.
    pub fn record_timeout(self) {
        let state = &mut *self.0.0.lock();
        state.size = (state.size.min(state.slot_count) / 2).max(MIN_SIZE);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.0.0.lock().slot_count -= 1;
        while let Some(waiter) = self.0.pop_waiter() {
            // If the waiter has just left, this drops its slot.
            drop(waiter.send(Self(self.0.clone())));
        }
    }
}
