//! Accounts, sessions and links.

use std::sync::Arc;

use crate::config::Config;
use crate::database::Database;
use crate::metrics::Metrics;
use crate::secrets::Secrets;
use crate::service::Service;

pub struct State;

impl State {
    pub async fn open(
        _config: &Config,
        _secrets: &Secrets,
        _database: &Database,
        _metrics: &Metrics,
    ) -> anyhow::Result<Self> {
        Ok(Self)
    }
}

/// Runs the background jobs until `service.shutdown` is cancelled.
pub async fn run_jobs(_service: Arc<Service>) {}
