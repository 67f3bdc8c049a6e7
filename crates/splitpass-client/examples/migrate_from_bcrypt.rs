//! Moves users from a bcrypt database to Splitpass, each at their next login.
//!
//! ```text
//! migrate_from_bcrypt CLUSTER_JSON REGISTRAR_KEY DATABASE USERNAME < password
//! ```
//!
//! `DATABASE` has one `username:bcrypt-hash` line per user, as `htpasswd -B` writes. This code belongs
//! in the existing login handler, which already sees passwords. A crash at any step is safe: only
//! Splitpass admits a user, and a hash is deleted only after Splitpass has done so.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail, ensure};
use splitpass_client::{
    Client, ClientConfig, ClientError, Cluster, Grant, PasswordPolicy, RecoveryCode,
    RegisterOptions, Session, SessionRequest, Username, create_client,
};
use splitpass_crypto::SigningKey;
use splitpass_protocol::cluster::parse_registrar_key;

const GRANT_LIFETIME: Duration = Duration::from_secs(300);

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [cluster_path, key_path, database_path, username] = &arguments[..] else {
        bail!("usage: migrate_from_bcrypt CLUSTER_JSON REGISTRAR_KEY DATABASE USERNAME < password");
    };
    let cluster = Cluster::from_json(&std::fs::read_to_string(cluster_path)?)?;
    let registrar_key = parse_registrar_key(&std::fs::read_to_string(key_path)?)?;
    let password = std::io::stdin().lines().next().context("standard input has no password")??;

    let client = create_client(cluster.into(), ClientConfig::default());
    let show_code = |code: RecoveryCode| println!("Recovery code: {}", *code.expose_text());
    let database_path = Path::new(database_path);
    let session =
        log_in(&client, &registrar_key, database_path, username, &password, show_code).await?;
    println!("Logged in as subject {}", session.certified.statement.subject);
    Ok(())
}

/// Logs the user in, after registering the password if the database has a matching hash.
pub async fn log_in(
    client: &Client,
    registrar_key: &SigningKey,
    database_path: &Path,
    username: &str,
    password: &str,
    show_recovery_code: impl FnOnce(RecoveryCode),
) -> anyhow::Result<Session> {
    let normalized = Username::parse(username)?;
    let mut database = read_database(database_path)?;
    let hash = database.remove(normalized.as_str());
    if let Some(hash) = &hash
        && bcrypt::verify(password, hash)?
    {
        let (cluster, expiry) = (client.get_cluster(), (SystemTime::now() + GRANT_LIFETIME).into());
        let grant =
            Grant::issue(cluster.get_id(), &normalized, registrar_key, expiry, &mut rand::rng());
        // The password already exists, so the policy for new ones does not apply.
        let password_policy = PasswordPolicy { is_migration: true, ..PasswordPolicy::default() };
        let client =
            client.with_config(ClientConfig { password_policy, ..ClientConfig::default() });
        let recovery_code = match client
            .register(
                username,
                password,
                RegisterOptions { grant: Some(&grant), ..Default::default() },
            )
            .await
        {
            Ok(receipt) => receipt.recovery_code,
            Err(ClientError::OutcomeUnknown { recovery_code, .. }) => recovery_code,
            // An earlier login registered the user and ended before it deleted the hash.
            Err(ClientError::UsernameTaken) => None,
            Err(error) => return Err(error.into()),
        };
        if let Some(code) = recovery_code {
            show_recovery_code(code);
            client.confirm_recovery_code(username).await?;
        }
    }
    let session =
        client.login(username, password, &SessionRequest::default(), Default::default()).await?;
    if hash.is_some() {
        write_database(database_path, &database)?;
    }
    Ok(session)
}

/// Returns the hashes by normalized username.
fn read_database(path: &Path) -> anyhow::Result<BTreeMap<String, String>> {
    let text = std::fs::read_to_string(path)?;
    let mut database = BTreeMap::new();
    for line in text.trim_start_matches('\u{feff}').lines().filter(|line| !line.is_empty()) {
        let (username, hash) = line.rsplit_once(':').context("a line is not username:hash")?;
        let normalized = Username::parse(username).with_context(|| format!("{username:?}"))?;
        let is_unique = database.insert(normalized.as_str().to_owned(), hash.to_owned()).is_none();
        ensure!(is_unique, "{username:?} and another username differ only in case or width");
    }
    Ok(database)
}

fn write_database(path: &Path, database: &BTreeMap<String, String>) -> anyhow::Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().context("no parent directory")?)?;
    for (username, hash) in database {
        std::io::Write::write_all(&mut file, format!("{username}:{hash}\n").as_bytes())?;
    }
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(())
}
