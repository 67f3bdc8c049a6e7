//! What operators refuse so that no write loses the key, and what lying ones cannot do to it.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use splitpass_client_core::{Password, build_credential};
use splitpass_crypto::{WrappedRootKey, compute_digest};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::account_key::{KeyAccess, KeyReport, KeyUpdate, KeyWrap};
use splitpass_protocol::context::{build_reset_proof_input, build_ticket_proof_input};
use splitpass_protocol::message::{
    AuthorizeRequest, Evidence, FinishRequest, KeyPayload, Purpose, Refusal, WriteOutcome,
    WriteRequest,
};
use splitpass_protocol::statement::{Certified, Statement};
use splitpass_sim::malicious::{Behavior, Coalition};

use super::*;

impl Fixture {
    /// Returns a change to [`NEW_PASSWORD`] that has no wrap.
    fn build_change(&self) -> WriteValue {
        let (username, password) =
            (Username::parse(USERNAME).unwrap(), Password::parse(NEW_PASSWORD).unwrap());
        let (cluster, device_key) = (self.get_cluster(), SigningKey::from_seed(&[1; 32]));
        let credential = self
            .scheduler
            .sample(|rng| build_credential(&cluster, &username, &password, &device_key, rng));
        WriteValue::Change(credential.unwrap())
    }

    /// Has three operators authorize `value` for a client that claims to keep the key, and sends it.
    fn force_write(
        &self,
        value: WriteValue,
        ticket: Option<&Ticket>,
    ) -> Result<WriteOutcome, Refusal> {
        let intent = value.compute_intent();
        let guess = self.prove_password(Purpose::Write(intent));
        let (cluster, expiry) = (self.get_cluster(), self.get_expiry());
        let ticket = ticket.map(|it| {
            it.build_proof(&build_ticket_proof_input(
                cluster.get_id(),
                &self.get_account(),
                &intent,
                expiry,
            ))
        });
        let signed = [1, 2, 3].map(|operator| {
            let (request, session_key) = guess.build_finish(get_name(operator).operator).unwrap();
            let (expiry, account_key, ticket) =
                (Some(expiry), Some(KeyAccess::Read), ticket.map(Box::new));
            let request = Request::Finish(FinishRequest { expiry, account_key, ticket, ..request });
            let Ok(Response::Finish(bytes)) = self.send(operator, &request) else {
                panic!("refused")
            };
            KeyPayload::decrypt(&session_key, &bytes).unwrap().signed_statement.unwrap()
        });
        let Statement::Write(statement) = signed[0].0.clone() else { panic!("not a write") };
        let authorization = Certified { statement, signatures: signed.map(|it| it.1) };
        match self.send(1, &Request::Write(Box::new(WriteRequest { authorization, value })))? {
            Response::Write { outcome, .. } => Ok(outcome),
            response => panic!("{response:?}"),
        }
    }
}

fn add_invalid_wraps(value: WriteValue, key_id: AccountKeyId) -> WriteValue {
    let ciphertext = WrappedRootKey([1; 72]);
    let code_wrap = value.get_recovery_key().map(|_| ciphertext);
    let update =
        KeyUpdate { password_wrap: KeyWrap { key_id, ciphertext }, code_wrap, previous_wrap: None };
    WriteValue::WithKey(Box::new(value), Box::new(update))
}

fn is_outdated_client_refusal<T>(result: &Result<T, Refusal>) -> bool {
    matches!(result, Err(Refusal::InvalidRequest(reason)) if reason.contains("upgrade the client"))
}

#[test]
fn write_in_the_old_format_is_refused_only_after_its_proof() {
    let (fixture, key, code) = Fixture::with_key(1);
    let (account, intent) = (fixture.get_account(), fixture.build_change().compute_intent());
    let guess = fixture.prove_password(Purpose::Write(intent));
    let (finish, _) = guess.build_finish(get_name(1).operator).unwrap();
    let mut finish = FinishRequest { expiry: Some(fixture.get_expiry()), ..finish };
    finish.ke3.0[0] ^= 1;
    assert_eq!(fixture.send(1, &Request::Finish(finish.clone())), Err(Refusal::InvalidProof));
    finish.ke3.0[0] ^= 1;
    assert!(is_outdated_client_refusal(&fixture.send(1, &Request::Finish(finish))));
    assert_eq!(fixture.count_attempts(1), 0);

    let intent = splitpass_protocol::account::WriteIntent { kind: WriteKind::Reset, ..intent };
    let build_request = |key: &SigningKey| {
        let expiry = fixture.get_expiry();
        let input =
            build_reset_proof_input(fixture.get_cluster().get_id(), &account, &intent, expiry);
        let evidence = Evidence::Reset(key.sign(&input));
        AuthorizeRequest { account, intent, expiry, epochs: None, sync: false, evidence }
    };
    let forged = build_request(&get_registrar());
    for request in
        [Request::Authorize(forged.clone()), Request::AuthorizeWithKey(forged, KeyAccess::Read)]
    {
        assert_eq!(fixture.send(1, &request), Err(Refusal::InvalidProof));
    }
    let request = Request::Authorize(build_request(&code.derive_key(&account)));
    assert!(is_outdated_client_refusal(&fixture.send(1, &request)));
    assert_eq!(fixture.fetch_key(PASSWORD), key);
}

