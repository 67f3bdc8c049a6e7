//! The record of the proposals that an operator has signed, which tells its own signatures under a
//! retired key from those of a thief.

use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use splitpass_crypto::Digest;

use crate::files::{Access, FORMAT_VERSION, encode_json, read_json, write_file};

const SIGNED_PROPOSALS_FILE: &str = "signed-proposals.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignedProposals {
    format_version: u32,
    proposals: Vec<SignedProposal>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SignedProposal {
    pub(crate) key_epoch: u32,
    pub(crate) update_digest: Digest,
}

/// Returns the proposals that were signed in `directory` under `key_epoch` or its predecessor.
pub(crate) fn read_signed_proposals(
    directory: &Path,
    key_epoch: u32,
) -> Result<Vec<SignedProposal>> {
    let path = directory.join(SIGNED_PROPOSALS_FILE);
    let file = path.exists().then(|| read_json::<SignedProposals>(&path)).transpose()?;
    let mut proposals = file.map_or(Vec::new(), |file| file.proposals);
    proposals.retain(|it| it.key_epoch >= key_epoch.saturating_sub(1));
    Ok(proposals)
}

/// The caller holds the lock of `directory`.
pub(crate) fn record_signed_proposal(directory: &Path, proposal: SignedProposal) -> Result<()> {
    let mut proposals = read_signed_proposals(directory, proposal.key_epoch)?;
    proposals.retain(|it| *it != proposal);
    proposals.push(proposal);
    let file = SignedProposals { format_version: FORMAT_VERSION, proposals };
    write_file(&directory.join(SIGNED_PROPOSALS_FILE), Access::Public, &encode_json(&file))
}
