//! Operators that shed a login do not keep three others from completing it.

use splitpass_protocol::message::Refusal;

use super::*;

#[test]
fn shedding_operator_does_not_discard_the_answers_of_a_slow_third() {
    for delay in [SECOND / 2, 3 * SECOND / 2] {
        let fixture = Fixture::new(1);
        fixture.crash(get_name(2));
        fixture.intercept(
            move |operator, _| delay_if(operator == 5, delay),
            |operator, reply| {
                if operator == 1 {
                    reply.result = Err(Refusal::Overloaded);
                }
            },
        );
        let session = fixture.log_in(PASSWORD).0.unwrap_or_else(|it| panic!("{delay:?}: {it}"));
        assert_eq!(session.get_operators().map(u8::from), [3, 4, 5]);
    }
}
