//! Registration through the client library.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use splitpass_client_core::{Client, ClientError};

use crate::AccountSet;

/// How long an unavailable cluster is retried for one account.
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);

/// Registers `indices` of `accounts`, and tells `add_account` whether each was new.
pub(crate) async fn register_accounts(
    client: &Client,
    accounts: &AccountSet,
    indices: std::ops::Range<u64>,
    concurrency: usize,
    add_account: impl Fn(bool),
) -> Result<()> {
    let spawn_registration = |index| {
        let (client, accounts) = (client.clone(), accounts.clone());
        tokio::spawn(async move {
            (register_account(&client, &accounts, index).await)
                .with_context(|| format!("cannot register {}", accounts.build_username(index)))
        })
    };
    let mut results =
        futures::stream::iter(indices).map(spawn_registration).buffer_unordered(concurrency);
    while let Some(is_new) = results.try_next().await? {
        add_account(is_new?);
    }
    client.wait_until_idle().await;
    Ok(())
}

async fn register_account(
    client: &Client,
    accounts: &AccountSet,
    index: u64,
) -> Result<bool, ClientError> {
    let registration = accounts.build_registration(&client.get_cluster(), index)?;
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match client.submit_registration(registration.clone(), Default::default()).await {
            Ok(_) => return Ok(true),
            Err(ClientError::UsernameTaken | ClientError::Conflict) => return Ok(false),
            Err(ClientError::Unavailable(_) | ClientError::OutcomeUnknown { .. })
                if Instant::now() < deadline =>
            {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            Err(error) => return Err(error),
        }
    }
}
