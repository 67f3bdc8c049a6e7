//! The `audit` command: an offline password search with all the files of some operators.
//!
//! For each pair and each three, it searches their files for the passwords and their SHA-2 hashes,
//! tries every key on all five sealed shares, and tries every scalar as the OPRF key and as a third
//! share. It tries all 32 bytes as the account key and as the key of its wraps. Tests plant each
//! kind of leak to show that it is found.

mod account_key;
mod evidence;
mod search;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use itertools::Itertools as _;
use rayon::prelude::*;
use serde::Serialize;
use splitpass_client_core::Username;
use splitpass_protocol::{OperatorIndex, THRESHOLD};
use splitpass_setup::development::DevelopmentDirectory;
use splitpass_setup::files::read_cluster;

use self::evidence::Evidence;
use self::search::{Finding, search_password};

/// The arguments of `audit`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A stopped development cluster, best one that ran with SPLITPASS_LOG=trace.
    #[arg(long, value_name = "DIRECTORY")]
    dir: PathBuf,
    /// A registered account.
    #[arg(long, value_name = "NAME")]
    username: String,
    /// One password per line, the true one among them. None may occur in the files by chance.
    #[arg(long, value_name = "FILE")]
    dictionary: PathBuf,
    /// The breached operators [default: each pair and each three]
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = parse_operator)]
    operators: Vec<OperatorIndex>,
}

#[derive(Serialize)]
struct Line {
    operators: Vec<OperatorIndex>,
    #[serde(flatten)]
    finding: Finding,
}

/// Prints one JSON line per set of operators. Fails if fewer than three confirm the password or find
/// the account key, or if three do not need exactly one Argon2id run per guess for the password.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let directory = DevelopmentDirectory(arguments.dir);
    let cluster = read_cluster(&directory.get_cluster_path())?;
    let username = Username::parse(&arguments.username)?;
    let account = username.derive_account(cluster.get_id());
    let text = std::fs::read_to_string(&arguments.dictionary)
        .with_context(|| format!("cannot read {}", arguments.dictionary.display()))?;
    let lines = text.trim_start_matches('\u{feff}').lines();
    let dictionary: Vec<_> = lines.filter(|line| !line.is_empty()).collect();
    ensure!(!dictionary.is_empty(), "{} has no password", arguments.dictionary.display());
    let coalitions: Vec<Vec<_>> = match arguments.operators.is_empty() {
        true => (THRESHOLD - 1..=THRESHOLD)
            .flat_map(|count| OperatorIndex::ALL.into_iter().combinations(count))
            .collect(),
        false => vec![arguments.operators.into_iter().sorted().dedup().collect()],
    };
    let audit_coalition = |operators: Vec<_>| {
        let paths: Vec<_> = operators.iter().map(|it| directory.get_operator_path(*it)).collect();
        let evidence = Evidence::collect(&paths, &account)?;
        let finding = search_password(&cluster, &username, &evidence, &dictionary)?;
        Ok(Line { operators, finding })
    };
    let lines: Vec<_> = coalitions.into_par_iter().map(audit_coalition).collect::<Result<_>>()?;
    let mut is_expected = true;
    for line in lines {
        println!("{}", serde_json::to_string(&line)?);
        let Finding { password, guess_count, argon2_run_count, is_account_key_found, .. } =
            line.finding;
        is_expected &= match line.operators.len() < THRESHOLD {
            true => password.is_none() && is_account_key_found != Some(true),
            false => password.is_some() && argon2_run_count == guess_count,
        };
    }
    Ok(ExitCode::from(u8::from(!is_expected)))
}

fn parse_operator(text: &str) -> Result<OperatorIndex> {
    Ok(text.parse::<u8>()?.try_into()?)
}
