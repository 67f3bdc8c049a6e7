//! A proof of a password counts only for the account and the credential that it was made for.

use splitpass_client_core::build_registration;
use splitpass_crypto::Signature;
use splitpass_node::records::Record;
use splitpass_node::{PeerRequest, repair};
use splitpass_protocol::AccountId;
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::encoding::encode;
use splitpass_protocol::message::{Refusal, Request};
use splitpass_protocol::statement::{Certified, Statement};
use splitpass_sim::guesser::{SUBSETS, Verdict};

use super::{ALL, Fixture, PASSWORD, SECOND, USERNAME};

#[test]
fn unsigned_confirmation_of_own_attempt_does_not_reveal_another_account() {
    let fixture = Fixture::new(1);
    fixture
        .block_on(fixture.client.register("mallory", PASSWORD, Default::default()))
        .expect("free");
    let request = Default::default();
    let login = fixture.client.login("mallory", PASSWORD, &request, Default::default());
    let Certified { statement, mut signatures } =
        fixture.block_on(login).expect("the password is correct").certified;
    fixture.sleep(SECOND);
    signatures.iter_mut().for_each(|it| it.signature = Signature([0; 64]));
    let results = [USERNAME, "unknown"].map(|username| {
        let mut claims = statement.clone();
        (claims.account, claims.version) = (AccountId::derive(&claims.cluster_id, username), 0);
        let certified = Certified { statement: Statement::Session(claims), signatures };
        fixture.send(ALL[0], &Request::Confirm(certified))
    });
    assert_eq!(results[0], results[1]);
}

/// One malicious operator can certify two registrations of one username, each with two others.
#[test]
fn handshake_does_not_finish_after_another_state_replaced_its_version() {
    let fixture = Fixture::new(2);
    let (simulation, cluster) = (&fixture.simulation, fixture.simulation.get_cluster());
    let mut states = [("first password", SUBSETS[0]), ("second password", SUBSETS[1])].map(
        |(password, signers)| {
            let registration = (simulation.scheduler)
                .sample(|rng| build_registration(&cluster, "bob", password, rng))
                .expect("the inputs are valid");
            let WriteValue::Register { credential, recovery_key } = registration.value else {
                panic!("the value is not a registration");
            };
            let account = registration.account;
            let record = Record::certify_registration(account, credential, recovery_key, |vote| {
                signers.map(|operator| simulation.get_keys(operator).sign(&cluster, vote))
            });
            (password, record.expect("the username is free"))
        },
    );
    states.sort_by_key(|(_, record)| record.compute_version().digest);
    let [(losing_password, losing_record), (_, winning_record)] = states;
    let offer_record = |record| {
        let offer = encode(&PeerRequest::Repair(repair::PeerRequest::Offer(vec![record])));
        for operator in ALL {
            let node = simulation.get_node(operator.into());
            fixture.block_on(node.handle_peer_request(ALL[0], &offer));
        }
    };

    offer_record(losing_record);
    let mut guess = fixture.guesser.prepare_guess("bob", losing_password).expect("valid");
    fixture.block_on(guess.request_evaluations(&SUBSETS[0]));
    assert_eq!(fixture.block_on(guess.test_password()), Verdict::Correct);
    offer_record(winning_record);
    for operator in SUBSETS[0] {
        assert_eq!(fixture.finish(&guess, operator).err(), Some(Refusal::UnknownHandshake));
    }
}
