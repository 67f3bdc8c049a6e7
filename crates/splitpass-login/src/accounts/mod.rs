//! Accounts, sessions and links.

mod account;
mod address;
mod cleanup;
mod cluster;
mod decoys;
mod events;
mod legacy;
pub mod links;
pub mod logins;
mod lookups;
pub mod lost_passwords;
pub mod reset_cap;
pub mod session_list;
mod sessions;
mod store;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

pub use self::account::Account;
pub use self::address::{find_address_problem, normalize_address};
pub use self::cluster::{ClusterClient, ClusterFile, VerifiedLogin};
pub use self::decoys::raise_decoy_fraction;
pub use self::events::{EventCategory, EventOrigin, EventType, list_events};
use self::legacy::Legacy;
pub use self::legacy::read_migration_key;
pub use self::lookups::look_up_login;
pub use self::sessions::{
    AccountSummary, SESSION_COLUMNS, SESSION_CONDITION, Session, can_end_session, confirm_session,
    find_session, find_unconfirmed_session, is_password_current,
};
pub use self::store::{AccountStore, AccountTransaction, create_uuid};
use crate::config::Config;
use crate::database::{Batcher, Database};
use crate::jobs::repeat_job;
use crate::mail::Mailer;
use crate::metrics::Metrics;
use crate::secrets::Secrets;
use crate::service::Service;

pub struct State {
    pub store: AccountStore,
    pub cluster: ClusterClient,
    pub legacy: Option<Legacy>,
    pub mailer: Mailer,
    account_finder: Batcher,
    session_finder: Batcher,
    session_inserter: Batcher,
}

impl State {
    pub async fn open(
        config: &Config,
        secrets: &Secrets,
        database: &Database,
        metrics: &Metrics,
    ) -> anyhow::Result<Self> {
        let cluster = ClusterClient::open(config, secrets, database, metrics).await?;
        let legacy = match &config.legacy {
            Some(legacy) => Some(Legacy::open(legacy, database, &cluster).await?),
            None => None,
        };
        Ok(Self {
            store: AccountStore::new(database.clone(), secrets.lookup_key.clone(), metrics),
            cluster,
            legacy,
            mailer: Mailer::new(config, metrics)?,
            account_finder: Batcher::new(database, lookups::LOOKUP_QUERY).with_concurrency_limit(),
            session_finder: Batcher::new(database, sessions::FIND_QUERY),
            session_inserter: Batcher::new(database, logins::PLAIN_LOGIN_QUERY),
        })
    }
}

/// Runs the background jobs until `service.shutdown` is cancelled.
pub async fn run_jobs(service: Arc<Service>) {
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
        crate::mail::deliver_messages(service),
        legacy_jobs,
    );
}
