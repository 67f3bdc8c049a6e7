//! Operations that two malicious operators and an outage of a third must not fail.

use futures::future::join;
use splitpass_crypto::{Argon2Profile, OprfOutput};
use splitpass_protocol::client::Platform;
use splitpass_sim::hooks::{HookedPlatform, PlatformHooks, StretchFuture};
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;

const STRETCH_DURATION: Duration = Duration::from_millis(450);

struct SlowStretch(Duration);

impl PlatformHooks for SlowStretch {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> StretchFuture {
        let output = inner.stretch(oprf_output, profile);
        inner.sleep(self.0).then(|()| output).boxed()
    }
}

fn create_slow_client(fixture: &Fixture, timeout: Duration) -> Client {
    create_client_with_stretch(fixture, timeout, STRETCH_DURATION)
}

fn create_client_with_stretch(fixture: &Fixture, timeout: Duration, duration: Duration) -> Client {
    let hooks = SlowStretch(duration);
    let platform = HookedPlatform { inner: fixture.create_client_driver(), hooks };
    let config = ClientConfig { timeout, ..Simulation::build_client_config(&OperatorIndex::ALL) };
    Client::new(fixture.get_cluster(), Arc::new(platform), config)
}

/// Runs `future` while operators 1 and 2 lie, and operator 5 is paused for most of [`TIMEOUT`].
fn run_with_late_honest_quorum<T>(fixture: &Fixture, future: impl Future<Output = T>) -> T {
    Coalition::new(fixture, &OperatorIndex::ALL[..2], Behavior::WrongEvaluation).install();
    fixture.pause(get_name(5));
    let resume = fixture.sleep(TIMEOUT - SECOND).map(|()| fixture.resume(get_name(5)));
    let ((output, ()), duration) = fixture.measure(join(future, resume));
    assert!(duration > TIMEOUT, "the search must outlast the timeout, but took {duration:?}");
    output
}

#[test]
fn login_completes_after_a_subset_search_that_outlasts_the_timeout() {
    let fixture = Fixture::new(0);
    let (client, request) = (create_slow_client(&fixture, TIMEOUT), SessionRequest::default());
    let login = client.login(USERNAME, PASSWORD, &request, None);
    run_with_late_honest_quorum(&fixture, login).unwrap();
}

#[test]
fn change_completes_after_a_subset_search_that_outlasts_the_timeout() {
    let fixture = Fixture::new(1);
    let client = create_slow_client(&fixture, TIMEOUT);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, None);
    assert_eq!(run_with_late_honest_quorum(&fixture, change).unwrap().version, 2);
}

/// Installs two liars whose evaluations arrive first, so that every search takes several Argon2id runs.
fn install_fast_liars(fixture: &Fixture) {
    Coalition::new(fixture, &OperatorIndex::ALL[..2], Behavior::WrongEvaluation).install();
    for operator in 3..=5 {
        let latency = Duration::from_millis(3 * u64::from(operator));
        fixture.get_disk(get_name(operator)).set_sync_latency(latency);
    }
}

#[test]
fn change_that_deals_again_completes_after_a_second_search_that_outlasts_the_timeout() {
    let fixture = Fixture::new(4);
    // The second credential and the second login's two runs take 3.3 s, more than one extension.
    let client = create_client_with_stretch(&fixture, TIMEOUT, Duration::from_millis(1100));
    fixture.rotate_keys();
    install_fast_liars(&fixture);
    let change = client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, None);
    assert_eq!(fixture.block_on(change).unwrap().version, 2);
}

#[test]
fn single_argon2_run_does_not_extend_the_timeout() {
    let fixture = Fixture::new(2);
    let client = create_slow_client(&fixture, SECOND);
    fixture.delay_requests(|_, request| delay_if(is_finish(request), NEVER));
    let (result, duration) = fixture.log_in_with(&client, PASSWORD, None);
    assert!(matches!(result, Err(ClientError::Unavailable(_))), "{result:?}");
    assert_eq!(duration, SECOND);
}

#[test]
fn restart_between_the_rounds_leaves_no_entry_while_two_operators_throttle() {
    let fixture = Fixture::new(3);
    let client = create_slow_client(&fixture, TIMEOUT);
    Coalition::new(&fixture, &OperatorIndex::ALL[..2], Behavior::FalseThrottling).install();
    let restart = async {
        fixture.sleep(STRETCH_DURATION / 2).await;
        assert_eq!(fixture.count_attempts(5), 1);
        fixture.crash(get_name(5));
        fixture.sleep(2 * SECOND).await;
        fixture.start(get_name(5));
    };
    let request = SessionRequest::default();
    let (result, ()) =
        fixture.block_on(join(client.login(USERNAME, PASSWORD, &request, None), restart));
    assert_eq!(result.unwrap().get_operators().map(u8::from), [3, 4, 5]);
    assert_eq!(fixture.count_attempts(5), 0);
}
