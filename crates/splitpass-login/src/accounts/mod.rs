//! Accounts, sessions and links.

mod account;
mod address;
mod cluster;
pub mod decoys;
mod events;
mod factor_rows;
mod legacy;
pub mod links;
pub mod logins;
mod lookups;
pub mod lost_passwords;
pub mod reset_cap;
pub mod session_list;
mod session_rows;
mod sessions;
mod store;
#[cfg(test)]
mod tests;

pub use self::account::Account;
pub use self::address::{find_address_problem, normalize_address};
pub use self::cluster::{ClusterClient, ClusterFile, VerifiedLogin};
pub use self::events::{EventOrigin, list_events};
pub use self::factor_rows::{delete_factors, get_pending_login_store, get_wrong_code_store};
use self::legacy::Legacy;
pub use self::legacy::read_migration_key;
pub use self::lookups::look_up_login;
pub use self::session_rows::{create_session_id, end_sessions, list_ids, release_sessions};
pub use self::sessions::{
    AccountSummary, SESSION_COLUMNS, SESSION_CONDITION, Session, can_end_session, confirm_session,
    find_session, find_unconfirmed_session, is_password_current,
};
pub use self::store::{AccountStore, AccountTransaction};
use crate::config::Config;
use crate::database::{Batcher, Database};
use crate::metrics::Metrics;
use crate::secrets::Secrets;

pub struct State {
    pub store: AccountStore,
    pub cluster: ClusterClient,
    pub legacy: Option<Legacy>,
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
            account_finder: Batcher::new(database, lookups::LOOKUP_QUERY).with_concurrency_limit(),
            session_finder: Batcher::new(database, sessions::FIND_QUERY),
            session_inserter: Batcher::new(database, logins::PLAIN_LOGIN_QUERY),
        })
    }
}
