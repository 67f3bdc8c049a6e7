//! Batched verification of operators' signatures, each at most once per node.

use std::collections::HashSet;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use splitpass_crypto::{Digest, VerifyJob, VerifyingKey, compute_digest, verify_batch};
use splitpass_protocol::cluster::{Cluster, KeyPolicy};
use splitpass_protocol::message::Refusal;
use splitpass_protocol::statement::{OperatorSignature, Signable};
use splitpass_protocol::{AccountId, OperatorIndex, THRESHOLD};

use crate::Node;

/// The cache holds between one and two times this many signatures.
const GENERATION_CAPACITY: usize = 16 * 1024;

/// Signatures that this node recently made or verified. A write shows the same authorization,
/// promises and votes in several messages.
#[derive(Default)]
pub(crate) struct SignatureCache(Mutex<[HashSet<Digest>; 2]>);

/// Signatures that must all be valid.
pub(crate) struct SignatureChecks<'a> {
    cache: Option<&'a SignatureCache>,
    cluster: &'a Cluster,
    policy: KeyPolicy,
    unverified: Vec<Check<'a>>,
}

struct Check<'a> {
    key: &'a VerifyingKey,
    message: Vec<u8>,
    signature: OperatorSignature,
    cache_key: Option<Digest>,
}

impl SignatureCache {
    fn contains(&self, cache_key: &Digest) -> bool {
        self.0.lock().iter().any(|generation| generation.contains(cache_key))
    }

    fn insert(&self, cache_key: Digest) {
        let mut generations = self.0.lock();
        if generations[0].len() >= GENERATION_CAPACITY {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].insert(cache_key);
    }
}

impl<'a> SignatureChecks<'a> {
    pub(crate) fn new(node: &'a Node, cluster: &'a Cluster, policy: KeyPolicy) -> Self {
        Self { cache: Some(&node.records.signatures), ..Self::without_cache(cluster, policy) }
    }

    /// For signatures that no other message repeats, and that would evict those of writes in progress.
    pub(crate) fn without_cache(cluster: &'a Cluster, policy: KeyPolicy) -> Self {
        Self { cache: None, cluster, policy, unverified: Vec::new() }
    }

    /// Adds one signature. Fails if the policy does not admit its key.
    pub(crate) fn add_signature(
        &mut self,
        statement: &impl Signable,
        signature: &OperatorSignature,
    ) -> Result<(), Refusal> {
        let message = build_message(self.cluster, statement, signature);
        let Ok(key) = self.cluster.get_verifying_key(signature, self.policy) else {
            return self.check_forked_signature(&message, signature);
        };
        let cache_key = self.cache.map(|_| compute_cache_key(&message, signature));
        if !self.cache.zip(cache_key).is_some_and(|(cache, key)| cache.contains(&key)) {
            self.unverified.push(Check { key, message, signature: *signature, cache_key });
        }
        Ok(())
    }

    /// Adds three signatures over `statement`. Fails unless the signers are distinct.
    pub(crate) fn add_quorum(
        &mut self,
        statement: &impl Signable,
        signatures: &[OperatorSignature; THRESHOLD],
    ) -> Result<(), Refusal> {
        check_distinct_signers(signatures.map(|signature| signature.operator))?;
        signatures.iter().try_for_each(|signature| self.add_signature(statement, signature))
    }

    /// Verifies everything that was added.
    pub(crate) fn verify(self) -> Result<(), Refusal> {
        let jobs: Vec<_> = self.unverified.iter().map(Check::to_job).collect();
        for (check, is_valid) in self.unverified.iter().zip(verify_batch(&jobs)) {
            if !is_valid {
                self.check_forked_signature(&check.message, &check.signature)?;
            } else if let Some((cache, key)) = self.cache.zip(check.cache_key) {
                cache.insert(key);
            }
        }
        Ok(())
    }

    /// Such a signature stays out of the cache, which checks under other policies share.
    fn check_forked_signature(
        &self,
        message: &[u8],
        signature: &OperatorSignature,
    ) -> Result<(), Refusal> {
        let is_valid = self.cluster.is_forked_signature(message, signature, self.policy);
        is_valid.then_some(()).ok_or(Refusal::InvalidProof)
    }
}

impl Check<'_> {
    fn to_job(&self) -> VerifyJob<'_> {
        VerifyJob { key: self.key, message: &self.message, signature: &self.signature.signature }
    }
}

/// Signs `statement` as this node's operator.
pub(crate) fn sign_statement(node: &Node, statement: &impl Signable) -> OperatorSignature {
    let cluster = node.get_cluster();
    let signature = node.get_keys().sign(&cluster, statement);
    let message = build_message(&cluster, statement, &signature);
    node.records.signatures.insert(compute_cache_key(&message, &signature));
    signature
}

/// Verifies that `signer` made `signature` with an active key, and has not forked its chain.
pub(crate) fn verify_signature(
    node: &Node,
    statement: &impl Signable,
    signer: OperatorIndex,
    signature: &OperatorSignature,
) -> Result<(), Refusal> {
    let cluster = node.get_cluster();
    // Nodes on another branch of a forked chain would refuse a quorum with this signature.
    if signature.operator != signer || cluster.get_operator(signer).is_forked() {
        return Err(Refusal::InvalidProof);
    }
    let mut checks = SignatureChecks::new(node, &cluster, KeyPolicy::Active);
    checks.add_signature(statement, signature)?;
    checks.verify()
}

/// Raises an alarm if a write that is new to a serving node has a signature under a retired or forked key.
///
/// Such a write is either older than the retirement or forged, and a node cannot tell which.
pub(crate) fn report_retired_signatures(
    node: &Node,
    account: &AccountId,
    statement: &impl Signable,
    signatures: &[OperatorSignature; THRESHOLD],
) {
    let cluster = node.get_cluster();
    // A signature under a forked key can name any epoch.
    let retired = signatures.iter().filter(|signature| {
        cluster.has_retired_key(signature)
            || cluster.get_operator(signature.operator).count_forked_keys() > 0
                && verify_signature(node, statement, signature.operator, signature).is_err()
    });
    let operators: Vec<_> = retired.map(|signature| signature.operator.get()).collect();
    if !operators.is_empty() {
        node.records.counters.retired_key_write_count.fetch_add(1, Ordering::Relaxed);
        tracing::warn!(target: "audit", %account, ?operators, "a new write is signed with retired or forked keys");
    }
}

pub(crate) fn check_distinct_signers(signers: [OperatorIndex; THRESHOLD]) -> Result<(), Refusal> {
    let [first, second, third] = signers;
    let is_distinct = first != second && first != third && second != third;
    is_distinct.then_some(()).ok_or(Refusal::InvalidProof)
}

/// Returns the signed bytes.
fn build_message(
    cluster: &Cluster,
    statement: &impl Signable,
    signature: &OperatorSignature,
) -> Vec<u8> {
    statement.build_signing_input(cluster.get_id(), signature.operator, signature.key_epoch)
}

fn compute_cache_key(message: &[u8], signature: &OperatorSignature) -> Digest {
    let OperatorSignature { operator, key_epoch, signature } = signature;
    let parts = [&[operator.get()][..], &key_epoch.to_le_bytes(), &signature.0, message];
    compute_digest("splitpass/1/verified", &parts)
}
