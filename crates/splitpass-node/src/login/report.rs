//! One account's attempts, as this operator's administrators see them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use splitpass_protocol::AccountId;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::ticket::Action;

use super::admission::select_class;
use super::attempts::{Access, AttemptLog, Class, Entry, Limits, Usage};
use super::credential;
use crate::Node;
use crate::tickets::check_registrar;

/// What counts against one account's guess limit at one operator.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AttemptReport {
    /// Whether the account has a password. A free username is limited in the same way.
    pub is_registered: bool,
    /// Whether the operator would answer another attempt.
    pub has_capacity: Capacity,
    /// The unconfirmed attempts, latest first.
    pub attempts: Vec<AttemptSummary>,
}

/// Whether the guess limit admits another attempt, by what its sender can prove.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Capacity {
    /// Nothing.
    pub open: bool,
    /// An `admit` ticket.
    pub ticket: bool,
    /// The device key or the recovery code.
    pub owner: bool,
}

/// One wrong or unfinished login.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AttemptSummary {
    /// The part of the limit that it occupies, named as the field of [`Capacity`].
    pub class: String,
    /// The account's version at the time.
    pub version: u64,
    /// Seconds since its latest answer.
    pub age_s: u64,
    /// Seconds until it stops counting.
    pub expires_in_s: u64,
}

impl Node {
    /// Returns the attempts of `account`, which the node must serve.
    pub fn report_attempts(&self, account: &AccountId) -> Result<AttemptReport, Refusal> {
        let cluster = self.get_cluster();
        let limits = Limits::new(cluster.get_settings());
        let guard = self.lock_account(account);
        guard.check_serving()?;
        let record = credential::load_record(self, account)?;
        let generation = record.account.as_ref().map_or(0, |live| live.generation);
        let mut log = AttemptLog::load(self, account)?;

        let has_capacity = |log: &AttemptLog, class| {
            let access = Access { class, generation };
            let usage = Usage::new(&log.list_counted(None, &limits), access.generation);
            let credential = credential::get_digest(&record).into();
            select_class(access, &usage, &limits).is_some()
                && log.list_expiries_with_residual(None, credential, &limits).len() < limits.total
        };
        let accepts_tickets = (cluster.get_settings().registrars.iter())
            .any(|registrar| check_registrar(self, &cluster, registrar, Action::Admit).is_ok());
        let open = has_capacity(&log, Class::Open);
        // Only a start with a valid proof has the node verify the entries' proofs.
        log.resolve_proofs(&limits);
        let ticket = has_capacity(&log, if accepts_tickets { Class::Ticket } else { Class::Open });
        let owner = has_capacity(&log, Class::Owner);
        let summarize_entry = |entry: &Entry| AttemptSummary {
            class: format!("{:?}", entry.class.get_class()).to_lowercase(),
            version: entry.key.get_account_version(),
            age_s: entry.get_age(&limits, self.get_aging_stamp()).as_secs(),
            expires_in_s: entry.get_expiry().saturating_sub(self.get_aging_time()).as_secs(),
        };
        let mut attempts: Vec<_> = log.get_entries().iter().map(summarize_entry).collect();
        attempts.sort_by_key(|attempt| attempt.age_s);
        Ok(AttemptReport {
            is_registered: record.account.is_some(),
            has_capacity: Capacity { open, ticket, owner },
            attempts,
        })
    }
}
