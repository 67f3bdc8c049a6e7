//! Rejections by four operators, beside a fifth that is slow or out of service.

use splitpass_protocol::message::PeerStatus;

use super::*;

/// The silence after which operators report an outage, and one round of heartbeats.
pub(crate) const OUTAGE_DURATION: Duration = Duration::from_secs(13);

/// Makes operators 1 and 2 send another account's envelope, and report an outage of operator 5.
pub(crate) fn install_liars(fixture: &Fixture) {
    let liars = &OperatorIndex::ALL[..2];
    let coalition = Coalition::new(fixture, liars, Behavior::ForeignEnvelope);
    fixture.network.set_interceptor(move |network, call| {
        let is_liar = call.source == Host::Client && liars.contains(&call.destination.operator);
        let edit_reply = move |bytes: Vec<u8>| match decode::<Reply>(&bytes) {
            Ok(reply @ Reply { result: Ok(Response::PeerStatuses(_)), .. }) if is_liar => {
                let result = Ok(Response::PeerStatuses([PeerStatus::Silent; 5]));
                encode(&Reply { result, ..reply })
            }
            _ => bytes,
        };
        coalition.intercept(network, call).map_ok(edit_reply).boxed()
    });
}

#[test]
fn two_liars_and_a_slow_operator_do_not_reject_the_correct_password() {
    let fixture = Fixture::new(9);
    install_liars(&fixture);
    fixture.network.set_client_delay(get_name(5).operator, 2 * SECOND);
    assert_eq!(fixture.log_in(PASSWORD).0.unwrap().get_operators().map(u8::from), [3, 4, 5]);
}

#[test]
fn two_liars_and_an_operator_that_pauses_briefly_do_not_reject_the_correct_password() {
    let fixture = Fixture::new(10);
    install_liars(&fixture);
    fixture.pause(get_name(5));
    let resume = fixture.sleep(TIMEOUT / 2).map(|()| fixture.resume(get_name(5)));
    let request = SessionRequest::default();
    let login = fixture.client.login(USERNAME, PASSWORD, &request, Default::default());
    fixture.block_on(futures::future::join(login, resume)).0.unwrap();
}

#[test]
fn wrong_password_waits_for_a_silent_operator_only_until_the_others_report_its_outage() {
    let fixture = Fixture::new(11);
    let measure_rejection = || {
        let (result, duration) = fixture.log_in("wrong");
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
        duration
    };
    fixture.pause(get_name(5));
    assert_eq!(measure_rejection(), TIMEOUT);
    fixture.advance_time(OUTAGE_DURATION - TIMEOUT);
    assert!(measure_rejection() < 2 * SECOND);
    // Release 0.4.1 refuses the first question. A refusal of both must not change the verdict.
    for refuses_both in [false, true] {
        fixture.edit_replies(move |operator, reply| {
            let is_refused = match reply.result {
                Ok(Response::PeerStatuses(_)) => true,
                Ok(Response::SilentOperators(_)) => refuses_both,
                _ => false,
            };
            if operator == 1 && is_refused {
                reply.result = Err(Refusal::InvalidRequest("unknown variant".to_owned()));
            }
        });
        let duration = measure_rejection();
        assert!(if refuses_both { duration == TIMEOUT } else { duration < SECOND }, "{duration:?}");
    }
}

#[test]
fn wrong_password_through_a_relay_is_reported_within_two_seconds_in_an_outage() {
    let fixture = Fixture::new(12);
    fixture.pause(get_name(5));
    fixture.advance_time(OUTAGE_DURATION);
    let relay = fixture.network.add_relay(splitpass_sim::RelayBehavior::Honest);
    let client = fixture.configure_client(|config| {
        (config.relay, config.transport) =
            (Some(relay), Some(splitpass_client_core::Carrier::Relay))
    });
    let (result, duration) = fixture.log_in_with(&client, "wrong", None);
    assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials);
    assert!(duration < 2 * SECOND, "{duration:?}");
}

#[test]
fn wrong_password_is_reported_if_the_timeout_interrupts_a_retry_with_a_new_timestamp() {
    let fixture = Fixture::new(13);
    fixture.delay_requests(|operator, _| delay_if(operator == 5, NEVER));
    // The timestamp is replaced at the first retry after 10 s.
    for timeout_ms in (10_000..16_000).step_by(400) {
        let timeout = Duration::from_millis(timeout_ms);
        let client = fixture.configure_client(|config| config.timeout = timeout);
        let (username, request) = (format!("user-{timeout_ms}"), SessionRequest::default());
        let result =
            fixture.block_on(client.login(&username, "wrong", &request, Default::default()));
        assert_eq!(result.unwrap_err(), ClientError::InvalidCredentials, "{timeout:?}");
    }
}

/// A short guess window renews the timestamp about every second, and each renewal repeats the search.
#[test]
fn wrong_password_is_rejected_beside_two_silent_operators_with_a_short_window() {
    let list_errors = |guess_window_s| -> Vec<_> {
        let timeouts = (70..100).map(|index| index * SECOND / 10);
        let log_in = |timeout| {
            let mut config = SimulationConfig::default();
            config.settings.guess_window_s = guess_window_s;
            let fixture = Fixture::with_config(1, config);
            fixture.delay_requests(|operator, _| delay_if(operator > 3, NEVER));
            let client = fixture.configure_client(|config| config.timeout = timeout);
            fixture.log_in_with(&client, "wrong password", None).0.err()
        };
        timeouts.map(log_in).filter(|it| *it != Some(ClientError::InvalidCredentials)).collect()
    };
    assert_eq!([3600, 36].map(list_errors), [[], []]);
}
