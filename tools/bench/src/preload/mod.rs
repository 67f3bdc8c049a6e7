//! The `preload` command.

mod bulk;
mod progress;
mod register;

use std::time::Instant;

use anyhow::Result;
use splitpass_client_core::{Client, ClientConfig};

pub(crate) use self::bulk::offer_new_accounts;
use self::progress::Progress;
pub(crate) use self::register::{Backoff, register_accounts};
use crate::load::{Connections, create_platform};
use crate::{AccountSet, ClusterFile, Shard};

/// The most registrations in progress at a time.
const CONCURRENCY: usize = 256;

/// The arguments of `preload`.
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterFile,
    /// The number of accounts, over all shards.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    accounts: u64,
    /// Determines the usernames and passwords.
    #[arg(long, value_name = "S")]
    seed: u64,
    /// Register only this part of the accounts, counting from 0.
    #[arg(long, value_name = "INDEX/COUNT", default_value_t = Shard::WHOLE)]
    shard: Shard,
    /// Certify the records with the operators' keys and send them to the peer ports in batches.
    ///
    /// It skips the client's round trips and Paxos (journal/bulk-preload.md has the gain), and is for
    /// millions of accounts. It is off by default because it needs the private keys in the
    /// directory of `splitpass dev`.
    #[arg(long)]
    bulk: bool,
}

/// Registers the accounts that do not exist yet.
pub fn run(arguments: Arguments) -> Result<()> {
    let Arguments { accounts: account_count, shard, .. } = arguments;
    let (cluster, accounts) = (arguments.cluster.load()?, AccountSet::from_seed(arguments.seed));
    let start = Instant::now();
    let progress = tokio::runtime::Runtime::new()?.block_on(async {
        if arguments.bulk {
            let directory = &arguments.cluster.get_directory();
            return bulk::offer_shard(cluster, directory, accounts, account_count, shard).await;
        }
        let platform = create_platform(Connections::Reused, 2 * CONCURRENCY);
        let client = Client::new(cluster, platform, ClientConfig::default()).with_storage(None);
        let progress = Progress::new(shard.split_count(account_count));
        let indices = shard.split_range(0..account_count);
        let add_account = |is_new: bool| progress.add_accounts(is_new.into(), (!is_new).into());
        register_accounts(&client, &accounts, indices, CONCURRENCY, add_account).await?;
        Ok(progress)
    })?;
    let (new_count, existing_count) = progress.finish();
    let elapsed_s = start.elapsed().as_secs_f64();
    println!(
        "registered {new_count} accounts in {elapsed_s:.1} s; {existing_count} already existed"
    );
    Ok(())
}
