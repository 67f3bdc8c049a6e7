//! The import: registers one legacy account per row, and only then adds the row to the table.
//!
//! The cluster decides every case that the table does not, so a crash needs no recovery step.

use std::collections::{HashMap, HashSet};
use std::io::Read;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde::Serialize;
use splitpass_client::{
    Action, ClientError, RegisterOptions, Ticket, TicketError, Username, WriteOptions,
};
use splitpass_client_core::RowKey;
use splitpass_crypto::SigningKey;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, JoinSet};

use crate::hash::LegacyHash;
use crate::input::{HashReader, HashRow};
use crate::table::{Entry, Origin, Table};
use crate::window::Window;
use crate::{DeletionKey, Error, FirebaseConfig, HashOptions, LegacyAccounts, RowError};

/// How often the table is written and progress is reported.
const COMMIT_PERIOD: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How far the operators' clocks may be from the importer's.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(300);

/// The options of [`LegacyAccounts::import_rows`].
#[derive(Clone, Debug)]
pub struct ImportOptions {
    /// The most registrations in progress; the import uses fewer while they delay each other. The
    /// client must allow as many requests, and the process five times as many sockets. Default: 128.
    pub concurrency: NonZeroUsize,
    /// How long a row is retried while the cluster is unavailable. Default: 60 s.
    pub retry_timeout: Duration,
    /// Identifies the input's content, and must not be a function of its hashes. A row that the
    /// table has from the same source and line is skipped. Any other row that it has is compared by
    /// a login. Default: random.
    pub source: u64,
    /// What the hashes do not state themselves. Default: nothing.
    pub hashes: HashOptions,
    /// The columns that count as absent. Any other that is unknown, or that holds a second factor or a
    /// required action, rejects its row. Default: none.
    pub ignored_columns: Vec<String>,
    /// Whether the login service imports Keycloak's second factors from the same input, so that they
    /// reject no row. Default: `false`.
    pub imports_factors: bool,
}

/// The number of rows with each result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct ImportSummary {
    /// Rows whose legacy account this import registered.
    pub imported_count: u64,
    /// Rows that were imported before, with the same hash.
    pub existing_count: u64,
    /// Rows of users who have moved. They are not imported again.
    pub moved_count: u64,
    /// Rows that were reported as [`ImportEvent::Rejected`].
    pub rejected_count: u64,
}

/// What an import reports while it runs.
#[derive(Debug)]
pub enum ImportEvent {
    /// A row was not imported.
    Rejected {
        /// The row's first and last line, counted from 1.
        lines: [u64; 2],
        /// The reason.
        error: RowError,
    },
    /// The rows in this summary are durable.
    Progress(ImportSummary),
}

enum Outcome {
    Imported,
    Existing,
    Moved,
    Rejected(RowError),
}

/// A row that needs the cluster.
struct Job {
    key: RowKey,
    lines: [u64; 2],
    entry: Entry,
}

/// The passwords of a row's legacy account.
struct Passwords {
    complete: DeletionKey,
    /// What an earlier import has registered if its input had truncated the digest.
    truncated: Option<DeletionKey>,
}

struct Importer<'a, F> {
    accounts: &'a LegacyAccounts,
    registrar_key: Arc<SigningKey>,
    options: ImportOptions,
    report_event: F,
    tasks: JoinSet<(Job, Duration, Result<Outcome, ClientError>)>,
    window: Window,
    /// The latest running job of each id, and a channel that closes when it ends. The next row with
    /// that id waits for it, so that the first row wins.
    latest_jobs: HashMap<RowKey, ([u64; 2], oneshot::Receiver<()>)>,
    unwritten_entries: Vec<(RowKey, Entry)>,
    /// A connection of its own, so that rows start during a commit, which takes about 60 ms.
    writer: Arc<Mutex<Table>>,
    /// The commit in progress, which returns the summary that it has made durable.
    commit: Option<JoinHandle<Result<ImportSummary, Error>>>,
    commit_time: Instant,
    summary: ImportSummary,
}

impl Default for ImportOptions {
    fn default() -> Self {
        Self {
            concurrency: NonZeroUsize::new(128).expect("128 is not zero"),
            retry_timeout: Duration::from_secs(60),
            source: rand::random(),
            hashes: HashOptions::default(),
            ignored_columns: Vec::new(),
            imports_factors: false,
        }
    }
}

