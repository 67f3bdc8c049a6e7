//! One operator's private keys, and the joint generation of the enumeration key.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use splitpass_crypto::{
    Digest, ExchangeKey, SealingKey, SigningKey, SymmetricKey, Zeroizing, seal,
};

use super::error::ensure_valid;
use super::settings::name_field;
use super::{Cluster, ClusterError, KeyPolicy, PublicKeys, SignedUpdate};
use crate::encoding::encode_with_domain;
use crate::statement::{OperatorSignature, Signable};
use crate::{OPERATOR_COUNT, OperatorIndex, implement_signable};

/// An operator's private keys of one key epoch.
#[derive(Clone, Debug)]
pub struct EpochKeys {
    /// Signs tokens, authorizations, votes and updates to `cluster.json`.
    pub signing_key: Arc<SigningKey>,
    /// The 3DH key.
    pub exchange_key: Arc<ExchangeKey>,
    /// Opens the shares of the credentials that were dealt in this epoch.
    pub sealing_key: SealingKey,
    /// Opens requests. It derives from the seed of `exchange_key`, and is erased with it.
    pub transport_key: Arc<SealingKey>,
}

/// One operator's private keys, as its nodes hold them.
#[derive(Clone, Debug)]
pub struct OperatorKeys {
    operator: OperatorIndex,
    /// Never empty.
    pub(super) epochs: BTreeMap<u32, EpochKeys>,
    /// All that is kept of a retired epoch: dormant accounts' shares are still sealed to it.
    pub(super) retired_sealing_keys: BTreeMap<u32, SealingKey>,
    storage_key: SymmetricKey,
    enumeration_key: SymmetricKey,
}

/// One operator's random input to the enumeration key, sealed to each of the five operators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EnumerationContribution([SealedInput; OPERATOR_COUNT]);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct SealedInput(#[serde(with = "hex")] Vec<u8>);

implement_signable!(EnumerationContribution, "splitpass/1/enumeration-contribution");

impl EpochKeys {
    /// Draws new keys.
    pub fn generate(rng: &mut (impl CryptoRng + ?Sized)) -> Self {
        Self::new(SigningKey::generate(rng), ExchangeKey::generate(rng), SealingKey::generate(rng))
    }

    /// Derives the transport key, so that every key file and backup, however old, holds it.
    pub(super) fn new(
        signing_key: SigningKey,
        exchange_key: ExchangeKey,
        sealing_key: SealingKey,
    ) -> Self {
        let seed = SymmetricKey::from_bytes(exchange_key.expose_seed());
        let seed = seed.derive("splitpass/2/transport-key", &[]);
        Self {
            signing_key: Arc::new(signing_key),
            exchange_key: Arc::new(exchange_key),
            sealing_key,
            transport_key: Arc::new(SealingKey::from_seed(seed.expose_secret())),
        }
    }

    /// Returns the public keys, for `cluster.json`.
    pub fn build_public_keys(&self, tls_root: Vec<u8>) -> PublicKeys {
        PublicKeys {
            signing_key: self.signing_key.get_public_key(),
            exchange_key: self.exchange_key.get_public_key(),
            sealing_key: self.sealing_key.get_public_key(),
            transport_key: Some(self.transport_key.get_public_key()),
            tls_root,
        }
    }

    /// Returns whether these are the private halves of `public_keys`.
    pub fn matches(&self, public_keys: &PublicKeys) -> bool {
        self.signing_key.get_public_key() == public_keys.signing_key
            && self.exchange_key.get_public_key() == public_keys.exchange_key
            && self.sealing_key.get_public_key() == public_keys.sealing_key
            && public_keys
                .transport_key
                .is_none_or(|key| key == self.transport_key.get_public_key())
    }

    fn sign(
        &self,
        cluster: &Cluster,
        operator: OperatorIndex,
        key_epoch: u32,
        statement: &impl Signable,
    ) -> OperatorSignature {
        let input = statement.build_signing_input(cluster.get_id(), operator, key_epoch);
        OperatorSignature { operator, key_epoch, signature: self.signing_key.sign(&input) }
    }
}

impl OperatorKeys {
    /// Collects the keys of `operator`. `epochs` must not be empty.
    pub fn new(
        operator: OperatorIndex,
        epochs: BTreeMap<u32, EpochKeys>,
        storage_key: SymmetricKey,
        enumeration_key: SymmetricKey,
    ) -> Result<Self, ClusterError> {
        ensure_valid!(!epochs.is_empty(), "operator {operator} has the keys of no epoch");
        Ok(Self {
            operator,
            epochs,
            retired_sealing_keys: BTreeMap::new(),
            storage_key,
            enumeration_key,
        })
    }

