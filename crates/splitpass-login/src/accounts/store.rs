//! The accounts' database, and the transactions that change them.

use std::ops::Deref;

use tokio::sync::Notify;

use super::account::Account;
use super::events::{self, EventOrigin};
use super::factor_rows::delete_factors;
use super::session_rows::end_account_sessions;
use crate::database::{Database, DatabaseError, Store, Transaction, params};
use crate::event_types::EventType;
use crate::metrics::{LabeledCounter, Metrics};
use crate::sealing::SealingKeys;
use crate::secrets::{compute_mac, create_uuid, encode_base64url};
use crate::time::get_time_ms;

/// How many of an address's usernames one query tests.
const CANDIDATE_COUNT: usize = 8;
/// The login that moves an imported user deletes the legacy account itself, with the user's key.
const MIGRATION_CLEANUP_DELAY_MS: i64 = 60_000;

type Result<T> = std::result::Result<T, DatabaseError>;

/// What the service and the commands need to read and change accounts.
pub struct AccountStore {
    pub database: Database,
    /// Notified when a message may have become due.
    pub outbox_signal: Notify,
    /// From `lookupKey`, for stored secrets, which outlast every one of the `cookieKeys`.
    pub permanent_keys: SealingKeys,
    lookup_key: String,
    event_counter: LabeledCounter,
}

/// Commits changes, events and messages together. It rolls back unless it is committed.
///
/// Its locks are taken in this order: the browser, the account, its sessions, its events.
pub struct AccountTransaction<'a> {
    pub store: &'a AccountStore,
    /// Whether the sender should wake up after the commit.
    pub has_message: bool,
    transaction: Transaction,
    origin: EventOrigin,
    events: Vec<(Option<String>, EventType, EventOrigin)>,
}

impl AccountStore {
    pub fn new(database: Database, lookup_key: String, metrics: &Metrics) -> Self {
        let event_counter = events::create_event_counter(metrics);
        let permanent_keys = SealingKeys::new(std::slice::from_ref(&lookup_key));
        Self { database, outbox_signal: Notify::new(), permanent_keys, lookup_key, event_counter }
    }

    pub async fn begin(&self, origin: impl Into<EventOrigin>) -> Result<AccountTransaction<'_>> {
        let origin = origin.into();
        let transaction = self.database.begin().await?;
        Ok(AccountTransaction {
            store: self,
            has_message: false,
            transaction,
            origin,
            events: Vec::new(),
        })
    }

    /// Returns the account of `email` and its username. For an unknown address, the username is the
    /// one that a sign-up would get, so that neither the answer nor its change reveals an account.
    pub async fn look_up(
        &self,
        database: &Database,
        email: &str,
    ) -> Result<(Option<Account>, String)> {
        let mut indexes = 0..;
        loop {
            let indexes = indexes.by_ref().take(CANDIDATE_COUNT);
            let mut candidates: Vec<_> =
                indexes.map(|it| self.derive_username(email, it)).collect();
            let sql = "SELECT * FROM accounts WHERE email = $1 OR username = ANY($2)";
            for row in database.query(sql, params![email, candidates.clone()]).await? {
                let username: String = row.get("username")?;
                if let Some(account) = Account::from_row(&row)?.filter(|it| it.email == email) {
                    return Ok((Some(account), username));
                }
                candidates.retain(|candidate| *candidate != username);
            }
            if let Some(username) = candidates.into_iter().next() {
                return Ok((None, username));
            }
        }
    }

    /// An event describes something that has happened, so a failure to store it is only logged.
    pub async fn record_event(
        &self,
        id: Option<&str>,
        kind: EventType,
        origin: impl Into<EventOrigin>,
    ) {
        let origin = origin.into();
        let result = async {
            let mut transaction = self.begin(origin).await?;
            transaction.add_event(id, kind);
            transaction.commit().await
        };
        if let Err(error) = result.await {
            crate::log::log_error(&format!("cannot store the event {kind}"), &error.into());
        }
    }

    /// Logs and counts an event, without storing it.
    pub fn report_event(&self, id: Option<&str>, kind: EventType, origin: &EventOrigin) {
        let (kind, source, client): (&str, _, _) = (kind.into(), &origin.source, &origin.client_id);
        match id.map(|id| self.derive_pseudonym(id)) {
            Some(pseudonym) => {
                self.event_counter.increment(kind);
                tracing::info!("type" = kind, pseudonym, source, client, "event");
            }
            None => tracing::info!(request = kind, source, "request without effect"),
        }
    }

    pub fn derive_username(&self, email: &str, index: usize) -> String {
        hex::encode(&self.compute_mac(&format!("username {index} {email}"))[..16])
    }

    /// Returns what stands for `id` in the log and after a deletion.
    pub fn derive_pseudonym(&self, id: &str) -> String {
        hex::encode(&self.compute_mac(&format!("pseudonym {id}"))[..16])
    }

    pub(super) fn seal_account_id(&self, id: &str) -> String {
        self.permanent_keys.seal("account id", &id)
    }

    pub fn unseal_account_id(&self, text: &str) -> Option<String> {
        self.permanent_keys.unseal("account id", text)
    }

    /// Every attempt to send a message has the same link, which a copy of the database does not reveal.
    pub fn derive_link_token(&self, message_id: &str) -> String {
        encode_base64url(self.compute_mac(&format!("link {message_id}")))
    }

    pub(super) fn compute_mac(&self, text: &str) -> [u8; 32] {
        compute_mac(&self.lookup_key, text)
    }
}

