//! OpenID Connect.

pub fn generate_signing_keys() -> anyhow::Result<Vec<serde_json::Value>> {
    anyhow::bail!("not implemented yet")
}
