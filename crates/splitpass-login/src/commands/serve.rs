//! The command `serve`.

use std::path::Path;

use crate::config::Config;

pub async fn serve(_config: Config, _config_path: &Path) -> anyhow::Result<()> {
    anyhow::bail!("not implemented yet")
}
