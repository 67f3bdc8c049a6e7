//! A write in one login, whose third round names the value.

use itertools::Itertools as _;
use splitpass_crypto::{Digest, SymmetricKey};
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::account_key::KeyAccess;
use splitpass_protocol::context::build_ticket_proof_input;
use splitpass_protocol::message::{
    FinishRequest, KeyPayload, MAX_AUTHORIZATION_LIFETIME, Purpose, Refusal, ValueRequest,
    ValueTerms,
};
use splitpass_protocol::ticket::{Action, TicketError};
use splitpass_protocol::{HandshakeId, Timestamp};
use splitpass_sim::guesser::{Guess, Guesser, Verdict};

use super::*;

impl Fixture {
    pub(super) fn send(&self, operator: u8, request: &Request) -> Result<Response, Refusal> {
        let guesser = Guesser::new(self.get_cluster(), self.create_client_driver());
        self.block_on(guesser.send_request(get_name(operator).operator, request))
    }

    pub(super) fn get_expiry(&self) -> Timestamp {
        self.get_clock(get_name(1)).get_wall_time() + 3 * SECOND
    }

    /// Opens the envelope with the first three operators, and sends no finish.
    pub(super) fn prove_password(&self, purpose: Purpose) -> Guess {
        let guesser = Guesser::new(self.get_cluster(), self.create_client_driver());
        let mut guess = guesser.prepare_guess(USERNAME, PASSWORD).unwrap();
        guess.request.purpose = purpose;
        self.block_on(guess.request_evaluations(&OperatorIndex::ALL[..3]));
        assert_eq!(self.block_on(guess.test_password()), Verdict::Correct);
        guess
    }

    fn defer_change(&self) -> (HandshakeId, SymmetricKey) {
        self.defer_write(WriteKind::Change)
    }

    /// Completes both rounds of a deferred write at operator 1.
    fn defer_write(&self, kind: WriteKind) -> (HandshakeId, SymmetricKey) {
        let guess = self.prove_password(Purpose::Write(WriteIntent::defer(kind)));
        let (finish, session_key) = guess.build_finish(get_name(1).operator).unwrap();
        let (handshake, account_key) = (finish.handshake, Some(KeyAccess::Read));
        let response = self.send(1, &Request::Finish(FinishRequest { account_key, ..finish }));
        let Ok(Response::Finish(ciphertext)) = response else { panic!("{response:?}") };
        assert_eq!(KeyPayload::decrypt(&session_key, &ciphertext).unwrap().signed_statement, None);
        (handshake, session_key)
    }

    fn build_value_request(
        &self,
        (handshake, key): &(HandshakeId, SymmetricKey),
        byte: u8,
    ) -> ValueRequest {
        let terms = ValueTerms {
            value_digest: Digest([byte; 32]),
            expiry: self.get_expiry(),
            ticket: None,
        };
        ValueRequest {
            account: self.get_account(),
            handshake: *handshake,
            mac: terms.compute_mac(key),
            terms,
        }
    }

    fn send_value(&self, request: ValueRequest) -> Result<Response, Refusal> {
        self.send(1, &Request::AuthorizeValue(request))
    }

    fn run_change(&self) -> Duration {
        let change =
            self.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
        let (result, duration) = self.measure(change);
        result.unwrap();
        duration
    }

    /// Makes the first `old_count` operators look to clients like nodes of release 0.4.1.
    fn hide_extensions(&self, old_count: u8) {
        let requests = Arc::clone(&self.requests);
        self.network.set_interceptor(move |network, mut call| {
            let (Host::Client, Ok(mut request)) = (call.source, decode(&call.request)) else {
                return network.transmit(call);
            };
            requests.lock().push((call.destination, Request::clone(&request)));
            if call.destination.operator.get() > old_count {
                return network.transmit(call);
            }
            match &mut request {
                Request::Finish(FinishRequest { handshake, account_key: None, .. }) => {
                    handshake.0[8] ^= 1
                }
                Request::Finish(_) | Request::AuthorizeValue(_) => {
                    panic!("undecodable: {request:?}")
                }
                _ => {}
            }
            call.request = encode(&request);
            let response = network.transmit(call).map_ok(|bytes| {
                let mut reply = decode(&bytes).unwrap();
                get_evaluation(&mut reply).into_iter().for_each(|it| it.handshake.0[8] ^= 1);
                encode(&reply)
            });
            response.boxed()
        });
    }
}

fn is_value(request: &Request) -> bool {
    matches!(request, Request::AuthorizeValue(_))
}

