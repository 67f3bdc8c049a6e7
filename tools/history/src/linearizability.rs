//! Linearizability of one account, with porcupine.

use std::collections::BTreeMap;
use std::time::Duration;

use porcupine_rs::{CheckResult, Model, check_operations_timeout};

use crate::account::Account;
use crate::{Action, Operation, Outcome, PasswordId, Promise};

/// A search that takes longer counts as a violation.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(120);
/// The most operations that a violation lists.
const MAX_LISTED_COUNT: usize = 200;

#[derive(Clone)]
struct AccountModel;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    password: Option<PasswordId>,
    recovery_code: Option<PasswordId>,
    has_ended: bool,
}

/// An operation that changes nothing, with its index.
type Read = (usize, Action, Outcome);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct SearchState {
    account: State,
    /// The reads in progress whose outcome no state since their start explains.
    unexplained_reads: Vec<Read>,
    /// The time of the latest [`Step::Settle`].
    settled_us: Option<u64>,
}

/// A read is two instantaneous steps, so that the search does not try each subset of the reads that
/// overlap.
#[derive(Clone, Copy, Debug)]
enum Step {
    Begin(Option<PasswordId>),
    /// A write, and the time by which it is settled.
    Write(Action, Outcome, u64),
    /// The writes that are settled by this time can no longer take effect.
    Settle(u64),
    StartRead(Read),
    EndRead(Read),
    /// Writes with no result that are ordered after this step never took effect. Without it the
    /// search would try each of them, as a failure, at every position.
    End,
}

impl Account<'_> {
    /// Returns the promise that is broken if no order of the operations explains their results.
    pub(crate) fn find_order_violation(&self) -> Option<(Promise, String)> {
        let list_operations = |with_unproven_rejections: bool| {
            let convert = |operation: &Operation| {
                if operation.is_pending() {
                    // One that could not have committed constrains nothing.
                    let write =
                        self.writes.iter().find(|it| std::ptr::eq(it.operation, operation))?;
                    Some(Operation { end_us: write.settlement_us, ..*operation })
                } else if with_unproven_rejections && self.is_unproven_rejection(operation) {
                    Some(Operation { outcome: Outcome::Rejected, ..*operation })
                } else {
                    (!self.may_be_false_rejection(operation)).then_some(*operation)
                }
            };
            self.operations.iter().filter_map(convert).collect::<Vec<_>>()
        };
        let initial_password = self.parameters.initial_password;
        let detail = check_order(initial_password, &list_operations(true)).err()?;
        // If the clients' own results have an order, a correct password was refused, not rejected.
        Some(match check_order(initial_password, &list_operations(false)) {
            Ok(()) => (Promise::Availability, detail),
            Err(detail) => (Promise::Linearizability, detail),
        })
    }
}

/// Searches for an order. A write without a result takes effect by its `end_us`, or never.
fn check_order(
    initial_password: Option<PasswordId>,
    operations: &[Operation],
) -> Result<(), String> {
    if !operations.iter().any(|operation| operation.action.is_write()) {
        let state = State::new(initial_password);
        let is_illegal =
            |operation: &&Operation| state.apply(operation.action, operation.outcome).is_none();
        return operations
            .iter()
            .find(is_illegal)
            .map_or(Ok(()), |operation| Err(format!("{operation:?}")));
    }
    check_versions(operations)?;
    let mut operations = select_constraining_operations(initial_password, operations);
    let result = search_order(initial_password, &operations);
    if result == CheckResult::Ok {
        return Ok(());
    }
    if result == CheckResult::Illegal && operations.len() <= MAX_LISTED_COUNT {
        // Lists only the reads that the violation needs.
        for index in (0..operations.len()).rev() {
            let operation = operations.remove(index);
            if !is_read(operation)
                || search_order(initial_password, &operations) != CheckResult::Illegal
            {
                operations.insert(index, operation);
            }
        }
    }
    let lines =
        operations.iter().take(MAX_LISTED_COUNT).map(|operation| format!("\n{operation:?}"));
    Err(format!("{result:?}:{}", lines.collect::<String>()))
}

fn search_order(initial_password: Option<PasswordId>, operations: &[&Operation]) -> CheckResult {
    let build_entry = |op, call_time, return_time| porcupine_rs::Operation::<AccountModel> {
        client_id: None,
        call_time,
        return_time,
        op,
        metadata: None,
    };
    let mut entries = vec![
        build_entry(Step::Begin(initial_password), -2, -1),
        build_entry(Step::End, i64::MAX - 2, i64::MAX - 1),
    ];
    // Distinct times keep the steps of reads in one order. At equal times, starts come first.
    let iter_events = |(index, operation): (usize, &&Operation)| {
        [(operation.start_us, false, index), (operation.end_us, true, index)]
    };
    let mut events: Vec<_> = operations.iter().enumerate().flat_map(iter_events).collect();
    events.sort_unstable();
    let mut times = vec![[0; 2]; operations.len()];
    for (time, (_, is_end, index)) in (0..).step_by(2).zip(events) {
        times[index][usize::from(is_end)] = time;
    }
    for (index, (operation, [start, end])) in operations.iter().zip(times).enumerate() {
        let Operation { action, outcome, end_us, .. } = **operation;
        if is_read(operation) {
            entries.push(build_entry(Step::StartRead((index, action, outcome)), start, start + 1));
            entries.push(build_entry(Step::EndRead((index, action, outcome)), end, end + 1));
        } else if operation.is_pending() {
            entries.push(build_entry(Step::Write(action, outcome, end_us), start, i64::MAX));
            entries.push(build_entry(Step::Settle(end_us), end, end + 1));
        } else {
            entries.push(build_entry(Step::Write(action, outcome, u64::MAX), start, end));
        }
    }
    check_operations_timeout(&entries, SEARCH_TIMEOUT)
}

