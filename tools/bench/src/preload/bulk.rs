//! Registration without Paxos: real credentials, certified with three operators' keys and offered to
//! the nodes, which verify and adopt them as in a repair.

use std::borrow::Cow;
use std::collections::HashSet;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::channel::mpsc;
use futures::future::{try_join, try_join_all};
use futures::{SinkExt, StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use splitpass_crypto::{SignJob, Signature, sign_batch};
use splitpass_node::records::{Attestation, BucketRange, Record};
use splitpass_node::repair::PeerRequest::{Offer, OfferAttested};
use splitpass_node::repair::{self, PeerResponse};
use splitpass_node::{PeerRequest, PeerRequestClass};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{Certified, OperatorSignature, Signable};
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
/// Fewer accounts are not worth five connections.
const MIN_STREAM_LENGTH: usize = 32;
/// The offers that one stream has in progress at each node.
const OFFERS_PER_STREAM: usize = 3;
const DEALINGS_PER_STREAM: usize = 2;
/// The dealt offers that may wait for a slow node, about 1.3 GB. Which node is slow changes within
/// minutes, and without them every node would always wait for the slowest.
const MAX_BUFFERED_OFFER_COUNT: usize = 1024;
/// Stands in a certificate until the signatures of its whole offer have been computed.
const PLACEHOLDER_SIGNATURES: [OperatorSignature; THRESHOLD] = [OperatorSignature {
    operator: OperatorIndex::ALL[0],
    key_epoch: 0,
    signature: Signature([0; 64]),
}; THRESHOLD];
/// The accounts about which one round of requests asks whether the nodes hold them.
const SEGMENT_LENGTH: usize = 32 * repair::MAX_RECORDS_PER_MESSAGE;
/// The usernames that are hashed together.
const HASH_CHUNK_LENGTH: u64 = 64;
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
    /// Listing the buckets of a few scattered accounts would return all others too.
    are_all_new: bool,
}

/// An encoded request with accounts that all have the owners of `partition`.
struct DealtOffer {
    partition: Partition,
    account_count: u64,
    request: Vec<u8>,
}

/// One ascending sequence of offers.
struct OfferStream {
    loader: Arc<Loader>,
    /// By operator, each with that operator's identity. A node gives others only half of its threads.
    peers: Vec<PeerClient>,
}

/// Offers those of `shard` of the accounts that are missing, with the keys in `directory`.
///
/// A shard is a range of account identifiers, and is sent in ascending order: a node then appends to
/// a few B-tree leaves, where random order would rewrite one page per record.
pub(super) async fn offer_shard(
    cluster: Arc<Cluster>,
    directory: &DevelopmentDirectory,
    accounts: AccountSet,
    account_count: u64,
    shard: Shard,
) -> Result<Progress> {
    let buckets = shard.split_range(0..BUCKET_COUNT);
    let entries = list_entries(&cluster, &accounts, account_count, &buckets);
    offer_entries(cluster, directory, accounts, entries, false).await
}

/// Offers the first `account_count` of `accounts`, none of which exists, with the keys in `directory`.
pub(crate) async fn offer_new_accounts(
    cluster: Arc<Cluster>,
    directory: &DevelopmentDirectory,
    accounts: AccountSet,
    account_count: u64,
) -> Result<()> {
    let entries = list_entries(&cluster, &accounts, account_count, &(0..BUCKET_COUNT));
    offer_entries(cluster, directory, accounts, entries, true).await.map(drop)
}

/// Returns those of the first `account_count` accounts that are in `buckets`, in ascending order.
fn list_entries(
    cluster: &Cluster,
    accounts: &AccountSet,
    account_count: u64,
    buckets: &Range<u64>,
) -> Vec<Entry> {
    let derive_chunk = |chunk_index: u64| {
        let start = chunk_index * HASH_CHUNK_LENGTH;
        let indices = start..account_count.min(start + HASH_CHUNK_LENGTH);
        let usernames = indices.clone().map(|index| accounts.build_username(index));
        AccountId::derive_all(cluster.get_id(), usernames).into_iter().zip(indices)
    };
    let mut entries: Vec<Entry> = (0..account_count.div_ceil(HASH_CHUNK_LENGTH))
        .into_par_iter()
        .flat_map_iter(derive_chunk)
        .filter(|(account, _)| buckets.contains(&get_bucket(account).into()))
        .collect();
    entries.par_sort_unstable();
    entries
}

async fn offer_entries(
    cluster: Arc<Cluster>,
    directory: &DevelopmentDirectory,
    accounts: AccountSet,
    entries: Vec<Entry>,
    are_all_new: bool,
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

    let progress = Progress::new(entries.len() as u64);
    let loader = Arc::new(Loader { cluster, accounts, keys, progress, are_all_new });
    let stream_count = (STREAMS_PER_CORE * rayon::current_num_threads()).min(MAX_STREAM_COUNT);
    let run_stream = async |entries| {
        let peers = OperatorIndex::ALL.into_iter().zip(&operators).map(|(operator, directory)| {
            let path = directory.get_admin_identity_path();
            PeerClient::new(operator, &path, &path, &loader.cluster)
        });
        let peers = peers.collect::<Result<_, _>>()?;
        let stream = OfferStream { loader: Arc::clone(&loader), peers };
        stream.offer_entries(entries, MAX_BUFFERED_OFFER_COUNT / stream_count).await
    };
    let stream_length = entries.len().div_ceil(stream_count).max(MIN_STREAM_LENGTH);
    try_join_all(entries.chunks(stream_length).map(run_stream)).await?;
    Ok(Arc::into_inner(loader).context("a batch is still being dealt")?.progress)
}

