//! The ticket holders' part at a node that has imported its peers' entries.

use super::*;

fn make_guess(
    fixture: &Fixture,
    operators: &[OperatorIndex],
    add_proof: impl Fn(&mut Guess),
) -> bool {
    let mut guess = fixture.guesser.prepare_guess(USERNAME, "wrong").unwrap();
    add_proof(&mut guess);
    fixture.block_on(guess.request_reserved_evaluations(operators));
    fixture.advance_time(3 * SECOND);
    guess.is_decided()
}

fn rebuild_first_operator(fixture: &Fixture) {
    fixture.wipe(get_name(1));
    fixture.start(get_name(1));
    fixture.block_on(fixture.wait_until_ready());
}

/// Returns how many more guesses with a ticket operator 1 evaluates.
fn count_ticket_evaluations(fixture: &Fixture) -> usize {
    let count_entries = || fixture.get_node(get_name(1)).count_attempts(&fixture.account).unwrap();
    let (ticket, first_count) = (fixture.issue_ticket(Action::Admit), count_entries());
    for _ in 0..4 {
        make_guess(fixture, &ALL[..1], |guess| guess.add_ticket_proof(&ticket));
    }
    count_entries() - first_count
}

#[test]
fn rebuilt_node_admits_a_ticket_after_an_outsiders_guesses() {
    let add_false_proofs: [fn(&Fixture, &mut Guess); 3] = [
        |_, _| {},
        |_, guess| guess.add_device_proof(&SigningKey::from_seed(&[1; 32])),
        |fixture, guess| {
            guess.add_ticket_proof(&fixture.issue_ticket(Action::Admit));
            let Some(OwnerProof::Ticket(proof)) = &mut guess.request.owner_proof else { return };
            proof.registrar_signature.0[0] ^= 1;
        },
    ];
    for add_false_proof in add_false_proofs {
        let fixture = Fixture::new(1);
        for subset in SUBSETS {
            assert!(make_guess(&fixture, &subset, |guess| add_false_proof(&fixture, guess)));
        }
        rebuild_first_operator(&fixture);
        let (client, ticket) =
            (fixture.create_client_for(&ALL[..3]), fixture.issue_ticket(Action::Admit));
        let options = LoginOptions { ticket: Some(&ticket), ..Default::default() };
        fixture.block_on(client.login(USERNAME, PASSWORD, &Default::default(), options)).unwrap();
        fixture.advance_time(SECOND);
        assert_eq!(count_ticket_evaluations(&fixture), 2);
    }
}

#[test]
fn rebuild_counts_guesses_that_only_the_lost_disk_held_in_the_ticket_holders_part() {
    let fixture = Fixture::new(2);
    for _ in 0..6 {
        assert!(make_guess(&fixture, &ALL[..3], |_| {}));
    }
    let ticket = fixture.issue_ticket(Action::Admit);
    for _ in 0..2 {
        let operators = [ALL[0], ALL[3], ALL[4]];
        assert!(make_guess(&fixture, &operators, |guess| guess.add_ticket_proof(&ticket)));
    }
    rebuild_first_operator(&fixture);
    assert_eq!(count_ticket_evaluations(&fixture), 0);
}

#[test]
fn rebuild_counts_guesses_from_before_tickets_were_enabled() {
    let fixture = Fixture::new(3);
    let registrar = fixture.registrar.get_public_key();
    fixture.change_settings(|settings| settings.put_registrar(registrar, &[Action::Register]));
    for _ in 0..8 {
        assert!(make_guess(&fixture, &ALL[..3], |_| {}));
    }
    fixture.change_settings(|settings| settings.put_registrar(registrar, &[Action::Admit]));
    rebuild_first_operator(&fixture);
    assert_eq!(count_ticket_evaluations(&fixture), 0);
}

#[test]
#[should_panic(expected = "a rebuilt node throttles a ticket after a settings update")]
fn known_issue_rebuilt_node_admits_a_ticket_after_an_outsiders_guesses_and_a_settings_update() {
    let count_evaluations = |has_update: bool| {
        let fixture = Fixture::new(4);
        SUBSETS.iter().for_each(|subset| assert!(make_guess(&fixture, subset, |_| {})));
        if has_update {
            fixture.change_settings(|settings| settings.min_password_length += 1);
        }
        rebuild_first_operator(&fixture);
        count_ticket_evaluations(&fixture)
    };
    assert_eq!(count_evaluations(false), 2);
    assert_eq!(
        count_evaluations(true),
        2,
        "a rebuilt node throttles a ticket after a settings update"
    );
}
