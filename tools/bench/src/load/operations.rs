//! Each kind of operation: its account, its password and the check of its result.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::RngExt;
use splitpass_client_core::ClientError;
use splitpass_history::{Operation, Outcome};
use splitpass_protocol::message::MAX_AUTHORIZATION_LIFETIME;
use tokio::sync::Semaphore;
use tokio::time::{timeout, timeout_at};

use super::changes::ChangePool;
use super::driver::{Clock, Completion, Driver, User};
use super::meter::{Meter, measure_rounds};
use super::platform::Stretching;
use super::ranges::AccountRanges;
use super::selection::{AccountSelector, has_device_key};
use crate::AccountSet;
use crate::report::{Kind, Report, Sample};

/// In a history, preloaded accounts are below 2^40, unknown ones follow this range.
pub(super) const CHANGING_IDS: std::ops::Range<u64> = 1 << 62..1 << 63;
/// An operation that finds the generator at its concurrency limit for this long is dropped and
/// counts as failed. A longer queue would keep the load up after an overload has ended.
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(1);
/// The same for one that waits for the generator's CPU.
const MAX_LAG: Duration = Duration::from_secs(10);
/// No account has this password.
const WRONG_PASSWORD: u64 = u64::MAX;

/// The clients and accounts of one generator.
pub(super) struct Operations {
    pub(super) driver: Driver,
    pub(super) selector: AccountSelector,
    pub(super) ranges: AccountRanges,
    pub(super) preloaded_accounts: AccountSet,
    pub(super) unknown_accounts: AccountSet,
    pub(super) pool: Mutex<ChangePool>,
    /// The returning devices that are not logging in, the least recently used first.
    pub(super) returning_users: Mutex<VecDeque<User>>,
    pub(super) try_revoked_passwords: bool,
    /// One for each operation in progress, except session checks.
    pub(super) permits: Semaphore,
    /// Checks need no connection, and an application does not wait for its users' browsers.
    pub(super) check_permits: Semaphore,
}

/// What the tasks of a run share.
pub(super) struct Run {
    pub(super) operations: Operations,
    pub(super) clock: Clock,
    pub(super) meter: Meter,
    pub(super) history: Mutex<Vec<Operation>>,
    pub(super) report: Mutex<Report>,
}

/// When an operation was due and when it began.
#[derive(Clone, Copy)]
struct Timing {
    due: Instant,
    start: Instant,
}

