//! The stored and transmitted form of `cluster.json`.

use std::fmt;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpass_crypto::{Digest, PublicSealingKey};

use super::{
    ClusterError, NodeAddress, OperatorEntry, PublicKeys, RegistrarLimits, Settings, ShardMap,
};
use crate::encoding::hash_with_domain;
use crate::statement::OperatorSignature;
use crate::{ClusterId, NodeId, OPERATOR_COUNT, OperatorIndex, implement_signable, json};

/// The `format_version` of the files that have no transport key and nothing about tickets.
pub(super) const FORMAT_VERSION: u32 = 1;

/// The unverified contents of `cluster.json`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "JsonDocument", into = "JsonDocument")]
pub struct ClusterDocument {
    /// [`Self::FORMAT_VERSION`], or 1 in a verified document that version 1 can hold.
    pub format_version: u32,
    /// The state at setup.
    pub genesis: Genesis,
    /// For each operator, the updates to its entry, oldest first.
    pub operator_updates: [Vec<SignedUpdate<OperatorUpdate>>; OPERATOR_COUNT],
    /// The updates to the settings, oldest first.
    pub settings_updates: Vec<SignedUpdate<SettingsUpdate>>,
    /// The [`OperatorChange::AddKeys`] updates of branches that fork from `operator_updates`, and for
    /// each operator at most one other update, which proves a fork.
    pub forked_keys: Vec<SignedUpdate<OperatorUpdate>>,
    /// Each operator's latest [`super::Placement`]. The encodings append them to `forked_keys`, where
    /// release 0.4.1 drops them. It would refuse a document with another member.
    pub placements: Vec<SignedUpdate<OperatorUpdate>>,
}

/// The JSON form also states the identifier, so that an edited file is refused by name instead of
/// describing a cluster that does not exist.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonDocument {
    format_version: u32,
    cluster_id: ClusterId,
    genesis: Genesis,
    operator_updates: [Vec<SignedUpdate<OperatorUpdate>>; OPERATOR_COUNT],
    settings_updates: Vec<SignedUpdate<SettingsUpdate>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    forked_keys: Vec<SignedUpdate<OperatorUpdate>>,
}

/// The state of a cluster at setup.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The first settings.
    pub settings: Settings,
    /// The operators' first entries, in index order.
    pub operators: [OperatorEntry; OPERATOR_COUNT],
}

/// An update and the signatures that authorize it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedUpdate<T> {
    /// What was signed.
    pub update: T,
    /// The owner's signature, or those of at least three operators.
    pub signatures: Vec<OperatorSignature>,
}

/// One link in the chain of an operator's entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorUpdate {
    /// The owner of the entry.
    pub operator: OperatorIndex,
    /// The hash of the chain's previous update, or the cluster's identifier.
    pub predecessor: Digest,
    /// What changes.
    pub change: OperatorChange,
}

/// A change to an operator's entry. All but [`Self::Replace`] are signed by its current key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorChange {
    /// Lists the keys of the next epoch, so that everyone accepts them before they are in use.
    AddKeys(PublicKeys),
    /// Makes a listed key epoch the current one.
    ActivateKeys(u32),
    /// Ends the acceptance of the signing keys, 3DH keys and TLS roots of all lower epochs.
    RetireKeysBefore(u32),
    /// Adds nodes, or changes the addresses of listed ones.
    PutNodes(Vec<NodeAddress>),
    /// Removes a node that owns no partition.
    RemoveNode(NodeId),
    /// Reassigns partitions.
    SetShardMap(ShardMap),
    /// Starts at the next multiple of 10,000 as key epoch and retires all others. Signed by three operators.
    Replace(OperatorEntry),
    /// Completes the keys of an active epoch that was listed in format version 1.
    AddTransportKey {
        /// The epoch.
        key_epoch: u32,
        /// Its [`PublicKeys::transport_key`].
        key: PublicSealingKey,
    },
    /// Replaces the operator's limits for one registrar.
    LimitRegistrar(RegistrarLimits),
}

/// One link in the chain of the settings. Signed by three operators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SettingsUpdate {
    /// The hash of the chain's previous update, or the cluster's identifier.
    pub predecessor: Digest,
    /// The new settings.
    pub settings: Settings,
}

implement_signable!(OperatorUpdate, "splitpass/1/operator-update");
implement_signable!(SettingsUpdate, "splitpass/1/settings-update");

impl ClusterDocument {
    /// The format of `cluster.json`, and of other files that list a transport key.
    pub const FORMAT_VERSION: u32 = 2;

    /// Returns the document of a new cluster.
    pub fn new(genesis: Genesis) -> Self {
        Self {
            format_version: Self::FORMAT_VERSION,
            genesis,
            operator_updates: Default::default(),
            settings_updates: Vec::new(),
            forked_keys: Vec::new(),
            placements: Vec::new(),
        }
    }

    /// Iterates over every version of the settings, from the first.
    pub fn iter_settings(&self) -> impl Iterator<Item = &Settings> {
        let updates = self.settings_updates.iter().map(|signed| &signed.update.settings);
        std::iter::once(&self.genesis.settings).chain(updates)
    }

