//! `splitpass operator show-attempts`: what counts against one account's guess limit at this operator.

use anyhow::{Result, bail};
use serde_json::json;
use splitpass_client::Username;
use splitpass_protocol::AccountId;
use splitpass_server::{AdminRequest, AdminResponse};

use super::session::AdminSession;

/// The options of `splitpass operator show-attempts`.
#[derive(clap::Args)]
pub struct AttemptArguments {
    /// The account's username
    #[arg(required_unless_present = "account")]
    username: Option<String>,
    /// The account's identifier, as in the audit log
    #[arg(long, value_name = "HEX", conflicts_with = "username")]
    account: Option<AccountId>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Asks the account's node, and prints its report.
pub(super) async fn show_attempts(
    session: AdminSession,
    arguments: AttemptArguments,
) -> Result<()> {
    let (cluster, operator) = (session.directory.get_cluster(), session.directory.get_operator());
    let account = match arguments.account {
        Some(account) => account,
        None => Username::parse(&arguments.username.unwrap_or_default())?
            .derive_account(cluster.get_id()),
    };
    let owner = cluster.get_owner(operator, cluster.get_partition(&account));
    let AdminResponse::Attempts(report) =
        session.send_request(owner, &AdminRequest::GetAttempts(account)).await?
    else {
        bail!("the response of node {} is not a list of attempts", owner.id.0);
    };
    let (attempt_count, guess_limit) = (report.attempts.len(), cluster.get_settings().guess_limit);
    if arguments.json {
        let output = json!({
            "operator": operator,
            "account": account,
            "is_registered": report.is_registered,
            "guess_limit": guess_limit,
            "attempt_count": attempt_count,
            "has_capacity": report.has_capacity,
            "attempts": report.attempts,
        });
        println!("{output}");
        return Ok(());
    }
    println!(
        "Account {account} is {}. Operator {operator} counts {attempt_count} of {guess_limit} attempts.",
        if report.is_registered { "registered" } else { "not registered" }
    );
    for attempt in &report.attempts {
        let class = match attempt.class.as_str() {
            "total" => "confirmed without naming this credential".to_owned(),
            class => format!("{class} part"),
        };
        println!(
            "  {} s ago, {class}, version {}, counts for another {} s",
            attempt.age_s, attempt.version, attempt.expires_in_s
        );
    }
    for (sender, has_capacity) in [
        ("on a new device", report.has_capacity.open),
        ("with an admit ticket", report.has_capacity.ticket),
        ("with the device key or the recovery code", report.has_capacity.owner),
    ] {
        println!("A login {sender} is {}.", if has_capacity { "admitted" } else { "throttled" });
    }
    Ok(())
}
