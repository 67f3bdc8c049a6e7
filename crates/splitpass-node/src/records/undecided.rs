//! What an acceptor stores of an undecided instance, until a record supersedes it.

use borsh::{BorshDeserialize, BorshSerialize};
use splitpass_protocol::account::{Instance, WriteValue};
use splitpass_protocol::statement::{Authorization, Certified, OperatorSignature};
use splitpass_protocol::store::{StoreError, Table, WriteBatch};
use splitpass_protocol::{AccountId, Epochs, OperatorIndex, THRESHOLD, Timestamp};

use crate::Node;

/// A Paxos ballot, ordered by its fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// The proposer's time.
    pub time: Timestamp,
    /// The proposer.
    pub operator: OperatorIndex,
    /// The ownership epochs under which acceptors vote. They also separate the ballots of a replaced
    /// node from those of its successor.
    pub epochs: Epochs,
}

/// A write or an abort, with the proof that it was first proposed at a permitted time.
///
/// One of the three promises is an honest operator's, which therefore knew of the instance at
/// `first_ballot.time` and has been driving it to a decision since the expiry. So malicious operators
/// can neither revive a write long after it expired nor abort it early.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// Names the instance and the expiry.
    pub authorization: Certified<Authorization>,
    /// The authorized value if `first_ballot` precedes the expiry, and otherwise `None`: an abort.
    pub value: Option<WriteValue>,
    /// The ballot of the first proposal.
    pub first_ballot: Ballot,
    /// Promises in `first_ballot` that report no accept.
    pub first_promises: [OperatorSignature; THRESHOLD],
}

/// A proposal in one ballot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accepted {
    /// The ballot.
    pub ballot: Ballot,
    /// The proposal.
    pub proposal: Proposal,
}

/// The value in [`Table::Instances`]: an acceptor's state in an account's undecided instance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptorState {
    /// The first authorization shown. After its expiry this node drives the instance to a decision.
    pub authorization: Certified<Authorization>,
    /// The acceptor's time at its first promise.
    pub opened_at: Timestamp,
    /// The highest ballot promised or accepted.
    pub promised: Ballot,
    /// The latest accept.
    pub accepted: Option<Accepted>,
}

impl Proposal {
    /// Returns the time of the write, which the resulting state depends on.
    pub(crate) fn get_time(&self) -> Option<Timestamp> {
        self.authorization.statement.time
    }
}

impl AcceptorState {
    pub(crate) fn get_instance(&self) -> Instance {
        self.authorization.statement.instance
    }

    pub(crate) fn read(node: &Node, account: &AccountId) -> Result<Option<Self>, StoreError> {
        node.store.read(Table::Instances, &account.0)
    }

    /// Stores the state. The caller holds the account's lock.
    pub(crate) fn write(&self, node: &Node) -> Result<(), StoreError> {
        let mut batch = WriteBatch::default();
        batch.put(Table::Instances, &self.get_instance().account.0, self);
        node.store.write(batch).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_fixtures_are_unchanged() {
        splitpass_fixtures::check_extended_encoding::<AcceptorState>("row-instance", "time");
    }
}
