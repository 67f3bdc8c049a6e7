//! The login service's rows for preloaded accounts.

use std::io::Write as _;
use std::ops::Range;

use anyhow::{Context as _, Result};
use itertools::Itertools as _;
use rayon::prelude::*;
use splitpass_node::records::AccountState;
use splitpass_protocol::cluster::Cluster;

use crate::AccountSet;

const ROWS_PER_STATEMENT: usize = 10_000;

/// The account's `sub` at the service is its username.
pub(super) fn format_address(username: &str) -> String {
    format!("{username}@example.com")
}

/// Prints statements for SQLite and PostgreSQL. Each account appears as after its first login.
pub(super) fn print_users(cluster: &Cluster, seed: u64, indices: Range<u64>) -> Result<()> {
    let (accounts, mut output) = (AccountSet::from_seed(seed), std::io::stdout().lock());
    let format_row = |index| {
        let registration = accounts.build_registration(cluster, index)?;
        let state = AccountState::default();
        let state = state.apply_write(&registration.account, &registration.value, None)?;
        let account = state.live.context("a registration creates an account")?;
        let (name, subject) = (accounts.build_username(index), account.subject);
        let address = format_address(&name);
        Ok(format!("('{name}','{address}','{name}','{subject}',{},1)", account.generation))
    };
    for chunk in &indices.chunks(ROWS_PER_STATEMENT) {
        let rows = chunk.collect_vec().into_par_iter().map(format_row);
        writeln!(
            output,
            "INSERT INTO accounts (id, email, username, subject, generation, is_email_verified) \
             VALUES\n{}\nON CONFLICT DO NOTHING;",
            rows.collect::<Result<Vec<_>>>()?.join(",\n")
        )?;
    }
    Ok(())
}
