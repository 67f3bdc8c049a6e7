//! The thread that runs one object's sockets, timers and background work.

use std::time::Duration;

use splitpass_client::{ClientConfig, Cluster};
use tokio::runtime::{Builder, Runtime};

use crate::SplitpassError;
use crate::executor::run_with_stack;

pub(crate) struct BlockingRuntime {
    /// `None` only during the drop.
    runtime: Option<Runtime>,
    process_id: u32,
}

impl BlockingRuntime {
    pub fn start() -> Result<Self, SplitpassError> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("splitpass")
            .enable_all()
            .build();
        let runtime = runtime.map_err(|error| SplitpassError::Unavailable {
            reason: format!("cannot start a thread: {error}"),
            subcode: None,
        })?;
        Ok(Self { runtime: Some(runtime), process_id: std::process::id() })
    }

    /// Fails in a forked process, which has no copy of the thread.
    pub fn block_on<T, E: Into<SplitpassError>>(
        &self,
        future: impl Future<Output = Result<T, E>>,
    ) -> Result<T, SplitpassError> {
        let runtime = self.runtime.as_ref().filter(|_| self.process_id == std::process::id());
        let runtime = runtime.ok_or_else(|| SplitpassError::InvalidInput {
            reason: "the object was created before a fork; create it in the child process"
                .to_owned(),
            subcode: None,
        })?;
        crate::executor::block_on(runtime, future).map_err(Into::into)
    }

    /// Keeps the thread running until `future` completes, without waiting for that.
    pub fn shut_down_after(&mut self, future: impl Future<Output = ()> + Send + 'static) {
        let process_id = self.process_id;
        if let Some(runtime) = self.runtime.take_if(|_| process_id == std::process::id()) {
            runtime.handle().clone().spawn(async move {
                future.await;
                runtime.shutdown_background();
            });
        }
    }
}

impl Drop for BlockingRuntime {
    /// Never waits, because a garbage collector calls it.
    fn drop(&mut self) {
        match self.runtime.take() {
            Some(runtime) if self.process_id == std::process::id() => runtime.shutdown_background(),
            // The descriptors are shared with the parent, and another thread may have held a lock.
            runtime => std::mem::forget(runtime),
        }
    }
}

pub(crate) fn parse_cluster(cluster_json: &str) -> Result<Cluster, SplitpassError> {
    run_with_stack(|| Cluster::from_json(cluster_json))
        .map_err(SplitpassError::blame_argument("cluster_json"))
}

pub(crate) fn build_config(
    relay: Option<String>,
    timeout_ms: i32,
) -> Result<ClientConfig, SplitpassError> {
    Ok(ClientConfig {
        relay,
        timeout: parse_duration("timeout_ms", timeout_ms)?,
        exclude_argon2_from_timeout: true,
        ..ClientConfig::default()
    })
}

/// Durations are signed, because Java cannot pass Kotlin's unsigned types.
pub(crate) fn parse_duration(name: &str, milliseconds: i32) -> Result<Duration, SplitpassError> {
    let milliseconds = u64::try_from(milliseconds).map_err(|_| SplitpassError::InvalidInput {
        reason: format!("{name} is {milliseconds}; it must not be negative"),
        subcode: None,
    })?;
    Ok(Duration::from_millis(milliseconds))
}
