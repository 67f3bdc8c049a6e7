//! Background jobs, each of which is repeated until the service stops.

mod accounts;
mod attempts;
pub mod cleanup;
mod mail_delivery;

use std::time::Duration;

pub use self::accounts::run_account_jobs;
pub use self::attempts::run_attempt_job;
use crate::log::log_error;
use crate::service::Service;

/// `run` returns `true` if it has left work that is due. A shutdown waits for its current call.
pub async fn repeat_job<F: Future<Output = anyhow::Result<bool>>>(
    service: &Service,
    name: &'static str,
    interval: Duration,
    mut run: impl FnMut() -> F,
) {
    while !service.shutdown.is_cancelled() {
        let has_due_work = run().await.unwrap_or_else(|error| {
            service.job_failures.increment(name);
            log_error(&format!("the job {name} failed"), &error);
            false
        });
        let delay = if has_due_work { Duration::ZERO } else { interval };
        service.shutdown.run_until_cancelled(tokio::time::sleep(delay)).await;
    }
}
