//! SQLite and PostgreSQL.

use crate::config::Config;

#[derive(Clone)]
pub struct Database;

impl Database {
    pub async fn open(_config: &Config) -> anyhow::Result<Self> {
        anyhow::bail!("not implemented yet")
    }

    pub async fn create(_config: &Config) -> anyhow::Result<()> {
        anyhow::bail!("not implemented yet")
    }
}
