//! The login service's rows for preloaded accounts.

use std::io::Write as _;
use std::ops::Range;

use anyhow::{Context as _, Result};
use itertools::Itertools as _;
use rayon::prelude::*;
use splitpass_node::records::AccountState;
use splitpass_protocol::cluster::Cluster;

use crate::AccountSet;

/// The columns of `accounts` that [`iter_batches`] has values for.
pub(crate) const COLUMNS: &str = "id, email, username, subject, generation, is_email_verified";
const ROWS_PER_BATCH: u64 = 10_000;

/// The account's `sub` at the service is its username.
pub(super) fn format_address(username: &str) -> String {
    format!("{username}@example.com")
}

/// Prints statements for SQLite and PostgreSQL.
pub(super) fn print_users(cluster: &Cluster, seed: u64, indices: Range<u64>) -> Result<()> {
    let mut output = std::io::stdout().lock();
    for rows in iter_batches(cluster, seed, indices) {
        let rows = rows?.iter().map(|row| format!("('{}')", row.join("','"))).join(",\n");
        writeln!(
            output,
            "INSERT INTO accounts ({COLUMNS}) VALUES\n{rows}\nON CONFLICT DO NOTHING;"
        )?;
    }
    Ok(())
}

/// Computes the rows, in which each account appears as after its first login. No value needs escaping.
pub(crate) fn iter_batches(
    cluster: &Cluster,
    seed: u64,
    indices: Range<u64>,
) -> impl Iterator<Item = Result<Vec<[String; 6]>>> {
    let (accounts, end) = (AccountSet::from_seed(seed), indices.end);
    let build_row = move |index| {
        let registration = accounts.build_registration(cluster, index)?;
        let state = AccountState::default();
        let state = state.apply_write(&registration.account, &registration.value, None)?;
        let account = state.live.context("a registration creates an account")?;
        let name = accounts.build_username(index);
        let [subject, generation] = [account.subject.to_string(), account.generation.to_string()];
        Ok([name.clone(), format_address(&name), name, subject, generation, "1".to_owned()])
    };
    indices.step_by(ROWS_PER_BATCH as usize).map(move |start| {
        (start..end.min(start + ROWS_PER_BATCH)).into_par_iter().map(&build_row).collect()
    })
}