impl LegacyAccounts {
    /// Imports each valid row of `input`, which is CSV with the columns `id` and `hash`, or JSON
    /// with those members. After an error or a crash, repeat the call to resume.
    ///
    /// On success, the table's file has every row without its write-ahead log. The memory grows only
    /// with the rejected rows. The call blocks its thread while it reads files,
    /// so run it with `block_on` of a multi-threaded runtime.
    pub async fn import_rows(
        &self,
        input: impl Read,
        registrar_key: &SigningKey,
        mut options: ImportOptions,
        report_event: impl FnMut(ImportEvent),
    ) -> Result<ImportSummary, Error> {
        options.source ^=
            options.hashes.firebase.as_ref().map_or(0, FirebaseConfig::compute_key_id);
        let mut importer = Importer {
            accounts: self,
            registrar_key: Arc::new(registrar_key.clone()),
            window: Window::new(options.concurrency.get()),
            options,
            report_event,
            tasks: JoinSet::new(),
            latest_jobs: HashMap::new(),
            unwritten_entries: Vec::new(),
            writer: Arc::new(Mutex::new(self.reopen_table()?)),
            commit: None,
            commit_time: Instant::now(),
            summary: ImportSummary::default(),
        };
        let ImportOptions { hashes, ignored_columns, imports_factors, .. } =
            importer.options.clone();
        let reader = HashReader::new(input, hashes, ignored_columns, imports_factors)?;
        let result = importer.import_all(reader).await;
        let last_commit = importer.start_commit().await;
        result.and(last_commit).and(importer.finish_commit().await)?;
        importer.writer.lock().checkpoint_log()?;
        Ok(importer.summary)
    }