impl Run {
    pub(super) async fn run_operation(&self, kind: Kind, due: Instant) {
        // The runtime starts a task from another thread ahead of its backlog. Without this, the lag
        // would not show the backlog in which replies wait.
        tokio::task::yield_now().await;
        let Operations { permits, check_permits, .. } = &self.operations;
        let permits = if kind == Kind::SessionCheck { check_permits } else { permits };
        let permit = timeout_at((due + MAX_LAG).into(), async {
            self.operations.driver.wait_for_time_slice().await;
            timeout(MAX_QUEUEING_DELAY, permits.acquire()).await
        });
        let permit = permit.await.flatten();
        let timing = Timing { due, start: Instant::now() };
        let Operations { driver, selector, pool, unknown_accounts, .. } = &self.operations;
        if permit.is_err() {
            // It counts as a failure in some range, too.
            let user = self.create_keyless_user(selector.choose_uniform(&mut rand::rng()));
            return self.record_user_sample(kind, timing, Some(&user), None, "dropped");
        }
        let get_owner = |index| {
            let user = self.create_keyless_user(index);
            if has_device_key(index) { user.with_device_key() } else { user }
        };
        // Each kind's future is boxed, because a task is copied several times and has the largest's size.
        let changed_user = (kind == Kind::Login).then(|| pool.lock().take_for_login()).flatten();
        let is_from_pool = changed_user.is_some();
        let mut user = match kind {
            Kind::Change => return Box::pin(self.run_change(timing)).await,
            Kind::ReturningLogin => return Box::pin(self.run_returning_login(timing)).await,
            Kind::SessionCheck => return Box::pin(self.run_session_check(timing)).await,
            Kind::Refresh | Kind::Userinfo => unreachable!("`Generator::prepare` refuses them"),
            Kind::Login | Kind::DefaultProfileLogin => {
                changed_user.unwrap_or_else(|| get_owner(selector.choose_popular(&mut rand::rng())))
            }
            Kind::AttackedOwnerLogin => get_owner(selector.choose_attacked(&mut rand::rng())),
            Kind::Guess => self.create_keyless_user(selector.choose_attacked(&mut rand::rng())),
            Kind::UnknownUsername | Kind::Stuffing => {
                let id = rand::rng().random_range(CHANGING_IDS.end..=u64::MAX);
                User::new(id, unknown_accounts, id)
            }
            Kind::Typo | Kind::AbandonedLogin | Kind::RevokedPasswordLogin => {
                self.create_keyless_user(selector.choose_uniform(&mut rand::rng()))
            }
        };
        let (password, stretching) = match kind {
            Kind::Typo | Kind::UnknownUsername => (WRONG_PASSWORD, Stretching::Held),
            Kind::AbandonedLogin => (user.password, Stretching::Abandoned),
            Kind::DefaultProfileLogin => (user.password, Stretching::DefaultProfile),
            _ => (user.password, Stretching::Held),
        };
        let completion = match kind {
            Kind::Guess => Box::pin(driver.guess_password(self.clock, &user)).await,
            Kind::Stuffing => {
                let result = if Box::pin(driver.send_stuffing(&user)).await {
                    "evaluated"
                } else {
                    "refused"
                };
                return self.record_sample(kind, timing, Some(due.elapsed()), result);
            }
            _ => Box::pin(driver.log_in(self.clock, &mut user, password, stretching)).await,
        };
        self.record_completion(kind, timing, &user, completion);
        if is_from_pool {
            pool.lock().add_idle(user);
        }
    }

    async fn run_returning_login(&self, timing: Timing) {
        let Operations { driver, returning_users, .. } = &self.operations;
        let Some(mut user) = returning_users.lock().pop_front() else {
            return self.record_sample(Kind::ReturningLogin, timing, None, "dropped");
        };
        let completion = driver.log_in(self.clock, &mut user, 0, Stretching::Held).await;
        self.record_completion(Kind::ReturningLogin, timing, &user, completion);
        returning_users.lock().push_back(user);
    }

    async fn run_session_check(&self, timing: Timing) {
        let checker = self.operations.driver.session_checker.as_ref();
        let result = checker.expect("the workload has session checks").check_session().await;
        let (latency, name) = match result {
            Ok(true) => (Some(timing.due.elapsed()), "ok"),
            Ok(false) | Err(ClientError::InvalidCredentials) => {
                let message = format!("the check of a current session returned {result:?}");
                self.report.lock().record_wrong_result(message);
                (None, "invalid_result")
            }
            Err(error) => {
                self.report.lock().record_failure(format!("a session check failed: {error}"));
                (None, "unavailable")
            }
        };
        self.record_sample(Kind::SessionCheck, timing, latency, name);
    }

    async fn run_change(&self, timing: Timing) {
        let Operations { driver, pool, try_revoked_passwords, .. } = &self.operations;
        let Some(mut user) = pool.lock().take_for_change() else {
            return self.record_sample(Kind::Change, timing, None, "dropped");
        };
        let (old_password, new_password) = (user.password, user.allocate_password());
        let completion = driver.change_password(self.clock, &mut user, new_password).await;
        match self.record_completion(Kind::Change, timing, &user, completion) {
            Outcome::Ok { .. } => {
                // Once per account, so that these failures never reach the guess limit.
                if *try_revoked_passwords && old_password == 0 {
                    let timing = Timing { start: Instant::now(), ..timing };
                    let kind = Kind::RevokedPasswordLogin;
                    let try_password = async {
                        let login =
                            driver.log_in(self.clock, &mut user, old_password, Stretching::Held);
                        let completion = login.await;
                        self.record_completion(kind, timing, &user, completion);
                    };
                    self.meter.measure(kind, try_password).await;
                }
                user.password = new_password;
                pool.lock().add_changed(user);
            }
            Outcome::Unknown => self.resolve_change(user, new_password).await,
            _ => pool.lock().add_idle(user),
        }
    }

