//! One operator cannot shorten the token that the others sign.

use super::*;

#[test]
fn liar_that_signs_an_expired_token_does_not_shorten_the_result() {
    // The distant operators evaluate before the first retry, and after it.
    for delay in [3 * ROUND_TRIP, 20 * ROUND_TRIP] {
        let fixture = Fixture::new(1);
        let scheduler = Arc::clone(&fixture.scheduler);
        let expiry = Some(fixture.get_node(get_name(1)).get_time());
        fixture.network.set_interceptor(move |network, mut call| {
            let (operator, is_client) =
                (call.destination.operator.get(), call.source == Host::Client);
            if let Ok(Request::Finish(mut finish)) = decode(&call.request)
                && is_client
                && operator == 1
            {
                finish.expiry = expiry;
                call.request = encode(&Request::Finish(finish));
            }
            let (network, sleep) =
                (Arc::clone(network), scheduler.sleep(delay_if(is_client && operator > 3, delay)));
            sleep.then(move |()| network.transmit(call)).boxed()
        });
        let claims = fixture.log_in(PASSWORD).0.unwrap().certified.statement;
        assert_eq!(claims.expires_at - claims.issued_at, 300, "{delay:?}");
    }
}