impl AccountTransaction<'_> {
    /// Reads an account, which no other transaction can then change until this one ends.
    pub async fn lock_by_id(&self, id: &str) -> Result<Option<Account>> {
        Account::query(self, "SELECT * FROM accounts WHERE id = $1 FOR UPDATE", id).await
    }

    pub async fn lock_by_username(&self, username: &str) -> Result<Option<Account>> {
        Account::query(self, "SELECT * FROM accounts WHERE username = $1 FOR UPDATE", username)
            .await
    }

    pub async fn lock_by_email(&self, email: &str) -> Result<Option<Account>> {
        Account::query(self, "SELECT * FROM accounts WHERE email = $1 FOR UPDATE", email).await
    }

    pub async fn find_or_create(&self, email: &str) -> Result<Account> {
        loop {
            let username = match self.store.look_up(self, email).await? {
                (Some(account), _) => return Ok(account),
                (None, username) => username,
            };
            let sql = "INSERT INTO accounts (id, email, username, is_email_verified)
                VALUES ($1, $2, $3, 1) ON CONFLICT DO NOTHING";
            self.execute(sql, params![create_uuid(), email, username]).await?;
        }
    }

    /// Applies `change` to a locked account, and ends the sessions and links that it ends.
    pub async fn update(
        &self,
        account: &mut Account,
        change: impl FnOnce(&mut Account),
    ) -> Result<()> {
        let (old_email, old_epoch) = (account.email.clone(), account.session_epoch);
        change(account);
        let ends_sessions = account.session_epoch != old_epoch;
        // A login locks no account, so the cleanup looks again for sessions of the old epoch.
        let delay_ms = if account.has_legacy_account { MIGRATION_CLEANUP_DELAY_MS } else { 0 };
        let cleanup_time = ends_sessions.then(|| get_time_ms() + delay_ms);
        let sql = "UPDATE accounts SET email = $2, is_email_verified = $3, subject = $4,
                generation = $5, is_suspended = $6, is_link_required = $7, is_reset_guarded = $8,
                is_change_pending = $9, session_epoch = $10, link_epoch = $11, logout_time = $12,
                code_serial = $13, requested_code_serial = $14, saved_code_serial = $15,
                cleanup_time = coalesce($16, cleanup_time), has_factors = $17,
                is_new_password_required = $18, password_time = $19
            WHERE id = $1";
        let parameters = params![
            &account.id,
            &account.email,
            account.is_email_verified,
            account.subject.as_ref(),
            account.generation,
            account.is_suspended,
            account.is_link_required,
            account.is_reset_guarded,
            account.is_change_pending,
            account.session_epoch,
            account.link_epoch,
            account.logout_time,
            account.codes.created,
            account.codes.requested,
            account.codes.saved,
            cleanup_time,
            account.has_factors,
            account.is_new_password_required,
            account.password_time,
        ];
        self.execute(sql, parameters).await?;
        if ends_sessions {
            end_account_sessions(self, &account.id, account.session_epoch - 1).await?;
        }
        if account.email != old_email {
            self.delete_links(&old_email).await?;
        }
        Ok(())
    }

    /// Deletes a locked account with its sessions, links, factors and events. The cleanup does the rest
    /// after `cleanup_delay_ms`.
    pub async fn delete(&self, account: &Account, cleanup_delay_ms: i64) -> Result<()> {
        let sql =
            "UPDATE accounts SET email = NULL, language = NULL, cleanup_time = $2 WHERE id = $1";
        self.execute(sql, params![&account.id, get_time_ms() + cleanup_delay_ms]).await?;
        self.delete_links(&account.email).await?;
        Store::new(self, "password-login").delete(&account.id).await?;
        delete_factors(self, &account.id).await?;
        self.delete_history(&account.id).await
    }

    /// Sets the language of an account's notices, unless it has one and `replaces` is `false`.
    pub async fn set_language(&self, account: &Account, tag: &str, replaces: bool) -> Result<()> {
        let sql = "UPDATE accounts SET language = $2
            WHERE id = $1 AND (language IS NULL OR (language <> $2 AND $3 = 1))";
        self.execute(sql, params![&account.id, tag, replaces]).await.map(drop)
    }

    /// Deletes an unfinished sign-up of `email`, and returns whether that address is free.
    pub async fn vacate_address(&self, email: &str) -> Result<bool> {
        match self.lock_by_email(email).await? {
            Some(account) if account.is_registered() || account.is_suspended => Ok(false),
            Some(account) => self.delete(&account, 0).await.map(|()| true),
            None => Ok(true),
        }
    }

    /// Without `account_id`, the commit does the same work and keeps nothing. A commit delays other
    /// requests, whose response times would otherwise show which addresses have an account.
    pub fn add_event(&mut self, account_id: Option<&str>, kind: EventType) {
        self.events.push((account_id.map(str::to_owned), kind, self.origin.clone()));
    }

    /// For an event that concerns `client_id`, whichever client the browser came from.
    pub fn add_client_event(&mut self, account_id: &str, kind: EventType, client_id: String) {
        let origin = EventOrigin { client_id: Some(client_id), ..self.origin.clone() };
        self.events.push((Some(account_id.to_owned()), kind, origin));
    }

    pub async fn commit(self) -> Result<()> {
        let Self { store, has_message, transaction, events, .. } = self;
        for (account_id, kind, origin) in &events {
            match (account_id.as_deref(), *kind) {
                (Some(id), EventType::Deleted) => {
                    store_deletion_event(store, &transaction, id, origin).await?
                }
                (id, kind) => events::store_event(&transaction, id, kind, origin).await?,
            }
        }
        transaction.commit().await?;
        for (account_id, kind, origin) in events {
            store.report_event(account_id.as_deref(), kind, &origin);
        }
        if has_message {
            store.outbox_signal.notify_one();
        }
        Ok(())
    }

    pub async fn delete_history(&self, account_id: &str) -> Result<()> {
        end_account_sessions(self, account_id, i64::MAX).await?;
        delete_events(self.store, self, account_id).await
    }

    /// A sign-up link names no account, so no epoch can end it.
    async fn delete_links(&self, email: &str) -> Result<()> {
        Store::new(self, "link").delete_by_tags(&[email]).await
    }
}