impl Loader {
    fn build_offer(&self, entries: &[Entry]) -> Result<Vec<u8>> {
        let mut votes = Vec::with_capacity(entries.len());
        let records = entries.iter().map(|&(account, index)| {
            let WriteValue::Register { credential, recovery_key } =
                self.accounts.build_registration(&self.cluster, index)?.value
            else {
                bail!("a registration holds another kind of value");
            };
            Ok(Record::certify_registration(account, credential, recovery_key, |vote| {
                votes.push(*vote);
                PLACEHOLDER_SIGNATURES
            })?)
        });
        let mut records: Vec<_> = records.collect::<Result<_>>()?;
        let certificates = records.iter_mut().flat_map(|record| &mut record.write_certificate);
        for (certificate, signatures) in certificates.zip(self.sign_statements(&votes)) {
            certificate.signatures = signatures;
        }
        let statement = Attestation::from_records(&records);
        let signatures = self.sign_statements(std::slice::from_ref(&statement))[0];
        Ok(encode_request(OfferAttested(records, Certified { statement, signatures })))
    }

    /// Signs each of `statements` with all keys, in one batch.
    fn sign_statements(&self, statements: &[impl Signable]) -> Vec<[OperatorSignature; THRESHOLD]> {
        let signers =
            self.keys.each_ref().map(|it| (it.get_operator(), it.get_current(&self.cluster)));
        let jobs = statements.iter().flat_map(|statement| {
            signers.map(|(operator, (key_epoch, keys))| SignJob {
                key: Arc::clone(&keys.signing_key),
                message: statement.build_signing_input(self.cluster.get_id(), operator, key_epoch),
            })
        });
        let add_signers = |signatures: &[Signature]| {
            std::array::from_fn(|offset| {
                let (operator, (key_epoch, _)) = signers[offset];
                OperatorSignature { operator, key_epoch, signature: signatures[offset] }
            })
        };
        sign_batch(&Vec::from_iter(jobs)).chunks(THRESHOLD).map(add_signers).collect()
    }
}

impl OfferStream {
    /// Each operator proceeds at its own pace, at most `max_lead` offers behind the dealing.
    async fn offer_entries(&self, entries: &[Entry], max_lead: usize) -> Result<()> {
        let (senders, deliveries): (Vec<_>, Vec<_>) = (OperatorIndex::ALL.into_iter())
            .map(|operator| {
                let (sender, offers) = mpsc::channel(max_lead);
                (sender, self.deliver_offers(operator, offers))
            })
            .unzip();
        try_join(try_join_all(deliveries), self.deal_offers(entries, senders)).await.map(drop)
    }

    async fn deal_offers(
        &self,
        entries: &[Entry],
        mut senders: Vec<mpsc::Sender<Arc<DealtOffer>>>,
    ) -> Result<()> {
        let cluster = &self.loader.cluster;
        let list_owners = |(account, _): &Entry| {
            let partition = cluster.get_partition(account);
            OperatorIndex::ALL.map(|operator| cluster.get_owner(operator, partition).id)
        };
        let groups = entries.chunk_by(|left, right| list_owners(left) == list_owners(right));
        let offers = stream::iter(groups.flat_map(|group| group.chunks(SEGMENT_LENGTH)))
            .then(|segment| self.list_missing_batches(segment))
            .map_ok(|batches| stream::iter(batches).map(|batch| Ok(self.deal_offer(batch))))
            .try_flatten()
            .try_buffered(DEALINGS_PER_STREAM);
        let mut offers = pin!(offers);
        while let Some(offer) = offers.try_next().await?.map(Arc::new) {
            let copies = itertools::repeat_n(offer, senders.len());
            for (sender, offer) in senders.iter_mut().zip(copies) {
                sender.feed(offer).await?;
            }
        }
        Ok(())
    }

    async fn deliver_offers(
        &self,
        operator: OperatorIndex,
        offers: mpsc::Receiver<Arc<DealtOffer>>,
    ) -> Result<()> {
        let deliver_offer = async |offer: Arc<DealtOffer>| {
            self.call_owner(operator, offer.partition, &offer.request).await?;
            if let Some(offer) = Arc::into_inner(offer) {
                self.loader.progress.add_accounts(offer.account_count, 0);
            }
            Ok(())
        };
        offers.map(deliver_offer).buffer_unordered(OFFERS_PER_STREAM).try_collect().await
    }

    /// Returns the entries of `segment` that any operator lacks. All have the same five owners.
    async fn list_missing_batches(&self, segment: &[Entry]) -> Result<Vec<Vec<Entry>>> {
        let partition = self.loader.cluster.get_partition(&segment[0].0);
        let held_sets = if self.loader.are_all_new {
            vec![HashSet::new()]
        } else {
            try_join_all(OperatorIndex::ALL.map(|it| self.list_held(it, partition, segment)))
                .await?
        };
        let is_missing = |(account, _): &Entry| held_sets.iter().any(|it| !it.contains(account));
        let missing: Vec<_> = segment.iter().copied().filter(is_missing).collect();
        self.loader.progress.add_accounts(0, (segment.len() - missing.len()) as u64);
        Ok(missing.chunks(repair::MAX_RECORDS_PER_MESSAGE).map(<[Entry]>::to_vec).collect())
    }

    async fn deal_offer(&self, batch: Vec<Entry>) -> Result<DealtOffer> {
        let (partition, account_count) =
            (self.loader.cluster.get_partition(&batch[0].0), batch.len() as u64);
        let (loader, (sender, request)) = (Arc::clone(&self.loader), oneshot::channel());
        rayon::spawn_fifo(move || {
            let request = loader.build_offer(&batch);
            drop(loader);
            let _ = sender.send(request);
        });
        Ok(DealtOffer { partition, account_count, request: request.await?? })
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