    /// Returns these keys with those of `key_epoch` added.
    pub fn with_epoch(&self, key_epoch: u32, keys: EpochKeys) -> Self {
        let mut operator_keys = self.clone();
        operator_keys.epochs.insert(key_epoch, keys);
        operator_keys
    }

    /// Returns these keys without the signing, 3DH and transport keys of the epochs that `cluster` retires.
    pub fn without_retired_keys(&self, cluster: &Cluster) -> Result<Self, ClusterError> {
        self.validate(cluster)?;
        let mut keys = self.clone();
        let oldest_epoch = cluster.get_operator(self.operator).get_oldest_active_epoch();
        let active_epochs = keys.epochs.split_off(&oldest_epoch);
        for (key_epoch, retired) in std::mem::replace(&mut keys.epochs, active_epochs) {
            keys.retired_sealing_keys.insert(key_epoch, retired.sealing_key);
        }
        Ok(keys)
    }

    /// Takes over the sealing keys of the retired epochs that `old_keys` holds. Returns their number,
    /// which is 0 if `old_keys` are another operator's or another cluster's.
    ///
    /// `cluster` need not list them: a replacement may have superseded the updates that added them.
    pub fn adopt_sealing_keys(&mut self, old_keys: &Self, cluster: &Cluster) -> usize {
        if old_keys.operator != self.operator || old_keys.enumeration_key != self.enumeration_key {
            return 0;
        }
        let oldest_epoch = cluster.get_operator(self.operator).get_oldest_active_epoch();
        let keys: Vec<_> = (old_keys.epochs.keys().chain(old_keys.retired_sealing_keys.keys()))
            .filter(|key_epoch| **key_epoch < oldest_epoch)
            .filter_map(|&key_epoch| {
                Some((key_epoch, old_keys.get_sealing_key(key_epoch)?.clone()))
            })
            .collect();
        let key_count = keys.len();
        self.retired_sealing_keys.extend(keys);
        key_count
    }

    /// Erases the sealing keys of the retired epochs. Returns those epochs.
    pub fn erase_retired_sealing_keys(&mut self) -> Vec<u32> {
        std::mem::take(&mut self.retired_sealing_keys).into_keys().collect()
    }

    /// Returns the owner of the keys.
    pub fn get_operator(&self) -> OperatorIndex {
        self.operator
    }

    /// Returns the key that opens the shares of `key_epoch`, even if that epoch is retired.
    pub fn get_sealing_key(&self, key_epoch: u32) -> Option<&SealingKey> {
        let active_key = self.epochs.get(&key_epoch).map(|keys| &keys.sealing_key);
        active_key.or_else(|| self.retired_sealing_keys.get(&key_epoch))
    }

    /// Returns every key that [`Self::get_sealing_key`] returns.
    pub fn iter_sealing_keys(&self) -> impl Iterator<Item = &SealingKey> {
        self.epochs.values().map(|keys| &keys.sealing_key).chain(self.retired_sealing_keys.values())
    }

    /// Returns the key that opens the requests of `key_epoch`, until a retirement erases it.
    pub fn get_transport_key(&self, key_epoch: u32) -> Option<&Arc<SealingKey>> {
        self.epochs.get(&key_epoch).map(|keys| &keys.transport_key)
    }

    /// Returns the highest epoch of these keys.
    pub fn get_newest_key_epoch(&self) -> u32 {
        *self.epochs.last_key_value().expect("epochs is never empty").0
    }

    /// Returns the keys of `key_epoch` unless it is retired. Open shares with [`Self::get_sealing_key`].
    pub fn get_epoch(&self, key_epoch: u32) -> Option<&EpochKeys> {
        self.epochs.get(&key_epoch)
    }

    /// Returns the current key epoch of `cluster` and its keys.
    ///
    /// A node that has not yet loaded them continues with the latest earlier epoch that it holds,
    /// which stays valid until it is retired.
    pub fn get_current(&self, cluster: &Cluster) -> (u32, &EpochKeys) {
        let current_epoch = cluster.get_operator(self.operator).get_key_epoch();
        let earlier_keys = self.epochs.range(..=current_epoch).next_back();
        let (&key_epoch, keys) =
            earlier_keys.or(self.epochs.first_key_value()).expect("epochs is never empty");
        (key_epoch, keys)
    }

