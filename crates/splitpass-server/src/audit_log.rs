//! The audit log's file. One thread writes it, so a full or stalled disk delays no login.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use splitpass_node::{AuditError, Node};
use tokio::sync::oneshot;
use tracing::Metadata;
use tracing_subscriber::fmt::MakeWriter;

use crate::ServerError;

/// Beyond this backlog, lines are dropped and counted.
const MAX_QUEUED_LINES: usize = 65_536;
const MAX_BATCH_LINES: usize = 1024;
/// A write or a sync that takes longer has stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a line that nothing waits for may stay unsynced.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// How long lines collect after a write that nothing waited for, so that they share one wake-up.
const COLLECTION_DELAY: Duration = Duration::from_millis(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The queue of the audit log.
pub(crate) struct AuditLog {
    commands: SyncSender<Command>,
    state: Arc<State>,
    retention: Mutex<Retention>,
}

/// Gives the `tracing` subscriber a writer for each event.
pub(crate) struct LineWriters(pub(crate) Arc<AuditLog>);

/// Adds the line of one event.
pub(crate) struct LineWriter<'a> {
    log: &'a AuditLog,
    /// False for a line whose emitter stores it.
    needs_retention: bool,
}

/// Where a copy of each line stays until the file durably has it.
enum Retention {
    /// The lines of a node that is still starting.
    Pending(Vec<String>),
    Store(Weak<Node>),
}

enum Command {
    Append(Vec<u8>),
    /// Answered when the earlier lines are durable.
    Sync(oneshot::Sender<()>),
}

#[derive(Default)]
struct State {
    needs_reopen: AtomicBool,
    dropped_count: AtomicU64,
    /// A failed sync may have discarded any line since the previous one.
    failed_sync_count: AtomicU64,
    /// Lines that are in the queue or in the write in progress.
    unwritten_count: AtomicU64,
    /// The start of the write or sync in progress, and the error of its latest try.
    operation: Mutex<Option<(Instant, Option<String>)>>,
}

struct Writer {
    path: PathBuf,
    file: File,
    /// Whether `file` ends within a line that this writer will not complete.
    needs_line_break: bool,
    state: Arc<State>,
}

impl AuditLog {
    pub(crate) fn open(path: &Path) -> Result<Arc<Self>, ServerError> {
        let (commands, receiver) = sync_channel(MAX_QUEUED_LINES);
        let state = Arc::<State>::default();
        let writer = Writer::open(path, Arc::clone(&state)).map_err(ServerError::for_file(path))?;
        let builder = std::thread::Builder::new().name("audit-log".to_owned());
        builder.spawn(move || writer.run(&receiver)).map_err(ServerError::Runtime)?;
        let retention = Mutex::new(Retention::Pending(Vec::new()));
        Ok(Arc::new(Self { commands, state, retention }))
    }

    /// Keeps the earlier and all later lines in the store of `node` until the file durably has them.
    pub(crate) fn attach_store(&self, node: &Arc<Node>) {
        let retention = Retention::Store(Arc::downgrade(node));
        if let Retention::Pending(lines) = std::mem::replace(&mut *self.retention.lock(), retention)
        {
            lines.iter().for_each(|line| node.retain_audit_line(line, || ()));
        }
    }

    /// Keeps no later line in the store.
    pub(crate) fn detach_store(&self) {
        *self.retention.lock() = Retention::Store(Weak::new());
    }

    /// Makes later lines go to the file that now has the log's path.
    pub(crate) fn reopen(&self) {
        self.state.needs_reopen.store(true, SeqCst);
    }

