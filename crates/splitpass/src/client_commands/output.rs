//! Results as text or JSON, and exit statuses.

use std::io::Write;
use std::process::ExitCode;

use serde_json::{Value, json};
use splitpass_client::{ClientError, RecoveryCode};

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

/// Prints the outcome of a command and returns its exit status.
pub(super) fn print_result(outcome: anyhow::Result<Report>, is_json: bool) -> ExitCode {
    let is_ok = outcome.is_ok();
    let (result, mut report) = match outcome {
        Ok(report) => ("ok", report),
        Err(error) => describe_error(&error),
    };
    report.fields["result"] = result.into();
    // The exit status reports what happened to the account, whether or not anyone reads the output.
    let written = match (is_json, is_ok) {
        (true, _) => writeln!(std::io::stdout(), "{}", report.fields),
        (false, true) => writeln!(std::io::stdout(), "{}", report.text),
        (false, false) => writeln!(std::io::stderr(), "error: {}", report.text),
    };
    if let Err(error) = written {
        let _ = writeln!(std::io::stderr(), "warning: cannot print the result {result}: {error}");
    }
    let status = RESULTS.iter().position(|other| *other == result);
    ExitCode::from(status.expect("RESULTS lists every code") as u8)
}

impl Report {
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
                    report.add_recovery_code("Recovery code if the write takes effect", code);
                }
                _ => {}
            }
            error.get_code()
        }
        None if error.is::<InvalidToken>() => "invalid_credentials",
        None => "invalid_input",
    };
    (result, report)
}
