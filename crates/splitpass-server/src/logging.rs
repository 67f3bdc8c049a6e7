//! The diagnostic log and the audit log. Each has its own thread, so no request waits for a write.

use std::sync::Arc;
use std::time::Duration;

use tracing::Level;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::{Layer, fmt};

use crate::audit_log::{AuditLog, LineWriters};
use crate::shutdown::clean_up_within;
use crate::{LogConfig, LogFormat, ServerError};

/// Overrides `log.level`.
const LEVEL_VARIABLE: &str = "SPLITPASS_LOG";
/// Beyond this backlog, diagnostic lines are dropped.
const MAX_BUFFERED_LINES: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// Dropping it flushes the diagnostic log, unless the reader has stalled.
pub struct LogGuard(Option<WorkerGuard>);

impl LogGuard {
    /// Starts the thread that writes to `output`, and flushes it whenever no line waits.
    pub fn start_writer(output: impl std::io::Write + Send + 'static) -> (NonBlocking, Self) {
        let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_BUFFERED_LINES);
        let (writer, guard) = builder.finish(output);
        (writer, Self(Some(guard)))
    }
}

impl Drop for LogGuard {
    fn drop(&mut self) {
        // With a full queue, `WorkerGuard` prints to standard output, which may be the stalled pipe.
        let guard = self.0.take();
        clean_up_within(FLUSH_TIMEOUT, || drop(guard));
    }
}

/// Installs a subscriber without an audit log. Dropping the result flushes the log.
pub fn install_diagnostic_log(config: &LogConfig) -> Result<LogGuard, ServerError> {
    install_subscriber(config, None)
}

/// Installs the process's subscriber. Dropping the result flushes the diagnostic log.
pub(crate) fn install_subscriber(
    config: &LogConfig,
    audit_log: Option<Arc<AuditLog>>,
) -> Result<LogGuard, ServerError> {
    let filter = parse_filter(config)?;
    let (writer, guard) = LogGuard::start_writer(std::io::stderr());

    let diagnostic_layer = match config.format {
        LogFormat::Json => fmt::layer().json().flatten_event(true).with_writer(writer).boxed(),
        LogFormat::Text => fmt::layer().with_writer(writer).boxed(),
    };
    let audit_layer = audit_log.map(|audit_log| {
        let layer = fmt::layer().json().flatten_event(true).with_target(false);
        layer
            .with_writer(LineWriters(audit_log))
            .with_filter(Targets::new().with_target("audit", Level::INFO))
    });
    let subscriber =
        tracing_subscriber::registry().with(diagnostic_layer.with_filter(filter)).with(audit_layer);
    tracing::subscriber::set_global_default(subscriber)
        .map_err(|error| ServerError::Runtime(std::io::Error::other(error)))?;
    Ok(guard)
}

/// Routine audit events stay out of the diagnostic log unless a directive names `audit`.
pub(crate) fn parse_filter(config: &LogConfig) -> Result<Targets, ServerError> {
    let (key, directives) = match std::env::var(LEVEL_VARIABLE) {
        Ok(directives) => (LEVEL_VARIABLE, directives),
        Err(_) => ("log.level", config.level.clone()),
    };
    let build_error = |reason: &dyn std::fmt::Display| {
        ServerError::Config(format!("{key} is {directives:?}: {reason}"))
    };
    let filter: Targets =
        format!("audit=warn,{directives}").parse().map_err(|error| build_error(&error))?;
    // `Targets` reads a misspelled level as the name of a target, which would silence the log.
    match filter.default_level() {
        Some(_) => Ok(filter),
        None => Err(build_error(&"it must include off, error, warn, info, debug or trace")),
    }
}
