//! The committed credential of an account, or the fake one that takes its place.

use splitpass_crypto::{Digest, FakeCredential, Ke1, OpaqueRecord, Share};
use splitpass_protocol::cluster::{Cluster, OperatorKeys};
use splitpass_protocol::context::build_oprf_context;
use splitpass_protocol::message::{Refusal, StartRequest};
use splitpass_protocol::store::{StoreError, Table};
use splitpass_protocol::{AccountId, Epochs};

use crate::Node;
use crate::records::LoginRecord;

/// The fraction of missing shares in a smaller group would tell too much about its members.
const MIN_GROUP_ACCOUNT_COUNT: u64 = 64;

/// What an evaluation needs of a real or fake credential.
pub(super) struct EvaluationInput {
    pub share: Share,
    pub record: OpaqueRecord,
    pub argon2_profile: u8,
}

/// Reads the committed record of `account`. A name that was never used has version 0.
pub(super) fn load_record(node: &Node, account: &AccountId) -> Result<LoginRecord, StoreError> {
    Ok(node.store.read(Table::Logins, &account.0)?.unwrap_or_default())
}

/// Returns the credential's digest. Clients see it only through keyed functions, so fake credentials
/// share one.
pub(super) fn get_digest(record: &LoginRecord) -> Digest {
    record.account.as_ref().map_or(Digest([0; 32]), |real| real.credential_digest)
}

/// Returns the OPRF context for evaluating `record`.
pub fn build_evaluation_context(
    cluster: &Cluster,
    request: &StartRequest,
    record: &LoginRecord,
    epochs: &Epochs,
) -> Vec<u8> {
    build_oprf_context(cluster.get_id(), request, record.version, &get_digest(record), epochs)
}

/// Returns the tag that tells a client which evaluations of `ke1` combine, and nothing else.
pub fn compute_version_tag(keys: &OperatorKeys, oprf_context: &[u8], ke1: &Ke1) -> Digest {
    let parts = [oprf_context, &ke1.get_blinded_element().0];
    keys.get_enumeration_key().compute_mac("splitpass/1/version-tag", &parts)
}

/// Returns this operator's share. Deriving a fake one and decrypting a real one differ by about a
/// microsecond: see `journal/fake-credential-timing.md`.
pub(super) fn open_credential(
    node: &Node,
    cluster: &Cluster,
    keys: &OperatorKeys,
    account: &AccountId,
    record: &LoginRecord,
) -> Result<EvaluationInput, Refusal> {
    let build_refusal = || Refusal::NotReady("the operator lacks its share".to_owned());
    // Real accounts compute it too, because its time grows with the group's number of partitions.
    let is_fake_refused = std::hint::black_box(is_fake_share_missing(node, cluster, keys, account));
    let Some(credential) = &record.account else {
        if is_fake_refused {
            return Err(build_refusal());
        }
        let fake =
            FakeCredential::derive(keys.get_enumeration_key(), &account.0, keys.get_operator());
        let argon2_profile = cluster.get_settings().current_argon2_profile;
        return Ok(EvaluationInput { share: fake.share, record: fake.record, argon2_profile });
    };
    let share = credential.decrypt_share(keys, account).ok_or_else(build_refusal)?;
    let header = &credential.header;
    Ok(EvaluationInput { share, record: header.record, argon2_profile: header.argon2_profile })
}

/// Selects the same fraction of unknown accounts as of the real ones near them whose share is missing,
/// so that a refusal does not show that an account exists. Only served partitions count, because
/// the missing shares of a staged copy cause no refusal of a real account.
fn is_fake_share_missing(
    node: &Node,
    cluster: &Cluster,
    keys: &OperatorKeys,
    account: &AccountId,
) -> bool {
    if !node.records.index.has_missing_shares() {
        return false;
    }
    let partition_count = cluster.get_settings().partition_count;
    let select_ranges = |group| node.list_served_ranges_in(group, partition_count);
    let group = node.records.index.find_group(account, MIN_GROUP_ACCOUNT_COUNT, select_ranges);
    let hash = keys.get_enumeration_key().compute_mac("splitpass/3/missing-share", &[&account.0]);
    let rank = u64::from(u32::from_le_bytes(std::array::from_fn(|offset| hash.0[offset])));
    (rank * group.count_accounts()) >> u32::BITS < group.count_missing_shares()
}
