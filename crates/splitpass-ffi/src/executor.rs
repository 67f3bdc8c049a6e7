//! Runs a future on the calling thread, and the caller's callbacks between its polls.
//!
//! A callback may call this library again, and under gevent it may switch to another request on the
//! same thread. Tokio's thread-local context permits neither, so it is entered only during a poll.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Wake, Waker};

use splitpass_client::PlatformFuture;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;

/// A login needs between 256 and 384 KiB. `-Xss256k` and musl's threads give less.
const MIN_STACK_BYTES: usize = 768 << 10;

type Callback = Box<dyn FnOnce()>;

thread_local! {
    /// The callbacks that the current poll has deferred. `None` outside a poll.
    static CALLBACKS: RefCell<Option<Vec<Callback>>> = const { RefCell::new(None) };
}

/// Each call has its own, because a nested call would consume the thread's unpark token.
struct Notifier(mpsc::SyncSender<()>);

impl Wake for Notifier {
    fn wake(self: Arc<Self>) {
        // A full channel holds a notification already.
        self.0.try_send(()).ok();
    }
}

/// Runs `function` on a temporary stack if the caller's is short. It must call no callback, because
/// the JVM and gevent expect a thread's own stack.
pub(crate) fn run_with_stack<T>(function: impl FnOnce() -> T) -> T {
    /// Keeps the locals of `function` out of the frame on the caller's stack.
    #[inline(never)]
    fn call_function<T>(function: impl FnOnce() -> T) -> T {
        function()
    }
    stacker::maybe_grow(MIN_STACK_BYTES, 2 * MIN_STACK_BYTES, || call_function(function))
}

pub(crate) fn block_on<T>(runtime: &Runtime, future: impl Future<Output = T>) -> T {
    let (sender, receiver) = mpsc::sync_channel(1);
    let (waker, mut future) = (Waker::from(Arc::new(Notifier(sender))), pin!(future));
    loop {
        CALLBACKS.set(Some(Vec::new()));
        let guard = runtime.enter();
        let poll = run_with_stack(|| future.as_mut().poll(&mut Context::from_waker(&waker)));
        drop(guard);
        CALLBACKS.take().into_iter().flatten().for_each(|callback| callback());
        match poll {
            Poll::Ready(output) => return output,
            Poll::Pending => receiver.recv().expect("waker holds the sender"),
        }
    }
}

/// Runs `callback` on this thread after the current poll of [`block_on`], or else at once.
pub(crate) fn defer_callback<T: Send + 'static>(
    callback: impl FnOnce() -> T + 'static,
) -> PlatformFuture<T> {
    let (sender, receiver) = oneshot::channel();
    let mut callback: Option<Callback> = Some(Box::new(move || drop(sender.send(callback()))));
    CALLBACKS.with_borrow_mut(|queue| queue.as_mut().map(|queue| queue.extend(callback.take())));
    callback.into_iter().for_each(|callback| callback());
    Box::pin(async { receiver.await.expect("block_on runs every callback") })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::SplitpassError;
    use crate::runtime::BlockingRuntime;

    #[test]
    fn callback_runs_on_the_calling_thread_and_may_make_another_call() -> Result<(), SplitpassError>
    {
        let runtime = Arc::new(BlockingRuntime::start()?);
        let inner_runtime = Arc::clone(&runtime);
        let callback = move || {
            inner_runtime.block_on(async {
                tokio::time::sleep(Duration::from_millis(1)).await;
                Ok::<_, SplitpassError>(std::thread::current().id())
            })
        };
        let thread_id = runtime.block_on(async { defer_callback(callback).await })?;
        assert_eq!(thread_id, std::thread::current().id());
        Ok(())
    }
}