impl Deref for AccountTransaction<'_> {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        &self.transaction
    }
}

/// Stores the event of an account's deletion, if a webhook may need it.
async fn store_deletion_event(
    store: &AccountStore,
    transaction: &Transaction,
    account_id: &str,
    EventOrigin { source, client_id }: &EventOrigin,
) -> Result<()> {
    let sql = "INSERT INTO events (account_id, sealed_account_id, time, type, source, client_id)
        SELECT $1, $2, $3, 'deleted', $4, $5 WHERE EXISTS (SELECT 1 FROM webhook_cursors)";
    let (pseudonym, sealed_id) =
        (store.derive_pseudonym(account_id), store.seal_account_id(account_id));
    let values = params![pseudonym, sealed_id, get_time_ms(), source, client_id.as_ref()];
    transaction.execute(sql, values).await.map(drop)
}

/// The events that a webhook lacks stay until it has them, under the account's pseudonym.
async fn delete_events(
    store: &AccountStore,
    transaction: &Transaction,
    account_id: &str,
) -> Result<()> {
    transaction.acquire_lock(&format!("events {account_id}")).await?;
    let sql = "UPDATE events SET account_id = $2, sealed_account_id = $3
        WHERE account_id = $1 AND time >= (SELECT min(time) FROM webhook_cursors)";
    let (pseudonym, sealed_id) =
        (store.derive_pseudonym(account_id), store.seal_account_id(account_id));
    transaction.execute(sql, params![account_id, pseudonym, sealed_id]).await?;
    let sql = "DELETE FROM events WHERE account_id = $1";
    transaction.execute(sql, params![account_id]).await.map(drop)
}