#[test]
fn authorized_change_without_the_key_is_not_committed() {
    let (fixture, key, _) = Fixture::with_key(2);
    assert!(is_outdated_client_refusal(&fixture.force_write(fixture.build_change(), None)));
    let result =
        fixture.force_write(add_invalid_wraps(fixture.build_change(), AccountKeyId([1; 32])), None);
    assert!(matches!(result, Err(Refusal::InvalidRequest(_))), "{result:?}");
    assert_eq!(fixture.fetch_key(PASSWORD), key);
}

#[test]
fn recovery_code_restores_a_key_whose_wrap_a_thief_has_spoiled() {
    let (fixture, key, code) = Fixture::with_key(3);
    fixture.advance_time(LEASE_DURATION);
    let value = add_invalid_wraps(fixture.build_change(), key.key_id);
    assert_eq!(fixture.force_write(value, None), Ok(WriteOutcome::Committed));
    assert_eq!(fixture.fetch_status(NEW_PASSWORD), AccountKeyStatus::Unreadable(key.key_id));
    let result = fixture.block_on(fixture.replace_code(NEW_PASSWORD));
    assert_eq!(result, Err(InputError::UnreadableAccountKey.into()));
    let change =
        fixture.client.change_password(USERNAME, NEW_PASSWORD, PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    fixture.block_on(fixture.reset_to(&code, PASSWORD)).unwrap();
    assert_eq!(fixture.fetch_key(PASSWORD), key);
}

#[test]
fn disabled_operators_create_no_key_but_keep_an_existing_one() {
    let restart_disabled = |fixture: &Fixture| {
        fixture.has_account_keys.store(false, Ordering::Relaxed);
        (1..=5).for_each(|operator| fixture.restart(get_name(operator)));
        fixture.block_on(fixture.wait_until_ready());
    };
    let fixture = Fixture::with_registrar(4);
    restart_disabled(&fixture);
    let registration =
        fixture.client.register_with_account_key("bob", PASSWORD, Default::default());
    for (result, duration) in [fixture.measure(fixture.create_key()), fixture.measure(registration)]
    {
        assert!(
            matches!(&result, Err(ClientError::Unavailable(it)) if it.contains("account_keys")),
            "{result:?}"
        );
        assert!(duration < SECOND);
    }
    let credential = fixture.build_change().get_credential().unwrap().clone();
    let value = WriteValue::ReplaceRecoveryCode {
        credential,
        recovery_key: get_registrar().get_public_key(),
    };
    let ticket = fixture.issue_ticket(Action::RecoveryCode);
    let value = add_invalid_wraps(value, AccountKeyId([1; 32]));
    let result = fixture.force_write(value.clone(), Some(&ticket));
    assert!(
        matches!(&result, Err(Refusal::NotReady(it)) if it.contains("account_keys")),
        "{result:?}"
    );

    // An operator that has enabled keys proposes the value, and the others refuse its first proposal.
    fixture.get_node(get_name(1)).enable_account_keys();
    let (refusers, refusal) = (Arc::new(Mutex::new(BTreeSet::new())), encode(&result));
    let recorded = Arc::clone(&refusers);
    fixture.network.set_interceptor(move |network, call| {
        let (recorded, refusal, name) = (Arc::clone(&recorded), refusal.clone(), call.destination);
        let record =
            move |bytes: &Vec<u8>| recorded.lock().extend((*bytes == refusal).then_some(name));
        network.transmit(call).inspect_ok(record).boxed()
    });
    fixture.force_write(value, Some(&ticket)).ok();
    assert_eq!(*refusers.lock(), [2, 3, 4, 5].map(get_name).into());

    let (fixture, key, _) = Fixture::with_key(5);
    restart_disabled(&fixture);
    fixture.block_on(fixture.change_to_new_password()).unwrap();
    assert_eq!(fixture.fetch_key(NEW_PASSWORD), key);
}

#[test]
fn creation_at_operators_that_cannot_decode_it_names_their_release() {
    let fixture = Fixture::with_registrar(9);
    fixture.edit_replies(|_, reply| {
        if let Ok(Response::Finish(_) | Response::AuthorizeWithKey { .. }) = reply.result {
            reply.result = Err(decode::<Request>(&[1, u8::MAX]).unwrap_err().into());
        }
    });
    let registration =
        fixture.client.register_with_account_key("bob", PASSWORD, Default::default());
    for result in [fixture.block_on(fixture.create_key()), fixture.block_on(registration)] {
        assert!(result.unwrap_err().to_string().contains("release 0.4.1 has no account keys"));
    }
}

#[test]
fn two_liars_cannot_hide_or_replace_the_key_in_a_reset() {
    let key_id = AccountKeyId([1; 32]);
    let current_wrap = KeyWrap { key_id, ciphertext: WrappedRootKey([1; 72]) };
    for report in [
        None,
        Some(KeyReport::Destroyed(key_id)),
        Some(KeyReport::Wrapped { current_wrap, previous_wrap: None }),
    ] {
        let (fixture, key, code) = Fixture::with_key(6);
        fixture.intercept(
            |operator, _| delay_if(operator > 2, ROUND_TRIP * u32::from(operator)),
            move |operator, reply| {
                if let (1 | 2, Ok(Response::AuthorizeWithKey { key_report, .. })) =
                    (operator, &mut reply.result)
                {
                    *key_report = report.map(Box::new);
                }
            },
        );
        fixture.block_on(fixture.reset_to(&code, NEW_PASSWORD)).unwrap();
        assert_eq!(fixture.fetch_key(NEW_PASSWORD), key);
    }
}

#[test]
fn two_liars_cannot_hide_or_replace_the_key_in_a_login_or_a_change() {
    let (fixture, key, _) = Fixture::with_key(7);
    let members = &OperatorIndex::ALL[..2];
    Coalition::new(&fixture, members, Behavior::ForgedKeyReport).install();
    for operator in &OperatorIndex::ALL[2..] {
        fixture.network.set_client_delay(*operator, ROUND_TRIP * u32::from(operator.get()));
    }
    // Each attempt selects one of the lies.
    for _ in 0..8 {
        let change =
            fixture.client.change_password(USERNAME, PASSWORD, PASSWORD, Default::default());
        fixture.block_on(change).unwrap();
        assert_eq!(fixture.fetch_key(PASSWORD), key);
    }
}

#[test]
fn no_message_and_no_disk_holds_a_root_key_or_an_audience_key() {
    let fixture = Fixture::with_registrar(8);
    let messages = Arc::new(Mutex::new(Vec::new()));
    let recorded = Arc::clone(&messages);
    fixture.network.set_interceptor(move |network, call| {
        recorded.lock().push(call.request.clone());
        let recorded = Arc::clone(&recorded);
        network.transmit(call).inspect_ok(move |reply| recorded.lock().push(reply.clone())).boxed()
    });
    fixture.block_on(fixture.create_key()).unwrap();
    let first_key = fixture.fetch_key(PASSWORD);
    let code =
        fixture.block_on(fixture.rotate_key(first_key.key_id)).unwrap().recovery_code.unwrap();
    fixture.block_on(fixture.change_to_new_password()).unwrap();
    fixture.block_on(fixture.reset_to(&code, PASSWORD)).unwrap();
    let keys = [first_key, fixture.fetch_key(PASSWORD)];

    let mut values = messages.lock().clone();
    for (name, table) in itertools::iproduct!(fixture.list_nodes(), Table::ALL) {
        values.extend(fixture.get_disk(name).list_rows(table).into_iter().map(|row| row.1));
    }
    let windows: BTreeSet<_> = values.iter().flat_map(|it| it.windows(32)).collect();
    assert!(keys.iter().all(|key| windows.contains(&key.key_id.0[..])));
    for window in windows {
        let key_id = AccountKeyId(compute_digest("splitpass-v8 account-key-id", &[window]).0);
        assert!(keys.iter().all(|key| key.key_id != key_id && key.key.expose_secret() != window));
    }
}