    /// Returns the key that encrypts opened shares in the data directory.
    pub fn get_storage_key(&self) -> &SymmetricKey {
        &self.storage_key
    }

    /// Returns the key that all operators share to hide which accounts exist.
    pub fn get_enumeration_key(&self) -> &SymmetricKey {
        &self.enumeration_key
    }

    /// Returns a public value by which operators check that their enumeration keys are equal.
    pub fn compute_enumeration_fingerprint(&self) -> Digest {
        self.enumeration_key.compute_mac("splitpass/1/enumeration-fingerprint", &[])
    }

    /// Signs `statement` with the key of [`Self::get_current`].
    pub fn sign(&self, cluster: &Cluster, statement: &impl Signable) -> OperatorSignature {
        let (key_epoch, keys) = self.get_current(cluster);
        keys.sign(cluster, self.operator, key_epoch, statement)
    }

    /// Checks that these keys include the operator's current ones in `cluster`.
    pub fn validate(&self, cluster: &Cluster) -> Result<(), ClusterError> {
        let entry = cluster.get_operator(self.operator);
        let key_epoch = entry.get_key_epoch();
        match self.get_epoch(key_epoch) {
            Some(keys) if keys.matches(entry.get_current_keys()) => Ok(()),
            _ => Err(ClusterError::MissingPrivateKey { operator: self.operator, key_epoch }),
        }
    }
}

impl EnumerationContribution {
    /// Draws the contribution of `operator` to a new cluster.
    ///
    /// Its signature also tells the others that this operator holds the same genesis.
    pub fn generate(
        cluster: &Cluster,
        operator: OperatorIndex,
        keys: &EpochKeys,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<SignedUpdate<Self>, ClusterError> {
        if !keys.matches(cluster.get_operator(operator).get_current_keys()) {
            return Err(ClusterError::MissingPrivateKey { operator, key_epoch: 0 });
        }
        let input = SymmetricKey::generate(rng);
        let associated_data = build_associated_data(cluster, operator);
        let mut update = Self(std::array::from_fn(|_| SealedInput(Vec::new())));
        for (recipient, sealed) in OperatorIndex::ALL.into_iter().zip(&mut update.0) {
            let sealing_key = &cluster.get_operator(recipient).get_current_keys().sealing_key;
            sealed.0 = seal(sealing_key, &associated_data, input.expose_secret(), rng)
                .map_err(name_field("sealing_key"))?;
        }
        Ok(SignedUpdate { signatures: vec![keys.sign(cluster, operator, 0, &update)], update })
    }
}

/// Derives the enumeration key as `operator`, from one contribution by each operator.
pub fn combine_contributions(
    cluster: &Cluster,
    operator: OperatorIndex,
    keys: &EpochKeys,
    contributions: &[SignedUpdate<EnumerationContribution>],
) -> Result<SymmetricKey, ClusterError> {
    let mut key = SymmetricKey::from_bytes(&cluster.get_id().0);
    for sender in OperatorIndex::ALL {
        let is_from_sender = |signed: &&SignedUpdate<_>| {
            signed.signatures.iter().map(|signature| signature.operator).eq([sender])
        };
        let matching: Vec<_> = contributions.iter().filter(is_from_sender).collect();
        ensure_valid!(
            matching.len() == 1,
            "there are {} contributions by operator {sender}; exactly 1 is required",
            matching.len()
        );
        let SignedUpdate { update, signatures } = matching[0];
        cluster.verify_distinct_signatures(update, signatures, KeyPolicy::Listed).map_err(
            |_| {
                ClusterError::InvalidValue(format!(
                    "the contribution of operator {sender} is not signed for cluster {}",
                    cluster.get_id()
                ))
            },
        )?;
        let input: Zeroizing<Vec<u8>> = (keys.sealing_key)
            .open(&build_associated_data(cluster, sender), &update.0[operator.to_offset()].0)
            .map_err(name_field("contribution"))?;
        key = key.derive("splitpass/1/enumeration-key", &[&input]);
    }
    Ok(key)
}

fn build_associated_data(cluster: &Cluster, sender: OperatorIndex) -> Vec<u8> {
    encode_with_domain("splitpass/1/enumeration-input", &(cluster.get_id(), sender))
}