    /// Finds out whether an unacknowledged change took effect. The account is used again only if the
    /// new password works: otherwise the change might still be decided later.
    async fn resolve_change(&self, mut user: User, new_password: u64) {
        tokio::time::sleep(MAX_AUTHORIZATION_LIFETIME).await;
        let Operations { driver, pool, .. } = &self.operations;
        let login = driver.log_in(self.clock, &mut user, new_password, Stretching::Held);
        let Completion { operation, .. } = login.await;
        self.history.lock().push(operation);
        if let Outcome::Ok { .. } = operation.outcome {
            user.password = new_password;
            pool.lock().add_idle(user);
        }
    }

    /// Returns a client of preloaded account `index` that has no device key.
    fn create_keyless_user(&self, index: u64) -> User {
        User::new(index, &self.operations.preloaded_accounts, index)
    }

    fn record_completion(
        &self,
        kind: Kind,
        timing: Timing,
        user: &User,
        Completion { operation, detail }: Completion,
    ) -> Outcome {
        let verdict = classify_outcome(kind, operation.outcome);
        let latency = (verdict == Verdict::Expected).then(|| timing.due.elapsed());
        self.record_user_sample(
            kind,
            timing,
            Some(user),
            latency,
            get_result_name(operation.outcome),
        );
        self.history.lock().push(operation);
        if verdict != Verdict::Expected {
            let time_s = (timing.due - self.clock.start).as_secs_f64();
            let message = format!("{time_s:.1} s: {kind:?} of {}: {detail}", user.get_username());
            let mut report = self.report.lock();
            if verdict == Verdict::Wrong {
                report.record_wrong_result(message);
            } else {
                report.record_failure(message);
            }
        }
        operation.outcome
    }

    fn record_sample(
        &self,
        kind: Kind,
        timing: Timing,
        latency: Option<Duration>,
        result: &'static str,
    ) {
        self.record_user_sample(kind, timing, None, latency, result);
    }

    fn record_user_sample(
        &self,
        kind: Kind,
        timing: Timing,
        user: Option<&User>,
        latency: Option<Duration>,
        result: &'static str,
    ) {
        let user = user.filter(|_| kind == Kind::Login);
        let range = user.map(|user| self.operations.ranges.find_range(&user.get_username()));
        let scheduled_time = timing.due - self.clock.start;
        let lag = (kind != Kind::RevokedPasswordLogin).then(|| timing.start - timing.due);
        let rounds = latency.and_then(|_| measure_rounds(timing.start));
        let sample = Sample { kind, scheduled_time, lag, latency, rounds, range, result };
        self.report.lock().record_sample(sample);
    }
}

/// How an outcome relates to what the generator knows about the password.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Expected,
    /// The cluster gave no result, as it may during a fault.
    Failed,
    /// No fault permits the result.
    Wrong,
}

fn classify_outcome(kind: Kind, outcome: Outcome) -> Verdict {
    let must_succeed = matches!(
        kind,
        Kind::Login
            | Kind::DefaultProfileLogin
            | Kind::AttackedOwnerLogin
            | Kind::ReturningLogin
            | Kind::Change
    );
    match outcome {
        Outcome::Ok { .. } if must_succeed => Verdict::Expected,
        Outcome::Rejected | Outcome::Throttled | Outcome::Abandoned if !must_succeed => {
            Verdict::Expected
        }
        Outcome::Unavailable if kind == Kind::Guess => Verdict::Expected,
        Outcome::Throttled | Outcome::Unavailable | Outcome::Unknown => Verdict::Failed,
        _ => Verdict::Wrong,
    }
}

fn get_result_name(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Ok { .. } => "ok",
        Outcome::Rejected | Outcome::TicketRefused => "invalid_credentials",
        Outcome::Taken | Outcome::Conflict => "conflict",
        Outcome::Throttled => "throttled",
        Outcome::Unavailable => "unavailable",
        Outcome::Unknown => "outcome_unknown",
        Outcome::Abandoned => "abandoned",
        Outcome::Invalid => "invalid_result",
    }
}