#[test]
fn change_takes_one_login_at_upgraded_operators_and_two_at_the_others() {
    let durations = (0..=5).map(|old_count| {
        let fixture = Fixture::new(1);
        fixture.hide_extensions(old_count);
        let duration = fixture.run_change();
        let start_counts =
            fixture.list_receivers(|it| matches!(it, Request::Start(_))).into_iter().counts();
        for operator in 1..=5 {
            assert_eq!(
                start_counts[&operator],
                1 + usize::from(operator <= old_count),
                "{old_count}"
            );
        }
        assert_eq!(fixture.list_receivers(is_value).len(), usize::from(5 - old_count));
        assert!(fixture.list_starts().iter().map(|start| start.ke1).all_equal());
        fixture.block_on(fixture.client.wait_until_idle());
        assert_eq!([1, 2, 3, 4, 5].map(|operator| fixture.count_attempts(operator)), [0; 5]);
        fixture.log_in(NEW_PASSWORD).0.unwrap();
        duration
    });
    let durations: Vec<_> = durations.collect();
    assert!(durations[2] + ROUND_TRIP / 2 < durations[3], "{durations:?}");
}

#[test]
fn operators_that_fall_silent_after_their_finish_cost_no_retry() {
    let fixture = Fixture::new(2);
    fixture.delay_requests(|operator, request| match operator {
        1 | 2 => delay_if(is_value(request), NEVER),
        3 => Duration::ZERO,
        _ => delay_if(!matches!(request, Request::Write(_)), 2 * ROUND_TRIP),
    });
    fixture.run_change();
    assert_eq!(fixture.list_starts().len(), 5);
}

#[test]
fn handshake_authorizes_one_value_and_only_with_its_mac() {
    let fixture = Fixture::new(3);
    let session = fixture.defer_change();
    let request = fixture.build_value_request(&session, 1);
    let mut forged = [request.clone(), request.clone()];
    forged[0].terms.value_digest.0[0] ^= 1;
    forged[1].terms.expiry.0 += 1;
    for request in forged {
        assert_eq!(fixture.send_value(request), Err(Refusal::InvalidProof));
    }
    let other_account = ValueRequest { account: AccountId([1; 32]), ..request.clone() };
    assert_eq!(fixture.send_value(other_account), Err(Refusal::UnknownHandshake));
    let Ok(Response::Authorize { authorization, .. }) = fixture.send_value(request) else {
        panic!("refused")
    };
    assert_eq!(
        authorization.intent,
        WriteIntent { kind: WriteKind::Change, value_digest: Digest([1; 32]) }
    );
    let request = fixture.build_value_request(&session, 2);
    assert_eq!(fixture.send_value(request), Err(Refusal::UnknownHandshake));
}

#[test]
fn value_is_refused_after_four_seconds_or_after_a_write() {
    let fixture = Fixture::new(4);
    let session = fixture.defer_change();
    fixture.advance_time(MAX_AUTHORIZATION_LIFETIME);
    let request = fixture.build_value_request(&session, 1);
    assert_eq!(fixture.send_value(request), Err(Refusal::UnknownHandshake));

    let session = fixture.defer_change();
    assert!(fixture.run_change() < SECOND);
    let request = fixture.build_value_request(&session, 1);
    assert_eq!(fixture.send_value(request), Err(Refusal::UnknownHandshake));
}

#[test]
fn value_is_refused_while_a_reset_is_pending() {
    let fixture = Fixture::new(5);
    let client = &fixture.client;
    fixture.block_on(client.delete(USERNAME, PASSWORD, Default::default())).unwrap();
    let receipt =
        fixture.block_on(client.register(USERNAME, PASSWORD, Default::default())).unwrap();
    let (code, session) = (receipt.recovery_code.unwrap(), fixture.defer_change());
    fixture.delay_requests(|_, request| delay_if(matches!(request, Request::Write(_)), NEVER));
    let reset = Box::pin(client.reset(USERNAME, &code, NEW_PASSWORD, Default::default()));
    drop(fixture.block_on(futures::future::select(reset, Box::pin(fixture.sleep(SECOND)))));
    assert_eq!(
        fixture.send_value(fixture.build_value_request(&session, 1)),
        Err(Refusal::ResetPending)
    );
}

#[test]
fn deferred_finish_frees_only_its_own_entry_and_only_for_a_valid_proof() {
    let fixture = Fixture::new(6);
    fixture.log_in("wrong").0.unwrap_err();
    let guess = fixture.prove_password(Purpose::Write(WriteIntent::defer(WriteKind::Change)));
    let (finish, session_key) = guess.build_finish(get_name(1).operator).unwrap();
    let session = (finish.handshake, session_key);
    let mut finish = FinishRequest { account_key: Some(KeyAccess::Read), ..finish };
    finish.ke3.0[0] ^= 1;
    assert_eq!(fixture.send(1, &Request::Finish(finish.clone())), Err(Refusal::InvalidProof));
    let request = fixture.build_value_request(&session, 1);
    assert_eq!(fixture.send_value(request.clone()), Err(Refusal::UnknownHandshake));
    assert_eq!(fixture.count_attempts(1), 2);

    finish.ke3.0[0] ^= 1;
    let finish = Request::Finish(finish);
    fixture.send(1, &finish).unwrap();
    fixture.send_value(request.clone()).unwrap();
    assert_eq!(fixture.count_attempts(1), 1);
    // A replayed finish would otherwise let the handshake name a second value.
    assert_eq!(fixture.send(1, &finish), Err(Refusal::UnknownHandshake));
    assert_eq!(fixture.send_value(request), Err(Refusal::UnknownHandshake));
}

