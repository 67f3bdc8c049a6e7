//! What the requests and jobs of one instance share.

use std::sync::Arc;

use arc_swap::ArcSwap;
use borsh::{BorshDeserialize, BorshSerialize};
use tokio_util::sync::CancellationToken;

use crate::accounts;
use crate::attempts::Attempts;
use crate::branding::Branding;
use crate::config::Config;
use crate::database::Database;
use crate::mail::Mailer;
use crate::metrics::{LabeledCounter, Metrics};
use crate::provider::{ClientRegistry, Files, Provider, Settings};
use crate::sealing::SealingKeys;
use crate::secrets::Secrets;

/// The values of the metric `job_failures`.
pub const JOB_NAMES: [&str; 10] = [
    "expiry", "accounts", "grants", "sessions", "decoys", "cluster", "salts", "attempts",
    "clients", "webhooks",
];

pub struct Service {
    /// As at the start. A reload changes no key that is read from here.
    pub config: Config,
    pub lookup_key: String,
    pub database: Database,
    pub metrics: Metrics,
    pub job_failures: LabeledCounter,
    /// Ends the background jobs.
    pub shutdown: CancellationToken,
    pub accounts: accounts::State,
    pub mailer: Mailer,
    pub attempts: Attempts,
    pub branding: Branding,
    pub oidc: Provider,
    pub clients: ClientRegistry,
    sealing_keys: ArcSwap<SealingKeys>,
}

impl Service {
    pub async fn open(config: Config) -> anyhow::Result<Arc<Self>> {
        let secrets = Secrets::read(&config.secrets_file)?;
        // An invalid client, key or text ends the start before a migration.
        let settings = Settings::new(&config, &secrets)?;
        let branding = Branding::read(&config)?;
        let database = Database::open(&config).await?;
        let metrics = Metrics::default();
        let help = "Failed runs of background jobs";
        Ok(Arc::new(Self {
            accounts: accounts::State::open(&config, &secrets, &database, &metrics).await?,
            mailer: Mailer::new(&config, &metrics)?,
            attempts: Attempts::new(&config, &metrics),
            oidc: Provider::new(settings, &secrets, &database, &metrics),
            job_failures: metrics.create_counter("job_failures", help, "task", JOB_NAMES),
            sealing_keys: ArcSwap::from_pointee(SealingKeys::new(&secrets.cookie_keys)),
            lookup_key: secrets.lookup_key.clone(),
            clients: ClientRegistry::new(Files { config: config.clone(), secrets }),
            shutdown: CancellationToken::new(),
            branding,
            config,
            database,
            metrics,
        }))
    }

    /// See [`ClientRegistry::refresh`].
    pub async fn refresh_clients(&self, new_files: Option<Files>) -> anyhow::Result<()> {
        self.clients.refresh(&self.accounts.store, &self.oidc, new_files).await
    }

    pub fn replace_cookie_keys(&self, cookie_keys: &[String]) {
        self.sealing_keys.store(Arc::new(SealingKeys::new(cookie_keys)));
        self.accounts.cluster.set_challenge_keys(cookie_keys);
    }

    /// Seals `value` under `cookieKeys`, so it must be needed for at most an hour.
    pub fn seal(&self, purpose: &str, value: &impl BorshSerialize) -> String {
        self.sealing_keys.load().seal(purpose, value)
    }

    pub fn unseal<T: BorshDeserialize>(&self, purpose: &str, text: &str) -> Option<T> {
        self.sealing_keys.load().unseal(purpose, text)
    }
}
