//! Results as text or JSON, and exit statuses.

use std::fs::File;
use std::io::Write;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, ensure};
use serde_json::{Value, json};
use splitpass_client::{ClientError, RecoveryCode};
use splitpass_verifier::VerifyError;

use super::verify::InvalidToken;

/// The values of `result`, indexed by exit status.
const RESULTS: [&str; 7] = [
    "ok",
    "invalid_credentials",
    "invalid_input",
    "throttled",
    "unavailable",
    "outcome_unknown",
    "conflict",
];

/// What a command prints.
pub(super) struct Report {
    pub text: String,
    /// The members of the JSON object, apart from `result`.
    pub fields: Value,
}

/// The label of a recovery code whose write is not acknowledged.
const TENTATIVE_CODE_LABEL: &str = "Recovery code if the write takes effect";

/// The standard output of one command. With `--json`, all parts together are one object.
pub(super) struct Output {
    is_json: bool,
    has_begun_write: AtomicBool,
    printed_code: OnceLock<RecoveryCode>,
}

impl Output {
    pub fn new(is_json: bool) -> Self {
        Self { is_json, has_begun_write: false.into(), printed_code: OnceLock::new() }
    }

    /// Prints the start of a write's output, so that a command without an output changes nothing.
    pub fn begin_write(&self) -> anyhow::Result<()> {
        print_text(if self.is_json { "{" } else { "Contacting the operators.\n" })?;
        self.has_begun_write.store(true, Ordering::Relaxed);
        Ok(())
    }

    /// Prints `code` once, after [`Self::begin_write`].
    pub fn print_code_before_write(&self, code: &RecoveryCode) -> anyhow::Result<()> {
        ensure!(!is_output_discarded(), "standard output is /dev/null");
        if self.printed_code.set(code.clone()).is_err() {
            return Ok(());
        }
        let code = code.expose_text();
        print_text(&match self.is_json {
            true => format!(r#""recovery_code":"{}","#, *code),
            false => format!("{TENTATIVE_CODE_LABEL}: {}\n", *code),
        })?;
        flush_output_file()
    }

    /// Prints the outcome of a command, and returns its exit status.
    pub fn print_result(&self, outcome: anyhow::Result<Report>) -> ExitCode {
        let (mut result, report) = match outcome {
            Ok(report) => ("ok", report),
            Err(error) => describe_error(&error),
        };
        let has_code = report.get_recovery_code().is_some();
        let printed = self.print_report(result, report);
        if let Err(error) =
            printed.and_then(|()| if has_code { flush_output_file() } else { Ok(()) })
        {
            let _ = writeln!(std::io::stderr(), "error: {error:#}; the result was {result}");
            if has_code {
                print_warning("repeat the command to get the recovery code");
            }
            if result == "ok" {
                // `invalid_input` promises that nothing was written.
                let has_written = self.has_begun_write.load(Ordering::Relaxed);
                result = if has_written { "outcome_unknown" } else { "invalid_input" };
            }
        }
        let status = RESULTS.iter().position(|other| *other == result);
        ExitCode::from(status.expect("RESULTS lists every code") as u8)
    }

    fn print_report(
        &self,
        result: &str,
        Report { text, mut fields }: Report,
    ) -> anyhow::Result<()> {
        if !self.is_json {
            return match result {
                "ok" => print_text(&format!("{text}\n")),
                _ => Ok(writeln!(std::io::stderr(), "error: {text}")?),
            };
        }
        fields["result"] = result.into();
        if let Some(code) = self.printed_code.get()
            && fields["recovery_code"] == *code.expose_text()
            && let Some(members) = fields.as_object_mut()
        {
            members.remove("recovery_code");
        }
        let printed_byte_count = usize::from(self.has_begun_write.load(Ordering::Relaxed));
        print_text(&format!("{fields}\n")[printed_byte_count..])
    }
}

pub(super) fn print_warning(text: &str) {
    let _ = writeln!(std::io::stderr(), "warning: {text}");
}

/// Returns whether standard output is `/dev/null`.
pub(super) fn is_output_discarded() -> bool {
    let metadata = (open_output().and_then(|file| file.metadata()), std::fs::metadata("/dev/null"));
    matches!(metadata, (Ok(output), Ok(null))
        if output.file_type().is_char_device() && output.rdev() == null.rdev())
}

/// Unlike `Stdout`, the file reports `EBADF` for a descriptor that is not open for writing.
fn open_output() -> std::io::Result<File> {
    Ok(std::io::stdout().as_fd().try_clone_to_owned()?.into())
}

fn print_text(text: &str) -> anyhow::Result<()> {
    ensure!(!crate::process::is_output_closed(), "standard output is closed");
    (open_output().and_then(|mut file| file.write_all(text.as_bytes())))
        .context("cannot write to standard output")
}

/// Makes standard output durable if it is a file, which may then hold the only copy of a code.
fn flush_output_file() -> anyhow::Result<()> {
    let flush = || {
        let file = open_output()?;
        if file.metadata()?.is_file() { file.sync_data() } else { Ok(()) }
    };
    flush().context("cannot flush standard output to its disk")
}

impl Report {
    pub fn get_recovery_code(&self) -> Option<RecoveryCode> {
        RecoveryCode::parse(self.fields.get("recovery_code")?.as_str()?).ok()
    }

    pub fn add_recovery_code(&mut self, label: &str, code: &RecoveryCode) {
        let code = code.expose_text();
        self.text += &format!("\n{label}: {}", *code);
        self.fields["recovery_code"] = code.as_str().into();
    }
}

fn describe_error(error: &anyhow::Error) -> (&'static str, Report) {
    let text = format!("{error:#}");
    let mut report = Report { fields: json!({ "message": text }), text };
    let result = match error.downcast_ref::<ClientError>() {
        Some(error) => {
            match error {
                ClientError::Throttled { retry_after_s } => {
                    report.fields["retry_after_s"] = json!(retry_after_s);
                }
                ClientError::OutcomeUnknown { recovery_code: Some(code), .. } => {
                    report.add_recovery_code(TENTATIVE_CODE_LABEL, code);
                }
                _ => {}
            }
            error.get_code()
        }
        None if error.is::<InvalidToken>() => "invalid_credentials",
        None => error.downcast_ref().map_or("invalid_input", VerifyError::get_code),
    };
    (result, report)
}