/// Neither the start's intent nor its timestamp shows that the write has overtaken it.
#[test]
fn late_start_of_a_committed_change_costs_no_attempt_although_the_client_clock_is_ahead() {
    let fixture = Fixture::new(10);
    let (driver, config) =
        (fixture.create_client_driver(), Simulation::build_client_config(&OperatorIndex::ALL));
    driver.clock.set_wall_offset(2000);
    let fixture = Fixture { client: Client::new(fixture.get_cluster(), driver, config), ..fixture };
    fixture.delay_requests(|operator, request| {
        delay_if(operator == 5 && matches!(request, Request::Start(_)), SECOND / 4)
    });
    fixture.run_change();
    fixture.advance_time(TIMEOUT);
    assert_eq!(fixture.count_attempts(5), 0);
}

#[test]
fn change_whose_value_outlasts_the_deferral_logs_in_again_and_leaves_no_entry() {
    let fixture = Fixture::new(7);
    fixture.delay_requests(|_, request| delay_if(is_value(request), MAX_AUTHORIZATION_LIFETIME));
    fixture.run_change();
    fixture.advance_time(TIMEOUT);
    assert_eq!([1, 2, 3, 4, 5].map(|operator| fixture.count_attempts(operator)), [0; 5]);
}

#[test]
fn value_is_refused_after_a_takeover_at_another_operator() {
    let fixture = Fixture::new(8);
    let session = fixture.defer_change();
    fixture.wipe(get_name(5));
    fixture.start(get_name(5));
    fixture.block_on(fixture.wait_until_ready());
    let result = fixture.send_value(fixture.build_value_request(&session, 1));
    assert!(matches!(result, Err(Refusal::StaleEpochs(_))), "{result:?}");
}

#[test]
fn value_needs_a_ticket_that_is_valid_at_its_arrival() {
    let (fixture, kind) = (Fixture::with_registrar(9), WriteKind::ReplaceRecoveryCode);
    let ticket = fixture.issue_ticket(Action::RecoveryCode);
    let send_with_ticket = |session: &(_, SymmetricKey)| {
        let ValueRequest { account, handshake, mut terms, .. } =
            fixture.build_value_request(session, 1);
        let (cluster, intent) =
            (fixture.get_cluster(), WriteIntent { kind, value_digest: terms.value_digest });
        let input = build_ticket_proof_input(cluster.get_id(), &account, &intent, terms.expiry);
        terms.ticket = Some(Box::new(ticket.build_proof(&input)));
        let mac = terms.compute_mac(&session.1);
        fixture.send_value(ValueRequest { account, handshake, terms, mac })
    };
    let request = fixture.build_value_request(&fixture.defer_write(kind), 1);
    assert_eq!(fixture.send_value(request), Err(TicketError::Missing.into()));
    send_with_ticket(&fixture.defer_write(kind)).unwrap();

    let session = fixture.defer_write(kind);
    let reset_ticket = fixture.issue_ticket(Action::Reset);
    // The call returns only after the deferral's lifetime.
    let revocation = Box::pin(fixture.client.revoke_tickets(USERNAME, &reset_ticket));
    drop(fixture.block_on(futures::future::select(revocation, Box::pin(fixture.sleep(SECOND)))));
    assert_eq!(send_with_ticket(&session), Err(TicketError::Superseded.into()));
}

/// The loser logs in again, and three evaluations do not prove that its password is now wrong.
#[test]
#[should_panic(expected = "the losing change is unavailable")]
fn known_issue_change_that_loses_beside_two_silent_operators_reports_the_competing_write() {
    let fixture = Fixture::new(11);
    let winner = fixture.create_client_through(&[1, 2, 3]);
    [4, 5].into_iter().for_each(|operator| fixture.pause(get_name(operator)));
    let first_digest = std::sync::OnceLock::new();
    fixture.delay_requests(move |_, request| {
        let Request::AuthorizeValue(ValueRequest { terms, .. }) = request else {
            return Duration::ZERO;
        };
        delay_if(*first_digest.get_or_init(|| terms.value_digest) == terms.value_digest, 3 * SECOND)
    });
    let (result, ()) = fixture.block_on(futures::future::join(
        fixture.client.change_password(USERNAME, PASSWORD, "the losing phrase", Default::default()),
        async {
            fixture.sleep(SECOND / 2).await;
            let change =
                winner.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
            change.await.unwrap();
        },
    ));
    fixture.log_in(NEW_PASSWORD).0.unwrap();
    let error = result.unwrap_err();
    assert!(!matches!(error, ClientError::Unavailable(_)), "the losing change is unavailable");
    assert!(matches!(error, ClientError::Conflict | ClientError::InvalidCredentials), "{error}");
}
