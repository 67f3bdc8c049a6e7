//! JSON lines on standard error.
//!
//! No field may hold an e-mail address, a secret, or an account's id, which may be an address.

use std::fmt::Debug;
use std::io::{self, Write};
use std::time::Duration;

use serde::Serialize;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_appender::non_blocking::NonBlocking;
use tracing_subscriber::Layer;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt as _};

use splitpass_server::service::LogGuard;

/// The lines of this period share one wake-up of the log's thread, and one system call.
const FLUSH_INTERVAL: Duration = Duration::from_millis(5);
/// A pipe keeps a write of this size apart from other processes' lines.
const MAX_WRITE_BYTES: usize = 4096;

/// Installs the process's subscriber. Dropping the result flushes the log.
///
/// A full disk or a stalled reader loses lines, and delays no request.
pub fn install_log() -> LogGuard {
    let (writer, guard) = LogGuard::start_writer(BatchedOutput(Vec::new()));
    // Other libraries' events can quote a statement's parameters or a recipient.
    let filter = Targets::new().with_target("splitpass", Level::INFO);
    let subscriber = tracing_subscriber::registry().with(JsonLayer(writer).with_filter(filter));
    tracing::subscriber::set_global_default(subscriber).expect("the process has no subscriber");
    guard
}

/// Logs `error` with its causes.
pub fn log_error(message: &str, error: &anyhow::Error) {
    tracing::error!(error = format!("{error:#}"), "{message}");
}

struct JsonLayer(NonBlocking);

/// The lines that standard error has not received yet.
struct BatchedOutput(Vec<u8>);

/// An unfinished JSON object.
struct Line(Vec<u8>);

impl<S: Subscriber> Layer<S> for JsonLayer {
    fn on_event(&self, event: &Event<'_>, _context: Context<'_, S>) {
        let mut line = Line(Vec::with_capacity(256));
        let _ = write!(line.0, r#"{{"time":"{:.3}""#, jiff::Timestamp::now());
        line.add_member("level", event.metadata().level().as_str().to_ascii_lowercase());
        event.record(&mut line);
        line.0.extend(b"}\n");
        let _ = self.0.clone().write_all(&line.0);
    }
}

impl BatchedOutput {
    fn write_lines(&mut self) {
        let _ = io::stderr().write_all(&self.0);
        self.0.clear();
    }
}

impl Write for BatchedOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.0.len() + line.len() > MAX_WRITE_BYTES {
            self.write_lines();
        }
        self.0.write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.write_lines();
        std::thread::sleep(FLUSH_INTERVAL);
        Ok(())
    }
}

impl Line {
    fn add_member(&mut self, name: &str, value: impl Serialize) {
        let _ = write!(self.0, r#","{name}":"#);
        let _ = serde_json::to_writer(&mut self.0, &value);
    }
}

impl Visit for Line {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        self.add_member(field.name(), format_args!("{value:?}"));
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.add_member(field.name(), value);
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        self.add_member(field.name(), value);
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.add_member(field.name(), value);
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        self.add_member(field.name(), value);
    }
}
