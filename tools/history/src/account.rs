//! One account's part of a history, on which every check works.

use std::cell::OnceCell;

use crate::entries::Entry;
use crate::outages::Outages;
use crate::writes::Write;
use crate::{Excuse, Operation, OperatorSet, Parameters};

/// The operations of one account, without its verifications, and the outages that affect it.
pub(crate) struct Account<'a> {
    pub(crate) parameters: &'a Parameters,
    pub(crate) outages: Outages<'a>,
    /// In ascending order of their start.
    pub(crate) operations: &'a [Operation],
    /// The writes that may have taken effect.
    pub(crate) writes: Vec<Write<'a>>,
    /// Never computed for a history that permits all refusals.
    pub(crate) entries: OnceCell<Vec<Entry<'a>>>,
    removed_excuse: Option<Excuse>,
}

impl<'a> Account<'a> {
    pub(crate) fn new(
        parameters: &'a Parameters,
        outages: Outages<'a>,
        operations: &'a [Operation],
        removed_excuse: Option<Excuse>,
    ) -> Self {
        let (writes, entries) = (Vec::new(), OnceCell::new());
        let mut account = Self { parameters, outages, operations, writes, entries, removed_excuse };
        account.writes = account.list_writes();
        account
    }

    /// Returns whether the check applies `excuse`.
    pub(crate) fn permits(&self, excuse: Excuse) -> bool {
        self.removed_excuse != Some(excuse)
    }

    /// Returns the malicious operators among those that `operation` may have contacted.
    pub(crate) fn list_malicious(&self, operation: &Operation) -> OperatorSet {
        match self.parameters.malicious_count {
            0 => OperatorSet::EMPTY,
            _ => operation.operators & self.outages.list_permanent(),
        }
    }

    pub(crate) fn has_malicious_operator(&self, operation: &Operation) -> bool {
        self.list_malicious(operation) != OperatorSet::EMPTY
    }
}
