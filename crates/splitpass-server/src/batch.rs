//! Combines the cryptographic jobs of concurrent requests, without ever waiting for more.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The jobs that one thread has submitted since its last batch.
///
/// The first job spawns a task, which runs after every task that is already runnable. An idle thread
/// thus computes one job at once, and a busy thread fills its batches.
pub(crate) struct Batcher<Job, Output> {
    queue: Arc<Mutex<Queue<Job, Output>>>,
    compute: fn(&[Job]) -> Vec<Output>,
}

type Queue<Job, Output> = Vec<(Job, oneshot::Sender<Output>)>;

/// Fills eight SIMD lanes four times. Larger batches gain nothing and leave the first-level cache.
const MAX_BATCH_LENGTH: usize = 32;

impl<Job: Send + 'static, Output: Send + 'static> Batcher<Job, Output> {
    pub(crate) fn new(compute: fn(&[Job]) -> Vec<Output>) -> Self {
        Self { queue: Arc::default(), compute }
    }

    /// Must be called inside a tokio runtime.
    pub(crate) fn submit(&self, job: Job) -> BoxFuture<'static, Output> {
        let (sender, receiver) = oneshot::channel();
        let mut queue = self.queue.lock();
        queue.push((job, sender));
        if queue.len() == MAX_BATCH_LENGTH {
            run_batch(std::mem::take(&mut queue), self.compute);
        } else if queue.len() == 1 {
            let (queue, compute) = (Arc::clone(&self.queue), self.compute);
            tokio::spawn(async move {
                let batch = std::mem::take(&mut *queue.lock());
                run_batch(batch, compute);
            });
        }
        Box::pin(async {
            match receiver.await {
                Ok(output) => output,
                // The runtime is shutting down, and is about to drop the caller too.
                Err(_) => std::future::pending().await,
            }
        })
    }
}

fn run_batch<Job, Output>(batch: Queue<Job, Output>, compute: fn(&[Job]) -> Vec<Output>) {
    let (jobs, senders): (Vec<_>, Vec<_>) =
        batch.into_iter().filter(|(_, sender)| !sender.is_closed()).unzip();
    if !jobs.is_empty() {
        for (sender, output) in senders.into_iter().zip(compute(&jobs)) {
            let _ = sender.send(output);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    fn pair_with_batch_length(jobs: &[usize]) -> Vec<(usize, usize)> {
        jobs.iter().map(|job| (*job, jobs.len())).collect()
    }

    #[tokio::test]
    async fn computes_a_single_job_and_batches_concurrent_jobs() {
        let batcher = Batcher::new(pair_with_batch_length);
        assert_eq!(batcher.submit(7).await, (7, 1));

        let outputs = join_all((0..MAX_BATCH_LENGTH + 3).map(|job| batcher.submit(job))).await;
        for (job, output) in outputs.into_iter().enumerate() {
            assert_eq!(output, (job, if job < MAX_BATCH_LENGTH { MAX_BATCH_LENGTH } else { 3 }));
        }
    }

    #[tokio::test]
    async fn skips_the_job_of_a_dropped_request() {
        let batcher = Batcher::new(pair_with_batch_length);
        drop(batcher.submit(1));
        assert_eq!(batcher.submit(2).await, (2, 1));
    }
}
