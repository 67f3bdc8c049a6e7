//! The parts of migrations 002 and 004 that rewrite the JSON values in `items`.

use serde_json::Value as Json;

use crate::database::{Transaction, params};
use crate::secrets::hash_secret;
use crate::time::get_time_ms;

const TOKEN_KINDS: [&str; 3] = ["oidc-AuthorizationCode", "oidc-AccessToken", "oidc-RefreshToken"];

struct Item {
    key: String,
    value: Json,
    expiry_time: i64,
}

/// Reads the items of one kind in pages.
struct ItemCursor<'a> {
    transaction: &'a Transaction,
    pattern: String,
    last_key: String,
    page: std::vec::IntoIter<crate::database::Row>,
}

pub(super) async fn convert_for_002(transaction: &Transaction) -> anyhow::Result<()> {
    let mut sessions = ItemCursor::new(transaction, "session");
    while let Some(item) = sessions.read_item().await? {
        let sql = "INSERT INTO sessions
            (id, account_id, epoch, secret_hash, token, login_time, expiry_time)
            VALUES ($1, $2, $3, $4, $5, $6, $7)";
        let parameters = params![
            item.key.strip_prefix("session:"),
            item.get_text("accountId"),
            item.value["epoch"].as_i64(),
            item.get_text("secretHash"),
            item.value["token"].to_string(),
            item.value["loginTime"].as_i64(),
            item.expiry_time,
        ];
        transaction.execute(sql, parameters).await?;
    }
    for kind in TOKEN_KINDS {
        let mut tokens = ItemCursor::new(transaction, kind);
        while let Some(token) = tokens.read_item().await? {
            move_grant(transaction, token).await?;
        }
    }
    let mut links = ItemCursor::new(transaction, "link");
    while let Some(link) = links.read_item().await? {
        set_tag(transaction, &link, "link", link.get_text("email")).await?;
    }
    for kind in ["session", "oidc-Session", "oidc-Grant", "oidc-Interaction"] {
        delete_items(transaction, kind).await?;
    }
    Ok(())
}

pub(super) async fn convert_for_004(transaction: &Transaction) -> anyhow::Result<()> {
    // The tokens of release 0.2.0 get the `sid` of their logout notice, which their ID tokens copy.
    for kind in TOKEN_KINDS {
        let mut tokens = ItemCursor::new(transaction, kind);
        while let Some(mut token) = tokens.read_item().await? {
            let (sql, id) = ("SELECT sid FROM grants WHERE id = $1", token.get_text("grantId"));
            if token.get_text("sid").is_empty()
                && let Some(grant) = transaction.query_optional(sql, params![id]).await?
            {
                token.value["sid"] = grant.get::<String>(0)?.into();
                save_value(transaction, token).await?;
            }
        }
    }
    // A logout finds a browser's claims and permits by their tag. Only a claim's value names it.
    let mut claims = ItemCursor::new(transaction, "claim");
    while let Some(claim) = claims.read_item().await? {
        set_tag(transaction, &claim, "claim", claim.value.as_str().unwrap_or_default()).await?;
    }
    delete_items(transaction, "permit").await?;
    let sql = "INSERT INTO items (key, value, counter, expiry_time)
        SELECT $1, value, counter * 10000, expiry_time FROM items WHERE key = $2";
    let [new_key, old_key] =
        ["parts-per-million", "percentage"].map(|key| format!("decoys:{}", hash_secret(key)));
    transaction.execute(sql, params![new_key, old_key]).await?;
    Ok(())
}

