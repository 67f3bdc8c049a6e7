//! Certified records, and the order in which they replace each other.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_crypto::{Digest, PublicSigningKey};
use splitpass_protocol::account::{Credential, Instance, WriteIntent, WriteValue};
use splitpass_protocol::message::{Refusal, WriteOutcome};
use splitpass_protocol::statement::{Certified, OperatorSignature};
use splitpass_protocol::{
    AccountId, Epochs, OperatorIndex, THRESHOLD, Timestamp, implement_signable,
};

use super::Ballot;
use super::signatures::SignatureChecks;
use super::state::{AccountState, RecentWrite};

/// An account's state with the proof that the operators decided it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The account.
    pub account: AccountId,
    /// The latest committed version.
    pub state: AccountState,
    /// Certifies `state`. `None` only for an unused name.
    pub write_certificate: Option<Certificate>,
    /// Certifies the latest abort of the version after `state`.
    pub abort_certificate: Option<Certificate>,
}

/// Three signatures over one [`Vote`], whose other fields the record supplies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// The `abort_count` of the decided instance.
    pub abort_count: u32,
    /// The ballot in which the signers accepted.
    pub ballot: Ballot,
    /// Signatures by three distinct operators.
    pub signatures: [OperatorSignature; THRESHOLD],
}

/// What an acceptor signs when it accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The instance.
    pub instance: Instance,
    /// The ballot.
    pub ballot: Ballot,
    /// The accepted outcome.
    pub decision: Decision,
}

/// The outcome of an instance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Decision {
    /// A write. Holds the digest of the resulting state, which includes the predecessor's.
    Write(Digest),
    /// An abort. Holds the digest of the unchanged state.
    Abort(Digest),
}

/// Enough of a [`Record`] to decide whether it replaces another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordVersion {
    /// The state's version.
    pub version: u64,
    /// The `abort_count` of the next instance.
    pub abort_count: u32,
    /// The `abort_count` and the ballot of the write certificate.
    pub decided_at: Option<(u32, Ballot)>,
    /// The state's digest.
    pub digest: Digest,
}

implement_signable!(Vote, "splitpass/1/vote");

impl Record {
    /// Returns the record of a name that was never written.
    pub fn new(account: AccountId) -> Self {
        let state = AccountState::default();
        Self { account, state, write_certificate: None, abort_certificate: None }
    }

    /// Builds the certified first version of `account` without running Paxos, for a holder of three
    /// operators' signing keys: a development cluster's preload. `sign` signs with all three.
    pub fn certify_registration(
        account: AccountId,
        credential: Credential,
        recovery_key: PublicSigningKey,
        sign: impl FnOnce(&Vote) -> [OperatorSignature; THRESHOLD],
    ) -> Result<Self, Refusal> {
        let predecessor = Self::new(account);
        let value = WriteValue::Register { credential, recovery_key };
        let operator = OperatorIndex::ALL[0];
        let ballot = Ballot { time: Timestamp::default(), operator, epochs: Epochs::default() };
        let (vote, state) = predecessor.build_vote(ballot, Some(&value), None)?;
        Ok(predecessor.apply_decision(&vote, state, sign(&vote)))
    }

    /// Returns the first undecided instance.
    pub fn get_next_instance(&self) -> Instance {
        Instance {
            account: self.account,
            version: self.state.version.saturating_add(1),
            abort_count: count_aborts(self.abort_certificate.as_ref()),
        }
    }

    /// Returns the record's position in the adoption order.
    pub fn compute_version(&self) -> RecordVersion {
        Self::compute_versions(std::slice::from_ref(self))[0]
    }

    /// As [`Self::compute_version`] for each of `records`, but faster.
    pub(crate) fn compute_versions(records: &[Self]) -> Vec<RecordVersion> {
        let digests = AccountState::compute_digests(records.iter().map(|record| &record.state));
        let build_version = |(record, digest): (&Self, _)| {
            let Self { state, write_certificate: write, abort_certificate: abort, .. } = record;
            RecordVersion::new(state.version, digest, write.as_ref(), abort.as_ref())
        };
        records.iter().zip(digests).map(build_version).collect()
    }

    /// Returns the next vote for `value` at `time`, or for an abort, and the resulting state.
    pub fn build_vote(
        &self,
        ballot: Ballot,
        value: Option<&WriteValue>,
        time: Option<Timestamp>,
    ) -> Result<(Vote, AccountState), Refusal> {
        let (decision, state) = match value {
            Some(value) => {
                let state = self.state.apply_write(&self.account, value, time)?;
                (Decision::Write(state.compute_digest()), state)
            }
            None => (Decision::Abort(self.state.compute_digest()), self.state.clone()),
        };
        Ok((Vote { instance: self.get_next_instance(), ballot, decision }, state))
    }