    async fn register_with_retries(
        &self,
        key: &RowKey,
        passwords: &Passwords,
        registrar_key: &SigningKey,
        retry_timeout: Duration,
    ) -> Result<Outcome, ClientError> {
        let start_time = Instant::now();
        let mut may_be_registered = false;
        loop {
            match self.register_account(key, passwords, registrar_key).await {
                Ok(Outcome::Existing) if may_be_registered => return Ok(Outcome::Imported),
                result if start_time.elapsed() >= retry_timeout => return result,
                Err(ClientError::OutcomeUnknown { .. }) => may_be_registered = true,
                Err(ClientError::Unavailable(_)) => {}
                result => return result,
            }
            tokio::time::sleep(RETRY_DELAY.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn register_account(
        &self,
        key: &RowKey,
        passwords: &Passwords,
        registrar_key: &SigningKey,
    ) -> Result<Outcome, ClientError> {
        let username = Username::parse(&self.key.derive_username(key))?;
        let ticket = Ticket::issue(
            &self.client.get_cluster(),
            &username,
            Action::Register,
            registrar_key,
            (SystemTime::now() - MAX_CLOCK_SKEW).into(),
            2 * MAX_CLOCK_SKEW,
            &mut UnwrapErr(SysRng),
        )?;
        let password_text = passwords.complete.expose_text();
        let options = RegisterOptions { ticket: Some(&ticket), ..Default::default() };
        match self.client.register(username.as_str(), &password_text, options).await {
            Ok(_) => Ok(Outcome::Imported),
            Err(ClientError::Conflict | ClientError::InvalidTicket(TicketError::Superseded)) => {
                Ok(Outcome::Moved)
            }
            Err(ClientError::UsernameTaken) => {
                match self.reconcile_account(key, passwords, registrar_key).await {
                    Err(ClientError::Throttled { .. }) => {
                        Ok(Outcome::Rejected(RowError::Throttled))
                    }
                    result => result,
                }
            }
            Err(error) => Err(error),
        }
    }

    /// Compares a row with its existing account, and completes a digest that was imported truncated.
    async fn reconcile_account(
        &self,
        key: &RowKey,
        Passwords { complete, truncated }: &Passwords,
        registrar_key: &SigningKey,
    ) -> Result<Outcome, ClientError> {
        if self.is_password_correct(key, complete).await? {
            return Ok(Outcome::Existing);
        }
        let truncated = match truncated {
            Some(password) if self.is_password_correct(key, password).await? => password,
            _ => return Ok(Outcome::Rejected(RowError::DifferentHash)),
        };
        let username = self.key.derive_username(key);
        let ticket = self.issue_change_ticket(&username, Some(registrar_key))?;
        let options = WriteOptions { ticket: ticket.as_ref(), ..Default::default() };
        let (old_password, new_password) = (truncated.expose_text(), complete.expose_text());
        self.client.change_password(&username, &old_password, &new_password, options).await?;
        Ok(Outcome::Imported)
    }
}

impl<F: FnMut(ImportEvent)> Importer<'_, F> {
    async fn import_all(&mut self, mut reader: HashReader<impl Read>) -> Result<(), Error> {
        let mut rejected_keys = HashSet::new();
        while let Some(HashRow { lines, id, hash }) = reader.read_row()? {
            let key = self.accounts.key.derive_row_key(&id.unwrap_or_default());
            match hash {
                Ok(hash) => match key.map_err(ClientError::from)? {
                    key if rejected_keys.contains(&key) => {
                        self.count_outcome(lines, Outcome::Rejected(RowError::RepeatedId))
                    }
                    key => self.start_row(lines, key, hash)?,
                },
                Err(error) => {
                    rejected_keys.extend(key);
                    self.count_outcome(lines, Outcome::Rejected(error));
                }
            }
            while self.tasks.len() >= self.window.get_size() {
                self.finish_job().await?;
            }
            if self.commit_time.elapsed() >= COMMIT_PERIOD {
                self.start_commit().await?;
            }
        }
        while !self.tasks.is_empty() {
            self.finish_job().await?;
        }
        Ok(())
    }

    fn start_row(&mut self, lines: [u64; 2], key: RowKey, hash: LegacyHash) -> Result<(), Error> {
        let origin =
            Origin { source: self.options.source.cast_signed(), line: lines[0].cast_signed() };
        let entry = self.accounts.table.lock().get_entry(&key)?;
        let truncated = hash.truncate_digest();
        let is_comparable = |parameters| {
            [Some(&hash), truncated.as_ref()].iter().flatten().any(|it| it.parameters == parameters)
        };
        let outcome = match entry {
            Some(Entry::Moved) => Outcome::Moved,
            Some(entry) if entry == Entry::Pending(hash.parameters.clone(), origin) => {
                Outcome::Existing
            }
            Some(Entry::Pending(parameters, _)) if !is_comparable(parameters.clone()) => {
                Outcome::Rejected(RowError::DifferentHash)
            }
            _ => {
                let derive_password =
                    |hash: &LegacyHash| self.accounts.key.derive_password(&key, &hash.digest);
                let passwords = Passwords {
                    complete: derive_password(&hash),
                    truncated: truncated.as_ref().map(derive_password),
                };
                let entry = Entry::Pending(hash.parameters, origin);
                self.spawn_job(Job { key, lines, entry }, passwords);
                return Ok(());
            }
        };
        self.count_outcome(lines, outcome);
        Ok(())
    }

    fn spawn_job(&mut self, job: Job, passwords: Passwords) {
        let (sender, receiver) = oneshot::channel();
        let predecessor = self.latest_jobs.insert(job.key, (job.lines, receiver));
        let (accounts, registrar_key) = (self.accounts.clone(), Arc::clone(&self.registrar_key));
        let timeout = self.options.retry_timeout;
        self.tasks.spawn(async move {
            if let Some((_, receiver)) = predecessor {
                receiver.await.ok();
            }
            let start_time = Instant::now();
            let result =
                accounts.register_with_retries(&job.key, &passwords, &registrar_key, timeout).await;
            drop(sender);
            (job, start_time.elapsed(), result)
        });
    }

    async fn finish_job(&mut self) -> Result<(), Error> {
        let Some(joined) = self.tasks.join_next().await else { return Ok(()) };
        let (Job { key, lines, entry }, latency, result) = joined.expect("a job does not panic");
        self.window.record_latency(latency);
        if self.latest_jobs.get(&key).is_some_and(|latest| latest.0 == lines) {
            self.latest_jobs.remove(&key);
        }
        let outcome = result?;
        match outcome {
            Outcome::Imported | Outcome::Existing => self.unwritten_entries.push((key, entry)),
            Outcome::Moved => self.unwritten_entries.push((key, Entry::Moved)),
            Outcome::Rejected(_) => {}
        }
        self.count_outcome(lines, outcome);
        Ok(())
    }

    fn count_outcome(&mut self, lines: [u64; 2], outcome: Outcome) {
        match outcome {
            Outcome::Imported => self.summary.imported_count += 1,
            Outcome::Existing => self.summary.existing_count += 1,
            Outcome::Moved => self.summary.moved_count += 1,
            Outcome::Rejected(error) => {
                self.summary.rejected_count += 1;
                (self.report_event)(ImportEvent::Rejected { lines, error });
            }
        }
    }

    /// First waits for the previous commit, which bounds `unwritten_entries`.
    async fn start_commit(&mut self) -> Result<(), Error> {
        self.finish_commit().await?;
        let (writer, summary) = (Arc::clone(&self.writer), self.summary);
        let entries = std::mem::take(&mut self.unwritten_entries);
        let write = move || writer.lock().write_entries(&entries).map(|()| summary);
        (self.commit, self.commit_time) =
            (Some(tokio::task::spawn_blocking(write)), Instant::now());
        Ok(())
    }

    async fn finish_commit(&mut self) -> Result<(), Error> {
        if let Some(commit) = self.commit.take() {
            let summary = commit.await.expect("a commit does not panic")?;
            (self.report_event)(ImportEvent::Progress(summary));
        }
        Ok(())
    }
}