/// Only a grant's tokens hold its id, which starts with the id in its session's cookie.
async fn move_grant(transaction: &Transaction, mut token: Item) -> anyhow::Result<()> {
    let flag = token.value.as_object_mut().and_then(|value| value.remove("expiresWithSession"));
    if flag == Some(true.into()) && !is_in_library_session(transaction, &token).await? {
        transaction.execute("DELETE FROM items WHERE key = $1", params![token.key]).await?;
        return Ok(());
    }
    let grant_id = token.get_text("grantId");
    let sql = "INSERT INTO grants (id, session_id, sid, account_id, client_id)
        SELECT $1, id, id, account_id, $2 FROM sessions
        WHERE id = $3 AND EXISTS (SELECT 1 FROM items WHERE key = $4) ON CONFLICT DO NOTHING";
    let parameters = params![
        grant_id,
        token.get_text("clientId"),
        hash_secret(grant_id.split('.').next().unwrap_or_default()),
        format!("oidc-Grant:{}", hash_secret(grant_id)),
    ];
    transaction.execute(sql, parameters).await?;
    save_value(transaction, token).await
}

/// Release 0.2.0 ended such a token by removing its grant from oidc-provider's session.
async fn is_in_library_session(transaction: &Transaction, token: &Item) -> anyhow::Result<bool> {
    let sql = "SELECT value FROM items WHERE tag = $1 AND expiry_time > $2";
    let tag = format!("oidc-Session:{}", hash_secret(token.get_text("sessionUid")));
    let Some(row) = transaction.query_optional(sql, params![tag, get_time_ms()]).await? else {
        return Ok(false);
    };
    let session = parse_json(&row.get::<String>(0)?)?;
    let authorization = &session["authorizations"][token.get_text("clientId")];
    Ok(session["accountId"] == token.get_text("accountId")
        && authorization["grantId"] == token.get_text("grantId"))
}

async fn save_value(transaction: &Transaction, item: Item) -> anyhow::Result<()> {
    let sql = "UPDATE items SET value = $2 WHERE key = $1";
    transaction.execute(sql, params![item.key, item.value.to_string()]).await?;
    Ok(())
}

async fn set_tag(
    transaction: &Transaction,
    item: &Item,
    kind: &str,
    tag: &str,
) -> anyhow::Result<()> {
    let parameters = params![&item.key, format!("{kind}:{}", hash_secret(tag))];
    transaction.execute("UPDATE items SET tag = $2 WHERE key = $1", parameters).await?;
    Ok(())
}

async fn delete_items(transaction: &Transaction, kind: &str) -> anyhow::Result<()> {
    transaction
        .execute("DELETE FROM items WHERE key LIKE $1", params![format!("{kind}:%")])
        .await?;
    Ok(())
}

/// A user could put a lone surrogate in a token's claims, and only JavaScript parses its escape.
/// Its `JSON.stringify` escapes no paired surrogate.
fn parse_json(text: &str) -> serde_json::Result<Json> {
    serde_json::from_str(text).or_else(|_| {
        let escape = regex::Regex::new(r"\\(ud[89a-f][0-9a-f]{2}|.)").expect("it is valid");
        serde_json::from_str(&escape.replace_all(text, |captures: &regex::Captures<'_>| {
            if captures[1].len() == 5 { "\u{fffd}".to_owned() } else { captures[0].to_owned() }
        }))
    })
}

impl Item {
    fn get_text(&self, name: &str) -> &str {
        self.value[name].as_str().unwrap_or_default()
    }
}

impl<'a> ItemCursor<'a> {
    fn new(transaction: &'a Transaction, kind: &str) -> Self {
        let pattern = format!("{kind}:%");
        Self { transaction, pattern, last_key: String::new(), page: Default::default() }
    }

    async fn read_item(&mut self) -> anyhow::Result<Option<Item>> {
        if self.page.len() == 0 {
            let sql = "SELECT key, value, expiry_time FROM items WHERE key LIKE $1 AND key > $2
                ORDER BY key LIMIT 1000";
            let rows = self.transaction.query(sql, params![&self.pattern, &self.last_key]).await?;
            self.page = rows.into_iter();
        }
        let Some(row) = self.page.next() else { return Ok(None) };
        self.last_key = row.get(0)?;
        let value = parse_json(&row.get::<String>(1)?)?;
        Ok(Some(Item { key: row.get(0)?, value, expiry_time: row.get(2)? }))
    }
}
