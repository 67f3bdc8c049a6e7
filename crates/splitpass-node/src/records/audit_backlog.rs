//! Keeps each audit line in the store until the audit log durably has it.
//!
//! A node cannot refuse a decision, an update or a start, so those lines cannot wait for the audit log.
//! A crash or a full queue may lose one, and it is then written again from its row.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use splitpass_protocol::AccountId;
use splitpass_protocol::account::WriteKind;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::store::{StoreError, Table, WriteBatch};

use super::{AuditEvent, Record};
use crate::{Node, NodeParameters};

/// The first byte of the rows' keys in [`Table::Feed`]. No sequence number of the feed begins with it.
const KEY_PREFIX: u8 = 0xff;
/// The length of the key of a row that holds decisions. The other rows' keys have a suffix.
const KEY_BYTES: usize = 17;
/// Ends the key of a row that holds the text of one line.
const TEXT_SUFFIX: u8 = 1;
/// Ends the key of a row that holds an [`AuditEvent`].
const EVENT_SUFFIX: u8 = 2;
/// How long the line of an event waits after a failed sync of the store.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The rows that are repeated between two syncs of the audit log.
const PAGE_SIZE: usize = 512;

type SequencedKey = (u64, Vec<u8>);

pub(crate) struct Backlog {
    /// The log position at which this process started, which orders its keys after all earlier ones.
    start_position: u64,
    next_sequence: AtomicU64,
    /// The sequence numbers and keys of the rows whose lines were emitted since the last round began.
    emitted: Arc<Mutex<Vec<SequencedKey>>>,
    losses: futures::lock::Mutex<Losses>,
}

#[derive(Default)]
struct Losses {
    /// What the audit log last reported.
    count: u64,
    /// The lines of rows before this sequence number, and of earlier processes, may be lost.
    end_sequence: u64,
}

/// The lines of one batch of records.
#[derive(Default)]
pub(super) struct AuditLines {
    lines: Vec<Line>,
    sequence: Option<u64>,
}

/// An event whose row is in a batch that has yet to be written.
#[must_use]
pub(crate) struct StagedEvent {
    event: AuditEvent,
    /// `None` without an audit log.
    key: Option<SequencedKey>,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
struct Line {
    account: AccountId,
    version: u64,
    outcome: Outcome,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Outcome {
    Committed(WriteKind),
    Aborted { abort_count: u32 },
}

impl Backlog {
    pub(super) fn new(parameters: &NodeParameters) -> Self {
        Self {
            start_position: parameters.store.get_written_position().0,
            next_sequence: AtomicU64::new(1),
            emitted: Arc::default(),
            losses: Default::default(),
        }
    }

    fn build_key(&self, sequence: u64) -> Vec<u8> {
        [&[KEY_PREFIX][..], &self.start_position.to_be_bytes(), &sequence.to_be_bytes()].concat()
    }

    fn build_key_with(&self, sequence: u64, suffix: u8) -> Vec<u8> {
        [self.build_key(sequence), vec![suffix]].concat()
    }
}

impl AuditLines {
    /// Adds the writes after `held_version` that `record` names, and its abort.
    pub(super) fn add_decisions(&mut self, record: &Record, held_version: u64) {
        let (account, version, first_index) =
            (record.account, record.state.version, self.lines.len());
        if let Some(abort) = &record.abort_certificate {
            let outcome = Outcome::Aborted { abort_count: abort.abort_count + 1 };
            self.lines.push(Line { account, version, outcome });
        }
        let versions = (held_version.saturating_add(1)..=version).rev();
        for (version, write) in versions.zip(&record.state.recent_writes) {
            self.lines.push(Line { account, version, outcome: Outcome::Committed(write.kind) });
        }
        self.lines[first_index..].reverse();
    }

    /// Adds the lines' row to `batch`, which has their records.
    pub(super) fn add_row(&mut self, node: &Node, batch: &mut WriteBatch) {
        if !self.lines.is_empty() && node.environment.has_audit_log() {
            let backlog = &node.records.audit_backlog;
            let sequence = *self.sequence.insert(backlog.next_sequence.fetch_add(1, SeqCst));
            batch.put(Table::Feed, &backlog.build_key(sequence), &self.lines);
        }
    }

    /// Emits the lines, once their batch is written.
    pub(super) fn emit(self, node: &Node) {
        self.lines.iter().for_each(|line| line.emit(None));
        let backlog = &node.records.audit_backlog;
        backlog.emitted.lock().extend(self.sequence.map(|it| (it, backlog.build_key(it))));
    }
}

impl StagedEvent {
    /// Adds the row of `event` to `batch`, which has the change that it records.
    pub(crate) fn new(node: &Node, event: AuditEvent, batch: &mut WriteBatch) -> Self {
        let backlog = &node.records.audit_backlog;
        let key = node.environment.has_audit_log().then(|| {
            let sequence = backlog.next_sequence.fetch_add(1, SeqCst);
            let key = backlog.build_key_with(sequence, EVENT_SUFFIX);
            batch.put(Table::Feed, &key, &event);
            (sequence, key)
        });
        Self { event, key }
    }