    /// Parses `text`, which may start with a byte-order mark. Nothing is verified.
    pub fn from_json(text: &str) -> Result<Self, ClusterError> {
        parse_json_up_to(text, Self::FORMAT_VERSION)
    }

    /// Returns the lowest format version that can hold this document.
    pub(super) fn compute_format_version(&self) -> u32 {
        let has_key = |keys: &PublicKeys| keys.transport_key.is_some();
        let is_listed = self.genesis.operators.iter().any(|entry| has_key(&entry.keys))
            || self.iter_updates().any(|signed| match &signed.update.change {
                OperatorChange::AddKeys(keys) => has_key(keys),
                OperatorChange::Replace(entry) => has_key(&entry.keys),
                OperatorChange::AddTransportKey { .. } | OperatorChange::LimitRegistrar(_) => true,
                _ => false,
            });
        let has_tickets = self.genesis.settings.tickets.is_some()
            || self.settings_updates.iter().any(|signed| signed.update.settings.tickets.is_some());
        if is_listed || has_tickets { Self::FORMAT_VERSION } else { FORMAT_VERSION }
    }

    /// Returns the text of `cluster.json`.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("all map keys are strings") + "\n"
    }
}

/// Shows the members of the encodings.
impl fmt::Debug for ClusterDocument {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("ClusterDocument"))
            .field("format_version", &self.format_version)
            .field("genesis", &self.genesis)
            .field("operator_updates", &self.operator_updates)
            .field("settings_updates", &self.settings_updates)
            .field("forked_keys", &self.list_unchained_updates())
            .finish()
    }
}

impl BorshSerialize for ClusterDocument {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { format_version, genesis, operator_updates, settings_updates, .. } = self;
        let updates = (operator_updates, settings_updates, self.list_unchained_updates());
        borsh::to_writer(writer, &(format_version, genesis, updates))
    }
}

impl BorshDeserialize for ClusterDocument {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let format_version = u32::deserialize_reader(reader)?;
        let mut document = Self::new(Genesis::deserialize_reader(reader)?);
        document.format_version = format_version;
        document.operator_updates = BorshDeserialize::deserialize_reader(reader)?;
        document.settings_updates = Vec::deserialize_reader(reader)?;
        document.set_unchained_updates(Vec::deserialize_reader(reader)?);
        Ok(document)
    }
}

impl From<ClusterDocument> for JsonDocument {
    fn from(document: ClusterDocument) -> Self {
        let forked_keys = document.list_unchained_updates();
        let ClusterDocument { format_version, genesis, operator_updates, settings_updates, .. } =
            document;
        let cluster_id = genesis.compute_cluster_id();
        Self {
            format_version,
            cluster_id,
            genesis,
            operator_updates,
            settings_updates,
            forked_keys,
        }
    }
}

impl TryFrom<JsonDocument> for ClusterDocument {
    type Error = &'static str;

    fn try_from(json: JsonDocument) -> Result<Self, Self::Error> {
        let JsonDocument {
            format_version,
            cluster_id,
            genesis,
            operator_updates,
            settings_updates,
            forked_keys,
        } = json;
        if cluster_id != genesis.compute_cluster_id() {
            return Err("cluster_id is not the hash of genesis: the file was edited; \
                        only `splitpass operator` commands can change a cluster");
        }
        let mut document =
            Self { format_version, operator_updates, settings_updates, ..Self::new(genesis) };
        document.set_unchained_updates(forked_keys);
        Ok(document)
    }
}

impl Genesis {
    /// Returns the identifier of the cluster that starts from this state.
    pub fn compute_cluster_id(&self) -> ClusterId {
        ClusterId(hash_with_domain("splitpass/1/cluster", self).0)
    }
}

impl OperatorUpdate {
    /// Returns the `predecessor` of the next update.
    pub fn compute_digest(&self) -> Digest {
        hash_with_domain("splitpass/1/operator-link", self)
    }
}

impl SettingsUpdate {
    /// Returns the `predecessor` of the next update.
    pub fn compute_digest(&self) -> Digest {
        hash_with_domain("splitpass/1/settings-link", self)
    }
}

/// Parses a JSON object of `format_version` 1. `text` may start with a byte-order mark.
pub fn parse_versioned_json<T: DeserializeOwned>(text: &str) -> Result<T, ClusterError> {
    parse_json_up_to(text, FORMAT_VERSION)
}

/// As [`parse_versioned_json`], for a file that has the format versions 1 to `max_version`.
pub fn parse_json_up_to<T: DeserializeOwned>(
    text: &str,
    max_version: u32,
) -> Result<T, ClusterError> {
    #[derive(Deserialize)]
    #[serde(expecting = "an object")]
    struct Header {
        format_version: Option<u32>,
    }
    let text = text.strip_prefix('\u{feff}').unwrap_or(text);
    let convert_error = |error: json::Error| ClusterError::Syntax(error.to_string());
    match json::from_str::<Header>(text).map_err(convert_error)?.format_version {
        Some(version) if !(1..=max_version).contains(&version) => {
            Err(ClusterError::UnknownFormatVersion(version))
        }
        _ => json::from_str(text).map_err(convert_error),
    }
}