    /// Returns the next record, given the output of [`Self::build_vote`] and signatures over `vote`.
    pub fn apply_decision(
        &self,
        vote: &Vote,
        state: AccountState,
        signatures: [OperatorSignature; THRESHOLD],
    ) -> Self {
        let abort_count = vote.instance.abort_count;
        let certificate = Some(Certificate { abort_count, ballot: vote.ballot, signatures });
        let (write_certificate, abort_certificate) = match vote.decision {
            Decision::Write(_) => (certificate, None),
            Decision::Abort(_) => (self.write_certificate, certificate),
        };
        Self { account: self.account, state, write_certificate, abort_certificate }
    }

    /// Returns what became of `intent`, authorized in `instance`, or `None` if the instance is
    /// undecided or older than the recent writes.
    pub fn find_outcome(&self, instance: &Instance, intent: &WriteIntent) -> Option<WriteOutcome> {
        let next = self.get_next_instance();
        if *instance >= next {
            return None;
        }
        let write_count = usize::try_from(next.version - instance.version).unwrap_or(usize::MAX);
        let recent_writes = &self.state.recent_writes;
        if recent_writes.iter().take(write_count).any(|write| *write == RecentWrite::from(intent)) {
            Some(WriteOutcome::Committed)
        } else if write_count == 0 {
            Some(WriteOutcome::Aborted)
        } else {
            let winner = recent_writes.get(write_count - 1)?;
            Some(match intent.kind.overrides(winner.kind) {
                true => WriteOutcome::Aborted,
                false => WriteOutcome::Conflict,
            })
        }
    }

    /// Adds the signatures that make the record valid to `checks`. `digest` is the state's digest.
    pub(crate) fn add_checks(
        &self,
        digest: Digest,
        checks: &mut SignatureChecks<'_>,
    ) -> Result<(), Refusal> {
        // An abort certificate never stands in for the certificate of the state that it names.
        if self.write_certificate.is_none() && self.state != AccountState::default() {
            return Err(Refusal::InvalidProof);
        }
        let mut votes = self.list_votes(digest).into_iter().flatten();
        votes.try_for_each(|vote| checks.add_quorum(&vote.statement, &vote.signatures))
    }

    /// Returns what the write certificate and the abort certificate sign, given the state's digest.
    pub(crate) fn list_votes(&self, digest: Digest) -> [Option<Certified<Vote>>; 2] {
        let version = self.state.version;
        [
            (self.write_certificate, version, Decision::Write(digest)),
            (self.abort_certificate, version.saturating_add(1), Decision::Abort(digest)),
        ]
        .map(|(certificate, version, decision)| {
            let Certificate { abort_count, ballot, signatures } = certificate?;
            let instance = Instance { account: self.account, version, abort_count };
            Some(Certified { statement: Vote { instance, ballot, decision }, signatures })
        })
    }
}

impl RecordVersion {
    pub(crate) fn new(
        version: u64,
        digest: Digest,
        write_certificate: Option<&Certificate>,
        abort_certificate: Option<&Certificate>,
    ) -> Self {
        let decided_at = write_certificate.map(|write| (write.abort_count, write.ballot));
        Self { version, abort_count: count_aborts(abort_certificate), decided_at, digest }
    }

    /// The adoption rule: returns whether a certified record at `self` replaces one at `held`.
    ///
    /// Of two states with one version, which only malicious operators can cause, the later decision
    /// wins. Otherwise they could complete a certificate from an honest vote in a superseded ballot
    /// at any later time and replace an acknowledged write.
    pub fn supersedes(&self, held: Option<&Self>) -> bool {
        match held {
            Some(held) if self.conflicts_with(held) => {
                (self.decided_at, self.digest) > (held.decided_at, held.digest)
            }
            Some(held) => (self.version, self.abort_count) > (held.version, held.abort_count),
            None => (self.version, self.abort_count) > (0, 0),
        }
    }

    /// Returns whether the two name different states for one version.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.version == other.version && self.digest != other.digest
    }
}

fn count_aborts(abort_certificate: Option<&Certificate>) -> u32 {
    abort_certificate.map_or(0, |abort| abort.abort_count.saturating_add(1))
}