fn is_read(operation: &Operation) -> bool {
    !operation.action.is_write() || matches!(operation.outcome, Outcome::Rejected | Outcome::Taken)
}

/// Checks that no version has two acknowledged writes or two passwords.
fn check_versions(operations: &[Operation]) -> Result<(), String> {
    let mut witnesses = BTreeMap::<u64, &Operation>::new();
    for operation in operations {
        let Outcome::Ok { version } = operation.outcome else { continue };
        let Some(witness) = witnesses.insert(version, operation) else { continue };
        if witness.get_shown_password() != operation.get_shown_password()
            || witness.action.is_write() && operation.action.is_write()
        {
            return Err(format!("version {version} is both {witness:?} and {operation:?}"));
        }
        if witness.action.is_write() {
            witnesses.insert(version, witness);
        }
    }
    Ok(())
}

/// Drops operations that are legal in every order in which the rest are, so that a busy account
/// costs no more than its writes.
///
/// A password that only one write sets is current for one interval. If the successful login that
/// ends first and the one that starts last both overlap that interval, all others do.
fn select_constraining_operations(
    initial_password: Option<PasswordId>,
    operations: &[Operation],
) -> Vec<&Operation> {
    let mut write_counts = BTreeMap::<PasswordId, usize>::new();
    let new_passwords =
        operations.iter().filter_map(|operation| operation.action.get_new_password());
    for password in new_passwords.chain(initial_password) {
        *write_counts.entry(password).or_default() += 1;
    }
    let mut extreme_logins = BTreeMap::<PasswordId, [&Operation; 2]>::new();
    let mut selected = Vec::new();
    for operation in operations {
        match (operation.action, operation.outcome) {
            (Action::Login { password }, Outcome::Ok { .. })
                if write_counts.get(&password) == Some(&1) =>
            {
                let [first, last] = extreme_logins.entry(password).or_insert([operation; 2]);
                *first = std::cmp::min_by_key(*first, operation, |login| login.end_us);
                *last = std::cmp::max_by_key(*last, operation, |login| login.start_us);
            }
            (Action::Login { password }, Outcome::Rejected)
                if !write_counts.contains_key(&password) => {}
            (Action::Guess, Outcome::Rejected) => {}
            (_, Outcome::Ok { .. } | Outcome::Rejected | Outcome::Taken) => {
                selected.push(operation)
            }
            _ if operation.is_pending() => selected.push(operation),
            _ => {}
        }
    }
    selected.extend(extreme_logins.into_values().flatten());
    selected.sort_by_key(|operation| operation.start_us);
    selected
}

impl State {
    fn new(password: Option<PasswordId>) -> Self {
        Self { password, recovery_code: password, has_ended: false }
    }

    /// Returns the state after `action` succeeds, or `None` if it must fail.
    fn compute_successor(self, action: Action) -> Option<Self> {
        let (is_permitted, successor) = match action {
            Action::Login { password } => (self.password == Some(password), self),
            Action::Register { new_password } => {
                (self.password.is_none(), Self::new(Some(new_password)))
            }
            Action::Change { password, new_password } => {
                (self.password == Some(password), Self { password: Some(new_password), ..self })
            }
            Action::Reset { recovery_code, new_password } => {
                (self.recovery_code == Some(recovery_code), Self::new(Some(new_password)))
            }
            Action::ReplaceCode { password, new_code } => {
                (self.password == Some(password), Self { recovery_code: Some(new_code), ..self })
            }
            Action::ProviderReset { new_password } => {
                (self.password.is_some(), Self::new(Some(new_password)))
            }
            Action::Erase => (self.password.is_some(), Self::new(None)),
            Action::Delete { password } => (self.password == Some(password), Self::new(None)),
            Action::Guess | Action::Verify { .. } => (false, self),
        };
        is_permitted.then_some(successor)
    }

    /// Returns the state after `action` gives `outcome`, or `None` if it cannot.
    fn apply(self, action: Action, outcome: Outcome) -> Option<Self> {
        let successor = self.compute_successor(action);
        match outcome {
            _ if self.has_ended => Some(self),
            Outcome::Ok { .. } => successor,
            Outcome::Unknown | Outcome::Abandoned if action.is_write() => successor,
            Outcome::Rejected | Outcome::Taken => successor.is_none().then_some(self),
            _ => Some(self),
        }
    }
}

impl Model for AccountModel {
    type State = SearchState;
    type Op = Step;
    type Metadata = ();

    fn init() -> SearchState {
        SearchState::default()
    }

    fn step(state: &SearchState, step: &Step) -> (bool, SearchState) {
        let mut reads = state.unexplained_reads.clone();
        let mut settled_us = state.settled_us;
        let next_account = match *step {
            Step::Begin(password) => Some(State::new(password)),
            Step::Write(.., end_us) if Some(end_us) <= settled_us && !state.account.has_ended => {
                None
            }
            Step::Write(action, outcome, _) => state.account.apply(action, outcome),
            Step::Settle(time_us) => {
                settled_us = Some(time_us);
                Some(state.account)
            }
            Step::StartRead(read) => {
                reads.push(read);
                Some(state.account)
            }
            Step::EndRead(read) => (!reads.contains(&read)).then_some(state.account),
            Step::End => Some(State { has_ended: true, ..state.account }),
        };
        let account = next_account.unwrap_or(state.account);
        reads.retain(|&(_, action, outcome)| account.apply(action, outcome).is_none());
        (next_account.is_some(), SearchState { account, unexplained_reads: reads, settled_us })
    }
}
