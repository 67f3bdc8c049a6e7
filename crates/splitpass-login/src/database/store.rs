//! The table `items`.

use const_format::concatcp;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Database, DatabaseError, Result, Row, Value, params};
use crate::secrets::hash_secret;
use crate::time::get_time_ms;

/// The lifetime of an item that must not expire.
pub const PERMANENT_LIFETIME_MS: i64 = 100 * 365 * 86_400_000;

const UPSERT: &str = "INSERT INTO items (key, value, tag, expiry_time) VALUES ($1, $2, $3, $4)
    ON CONFLICT (key) DO UPDATE
    SET value = excluded.value, tag = excluded.tag, expiry_time = excluded.expiry_time";

/// Expiring JSON values of one kind. Each method is one atomic statement.
///
/// Keys and tags are stored as hashes, because many are secrets. A tag is a second key, which
/// several items may share.
#[derive(Clone, Copy)]
pub struct Store<'a> {
    database: &'a Database,
    kind: &'a str,
}

/// An unexpired item.
pub struct Item<T> {
    /// The parsed JSON.
    pub value: T,
    /// 0 in a new item.
    pub counter: i64,
}

impl<'a> Store<'a> {
    /// Returns the items whose keys start with `kind`.
    pub fn new(database: &'a Database, kind: &'a str) -> Self {
        Self { database, kind }
    }

    /// Returns the value of `key`.
    pub async fn get<T: DeserializeOwned>(self, key: &str) -> Result<Option<T>> {
        Ok(self.find(key).await?.map(|item| item.value))
    }

    /// Returns the value and the counter of `key`.
    pub async fn find<T: DeserializeOwned>(self, key: &str) -> Result<Option<Item<T>>> {
        let sql = "SELECT value, counter FROM items WHERE key = $1 AND expiry_time > $2";
        let row = self.database.query_optional(sql, params![self.hash(key), get_time_ms()]).await?;
        row.map(|row| Ok(Item { value: self.parse_value(&row)?, counter: row.get(1)? })).transpose()
    }

    /// Returns the values of the items with `tag`.
    pub async fn list_by_tag<T: DeserializeOwned>(self, tag: &str) -> Result<Vec<T>> {
        let sql = "SELECT value FROM items WHERE tag = $1 AND expiry_time > $2";
        let rows = self.database.query(sql, params![self.hash(tag), get_time_ms()]).await?;
        rows.iter().map(|row| self.parse_value(row)).collect()
    }

    /// Inserts or replaces `key`.
    pub async fn set(
        self,
        key: &str,
        value: &impl Serialize,
        lifetime_ms: i64,
        tag: Option<&str>,
    ) -> Result<()> {
        self.database.execute(UPSERT, self.build_row(key, value, lifetime_ms, tag)).await.map(drop)
    }

    /// Inserts `key` unless it exists, and returns whether it did. It locks the item in both cases.
    pub async fn add(
        self,
        key: &str,
        value: &impl Serialize,
        lifetime_ms: i64,
        tag: Option<&str>,
    ) -> Result<bool> {
        let sql = concatcp!(UPSERT, ", counter = 0 WHERE items.expiry_time <= $5");
        let mut parameters = self.build_row(key, value, lifetime_ms, tag);
        parameters.push(get_time_ms().into());
        Ok(self.database.execute(sql, parameters).await? == 1)
    }

    /// Changes the value of `key` if it exists, and keeps its expiry.
    pub async fn replace(self, key: &str, value: &impl Serialize) -> Result<()> {
        self.update("UPDATE items SET value = $2 WHERE key = $1", key, format_value(value)).await
    }

    /// As [`Self::replace`], for all items with `tag`.
    pub async fn replace_by_tag(self, tag: &str, value: &impl Serialize) -> Result<()> {
        self.update("UPDATE items SET value = $2 WHERE tag = $1", tag, format_value(value)).await
    }

    /// Makes `key` expire `lifetime_ms` from now.
    pub async fn prolong(self, key: &str, lifetime_ms: i64) -> Result<()> {
        let sql = "UPDATE items SET expiry_time = $2 WHERE key = $1";
        self.update(sql, key, get_time_ms() + lifetime_ms).await
    }

    /// Returns the new value of the counter, or `None` if `key` does not exist.
    pub async fn increment_counter(self, key: &str) -> Result<Option<i64>> {
        let sql = "UPDATE items SET counter = counter + 1 WHERE key = $1 RETURNING counter";
        let row = self.database.query_optional(sql, params![self.hash(key)]).await?;
        row.map(|row| row.get(0)).transpose()
    }

    /// Changes the counter of `key` if it exists.
    pub async fn set_counter(self, key: &str, counter: i64) -> Result<()> {
        self.update("UPDATE items SET counter = $2 WHERE key = $1", key, counter).await
    }

    /// Returns whether `key` existed.
    pub async fn delete(self, key: &str) -> Result<bool> {
        let sql = "DELETE FROM items WHERE key = $1 AND expiry_time > $2";
        Ok(self.database.execute(sql, params![self.hash(key), get_time_ms()]).await? > 0)
    }

    /// Deletes the items that have one of `tags`.
    pub async fn delete_by_tags(self, tags: &[impl AsRef<str>]) -> Result<()> {
        let hashes: Vec<_> = tags.iter().map(|tag| self.hash(tag.as_ref())).collect();
        let sql = "DELETE FROM items WHERE tag = ANY($1)";
        self.database.execute(sql, params![hashes]).await.map(drop)
    }

    async fn update(self, sql: &'static str, key: &str, value: impl Into<Value>) -> Result<()> {
        self.database.execute(sql, vec![self.hash(key).into(), value.into()]).await.map(drop)
    }

    fn build_row(
        self,
        key: &str,
        value: &impl Serialize,
        lifetime_ms: i64,
        tag: Option<&str>,
    ) -> Vec<Value> {
        let tag = tag.map(|tag| self.hash(tag));
        params![self.hash(key), format_value(value), tag, get_time_ms() + lifetime_ms]
    }

    fn hash(self, key: &str) -> String {
        format!("{}:{}", self.kind, hash_secret(key))
    }

    fn parse_value<T: DeserializeOwned>(self, row: &Row) -> Result<T> {
        // The parser's message can quote the value.
        serde_json::from_str(&row.get::<String>(0)?).map_err(|_| {
            DatabaseError::Failed(format!("an item of the kind {} is malformed", self.kind))
        })
    }
}

fn format_value(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every map has text keys")
}
