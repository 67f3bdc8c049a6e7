//! A single-threaded executor with virtual time and seeded task order.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use foldhash::HashMap;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;

/// Polls without virtual time advancing after which the simulation reports a livelock.
const MAX_POLLS_PER_INSTANT: u64 = 20_000_000;
/// The task identifier of the future passed to [`Scheduler::block_on`].
const MAIN_TASK: u64 = 0;

/// A group of tasks that are paused and killed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId(u64);

impl ProcessId {
    /// The process of the network and of the test itself, which is never killed.
    pub const ROOT: Self = Self(0);
}

/// Runs every task of one simulation and owns its time and randomness.
pub struct Scheduler {
    state: Mutex<State>,
    rng: Mutex<ChaCha8Rng>,
}

#[derive(Default)]
struct State {
    now: Duration,
    last_id: u64,
    tasks: HashMap<u64, Task>,
    ready_tasks: Vec<u64>,
    timers: BTreeMap<TimerKey, Waker>,
    /// The timer that has last been removed from `timers` at its deadline.
    fired_timer: TimerKey,
    /// Tasks that became ready while their process was paused.
    paused_processes: BTreeMap<ProcessId, Vec<u64>>,
    killed_processes: BTreeSet<ProcessId>,
}

struct Task {
    process: ProcessId,
    /// `None` while the task is being polled.
    future: Option<(BoxFuture<'static, ()>, Waker)>,
}

/// Orders timers by deadline and then by creation. One integer compares faster than a tuple.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct TimerKey(u128);

struct TaskWaker {
    scheduler: Weak<Scheduler>,
    task_id: u64,
}

/// Completes at a virtual time.
pub struct Sleep {
    scheduler: Arc<Scheduler>,
    key: TimerKey,
    /// The waker that [`State::timers`] has had since the last poll.
    waker: Option<Waker>,
}

impl Scheduler {
    pub(crate) fn new(seed: u64) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), rng: Mutex::new(ChaCha8Rng::seed_from_u64(seed)) })
    }

    /// Returns the virtual time since the simulation began.
    pub fn get_elapsed_time(&self) -> Duration {
        self.state.lock().now
    }

    /// Lets `duration` pass while no task runs, as in a blocking call.
    pub(crate) fn block_for(&self, duration: Duration) {
        self.state.lock().now += duration;
    }

    /// Calls `sample` with the simulation's random number generator.
    pub fn sample<T>(&self, sample: impl FnOnce(&mut ChaCha8Rng) -> T) -> T {
        sample(&mut self.rng.lock())
    }

    /// Returns `true` with `probability`.
    pub fn sample_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.sample(|rng| rng.random_bool(probability))
    }

    /// Returns a uniformly distributed duration from `minimum` to `maximum`.
    pub fn sample_duration(&self, minimum: Duration, maximum: Duration) -> Duration {
        self.sample(|rng| rng.random_range(minimum..=maximum))
    }

    /// Completes after `duration` of virtual time.
    pub fn sleep(self: &Arc<Self>, duration: Duration) -> Sleep {
        let mut state = self.state.lock();
        Sleep {
            scheduler: Arc::clone(self),
            key: TimerKey::new(state.now.saturating_add(duration), state.allocate_id()),
            waker: None,
        }
    }

    /// Returns a process with no tasks.
    pub fn create_process(&self) -> ProcessId {
        ProcessId(self.state.lock().allocate_id())
    }

    /// Adds a task to `process`, or drops `future` if the process was killed.
    pub fn spawn(self: &Arc<Self>, process: ProcessId, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        if !state.killed_processes.contains(&process) {
            let task_id = state.allocate_id();
            state.tasks.insert(
                task_id,
                Task { process, future: Some((future, self.create_waker(task_id))) },
            );
            state.ready_tasks.push(task_id);
        }
    }

    /// Stops polling the tasks of `process`.
    pub fn pause(&self, process: ProcessId) {
        self.state.lock().paused_processes.entry(process).or_default();
    }

    /// Undoes [`Self::pause`].
    pub fn resume(&self, process: ProcessId) {
        let mut state = self.state.lock();
        let tasks = state.paused_processes.remove(&process).unwrap_or_default();
        state.ready_tasks.extend(tasks);
    }

    /// Drops every task of `process`.
    pub fn kill(&self, process: ProcessId) {
        let mut state = self.state.lock();
        state.killed_processes.insert(process);
        state.paused_processes.remove(&process);
        let tasks: BTreeMap<_, _> =
            state.tasks.extract_if(|_, task| task.process == process).collect();
        // Destructors wake other tasks, which takes the lock. Their order must be deterministic.
        drop(state);
        drop(tasks);
    }

    /// Drops every task, which breaks the reference cycles between tasks and the scheduler.
    pub(crate) fn shut_down(&self) {
        loop {
            let tasks: BTreeMap<_, _> = self.state.lock().tasks.drain().collect();
            if tasks.is_empty() {
                return;
            }
        }
    }

    /// Runs all tasks until `future` completes.
    ///
    /// # Panics
    ///
    /// If nothing can make progress, or if tasks keep each other ready without time advancing.
    pub fn block_on<T>(self: &Arc<Self>, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        let waker = self.create_waker(MAIN_TASK);
        waker.wake_by_ref();
        loop {
            let mut poll_count = 0;
            while let Some(task_id) = self.take_ready_task() {
                poll_count += 1;
                assert!(
                    poll_count < MAX_POLLS_PER_INSTANT,
                    "livelock at {:?}",
                    self.get_elapsed_time()
                );
                if task_id != MAIN_TASK {
                    self.poll_task(task_id);
                } else if let Poll::Ready(output) =
                    future.as_mut().poll(&mut Context::from_waker(&waker))
                {
                    return output;
                }
            }
            let mut state = self.state.lock();
            let (key, timer) =
                state.timers.pop_first().expect("deadlock: no task or timer is pending");
            state.now = state.now.max(key.get_deadline());
            state.fired_timer = key;
            drop(state);
            timer.wake();
        }
    }

    fn create_waker(self: &Arc<Self>, task_id: u64) -> Waker {
        Arc::new(TaskWaker { scheduler: Arc::downgrade(self), task_id }).into()
    }

    fn take_ready_task(&self) -> Option<u64> {
        let ready_tasks = &mut self.state.lock().ready_tasks;
        match ready_tasks.len() {
            0 | 1 => ready_tasks.pop(),
            task_count => {
                Some(ready_tasks.swap_remove(self.sample(|rng| rng.random_range(0..task_count))))
            }
        }
    }

    fn poll_task(&self, task_id: u64) {
        let (mut future, waker) = {
            let state = &mut *self.state.lock();
            let Some(task) = state.tasks.get_mut(&task_id) else { return };
            if let Some(deferred_tasks) = state.paused_processes.get_mut(&task.process) {
                return deferred_tasks.push(task_id);
            }
            task.future.take().expect("block_on is not reentrant")
        };
        let is_pending = future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending();
        let mut state = self.state.lock();
        match state.tasks.get_mut(&task_id) {
            Some(task) if is_pending => task.future = Some((future, waker)),
            _ => {
                state.tasks.remove(&task_id);
                drop(state);
                drop(future);
            }
        }
    }
}

impl State {
    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

impl TimerKey {
    fn new(deadline: Duration, id: u64) -> Self {
        Self(deadline.as_nanos().min(u64::MAX.into()) << 64 | u128::from(id))
    }

    fn get_deadline(self) -> Duration {
        Duration::from_nanos((self.0 >> 64) as u64)
    }
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if let Some(scheduler) = self.scheduler.upgrade() {
            scheduler.state.lock().ready_tasks.push(self.task_id);
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Self { scheduler, key, waker } = self.get_mut();
        let mut state = scheduler.state.lock();
        if state.now >= key.get_deadline() {
            if state.fired_timer == *key {
                drop(state);
                *waker = None;
            }
            return Poll::Ready(());
        }
        if !waker.as_ref().is_some_and(|it| it.will_wake(context.waker())) {
            let previous_waker = state.timers.insert(*key, context.waker().clone());
            drop(state);
            drop(previous_waker);
            *waker = Some(context.waker().clone());
        }
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if self.waker.is_some() {
            let waker = self.scheduler.state.lock().timers.remove(&self.key);
            drop(waker);
        }
    }
}
