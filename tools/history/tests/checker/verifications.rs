//! The application's verdict is part of a login.

use splitpass_history::OutageKind::Unreachable;
use splitpass_history::Outcome::{Abandoned, Invalid, Rejected, Unavailable};
use splitpass_history::Promise::{Availability, Revocation, Validity};
use splitpass_history::{Action, Outage};

use crate::{
    CHANGE, OLD_LOGIN, add_outages, assert_broken, build_history, get_operator,
    list_broken_promises, succeed,
};

const VERIFY: Action = Action::Verify { generation: 1 };

#[test]
fn verification_that_begins_after_the_acknowledgement_refuses_the_old_password() {
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (VERIFY, succeed(1), 2, 5)], &[]);
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (VERIFY, Rejected, 4, 5)], &[]);
    assert_broken(&[(CHANGE, Abandoned, 1, 3), (VERIFY, succeed(1), 4, 5)], &[]);
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (VERIFY, succeed(1), 4, 5)], &[Revocation]);
}

#[test]
fn only_a_later_write_explains_a_rejection() {
    assert_broken(&[(CHANGE, Abandoned, 1, 3), (VERIFY, Rejected, 4, 5)], &[]);
    assert_broken(&[(CHANGE, succeed(2), 6, 7), (VERIFY, Rejected, 4, 5)], &[Validity]);
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (VERIFY, Invalid, 4, 5)], &[Validity]);
    let verify_new = Action::Verify { generation: 2 };
    assert_broken(&[(CHANGE, succeed(2), 1, 3), (verify_new, Rejected, 4, 5)], &[Validity]);
}

#[test]
fn abandoned_write_explains_no_rejection_of_a_password_that_outlasted_it() {
    let abandoned = (CHANGE, Abandoned, 1, 3);
    assert_broken(
        &[abandoned, (VERIFY, Rejected, 4, 5), (OLD_LOGIN, succeed(1), 30, 31)],
        &[Validity],
    );
    assert_broken(
        &[abandoned, (VERIFY, Rejected, 4, 5), (OLD_LOGIN, succeed(1), 6, 7)],
        &[Validity],
    );
    let (change, verify) =
        (Action::Change { password: 0, new_password: 2 }, Action::Verify { generation: 2 });
    assert_broken(&[abandoned, (change, succeed(2), 4, 5), (verify, Rejected, 6, 7)], &[Validity]);
}

#[test]
fn three_operators_suffice_for_a_verdict() {
    for (unreachable, expected) in [(&[4, 5][..], vec![Availability]), (&[3, 4, 5], vec![])] {
        let mut history = build_history(&[(VERIFY, Unavailable, 4, 14)]);
        add_outages(&mut history, unreachable, Unreachable, 1, 20);
        assert_eq!(list_broken_promises(history), expected);
    }
}

#[test]
fn malicious_operator_permits_a_revoked_session_only_beside_two_stale_operators() {
    for (stale, start_s, expected) in
        [(&[][..], 4, vec![Revocation]), (&[5], 9, vec![Revocation]), (&[4, 5], 9, vec![])]
    {
        let mut history =
            build_history(&[(CHANGE, succeed(2), 1, 3), (VERIFY, succeed(1), start_s, 10)]);
        history.parameters.malicious_count = 1;
        history.outages.push(Outage::build_permanent(get_operator(1)));
        add_outages(&mut history, stale, Unreachable, 0, 20);
        assert_eq!(list_broken_promises(history), expected, "{stale:?}, {start_s}");
    }
}
