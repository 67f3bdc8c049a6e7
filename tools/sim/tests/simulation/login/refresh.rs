//! A node limits refreshes itself: a client attempts every one if a single operator asks it to.

use futures::future::{join_all, try_join_all};
use splitpass_client_core::ClientConfig;
use splitpass_crypto::Digest;
use splitpass_protocol::account::{WriteIntent, WriteKind};
use splitpass_protocol::message::Purpose;
use splitpass_sim::Simulation;

use super::{ALL, Fixture, PASSWORD, SECOND};

#[test]
fn node_serves_a_limited_share_of_refreshes_at_a_high_login_rate() {
    const LOGIN_RATE: u32 = 1000;
    const START_COUNT: usize = 200;
    let fixture = Fixture::new(1);
    let usernames: Vec<_> = (0..100).map(|index| format!("user{index}")).collect();
    let registrations =
        usernames.iter().map(|it| fixture.client.register(it, PASSWORD, Default::default()));
    fixture.block_on(try_join_all(registrations)).expect("sign-up is open");
    fixture.simulation.rotate_keys();
    let count_limited_starts = || {
        let is_limited = async || {
            let mut guess = fixture.prepare_guess(PASSWORD);
            let intent = WriteIntent { kind: WriteKind::Refresh, value_digest: Digest([1; 32]) };
            guess.request.purpose = Purpose::Write(intent);
            let results = guess.request_evaluations(&ALL[..1]).await;
            results[0].as_ref().is_err_and(|error| error.to_string().contains("refresh rate"))
        };
        let results = fixture.block_on(join_all((0..START_COUNT).map(|_| is_limited())));
        results.into_iter().filter(|is_limited| *is_limited).count()
    };
    assert_eq!(count_limited_starts(), 0);

    let config = ClientConfig { refresh_at_login: false, ..Simulation::build_client_config(&ALL) };
    let client = fixture.simulation.create_client().with_config(config);
    let log_in = async |index: u32| {
        fixture.simulation.sleep(index * SECOND / LOGIN_RATE).await;
        let username = &usernames[index as usize % usernames.len()];
        client.login(username, PASSWORD, &Default::default(), Default::default()).await
    };
    fixture
        .block_on(try_join_all((0..2 * LOGIN_RATE).map(log_in)))
        .expect("the password is correct");
    // The node asks for one refresh in ten, and serves one in five.
    let limited_count = count_limited_starts();
    assert!((140..180).contains(&limited_count), "{limited_count} of {START_COUNT}");
}

/// The login inside a refresh has an outdated credential too, and must not count as a demand for one.
#[test]
fn every_login_refreshes_below_the_minimum_rate() {
    const LOGIN_RATE: u32 = 80;
    let fixture = Fixture::new(2);
    let usernames: Vec<_> = (0..2 * LOGIN_RATE).map(|index| format!("user{index}")).collect();
    let registrations =
        usernames.iter().map(|it| fixture.client.register(it, PASSWORD, Default::default()));
    fixture.block_on(try_join_all(registrations)).expect("sign-up is open");
    fixture.simulation.rotate_keys();
    let client = fixture.simulation.create_client();
    let count_adopted = || {
        fixture.sleep(5 * SECOND);
        fixture.simulation.get_node(ALL[0].into()).get_repair_statistics().adopted_count
    };
    let initial_count = count_adopted();
    let log_in = async |(index, username): (u32, &String)| {
        fixture.simulation.sleep(index * SECOND / LOGIN_RATE).await;
        client.login(username, PASSWORD, &Default::default(), Default::default()).await
    };
    let logins = (0..).zip(&usernames).map(log_in);
    fixture.block_on(try_join_all(logins)).expect("the password is correct");
    assert_eq!(count_adopted() - initial_count, usernames.len() as u64);
}
