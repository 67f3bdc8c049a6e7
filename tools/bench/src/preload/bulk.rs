//! Registration without Paxos: real credentials, certified with three operators' keys and offered to
//! the nodes, which verify and adopt them as in a repair.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use splitpass_node::records::{Attestation, BucketRange, Record};
use splitpass_node::repair::PeerRequest::{Offer, OfferAttested};
use splitpass_node::repair::{self, PeerResponse};
use splitpass_node::{PeerRequest, PeerRequestClass};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::Certified;
use splitpass_protocol::{AccountId, OperatorIndex, Partition, THRESHOLD};
use splitpass_server::PeerClient;
use splitpass_setup::OperatorDirectory;
use splitpass_setup::development::DevelopmentDirectory;
use tokio::sync::oneshot;

use super::progress::Progress;
use crate::{AccountSet, Shard};

/// Ascending sequences of offers per core. Each has its own connections, because one TCP window does
/// not fill a wide-area link.
const STREAMS_PER_CORE: usize = 2;
/// More would exceed the handshakes that a node accepts from one source at once.
const MAX_STREAM_COUNT: usize = 64;
/// The offers that one stream has in progress. While some wait for the nodes, another is dealt.
const OFFERS_PER_STREAM: usize = 3;
/// The accounts about which one round of requests asks whether the nodes hold them.
const SEGMENT_LENGTH: usize = 32 * repair::MAX_RECORDS_PER_MESSAGE;
const BUCKET_COUNT: u64 = 1 << 16;
/// How long a node that fails or is not ready is retried.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

/// An account and its index in the [`AccountSet`].
type Entry = (AccountId, u64);

struct Loader {
    cluster: Arc<Cluster>,
    accounts: AccountSet,
    keys: [OperatorKeys; THRESHOLD],
    progress: Progress,
}

/// One ascending sequence of offers.
struct OfferStream {
    loader: Arc<Loader>,
    /// By operator, each with that operator's identity. A node gives others only half of its threads.
    peers: Vec<PeerClient>,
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
    let operators =
        OperatorIndex::ALL.map(open_operator).into_iter().collect::<Result<Vec<_>>>()?;
    let keys = std::array::from_fn(|offset| operators[offset].get_keys().clone());

    let buckets = shard.split_range(0..BUCKET_COUNT);
    let mut entries: Vec<Entry> = (0..account_count)
        .into_par_iter()
        .map(|index| (AccountId::derive(cluster.get_id(), &accounts.build_username(index)), index))
        .filter(|(account, _)| buckets.contains(&get_bucket(account).into()))
        .collect();
    entries.par_sort_unstable();

    let progress = Progress::new(entries.len() as u64);
    let loader = Arc::new(Loader { cluster, accounts, keys, progress });
    let offer_entries = async |entries| {
        let peers = OperatorIndex::ALL.into_iter().zip(&operators).map(|(operator, directory)| {
            let path = directory.get_admin_identity_path();
            PeerClient::new(operator, &path, &path, &loader.cluster)
        });
        let peers = peers.collect::<Result<_, _>>()?;
        OfferStream { loader: Arc::clone(&loader), peers }.offer_entries(entries).await
    };
    let stream_count = (STREAMS_PER_CORE * rayon::current_num_threads()).min(MAX_STREAM_COUNT);
    let stream_length = entries.len().div_ceil(stream_count).max(repair::MAX_RECORDS_PER_MESSAGE);
    try_join_all(entries.chunks(stream_length).map(offer_entries)).await?;
    Ok(Arc::into_inner(loader).context("a batch is still being dealt")?.progress)
}

impl Loader {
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
        let records: Vec<_> = records.collect::<Result<_>>()?;
        let statement = Attestation::from_records(&records);
        let signatures = self.keys.each_ref().map(|keys| keys.sign(&self.cluster, &statement));
        let attestation = Certified { statement, signatures };
        Ok(encode_request(OfferAttested(records, attestation)))
    }
}

