//! The attempts to confirm a password from [`Evidence`].

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use itertools::{Itertools as _, iproduct};
use serde::Serialize;
use sha2::{Digest as _, Sha256, Sha512};
use splitpass_client_core::{Password, Username};
use splitpass_crypto::{Answer, SealedShare, Share, stretch};
use splitpass_node::records::{LoginCredential, LoginRecord, decode_sealed_shares};
use splitpass_protocol::cluster::Cluster;
use splitpass_protocol::context::build_share_context;
use splitpass_protocol::encoding::decode;
use splitpass_protocol::store::Table;
use splitpass_protocol::{AccountId, OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use super::account_key::search_account_key;
use super::evidence::Evidence;
use crate::accounts::start_login;

/// The result of one search.
#[derive(Serialize)]
pub(super) struct Finding {
    /// The confirmed password.
    pub(super) password: Option<String>,
    /// How many operators' shares were decrypted or found.
    share_count: usize,
    /// How many OPRF keys were tried with each guess.
    key_count: usize,
    pub(super) guess_count: usize,
    pub(super) argon2_run_count: usize,
    /// `None` for an account without an account key.
    pub(super) is_account_key_found: Option<bool>,
}

/// An operator's index and the value of a polynomial there.
type Point = (u8, Scalar);

/// Tries each password with every OPRF key that the evidence suggests. Before that it looks for the
/// password, its hashes and its OPRF output in the files, which would spare the Argon2id run.
pub(super) fn search_password(
    cluster: &Cluster,
    username: &Username,
    evidence: &Evidence,
    dictionary: &[&str],
) -> Result<Finding> {
    let account = username.derive_account(cluster.get_id());
    let rows = evidence.rows.iter().filter(|(table, _)| *table == Table::Logins);
    let mut records: Vec<LoginRecord> = rows.map(|(_, row)| decode(row)).try_collect()?;
    records.sort_by_key(|record| record.version);
    let credential = (records.pop().and_then(|record| record.account))
        .context("these operators hold no account with this --username")?;
    let profile = (cluster.get_settings().get_argon2_profile(credential.header.argon2_profile))
        .context("cluster.json lacks the account's Argon2 profile")?;
    let mut credentials: Vec<_> = records.into_iter().flat_map(|record| record.account).collect();
    credentials.retain(|other| other.credential_digest == credential.credential_digest);
    credentials.push(credential.clone());

    let shares = recover_shares(cluster, &account, &credentials, evidence);
    let keys = list_candidate_keys(&shares, evidence);
    let mut finding = Finding {
        password: None,
        share_count: shares.len(),
        key_count: keys.len(),
        guess_count: 0,
        argon2_run_count: 0,
        is_account_key_found: None,
    };
    let mut export_key = None;
    let is_stored = |value: &[u8]| evidence.find_prefixes(value).next().is_some();
    for word in dictionary {
        finding.guess_count += 1;
        let input = Password::parse(word)?.build_oprf_input(cluster.get_id(), username);
        let mut is_confirmed = [word.as_bytes(), &input].into_iter().any(|value| {
            [value, &Sha256::digest(value), &Sha512::digest(value)[..32]].into_iter().any(is_stored)
        });
        let (login, mut ke2) = start_login(cluster, &input, credential.header.record)?;
        let blinded = CompressedRistretto(login.get_ke1().get_blinded_element().0).decompress();
        let blinded = blinded.context("the blinded element is invalid")?;
        for key in &keys {
            ke2.0[..32].copy_from_slice((key * blinded).compress().as_bytes());
            let answers =
                [0, 1, 2].map(|it| Answer { operator: OperatorIndex::ALL[it], ke2: &ke2 });
            // The keys 0 and 1 are refused.
            let Ok(output) = login.combine(&answers) else { continue };
            is_confirmed |= keys.len() == 1 && is_stored(&output.expose_secret()[..32]);
            if is_confirmed {
                break;
            }
            finding.argon2_run_count += 1;
            let envelope = login.open_envelope(&output, &stretch(&output, profile)?, &answers);
            export_key = envelope.ok().map(|envelope| envelope.get_export_key());
            is_confirmed = export_key.is_some();
        }
        if is_confirmed {
            finding.password = Some((*word).to_owned());
            break;
        }
    }
    finding.is_account_key_found = search_account_key(&account, evidence, export_key);
    Ok(finding)
}

/// Returns each share of the OPRF key that some key in the evidence opens, or that lies in the clear.
fn recover_shares(
    cluster: &Cluster,
    account: &AccountId,
    credentials: &[LoginCredential],
    evidence: &Evidence,
) -> BTreeMap<u8, Scalar> {
    let LoginCredential { header, credential_digest, .. } = &credentials[0];
    let mut shares = BTreeMap::<u8, Share>::new();
    for (keys, credential) in iproduct!(&evidence.keys, credentials) {
        let share = credential.decrypt_share(keys, account);
        shares.extend(share.map(|share| (keys.get_operator().get(), share)));
    }
    let rows = evidence.rows.iter().filter(|(table, _)| *table == Table::Records);
    let sealed_shares: BTreeSet<_> =
        rows.filter_map(|(_, row)| decode_sealed_shares(row)).flatten().map(|it| it.0).collect();
    for (keys, operator, sealed_share) in
        iproduct!(&evidence.keys, OperatorIndex::ALL, &sealed_shares)
    {
        let context = build_share_context(cluster.get_id(), account, operator, credential_digest);
        let share = (keys.get_sealing_key(header.key_epochs[keys.get_operator().to_offset()]))
            .and_then(|key| key.open_share(&context, &SealedShare(*sealed_share)).ok());
        shares.extend(share.map(|share| (operator.get(), share)));
    }
    let list_points = |offset: usize| -> Vec<Point> {
        let parse = |share: &Share| parse_scalar(&share.to_bytes()[offset..offset + 32]);
        shares.iter().flat_map(|(index, share)| Some((*index, parse(share)?))).collect()
    };
    let mut key_shares = BTreeMap::from_iter(list_points(0));
    // Two shares of zero determine the others, and each follows its key share in the encoding.
    let zero_shares = [vec![(0, Scalar::ZERO)], list_points(32)].concat();
    for index in OperatorIndex::ALL.map(OperatorIndex::get) {
        let zero_share = interpolate(&zero_shares, index).to_bytes();
        if zero_shares.len() >= THRESHOLD
            && let Some(share) = (evidence.find_prefixes(&zero_share))
                .find_map(|prefix| parse_scalar(prefix.last_chunk::<32>()?))
        {
            key_shares.entry(index).or_insert(share);
        }
    }
    key_shares
}

/// Returns the key that three shares give. With fewer, returns the keys that they give if the
/// polynomial's degree is too low, or if any stored or logged scalar is the key or a third share.
fn list_candidate_keys(shares: &BTreeMap<u8, Scalar>, evidence: &Evidence) -> Vec<Scalar> {
    let points: Vec<Point> = shares.clone().into_iter().collect();
    if points.len() >= THRESHOLD {
        return vec![interpolate(&points, 0)];
    }
    let values = evidence.rows.iter().map(|(_, row)| row).chain(&evidence.logged_values);
    let scalars = values.flat_map(|value| value.windows(32)).unique().filter_map(parse_scalar);
    let mut keys: Vec<_> =
        points.iter().copied().powerset().map(|it| interpolate(&it, 0)).collect();
    for scalar in scalars {
        let indices = (0..=OPERATOR_COUNT as u8).filter(|index| !shares.contains_key(index));
        keys.extend(
            indices.map(|index| interpolate(&[&points[..], &[(index, scalar)]].concat(), 0)),
        );
    }
    keys
}

/// Returns the value at `x` of the polynomial of lowest degree through `points`.
fn interpolate(points: &[Point], x: u8) -> Scalar {
    let compute_term = |&(index, value): &Point| {
        let others = points.iter().filter(|point| point.0 != index);
        let multiply = |at: u8| -> Scalar {
            others.clone().map(|point| Scalar::from(at) - Scalar::from(point.0)).product()
        };
        value * multiply(x) * multiply(index).invert()
    };
    points.iter().map(compute_term).sum()
}

fn parse_scalar(bytes: &[u8]) -> Option<Scalar> {
    Scalar::from_canonical_bytes(bytes.try_into().ok()?).into()
}
