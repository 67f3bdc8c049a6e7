//! Expected failures: breaches at different times add up, and refusals show which names exist.

use super::*;

/// Returns the OPRF key to which the shares of operators 1, 2 and 3 interpolate.
fn interpolate_key(shares: [ShareBytes; 3]) -> Scalar {
    let [first, second, third] = shares.map(|it| {
        Scalar::from_bytes_mod_order(*it.first_chunk().expect("a share has two scalars"))
    });
    Scalar::from(3_u8) * (first - second) + third
}

#[test]
#[should_panic(expected = "shares from before and after the replacements give the OPRF key")]
fn shares_of_two_former_operators_do_not_combine_with_a_later_breach() {
    let fixture = Fixture::new(0, 1);
    let account = fixture.records[0].account;
    let dealt_shares = [0, 1, 2].map(|offset| fixture.dealt_shares[offset][&account]);
    (1..=2).for_each(|operator| fixture.replace_and_wait(operator));
    fixture.rotate_and_erase_keys();
    fixture.advance_time(10 * MINUTE);
    let current_shares = [1, 2, 3].map(|operator| fixture.read_shares(operator)[&account]);
    let key = interpolate_key(dealt_shares);
    assert_eq!(interpolate_key(current_shares), key);
    assert!(
        interpolate_key([dealt_shares[0], dealt_shares[1], current_shares[2]]) != key,
        "shares from before and after the replacements give the OPRF key"
    );
}

/// Only partition 0 lacks its shares, as near the end of a recovery or after a takeover.
#[test]
#[should_panic(expected = "another partition's missing shares cause refusals of unknown accounts")]
fn unknown_accounts_are_evaluated_beside_a_served_partition_without_shares() {
    let fixture = Fixture::new(0, 0);
    let is_in_first_partition =
        |name: &String| fixture.deal(name).account.get_partition(4) == Partition(0);
    let split_names = |prefix: &str| -> (Vec<_>, Vec<_>) {
        (0..60).map(|index| format!("{prefix}-{index}")).partition(is_in_first_partition)
    };
    let register_accounts = |names: &[String]| {
        let certify = |it: Registration| fixture.certify(&Record::new(it.account), Some(&it.value));
        let mut records: Vec<_> = names.iter().map(|it| certify(fixture.deal(it))).collect();
        records.sort_by_key(|record| record.account);
        fixture.offer_records(&records);
    };
    let guesser = Guesser::new(fixture.get_cluster(), fixture.create_client_driver());
    let count_refusals = |names: &[String]| {
        let is_refused = |name: &&String| {
            let mut guess = guesser.prepare_guess(name, "wrong").expect("the input is valid");
            fixture.block_on(send_guess(&mut guess, 5)).is_err()
        };
        names.iter().filter(is_refused).count()
    };
    let (real_names, unknown_names) = (split_names("user"), split_names("nobody"));
    register_accounts(&real_names.0);
    block_recoveries(&fixture);
    fixture.replace_and_wait(5);
    register_accounts(&real_names.1);
    assert_eq!(count_refusals(&real_names.0), real_names.0.len());
    assert_eq!(count_refusals(&real_names.1), 0);
    assert_eq!(
        count_refusals(&unknown_names.1),
        0,
        "another partition's missing shares cause refusals of unknown accounts"
    );
}
