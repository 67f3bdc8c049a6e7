//! The table `messages`: those that have been requested and not yet sent.

use serde::{Deserialize, Serialize};

use crate::accounts::AccountTransaction;
use crate::branding::Template;
use crate::database::{Database, DatabaseError, params};
use crate::error::{ApiError, ErrorCode};
use crate::pages::ReturnPath;
use crate::secrets::create_uuid;
use crate::time::get_time_ms;

/// Beyond this, requests for links are refused.
const MAX_MESSAGE_COUNT: i64 = 10_000;
/// Another instance takes over a message whose attempt has not ended after this time.
const LEASE_MS: i64 = 60_000;

#[derive(Clone, Copy, Deserialize, PartialEq, Serialize, strum::IntoStaticStr)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum MailKind {
    SignUp,
    ForgotPassword,
    Login,
}

/// It is stored for any address, so that the response shows nothing about an account.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct LinkRequest {
    pub kind: MailKind,
    pub email: String,
    pub return_path: ReturnPath,
    pub source: String,
    pub client_id: Option<String>,
    /// That of the requesting page. Earlier releases stored none.
    pub language: Option<String>,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Message {
    pub to: String,
    pub template: Template,
    /// Present if the message has a link: the page that gives a new one after its expiry.
    pub retry_path: Option<String>,
    pub language: Option<String>,
}

#[derive(Deserialize, Serialize)]
#[serde(untagged)]
pub enum Content {
    Request(LinkRequest),
    /// `None` is what remains of a request that needs no message.
    Composed(Option<Message>),
}

/// A row that no other instance gets for [`LEASE_MS`].
pub struct Lease {
    pub id: String,
    /// The JSON of its [`Content`].
    pub content: String,
    pub request_time: i64,
}

/// Returns the language of the notices to `email`, if its account has one.
pub async fn find_language(
    database: &Database,
    email: &str,
) -> Result<Option<String>, DatabaseError> {
    let row =
        database.query_optional("SELECT language FROM accounts WHERE email = $1", params![email]);
    row.await?.map_or(Ok(None), |row| row.get(0))
}

/// Adds a message without a link, in the language of the account with the address `to`.
pub async fn add_notice(
    transaction: &mut AccountTransaction<'_>,
    to: &str,
    template: Template,
) -> Result<(), DatabaseError> {
    let language = find_language(transaction, to).await?;
    let message = Message { to: to.to_owned(), template, retry_path: None, language };
    add_content(transaction, &message).await.map(drop)
}

pub async fn add_link_request(
    transaction: &mut AccountTransaction<'_>,
    request: LinkRequest,
) -> Result<(), ApiError> {
    refuse_if_full(transaction).await?;
    Ok(add_content(transaction, &request).await.map(drop)?)
}

/// Adds the message to a new address, and returns the token of its link.
pub async fn add_address_message(
    transaction: &mut AccountTransaction<'_>,
    to: &str,
    language: &str,
) -> Result<String, ApiError> {
    refuse_if_full(transaction).await?;
    let (retry_path, language) = (Some("/account/address".to_owned()), Some(language.to_owned()));
    let message = Message { to: to.to_owned(), template: Template::Address, retry_path, language };
    let id = add_content(transaction, &message).await?;
    Ok(transaction.store.derive_link_token(&id))
}

/// Returns up to `count` due messages.
pub async fn lease_messages(
    database: &Database,
    count: usize,
) -> Result<Vec<Lease>, DatabaseError> {
    let sql = "UPDATE messages SET due_time = $2 WHERE id IN (
            SELECT id FROM messages WHERE due_time <= $1 ORDER BY due_time LIMIT $3
            FOR UPDATE SKIP LOCKED)
        RETURNING id, content, request_time";
    let time = get_time_ms();
    let rows = database.query(sql, params![time, time + LEASE_MS, count as i64]).await?;
    (rows.iter())
        .map(|row| Ok(Lease { id: row.get(0)?, content: row.get(1)?, request_time: row.get(2)? }))
        .collect()
}

impl Lease {
    /// Returns whether the row still had the leased content.
    pub async fn replace_content(
        &self,
        database: &Database,
        message: Option<&Message>,
    ) -> Result<bool, DatabaseError> {
        let sql = "UPDATE messages SET content = $3 WHERE id = $1 AND content = $2";
        let parameters = params![&self.id, &self.content, serde_json::json!(message).to_string()];
        Ok(database.execute(sql, parameters).await? == 1)
    }

    pub async fn postpone(&self, database: &Database, delay_ms: i64) -> Result<(), DatabaseError> {
        let sql = "UPDATE messages SET due_time = $2 WHERE id = $1";
        database.execute(sql, params![&self.id, get_time_ms() + delay_ms]).await.map(drop)
    }

    pub async fn delete(&self, database: &Database) -> Result<(), DatabaseError> {
        database.execute("DELETE FROM messages WHERE id = $1", params![&self.id]).await.map(drop)
    }
}

async fn refuse_if_full(database: &Database) -> Result<(), ApiError> {
    let sql = "SELECT id FROM messages LIMIT 1 OFFSET $1";
    match database.query_optional(sql, params![MAX_MESSAGE_COUNT]).await? {
        Some(_) => Err(ErrorCode::Unavailable.into()),
        None => Ok(()),
    }
}

/// Returns the message's id.
async fn add_content(
    transaction: &mut AccountTransaction<'_>,
    content: &impl Serialize,
) -> Result<String, DatabaseError> {
    let (id, json) = (create_uuid(), serde_json::json!(content).to_string());
    let sql = "INSERT INTO messages (id, content, request_time, due_time) VALUES ($1, $2, $3, $3)";
    transaction.execute(sql, params![&id, json, get_time_ms()]).await?;
    transaction.has_message = true;
    Ok(id)
}