    /// Fails while the file cannot be written, or a write has stalled.
    pub(crate) fn check_health(&self) -> Result<(), AuditError> {
        match &*self.state.operation.lock() {
            Some((_, Some(error))) => Err(AuditError(error.clone())),
            Some((start_time, None)) if start_time.elapsed() >= STALL_TIMEOUT => {
                Err(build_stall_error())
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn get_dropped_count(&self) -> u64 {
        self.state.dropped_count.load(SeqCst)
    }

    /// Returns the number of lines that would be lost if the process ended now.
    pub(crate) fn get_unwritten_count(&self) -> u64 {
        self.state.unwritten_count.load(SeqCst)
    }

    /// Implements [`splitpass_node::Environment::write_audit_event`].
    pub(crate) fn write_event(
        self: &Arc<Self>,
        emit_event: &dyn Fn(),
    ) -> impl Future<Output = Result<(), AuditError>> + use<> {
        let (log, dropped_count) = (Arc::clone(self), self.get_dropped_count());
        let emission = self.check_health().map(|()| emit_event());
        async move {
            emission?;
            let is_queued = log.get_dropped_count() == dropped_count;
            let result = if is_queued { log.sync().await } else { Err(build_full_error()) };
            result.inspect_err(|error| {
                tracing::error!(target: "audit", %error, "a logged action was not carried out");
            })
        }
    }

    /// Completes when this log durably has each line that `node` has stored.
    pub(crate) async fn settle_backlog(&self, node: &Node) {
        let sync_log = || async {
            while self.sync().await.is_err() {
                tokio::time::sleep(SYNC_INTERVAL).await;
            }
            self.get_dropped_count() + self.state.failed_sync_count.load(SeqCst)
        };
        let repeat_line = |line: &str| {
            let fields = line.strip_prefix('{').unwrap_or(line);
            self.append_line(format!(r#"{{"is_repeated":true,{fields}"#).as_bytes());
        };
        // The store reports its own failures, and the next call continues.
        while node.settle_audit_backlog(repeat_line, sync_log).await == Ok(true) {}
    }

    /// Calls [`Self::settle_backlog`] for as long as the node runs.
    pub(crate) async fn follow_backlog(self: Arc<Self>, node: Arc<Node>) {
        loop {
            self.settle_backlog(&node).await;
            tokio::time::sleep(SYNC_INTERVAL).await;
        }
    }

    /// Completes when all queued lines are durable.
    pub(crate) async fn sync(&self) -> Result<(), AuditError> {
        let (sender, receiver) = oneshot::channel();
        self.commands.try_send(Command::Sync(sender)).map_err(|_| build_full_error())?;
        match tokio::time::timeout(STALL_TIMEOUT, receiver).await {
            Ok(Ok(())) => Ok(()),
            _ => self.check_health().and(Err(build_stall_error())),
        }
    }

    /// Queues `line` for the file, and never blocks.
    fn append_line(&self, line: &[u8]) {
        self.state.unwritten_count.fetch_add(1, SeqCst);
        if self.commands.try_send(Command::Append(line.to_vec())).is_err() {
            self.state.unwritten_count.fetch_sub(1, SeqCst);
            self.state.dropped_count.fetch_add(1, SeqCst);
        }
    }

    /// As [`Self::append_line`], with a copy in the store.
    fn retain_line(&self, line: &[u8]) {
        let text = String::from_utf8_lossy(line);
        let node = match &mut *self.retention.lock() {
            Retention::Pending(lines) => {
                lines.push(text.into_owned());
                return self.append_line(line);
            }
            Retention::Store(node) => node.upgrade(),
        };
        match node {
            Some(node) => node.retain_audit_line(&text, || self.append_line(line)),
            None => self.append_line(line),
        }
    }
}

impl<'a> MakeWriter<'a> for LineWriters {
    type Writer = LineWriter<'a>;

    fn make_writer(&'a self) -> Self::Writer {
        LineWriter { log: &self.0, needs_retention: true }
    }

    /// The line of a decision is stored in the batch of its record, and has its own `is_repeated`.
    fn make_writer_for(&'a self, metadata: &Metadata<'_>) -> Self::Writer {
        LineWriter {
            log: &self.0,
            needs_retention: metadata.fields().field("is_repeated").is_none(),
        }
    }
}

impl Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match self.needs_retention {
            true => self.log.retain_line(line),
            false => self.log.append_line(line),
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Writer {
    fn open(path: &Path, state: Arc<State>) -> io::Result<Self> {
        let file = open_file(path)?;
        let needs_line_break = has_partial_line(&file, path);
        Ok(Self { path: path.to_owned(), file, needs_line_break, state })
    }

    fn run(mut self, commands: &Receiver<Command>) {
        let (mut sync_time, mut is_dirty, mut reported_count) = (Instant::now(), false, 0);
        loop {
            let first = match commands.recv_timeout(SYNC_INTERVAL) {
                Err(RecvTimeoutError::Disconnected) => return,
                result => result.ok(),
            };
            let (mut lines, mut waiters) = (Vec::new(), Vec::new());
            for command in first.into_iter().chain(commands.try_iter()).take(MAX_BATCH_LINES) {
                match command {
                    Command::Append(line) => lines.push(line),
                    Command::Sync(waiter) => waiters.push(waiter),
                }
            }
            is_dirty |= !lines.is_empty();
            let needs_sync =
                is_dirty && (!waiters.is_empty() || sync_time.elapsed() >= SYNC_INTERVAL);
            self.write_until_success(&lines.concat(), needs_sync);
            self.state.unwritten_count.fetch_sub(lines.len() as u64, SeqCst);
            if needs_sync {
                (sync_time, is_dirty) = (Instant::now(), false);
                let dropped_count = self.state.dropped_count.load(SeqCst);
                let count = dropped_count - std::mem::replace(&mut reported_count, dropped_count);
                if count > 0 {
                    tracing::error!(target: "audit", count, "audit lines were dropped");
                }
            }
            if waiters.is_empty() && lines.len() < MAX_BATCH_LINES {
                std::thread::sleep(COLLECTION_DELAY);
            }
            waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        }
    }

    fn write_until_success(&mut self, lines: &[u8], needs_sync: bool) {
        let (start_time, mut offset) = (Instant::now(), 0);
        *self.state.operation.lock() = Some((start_time, None));
        while let Err(error) = self.write_lines(lines, &mut offset, needs_sync) {
            let error = format!("{}: {error}", self.path.display());
            let previous = self.state.operation.lock().replace((start_time, Some(error.clone())));
            if let Some((_, None)) = previous {
                tracing::error!(error, "cannot write the audit log");
            }
            std::thread::sleep(RETRY_DELAY);
        }
        *self.state.operation.lock() = None;
    }

    /// Writes `lines` from `offset`, which it advances.
    fn write_lines(
        &mut self,
        lines: &[u8],
        offset: &mut usize,
        needs_sync: bool,
    ) -> io::Result<()> {
        if self.state.needs_reopen.swap(false, SeqCst) {
            // The old file may be the reason for the reopening.
            let is_synced = self.sync_file().is_ok();
            let reopened = Self::open(&self.path, Arc::clone(&self.state))
                .inspect_err(|_| self.state.needs_reopen.store(true, SeqCst))?;
            match is_synced && *offset > 0 && is_same_regular_file(&self.file, &reopened.file) {
                true => self.file = reopened.file,
                false => (*self, *offset) = (reopened, 0),
            }
        }
        if self.needs_line_break {
            self.file.write_all(b"\n")?;
            self.needs_line_break = false;
        }
        while *offset < lines.len() {
            match self.file.write(&lines[*offset..])? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                length => *offset += length,
            }
        }
        // A failed sync may have discarded the pages, and a second one would not report that.
        if needs_sync { self.sync_file().inspect_err(|_| *offset = 0) } else { Ok(()) }
    }

    /// A pipe or a device, such as a container's standard output, has nothing to sync.
    fn sync_file(&self) -> io::Result<()> {
        let result = if self.file.metadata()?.is_file() { self.file.sync_data() } else { Ok(()) };
        result.inspect_err(|_| _ = self.state.failed_sync_count.fetch_add(1, SeqCst))
    }
}

/// Returns the process's standard output or error if `path` names it and it is no regular file.
///
/// Opening `/dev/stdout` again fails for a socket, and for a pipe that another user created.
pub(crate) fn find_standard_stream(path: &Path) -> Option<File> {
    let target = path.metadata().ok().filter(|metadata| !metadata.is_file())?;
    let is_target = |file: &File| {
        file.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (target.dev(), target.ino()))
    };
    [io::stdout().as_fd(), io::stderr().as_fd()]
        .into_iter()
        .filter_map(|descriptor| descriptor.try_clone_to_owned().map(File::from).ok())
        .find(is_target)
}

fn open_file(path: &Path) -> io::Result<File> {
    if let Some(stream) = find_standard_stream(path) {
        return Ok(stream);
    }
    let is_new = !path.exists();
    // Without a reader, opening a pipe would block the start. Writes then fail until it has one.
    let is_pipe = path.metadata().is_ok_and(|metadata| metadata.file_type().is_fifo());
    let _reader = is_pipe.then(|| File::options().read(true).write(true).open(path).ok());
    let file = File::options().append(true).create(true).mode(0o600).open(path)?;
    if let Some(directory) = path.parent().filter(|_| is_new) {
        File::open(directory)?.sync_all()?;
    }
    Ok(file)
}

/// Returns whether `file` is a regular one whose last byte, read through `path`, is no line break.
fn has_partial_line(file: &File, path: &Path) -> bool {
    let metadata = file.metadata().ok().filter(|metadata| metadata.is_file());
    let Some(offset) = metadata.and_then(|it| it.len().checked_sub(1)) else { return false };
    let mut last_byte = [0];
    let result = File::open(path).and_then(|reader| reader.read_exact_at(&mut last_byte, offset));
    result.is_ok() && last_byte != *b"\n"
}

fn is_same_regular_file(first: &File, second: &File) -> bool {
    let (Ok(first), Ok(second)) = (first.metadata(), second.metadata()) else { return false };
    first.is_file() && (first.dev(), first.ino()) == (second.dev(), second.ino())
}

fn build_stall_error() -> AuditError {
    AuditError(format!("a write has stalled for {STALL_TIMEOUT:?}"))
}

fn build_full_error() -> AuditError {
    AuditError(format!("{MAX_QUEUED_LINES} lines are queued"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn first_line_after_a_start_or_a_rotation_does_not_join_a_partial_line() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("audit.log");
        for (contents, expected_prefix) in [("", ""), ("{}\n", "{}\n"), ("{}\n{", "{}\n{\n")] {
            std::fs::write(&path, contents).unwrap();
            let log = AuditLog::open(&path).unwrap();
            for _ in 0..2 {
                log.append_line(b"next\n");
                log.sync().await.unwrap();
                let expected = format!("{expected_prefix}next\n");
                assert_eq!(std::fs::read_to_string(&path).unwrap(), expected);
                std::fs::remove_file(&path).unwrap();
                std::fs::write(&path, contents).unwrap();
                log.reopen();
            }
        }
    }

    #[test]
    fn reopening_continues_a_partial_write_only_in_the_same_file() {
        for is_rotated in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let (path, lines) = (directory.path().join("audit.log"), b"first\nsecond\n");
            let mut offset = 9;
            let mut writer = Writer::open(&path, Arc::default()).unwrap();
            writer.write_lines(&lines[..offset], &mut 0, false).unwrap();
            if is_rotated {
                std::fs::rename(&path, directory.path().join("audit.log.1")).unwrap();
            }
            writer.state.needs_reopen.store(true, SeqCst);
            writer.write_lines(lines, &mut offset, true).unwrap();
            assert_eq!(std::fs::read(&path).unwrap(), lines, "is_rotated: {is_rotated}");
        }
    }

    #[tokio::test]
    async fn a_stalled_file_blocks_no_caller_and_every_line_is_written_or_counted() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("audit.log");
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        let pipe = File::options().read(true).write(true).open(&path).unwrap();
        let log = AuditLog::open(&path).unwrap();
        let append_line = || log.append_line(b"a line of the audit log\n");
        let line_count = 2 * MAX_QUEUED_LINES;
        (0..line_count).for_each(|_| append_line());
        while log.check_health().is_ok() {
            std::thread::sleep(RETRY_DELAY);
        }
        assert_eq!(log.write_event(&append_line).await, Err(build_stall_error()));

        let written_count = line_count - log.get_dropped_count() as usize;
        assert!((MAX_QUEUED_LINES..line_count).contains(&written_count), "{written_count}");
        let lines = io::BufRead::lines(io::BufReader::new(&pipe));
        assert_eq!(lines.take(written_count).count(), written_count);
        log.sync().await.unwrap();
        assert_eq!(log.write_event(&append_line).await, Ok(()));
    }
}
