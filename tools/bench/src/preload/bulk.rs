//! Registration without Paxos: real credentials, certified with three operators' keys and offered to
//! the nodes, which verify and adopt them as in a repair.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use rayon::prelude::*;
use splitpass_node::records::{BucketRange, Record};
use splitpass_node::repair::{self, PeerResponse};
use splitpass_node::{PeerRequest, PeerRequestClass};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::{AccountId, OperatorIndex, Partition, THRESHOLD};
use splitpass_server::PeerClient;
use splitpass_setup::OperatorDirectory;
use splitpass_setup::development::DevelopmentDirectory;
use tokio::sync::oneshot;

use super::progress::Progress;
use crate::{AccountSet, Shard};

/// Ascending sequences of offers per core. While one waits for the nodes, another is dealt.
const STREAMS_PER_CORE: usize = 2;
const BUCKET_COUNT: u64 = 1 << 16;
/// How long a node that fails or is not ready is retried.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// An account and its index in the [`AccountSet`].
type Entry = (AccountId, u64);

struct Loader {
    cluster: Arc<Cluster>,
    accounts: AccountSet,
    keys: [OperatorKeys; THRESHOLD],
    peers: PeerClient,
    progress: Progress,
}

/// Offers `shard` of the accounts to all five operators, with the keys in `directory`.
///
/// A shard is a range of account identifiers, and is sent in ascending order: a node then appends to
/// a few B-tree leaves, where random order would rewrite one page per record.
pub(super) async fn offer_accounts(
    cluster: Arc<Cluster>,
    directory: &DevelopmentDirectory,
    accounts: AccountSet,
    account_count: u64,
    shard: Shard,
) -> Result<Progress> {
    let open_operator = |operator: OperatorIndex| {
        let open_directory = || {
            let opened = OperatorDirectory::open(&directory.get_operator_path(operator))?;
            opened.get_keys().validate(&cluster)?;
            anyhow::Ok(opened)
        };
        open_directory().with_context(|| format!("--bulk needs the keys of operator {operator}"))
    };
    let [first, second, third, ..] = OperatorIndex::ALL;
    let operators = [open_operator(first)?, open_operator(second)?, open_operator(third)?];
    let identity_path = operators[0].get_admin_identity_path();
    let peers = PeerClient::new(first, &identity_path, &identity_path, &cluster)?;
    let keys = operators.map(|operator| operator.get_keys().clone());

    let buckets = shard.split_range(0..BUCKET_COUNT);
    let mut entries: Vec<Entry> = (0..account_count)
        .into_par_iter()
        .map(|index| (AccountId::derive(cluster.get_id(), &accounts.build_username(index)), index))
        .filter(|(account, _)| buckets.contains(&get_bucket(account).into()))
        .collect();
    entries.par_sort_unstable();

    let progress = Progress::new(entries.len() as u64);
    let loader = Arc::new(Loader { cluster, accounts, keys, peers, progress });
    let stream_length = entries.len().div_ceil(STREAMS_PER_CORE * rayon::current_num_threads());
    try_join_all(entries.chunks(stream_length.max(1)).map(|it| loader.offer_stream(it))).await?;
    Ok(Arc::into_inner(loader).context("a batch is still being dealt")?.progress)
}

impl Loader {
    async fn offer_stream(self: &Arc<Self>, entries: &[Entry]) -> Result<()> {
        let list_owners = |(account, _): &Entry| {
            let partition = self.cluster.get_partition(account);
            OperatorIndex::ALL.map(|operator| self.cluster.get_owner(operator, partition).id)
        };
        let groups = entries.chunk_by(|left, right| list_owners(left) == list_owners(right));
        for batch in groups.flat_map(|group| group.chunks(repair::MAX_RECORDS_PER_MESSAGE)) {
            let partition = self.cluster.get_partition(&batch[0].0);
            let held_sets = OperatorIndex::ALL.map(|it| self.list_held(it, partition, batch));
            let held_sets = try_join_all(held_sets).await?;
            let is_missing =
                |(account, _): &Entry| held_sets.iter().any(|held| !held.contains(account));
            let missing: Vec<_> = batch.iter().copied().filter(is_missing).collect();
            let missing_count = missing.len() as u64;
            if missing_count > 0 {
                let (sender, request) = oneshot::channel();
                let loader = Arc::clone(self);
                rayon::spawn(move || {
                    let request = loader.build_offer(&missing);
                    drop(loader);
                    let _ = sender.send(request);
                });
                let request = request.await??;
                try_join_all(OperatorIndex::ALL.map(|it| self.call_owner(it, partition, &request)))
                    .await?;
            }
            self.progress.add_accounts(missing_count, batch.len() as u64 - missing_count);
        }
        Ok(())
    }

    /// Returns the accounts that `operator` holds in the buckets of `batch`.
    async fn list_held(
        &self,
        operator: OperatorIndex,
        partition: Partition,
        batch: &[Entry],
    ) -> Result<HashSet<AccountId>> {
        let [first, last] = [0, batch.len() - 1].map(|offset| get_bucket(&batch[offset].0));
        let (mut held, mut after) = (HashSet::new(), None);
        loop {
            let ranges = vec![BucketRange { first, last }];
            let request = encode_request(repair::PeerRequest::ListVersions { ranges, after });
            let PeerResponse::Versions { versions, is_complete } =
                self.call_owner(operator, partition, &request).await?
            else {
                bail!("operator {operator} did not answer ListVersions with Versions");
            };
            after = versions.last().map(|(account, _)| *account);
            held.extend(versions.into_iter().map(|(account, _)| account));
            if is_complete {
                return Ok(held);
            }
        }
    }

    fn build_offer(&self, entries: &[Entry]) -> Result<Vec<u8>> {
        let records = entries.iter().map(|&(account, index)| {
            let WriteValue::Register { credential, recovery_key } =
                self.accounts.build_registration(&self.cluster, index)?.value
            else {
                bail!("a registration holds another kind of value");
            };
            Ok(Record::certify_registration(account, credential, recovery_key, |vote| {
                self.keys.each_ref().map(|keys| keys.sign(&self.cluster, vote))
            })?)
        });
        Ok(encode_request(repair::PeerRequest::Offer(records.collect::<Result<_>>()?)))
    }

    async fn call_owner(
        &self,
        operator: OperatorIndex,
        partition: Partition,
        request: &[u8],
    ) -> Result<PeerResponse> {
        let node = self.cluster.get_owner(operator, partition);
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let call = self.peers.call(operator, node, PeerRequestClass::Bulk, request.to_vec());
            let result = async {
                let response = tokio::time::timeout(RETRY_TIMEOUT, call).await??;
                anyhow::Ok(decode::<Result<PeerResponse, Refusal>>(&response)??)
            };
            match result.await {
                Err(_) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
                result => {
                    let address = &node.peer_address;
                    return result.with_context(|| format!("operator {operator} at {address}"));
                }
            }
        }
    }
}

fn get_bucket(account: &AccountId) -> u16 {
    u16::from_be_bytes([account.0[0], account.0[1]])
}

fn encode_request(request: repair::PeerRequest) -> Vec<u8> {
    encode(&PeerRequest::Repair(request))
}