impl OfferStream {
    async fn offer_entries(&self, entries: &[Entry]) -> Result<()> {
        let cluster = &self.loader.cluster;
        let list_owners = |(account, _): &Entry| {
            let partition = cluster.get_partition(account);
            OperatorIndex::ALL.map(|operator| cluster.get_owner(operator, partition).id)
        };
        let groups = entries.chunk_by(|left, right| list_owners(left) == list_owners(right));
        stream::iter(groups.flat_map(|group| group.chunks(SEGMENT_LENGTH)))
            .then(|segment| self.list_missing_batches(segment))
            .map_ok(|batches| stream::iter(batches).map(|batch| Ok(self.offer_batch(batch))))
            .try_flatten()
            .try_buffer_unordered(OFFERS_PER_STREAM)
            .try_collect()
            .await
    }

    /// Returns the entries of `segment` that any operator lacks. All have the same five owners.
    async fn list_missing_batches(&self, segment: &[Entry]) -> Result<Vec<Vec<Entry>>> {
        let partition = self.loader.cluster.get_partition(&segment[0].0);
        let held_sets = OperatorIndex::ALL.map(|it| self.list_held(it, partition, segment));
        let held_sets = try_join_all(held_sets).await?;
        let is_missing = |(account, _): &Entry| held_sets.iter().any(|it| !it.contains(account));
        let missing: Vec<_> = segment.iter().copied().filter(is_missing).collect();
        self.loader.progress.add_accounts(0, (segment.len() - missing.len()) as u64);
        Ok(missing.chunks(repair::MAX_RECORDS_PER_MESSAGE).map(<[Entry]>::to_vec).collect())
    }

    async fn offer_batch(&self, batch: Vec<Entry>) -> Result<()> {
        let (partition, length) = (self.loader.cluster.get_partition(&batch[0].0), batch.len());
        let (loader, (sender, request)) = (Arc::clone(&self.loader), oneshot::channel());
        rayon::spawn_fifo(move || {
            let request = loader.build_offer(&batch);
            drop(loader);
            let _ = sender.send(request);
        });
        let request = request.await??;
        try_join_all(OperatorIndex::ALL.map(|it| self.call_owner(it, partition, &request))).await?;
        self.loader.progress.add_accounts(length as u64, 0);
        Ok(())
    }

    /// Returns the accounts that `operator` holds in the buckets of `segment`.
    async fn list_held(
        &self,
        operator: OperatorIndex,
        partition: Partition,
        segment: &[Entry],
    ) -> Result<HashSet<AccountId>> {
        let [first, last] = [0, segment.len() - 1].map(|offset| get_bucket(&segment[offset].0));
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

    async fn call_owner(
        &self,
        operator: OperatorIndex,
        partition: Partition,
        request: &[u8],
    ) -> Result<PeerResponse> {
        let node = self.loader.cluster.get_owner(operator, partition);
        let peers = &self.peers[operator.to_offset()];
        let deadline = Instant::now() + RETRY_TIMEOUT;
        let (mut request, mut first_error) = (Cow::Borrowed(request), None);
        loop {
            let call = peers.call(operator, node, PeerRequestClass::Bulk, request.to_vec());
            let result =
                async {
                    let response = tokio::time::timeout(RETRY_TIMEOUT, call).await.with_context(|| {
                    format!("no response within {RETRY_TIMEOUT:?}; its disk may be full or stalled")
                })??;
                    anyhow::Ok(decode::<Result<PeerResponse, Refusal>>(&response)??)
                };
            match result.await {
                Err(error) if Instant::now() < deadline => {
                    // A node of release 0.4.1 cannot decode an attested offer.
                    if matches!(error.downcast_ref(), Some(Refusal::InvalidRequest(_)))
                        && let Ok(PeerRequest::Repair(OfferAttested(records, _))) = decode(&request)
                    {
                        request = encode_request(Offer(records)).into();
                        continue;
                    }
                    first_error.get_or_insert(error);
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
                result => {
                    let address = &node.peer_address;
                    let result = result.map_err(|error| first_error.unwrap_or(error));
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
