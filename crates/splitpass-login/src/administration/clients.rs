//! The table `clients`, whose rows every instance adds to the clients of `login.json`.

use std::io::Read as _;

use serde_json::{Value, json};

use super::files::InputFile;
use super::search::BATCH_SIZE;
use super::{Context, Error, Output, Result};
use crate::config::parse_json;
use crate::database::{Database, DatabaseError, PERMANENT_LIFETIME_MS, Store, Transaction, params};
use crate::provider::{build_purpose, build_settings, is_configured, load_clients};
use crate::secrets::create_secret;

/// Each instance holds them all in memory.
const MAX_CLIENT_COUNT: usize = 2000;
const MAX_METADATA_BYTES: usize = 64 << 10;
const MAX_ID_LENGTH: usize = 255;

pub(super) async fn list_clients(context: &Context<'_>) -> Result<Output> {
    let stored_clients = load_clients(&context.store.database, context.store).await?;
    let configured = context.files.config.clients.iter().map(|client| (client.clone(), "file"));
    let clients = configured.chain(stored_clients.into_values().map(|client| (client, "database")));
    let describe_client = |(mut metadata, source): (Value, &str)| {
        metadata.as_object_mut().map(|members| members.remove("client_secret"));
        json!({ "source": source, "metadata": metadata })
    };
    Ok(Output::from_json(json!({ "clients": clients.map(describe_client).collect::<Vec<_>>() })))
}

/// A client that needs a secret and names none keeps its current one, or else gets a new one.
pub(super) async fn set_client(context: &Context<'_>, mut metadata: Value) -> Result<Output> {
    let id = &get_id(&metadata)?.to_owned();
    let transaction = begin_change(context, id).await?;
    let clients = load_clients(&transaction, context.store).await?;
    let previous = clients.get(id);
    if previous.is_none() && clients.len() >= MAX_CLIENT_COUNT {
        return Err(Error::Conflict(format!(
            "the database already has {MAX_CLIENT_COUNT} clients"
        )));
    }
    let result = if previous.is_some() { "replaced" } else { "added" };
    let mut json = json!({ "result": result, "client_id": id });
    let method = metadata["token_endpoint_auth_method"].as_str();
    if method.is_none_or(|it| it.starts_with("client_secret"))
        && metadata["client_secret"].is_null()
    {
        metadata["client_secret"] = previous.map_or(Value::Null, |it| it["client_secret"].clone());
        if metadata["client_secret"].is_null() {
            metadata["client_secret"] = create_secret().into();
            json["client_secret"] = metadata["client_secret"].clone();
        }
    }
    build_settings(context.files, [&metadata]).map_err(Error::from_input)?;
    let sql = "INSERT INTO clients (id, sealed_metadata) VALUES ($1, $2)
        ON CONFLICT (id) DO UPDATE SET sealed_metadata = excluded.sealed_metadata";
    let sealed = context.store.permanent_keys.seal(&build_purpose(id), &metadata.to_string());
    transaction.execute(sql, params![id, sealed]).await?;
    transaction.commit().await?;
    Ok(Output::from_json(json))
}

/// It also ends the grants of a client that is already gone, so it can be repeated after a failure.
pub(super) async fn remove_client(context: &Context<'_>, id: &str) -> Result<Output> {
    let transaction = begin_change(context, id).await?;
    let client_count =
        transaction.execute("DELETE FROM clients WHERE id = $1", params![id]).await?;
    transaction.commit().await?;
    if client_count + revoke_grants(&context.store.database, id).await? == 0 {
        return Err(Error::NotFound(format!("no client has the client_id {id}")));
    }
    Ok(Output::new(json!({ "result": "removed", "client_id": id }), "Removed the client."))
}

pub(super) fn read_metadata(file: &InputFile) -> Result<Value> {
    let text = file.open(|it| std::io::read_to_string(it.take(MAX_METADATA_BYTES as u64 + 1)))?;
    if text.len() > MAX_METADATA_BYTES {
        return Err(Error::TooLarge(MAX_METADATA_BYTES));
    }
    parse_json(text.trim_start_matches('\u{feff}')).map_err(Error::from_input)
}

pub(super) fn get_id(metadata: &Value) -> Result<&str> {
    check_id(metadata["client_id"].as_str().unwrap_or_default())
}

pub(super) fn check_id(id: &str) -> Result<&str> {
    if (1..=MAX_ID_LENGTH).contains(&id.len()) && id.bytes().all(|it| matches!(it, b' '..=b'~')) {
        return Ok(id);
    }
    Err(Error::InvalidRequest(format!("client_id: expected 1 to {MAX_ID_LENGTH} ASCII characters")))
}

/// The new revision excludes other changes until the transaction ends.
async fn begin_change(context: &Context<'_>, id: &str) -> Result<Transaction> {
    if is_configured(&context.files.config, id) {
        return Err(Error::Conflict(format!("login.json has the client {id}, so change it there")));
    }
    let transaction = context.store.database.begin().await?;
    let items = Store::new(&transaction, "clients");
    items.set("revision", &create_secret(), PERMANENT_LIFETIME_MS, None).await?;
    Ok(transaction)
}

/// Returns the number of revoked grants, which a later client with `client_id` would otherwise get.
/// It scans the table, because an index on `client_id` would cost each login a write.
async fn revoke_grants(database: &Database, client_id: &str) -> Result<u64, DatabaseError> {
    let (mut last_id, mut revoked_count) = (String::new(), 0);
    loop {
        let sql = "SELECT id, client_id FROM grants WHERE id > $1 ORDER BY id LIMIT $2";
        let rows = database.query(sql, params![&last_id, BATCH_SIZE as i64]).await?;
        let mut ids = Vec::new();
        for row in &rows {
            last_id = row.get(0)?;
            if row.get::<String>(1)? == client_id {
                ids.push(last_id.clone());
            }
        }
        if !ids.is_empty() {
            // Only an offline grant has its key in `sessions` too.
            let sql =
                "UPDATE sessions SET expiry_time = 0 WHERE id = ANY($1) AND offline_client_id = $2";
            database.execute(sql, params![ids.clone(), client_id]).await?;
            let sql = "UPDATE grants SET is_revoked = 1 WHERE id = ANY($1) AND is_revoked = 0";
            revoked_count += database.execute(sql, params![ids]).await?;
        }
        if rows.len() < BATCH_SIZE {
            return Ok(revoked_count);
        }
    }
}