    /// Emits the line once the batch, which is written, is durable.
    pub(crate) fn emit_when_durable(self, node: &Node) {
        let Self { event, key } = self;
        let Some(key) = key else { return event.emit(None) };
        let (store, environment) = (Arc::clone(&node.store), Arc::clone(&node.environment));
        let (position, emitted) =
            (store.get_written_position(), Arc::clone(&node.records.audit_backlog.emitted));
        node.environment.spawn(Box::pin(async move {
            while store.wait_until_durable(position).await.is_err() {
                environment.sleep(RETRY_INTERVAL).await;
            }
            event.emit(None);
            emitted.lock().push(key);
        }));
    }
}

impl Line {
    fn emit(&self, is_repeated: Option<bool>) {
        let Self { account, version, outcome } = self;
        match outcome {
            Outcome::Committed(kind) => {
                tracing::info!(target: "audit", %account, version, ?kind, is_repeated, "committed a write");
            }
            Outcome::Aborted { abort_count } => {
                tracing::info!(target: "audit", %account, version, abort_count, is_repeated, "aborted a write");
            }
        }
    }
}

impl Node {
    /// Stores `line`, which `emit_line` gives to the audit log. A failing store only loses the copy.
    pub fn retain_audit_line(&self, line: &str, emit_line: impl FnOnce()) {
        let backlog = &self.records.audit_backlog;
        let sequence = backlog.next_sequence.fetch_add(1, SeqCst);
        let (key, mut batch) =
            (backlog.build_key_with(sequence, TEXT_SUFFIX), WriteBatch::default());
        batch.put(Table::Feed, &key, &line);
        let is_stored = self.store.write(batch).is_ok();
        emit_line();
        backlog.emitted.lock().extend(is_stored.then_some((sequence, key)));
    }

    /// Completes once no crash can lose a line that was emitted, or the store fails. A reply that such a
    /// line records waits for this.
    pub async fn persist_audit_lines(&self) {
        if self.environment.has_audit_log() {
            self.store.flush().await.ok();
        }
    }

    /// Repeats some of the audit lines that may be lost, and deletes the rows of those that are
    /// durable. Returns whether more await their repetition.
    ///
    /// `repeat_line` gets the lines of [`Self::retain_audit_line`].
    /// `sync_log` completes when all emitted lines are durable or lost, with a count that grows with
    /// each loss.
    pub async fn settle_audit_backlog<F: Future<Output = u64>>(
        &self,
        repeat_line: impl Fn(&str),
        sync_log: impl FnOnce() -> F,
    ) -> Result<bool, StoreError> {
        let backlog = &self.records.audit_backlog;
        let mut losses = backlog.losses.lock().await;
        // Lines whose rows cannot be deleted would be repeated in every round.
        self.store.check_writable()?;
        let last_key = backlog.build_key_with(losses.end_sequence, u8::MAX);
        let rows = self.store.scan(Table::Feed, &[KEY_PREFIX], &last_key, PAGE_SIZE)?;
        let mut batch = WriteBatch::default();
        for (key, value) in &rows {
            match key.get(KEY_BYTES) {
                Some(&TEXT_SUFFIX) => repeat_line(&decode::<String>(value)?),
                Some(_) => decode::<AuditEvent>(value)?.emit(Some(true)),
                None => decode::<Vec<Line>>(value)?.iter().for_each(|line| line.emit(Some(true))),
            }
            batch.delete(Table::Feed, key);
        }
        let emitted = std::mem::take(&mut *backlog.emitted.lock());
        if rows.is_empty() && emitted.is_empty() {
            return Ok(false);
        }
        let loss_count = sync_log().await;
        if loss_count != losses.count {
            let end_sequence = backlog.next_sequence.load(SeqCst) - 1;
            *losses = Losses { count: loss_count, end_sequence };
            return Ok(true);
        }
        // Earlier rows stay until they are repeated.
        for (_, key) in emitted.iter().filter(|(sequence, _)| *sequence > losses.end_sequence) {
            batch.delete(Table::Feed, key);
        }
        // The next start repeats the rows whose deletion the store refuses.
        for page in batch.0.chunks(PAGE_SIZE) {
            self.store.write(WriteBatch(page.to_vec()))?;
        }
        Ok(rows.len() == PAGE_SIZE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_encoding::<Vec<Line>>("version-4/row-audit-lines");
    }
}
