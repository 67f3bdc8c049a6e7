//! The table `factors`.

use anyhow::Context as _;
use serde::{Deserialize, Serialize};

use super::backup_codes::BackupCodes;
use super::passkeys::Passkey;
use super::totp::Totp;
use crate::accounts::{AccountStore, AccountTransaction};
use crate::assurance::FactorKind;
use crate::database::{BatchQuery, Database, DatabaseError, Row, Value, params};
use crate::secrets::encode_base64url;
use crate::time::get_time_ms;

/// Per account, beside its backup codes.
pub(super) const MAX_FACTOR_COUNT: usize = 16;
/// In characters.
pub(super) const MAX_NAME_LENGTH: usize = 64;

const COLUMNS: &str =
    "INSERT INTO factors (account_id, id, kind, name, creation_time, code_count, secret)";
pub(super) const INSERTION: BatchQuery = BatchQuery {
    postgresql: const_format::concatcp!(
        "WITH inserted AS (",
        COLUMNS,
        " SELECT * FROM unnest($1, $2, $3, $4, $5, $6, $7)) SELECT 1::bigint AS index"
    ),
    sqlite: const_format::concatcp!(COLUMNS, " VALUES ($1, $2, $3, $4, $5, $6, $7)"),
};

/// It has no `Debug`, because it holds a secret.
pub struct Factor {
    pub(super) id: String,
    /// The user's label, which may be empty.
    pub(super) name: String,
    pub(super) creation_time: i64,
    pub(super) secret: Secret,
}

/// Its JSON is stored, so a release must read that of all earlier ones.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Secret {
    Passkey(Passkey),
    Totp(Totp),
    BackupCodes(BackupCodes),
}

/// The type of the same name in `apps/login/src/protocol-factors.ts`. Times are milliseconds since 1970.
#[derive(Clone, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct FactorSummary {
    pub id: String,
    pub kind: FactorKind,
    pub name: String,
    pub creation_time: i64,
    pub use_time: Option<i64>,
    /// How many backup codes are unused.
    pub code_count: Option<i64>,
}

impl Factor {
    pub(super) fn new(name: String, secret: Secret) -> Self {
        let id = encode_base64url(rand::random::<[u8; 16]>());
        Self { id, name, creation_time: get_time_ms(), secret }
    }

    pub(super) fn get_kind(&self) -> FactorKind {
        match self.secret {
            Secret::Passkey(_) => FactorKind::Passkey,
            Secret::Totp(_) => FactorKind::Totp,
            Secret::BackupCodes(_) => FactorKind::BackupCodes,
        }
    }

    pub(super) fn get_passkey(&self) -> Option<&Passkey> {
        if let Secret::Passkey(passkey) = &self.secret { Some(passkey) } else { None }
    }

    /// Returns the values of [`INSERTION`].
    pub(super) fn list_values(&self, store: &AccountStore, account_id: &str) -> Vec<Value> {
        let kind: &str = self.get_kind().into();
        let (code_count, secret) = (self.count_codes(), self.seal_secret(store, account_id));
        params![account_id, &self.id, kind, &self.name, self.creation_time, code_count, secret]
    }

    pub(super) async fn insert(
        &self,
        transaction: &AccountTransaction<'_>,
        account_id: &str,
    ) -> Result<(), DatabaseError> {
        let values = self.list_values(transaction.store, account_id);
        transaction.execute(INSERTION.sqlite, values).await.map(drop)
    }

    /// Stores the secret's new state after an accepted proof.
    pub(super) async fn record_use(
        &self,
        transaction: &AccountTransaction<'_>,
        account_id: &str,
    ) -> Result<(), DatabaseError> {
        let sql = "UPDATE factors SET use_time = $3, code_count = $4, secret = $5
            WHERE account_id = $1 AND id = $2";
        let secret = self.seal_secret(transaction.store, account_id);
        let values = params![account_id, &self.id, get_time_ms(), self.count_codes(), secret];
        transaction.execute(sql, values).await.map(drop)
    }

    fn count_codes(&self) -> Option<i64> {
        let Secret::BackupCodes(codes) = &self.secret else { return None };
        Some(codes.hashes.len() as i64)
    }

    fn seal_secret(&self, store: &AccountStore, account_id: &str) -> String {
        let json = serde_json::to_string(&self.secret).expect("every map has text keys");
        store.permanent_keys.seal(&build_purpose(account_id, &self.id), &json)
    }
}

/// Returns an account's factors without their secrets, the oldest first.
pub async fn list_factors(
    database: &Database,
    account_id: &str,
) -> Result<Vec<FactorSummary>, DatabaseError> {
    let summarize = |row: &Row| {
        let unknown_kind = |_| DatabaseError::Failed("a factor has an unknown kind".into());
        Ok(FactorSummary {
            id: row.get("id")?,
            kind: row.get::<String>("kind")?.parse().map_err(unknown_kind)?,
            name: row.get("name")?,
            creation_time: row.get("creation_time")?,
            use_time: row.get("use_time")?,
            code_count: row.get("code_count")?,
        })
    };
    query_rows(database, account_id).await?.iter().map(summarize).collect()
}

pub(super) async fn load_factors(
    store: &AccountStore,
    database: &Database,
    account_id: &str,
) -> anyhow::Result<Vec<Factor>> {
    let open_row = |row: &Row| {
        let id: String = row.get("id")?;
        let purpose = build_purpose(account_id, &id);
        let json: Option<String> =
            store.permanent_keys.unseal(&purpose, &row.get::<String>("secret")?);
        let secret = json.and_then(|json| serde_json::from_str(&json).ok());
        let secret = secret.context("cannot decrypt a factor; lookupKey may have changed")?;
        Ok(Factor { id, name: row.get("name")?, creation_time: row.get("creation_time")?, secret })
    };
    query_rows(database, account_id).await?.iter().map(open_row).collect()
}

pub(super) async fn delete_factor(
    database: &Database,
    account_id: &str,
    id: &str,
) -> Result<(), DatabaseError> {
    let sql = "DELETE FROM factors WHERE account_id = $1 AND id = $2";
    database.execute(sql, params![account_id, id]).await.map(drop)
}

async fn query_rows(database: &Database, account_id: &str) -> Result<Vec<Row>, DatabaseError> {
    let sql = "SELECT * FROM factors WHERE account_id = $1 ORDER BY creation_time, kind DESC, id";
    database.query(sql, params![account_id]).await
}

/// A secret that is copied to another row does not open there.
fn build_purpose(account_id: &str, id: &str) -> String {
    format!("factor {id} {account_id}")
}
