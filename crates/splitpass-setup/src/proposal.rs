//! A change to `cluster.json` that is passed between operators until three have signed it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use serde::{Deserialize, Serialize};
use splitpass_crypto::{Digest, SymmetricKey, seal};
use splitpass_protocol::cluster::{
    Cluster, ClusterDocument, EpochKeys, KeyPolicy, OperatorChange, OperatorUpdate, Settings,
    SettingsUpdate, SignedUpdate,
};
use splitpass_protocol::statement::OperatorSignature;
use splitpass_protocol::{OperatorIndex, THRESHOLD, implement_signable};

use crate::OperatorDirectory;
use crate::ceremony::EntryFile;
use crate::files::{Access, FORMAT_VERSION, encode_json, read_json_with_keys, write_file};

/// What a cluster loses by requiring `change` tickets. Operators cannot tell a refresh from a change.
pub const CHANGE_TICKET_NOTICE: &str = "Because change tickets are required, a login refreshes its \
    account only if the application gives it a change ticket. Other accounts keep their shares and \
    Argon2 cost until their password changes, so a key rotation does not protect them.";

const ASSOCIATED_DATA: &[u8] = b"splitpass/1/sealed-enumeration-key";

/// The contents of a proposal file. It holds nothing secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    format_version: u32,
    update: Update,
    signatures: Vec<OperatorSignature>,
    /// For a replacement: each signer's copy of the enumeration key, sealed to the new entry.
    enumeration_keys: Vec<SignedUpdate<SealedEnumerationKey>>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Update {
    Settings(SettingsUpdate),
    Replacement(OperatorUpdate),
}

