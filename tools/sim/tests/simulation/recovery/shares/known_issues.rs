//! Expected failure: breaches at different times add up for a dormant account.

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
