//! One account's attempts, as this operator's administrators see them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use splitpass_protocol::AccountId;
use splitpass_protocol::message::Refusal;
use splitpass_protocol::ticket::Action;

use super::admission::select_class;
use super::attempts::{Access, AttemptLog, Class, Limits, Usage};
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
    /// The unconfirmed attempts and the current credential's residual evaluations, latest first.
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
    /// The part of the limit that it occupies, named as the field of [`Capacity`]. It is `total` for
    /// a confirmed login whose proof has not named the current credential, which occupies no part.
    pub class: String,
    /// The account's version at the time, or the current one for the class `total`.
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
        let credential = credential::get_digest(&record).into();

        let has_capacity = |log: &AttemptLog, class| {
            let access = Access { class, generation };
            let usage = Usage::new(&log.list_counted(None, &limits), access.generation);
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
        let build_summary = |class, version, expiry: Duration| AttemptSummary {
            class,
            version,
            age_s: expiry.abs_diff(self.get_aging_stamp() + limits.attempt_lifetime).as_secs(),
            expires_in_s: expiry.saturating_sub(self.get_aging_time()).as_secs(),
        };
        let entries = log.get_entries().iter().map(|entry| {
            let class = format!("{:?}", entry.class.get_class()).to_lowercase();
            build_summary(class, entry.key.get_account_version(), entry.get_expiry())
        });
        let evaluations = (log.iter_residual().filter(|it| it.credential == credential))
            .map(|it| build_summary("total".to_owned(), record.version, it.get_expiry()));
        let mut attempts: Vec<_> = entries.chain(evaluations).collect();
        attempts.sort_by_key(|attempt| attempt.age_s);
        Ok(AttemptReport {
            is_registered: record.account.is_some(),
            has_capacity: Capacity { open, ticket, owner },
            attempts,
        })
    }
}
