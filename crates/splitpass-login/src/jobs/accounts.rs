//! The jobs that maintain accounts and send their mail.

use std::sync::Arc;
use std::time::Duration;

use super::cleanup;
use super::mail_delivery::deliver_messages;
use super::repeat_job;
use crate::accounts::decoys;
use crate::service::Service;

/// Runs the background jobs until `service.shutdown` is cancelled.
pub async fn run_account_jobs(service: Arc<Service>) {
    let (service, seconds) = (&*service, Duration::from_secs);
    let (state, database) = (&service.accounts, &service.database);
    let adopt_updates = || async { state.cluster.adopt_updates(database).await.map(|()| false) };
    let legacy_jobs = async {
        let Some(legacy) = &state.legacy else { return };
        let lower_fraction = || async {
            decoys::lower_decoy_fraction(database, legacy.decoy_fraction).await?;
            Ok(false)
        };
        let erase_salts = || async { legacy.erase_salts(database).await.map(|()| false) };
        tokio::join!(
            repeat_job(service, "decoys", seconds(60), lower_fraction),
            repeat_job(service, "salts", seconds(1), erase_salts),
        );
    };
    tokio::join!(
        repeat_job(service, "expiry", seconds(5), || cleanup::delete_expired_rows(service)),
        repeat_job(service, "accounts", seconds(1), || cleanup::clean_up_accounts(service)),
        repeat_job(service, "cluster", seconds(2), adopt_updates),
        deliver_messages(service),
        legacy_jobs,
    );
}