#[derive(BorshSerialize, Serialize, Deserialize)]
struct SealedEnumerationKey(#[serde(with = "hex")] Vec<u8>);

implement_signable!(SealedEnumerationKey, "splitpass/1/sealed-enumeration-key");

impl Proposal {
    /// Proposes to replace the settings of `cluster`.
    pub fn for_settings(cluster: &Cluster, settings: Settings) -> Result<Self> {
        ensure!(settings != *cluster.get_settings(), "the proposal changes no setting");
        Ok(Self::new(Update::Settings(cluster.propose_settings(settings))))
    }

    /// Proposes to replace an operator's entry with the one in the file `entry_path`.
    ///
    /// `views` are the clusters that operators' nodes hold. If the operator has forked its chain, the
    /// replacement supersedes all branches that the other operators follow.
    pub fn for_replacement(
        cluster: &Cluster,
        views: &[(OperatorIndex, Cluster)],
        entry_path: &Path,
    ) -> Result<Self> {
        let file: EntryFile = read_json_with_keys(entry_path)?;
        let operator = file.operator;
        let change =
            OperatorChange::Replace(file.into_entry(cluster.get_settings().partition_count));
        let others = views.iter().filter(|(holder, _)| *holder != operator).map(|(_, view)| view);
        let predecessor = cluster.find_common_link(operator, others);
        Ok(Self::new(Update::Replacement(OperatorUpdate { operator, predecessor, change })))
    }

    /// Returns the updates in `view` that `directory` lacks although it has signed them, because it
    /// retired that key before they arrived. Each has a signature by the current key instead.
    pub fn renew_signatures(directory: &OperatorDirectory, view: &Cluster) -> Result<Vec<Self>> {
        let (cluster, document) = (directory.get_cluster(), view.get_document());
        let settings = (document.settings_updates.iter())
            .map(|it| (Update::Settings(it.update.clone()), &it.signatures));
        let replacements = (document.operator_updates.iter().flatten())
            .filter(|it| get_new_entry(&it.update).is_ok())
            .map(|it| (Update::Replacement(it.update.clone()), &it.signatures));
        let is_own_retired = |signature: &OperatorSignature| {
            signature.operator == directory.get_operator() && cluster.has_retired_key(signature)
        };
        let mut proposals = Vec::new();
        for (update, signatures) in settings.chain(replacements) {
            let mut proposal = Self { signatures: signatures.clone(), ..Self::new(update) };
            // An update that no longer follows the directory's chain has lost against another.
            if !proposal.is_applied(cluster)
                && signatures.iter().any(is_own_retired)
                && directory.has_signed(&proposal.compute_digest())?
                && proposal.is_current(cluster)
            {
                proposal.add_signature(directory)?;
                proposals.push(proposal);
            }
        }
        Ok(proposals)
    }

    /// Reads a proposal file.
    pub fn read(path: &Path) -> Result<Self> {
        read_json_with_keys(path)
    }

    /// Writes a proposal file.
    pub fn write(&self, path: &Path) -> Result<()> {
        write_file(path, Access::Public, &encode_json(self))
    }

    /// Returns the operator whose entry the proposal replaces, or `None` if it changes settings.
    pub fn get_replaced_operator(&self) -> Option<OperatorIndex> {
        match &self.update {
            Update::Settings(_) => None,
            Update::Replacement(update) => Some(update.operator),
        }
    }

    /// Returns the number of operators that have signed.
    pub fn get_signature_count(&self) -> usize {
        self.signatures.len()
    }

    /// Returns one line for each value that the proposal changes in `cluster`.
    pub fn describe_changes(&self, cluster: &Cluster) -> Result<Vec<String>> {
        match &self.update {
            Update::Settings(update) => {
                let old_values = serde_json::to_value(cluster.get_settings())?;
                let mut new_values: serde_json::Map<_, _> =
                    serde_json::from_value(serde_json::to_value(&update.settings)?)?;
                // The JSON omits an absent member, whose removal the signers must see too.
                new_values.entry("tickets").or_insert(serde_json::Value::Null);
                let changes = new_values.iter().filter(|(key, value)| old_values[key] != **value);
                let is_refresh_lost = update.settings.is_change_ticket_required()
                    && !cluster.get_settings().is_change_ticket_required();
                Ok(changes
                    .map(|(key, value)| format!("{key}: {} -> {value}", old_values[key]))
                    .chain(is_refresh_lost.then(|| CHANGE_TICKET_NOTICE.to_owned()))
                    .collect())
            }
            Update::Replacement(update) => {
                let entry = get_new_entry(update)?;
                let nodes = entry.nodes.iter().map(|node| {
                    format!(
                        "node {}: {:?}, {:?}",
                        node.id.0, node.client_address, node.peer_address
                    )
                });
                let summary = format!(
                    "operator {}, with its share of every account, passes to the entry with fingerprint {}",
                    update.operator,
                    crate::ceremony::compute_fingerprint(&entry.keys, &entry.nodes)
                );
                let chain = &cluster.get_document().operator_updates[update.operator.to_offset()];
                let later_count = chain
                    .iter()
                    .skip_while(|it| it.update.predecessor != update.predecessor)
                    .count();
                let superseded = (later_count > 0)
                    .then(|| format!("its last {later_count} updates are superseded"));
                Ok(std::iter::once(summary).chain(superseded).chain(nodes).collect())
            }
        }
    }

    /// Adds the signature of the operator of `directory`, in place of its earlier one.
    pub fn add_signature(&mut self, directory: &OperatorDirectory) -> Result<()> {
        let (cluster, keys) = (directory.get_cluster(), directory.get_keys());
        keys.validate(cluster)?;
        let signature = match &self.update {
            Update::Settings(update) => {
                cluster.get_settings().validate_successor(&update.settings)?;
                keys.sign(cluster, update)
            }
            Update::Replacement(update) => keys.sign(cluster, update),
        };
        ensure!(
            self.is_current(cluster),
            "the proposal does not follow this operator's cluster.json"
        );
        directory.record_signature(self.compute_digest())?;
        let is_other = |other: &OperatorSignature| other.operator != signature.operator;
        if let Update::Replacement(update) = &self.update {
            let update = SealedEnumerationKey(seal(
                &get_new_entry(update)?.keys.sealing_key,
                ASSOCIATED_DATA,
                keys.get_enumeration_key().expose_secret(),
                &mut UnwrapErr(SysRng),
            )?);
            self.enumeration_keys.retain(|signed| signed.signatures.iter().all(is_other));
            let signatures = vec![keys.sign(cluster, &update)];
            self.enumeration_keys.push(SignedUpdate { update, signatures });
        }
        self.signatures.retain(is_other);
        self.signatures.push(signature);
        Ok(())
    }

    /// Returns whether `cluster` holds the update.
    pub fn is_applied(&self, cluster: &Cluster) -> bool {
        match &self.update {
            Update::Settings(update) => {
                cluster.get_document().settings_updates.iter().any(|it| it.update == *update)
            }
            Update::Replacement(update) => {
                cluster.has_link(update.operator, &update.compute_digest())
            }
        }
    }

    /// Returns `cluster` with the update, which it may already hold.
    pub fn apply(&self, cluster: &Cluster) -> Result<Cluster> {
        let signatures = self.signatures.clone();
        Ok(match &self.update {
            _ if self.is_applied(cluster) => cluster.clone(),
            Update::Settings(update) => cluster
                .append_settings_update(SignedUpdate { update: update.clone(), signatures })?,
            Update::Replacement(update) => cluster
                .append_operator_update(SignedUpdate { update: update.clone(), signatures })?,
        })
    }

    /// Returns the enumeration key that three operators sealed to `keys`.
    pub(crate) fn open_enumeration_key(
        &self,
        cluster: &Cluster,
        keys: &EpochKeys,
    ) -> Result<SymmetricKey> {
        let open_copy = |SignedUpdate { update, signatures }: &SignedUpdate<
            SealedEnumerationKey,
        >| {
            let signature = signatures.first()?;
            cluster.verify_signature(update, signature, KeyPolicy::Listed).ok()?;
            let bytes = keys.sealing_key.open(ASSOCIATED_DATA, &update.0).ok()?;
            Some((signature.operator, SymmetricKey::from_bytes(bytes.as_slice().try_into().ok()?)))
        };
        let copies: std::collections::BTreeMap<_, _> =
            self.enumeration_keys.iter().filter_map(open_copy).collect();
        let has_quorum =
            |key: &&SymmetricKey| copies.values().filter(|copy| copy == key).count() >= THRESHOLD;
        (copies.values().find(has_quorum).cloned())
            .context("the proposal does not hold one enumeration key from three operators")
    }

    fn is_current(&self, cluster: &Cluster) -> bool {
        match &self.update {
            Update::Settings(update) => {
                cluster.propose_settings(update.settings.clone()) == *update
            }
            Update::Replacement(update) => cluster.has_link(update.operator, &update.predecessor),
        }
    }

    fn compute_digest(&self) -> Digest {
        match &self.update {
            Update::Settings(update) => update.compute_digest(),
            Update::Replacement(update) => update.compute_digest(),
        }
    }

    fn new(update: Update) -> Self {
        let (signatures, enumeration_keys) = (Vec::new(), Vec::new());
        let format_version = match update {
            Update::Settings(_) => FORMAT_VERSION,
            Update::Replacement(_) => ClusterDocument::FORMAT_VERSION,
        };
        Self { format_version, update, signatures, enumeration_keys }
    }
}

fn get_new_entry(update: &OperatorUpdate) -> Result<&splitpass_protocol::cluster::OperatorEntry> {
    match &update.change {
        OperatorChange::Replace(entry) => Ok(entry),
        _ => anyhow::bail!("the proposed change to an operator's entry is not a replacement"),
    }
}
