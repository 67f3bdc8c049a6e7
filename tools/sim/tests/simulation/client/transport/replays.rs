//! What a node does with duplicated, delayed and replayed packets.

use futures::future::join_all;
use itertools::Itertools as _;
use splitpass_protocol::message::Refusal;

use super::*;

impl Fixture {
    /// Returns the packets of a login with `password`, after its cleanup.
    fn record_login(&self, password: &str) -> Vec<Transmission> {
        let capture = self.capture_packets();
        assert_eq!(self.log_in(password).0.is_ok(), password == PASSWORD);
        self.block_on(self.client.wait_until_idle());
        self.requests.lock().clear();
        capture.list_transmissions()
    }

    /// Sends `transmissions` at once, and returns the replies.
    fn replay(&self, transmissions: &[Transmission]) -> Vec<ReplyBody> {
        let replies = transmissions.iter().map(|it| self.network.transmit_packet(it.clone()));
        let replies = self.block_on(join_all(replies));
        replies.into_iter().map(|reply| reply.unwrap().unwrap().body).collect()
    }

    fn restart_nodes(&self) {
        self.list_nodes().into_iter().for_each(|name| self.restart(name));
        self.block_on(self.wait_until_ready());
    }
}

#[test]
fn duplicate_gets_the_same_reply_and_is_not_served() {
    let fixture = Fixture::new(0);
    // Each packet is also duplicated while it is being served.
    let replies = Arc::new(Mutex::new(Vec::new()));
    let recorded_replies = Arc::clone(&replies);
    let capture = fixture.intercept_packets(move |network, transmission| {
        let replies = Arc::clone(&recorded_replies);
        let copies = [(); 2].map(|()| network.transmit_packet(transmission.clone()));
        Box::pin(async move {
            let [first, second] = join_all(copies).await.try_into().unwrap();
            assert_eq!(first, second);
            replies.lock().push(first.clone().unwrap().unwrap());
            first
        })
    });
    fixture.measure_login(&fixture.client);
    let transmissions = capture.list_transmissions();
    for (transmission, body) in transmissions.iter().zip(fixture.replay(&transmissions)) {
        assert!(replies.lock().contains(&ReplyPacket { id: transmission.packet.get_id(), body }));
    }
    assert_eq!(fixture.requests.lock().len(), 10);
}

#[test]
fn restarted_node_replies_under_a_new_nonce() {
    let fixture = Fixture::new(1);
    let start = &fixture.record_login(PASSWORD)[..1];
    let mut replies = Vec::new();
    for _ in 0..4 {
        replies.extend(fixture.replay(start));
        fixture.restart_nodes();
    }
    let nonces = replies.iter().map(|reply| match reply {
        ReplyBody::Sealed(bytes) => &bytes[..24],
        _ => panic!("{reply:?}"),
    });
    assert_eq!(nonces.unique().count(), 4);
}

#[test]
fn finish_that_is_replayed_to_a_restarted_node_gets_no_signature() {
    let fixture = Fixture::new(2);
    let transmissions = fixture.record_login(PASSWORD);
    fixture.restart_nodes();
    fixture.replay(&transmissions[..5]);
    let results = Arc::new(Mutex::new(Vec::new()));
    let recorded_results = Arc::clone(&results);
    fixture.edit_replies(move |_, reply| recorded_results.lock().push(reply.result.clone()));
    fixture.replay(&transmissions[5..]);
    assert_eq!(*results.lock(), vec![Err(Refusal::UnknownHandshake); 5]);
}

#[test]
fn node_accepts_no_retired_epoch_even_on_a_channel_in_memory() {
    let fixture = Fixture::new(3);
    let transmissions = fixture.record_login(PASSWORD);
    fixture.rotate_keys();
    assert_eq!(fixture.replay(&transmissions), vec![ReplyBody::Hint(Hint::UnknownKey); 10]);
}

#[test]
fn packet_opens_at_no_other_operator_or_node() {
    let config = SimulationConfig { node_counts: [2; 5], ..Default::default() };
    let fixture = Fixture::with_config(4, config);
    let start = fixture.record_login(PASSWORD).remove(0);
    for destination in fixture.list_nodes().into_iter().filter(|it| *it != start.destination) {
        let mut copy = Transmission { destination, ..start.clone() };
        (copy.packet.operator, copy.packet.node) = (destination.operator, destination.id);
        assert_eq!(fixture.replay(&[copy]), [ReplyBody::Hint(Hint::UnknownKey)]);
    }
}

#[test]
fn client_takes_no_reply_for_another_request() {
    let fixture = Fixture::new(5);
    // Each finish by datagram is answered with the reply to its start.
    let capture = fixture.intercept_packets({
        let starts = Mutex::new(Vec::<Transmission>::new());
        move |network, transmission| {
            let id = transmission.packet.get_id();
            let mut starts = starts.lock();
            starts.push(transmission.clone());
            let start = starts.iter().find(|it| it.destination == transmission.destination);
            match transmission.carrier {
                Carrier::Datagram => (network.transmit_packet(start.unwrap().clone()))
                    .map_ok(move |reply| reply.map(|reply| ReplyPacket { id, ..reply }))
                    .boxed(),
                _ => network.transmit_packet(transmission),
            }
        }
    });
    // With this timeout the connections precede the first retry.
    fixture.measure_login(&fixture.configure_client(|config| config.timeout = 2 * SECOND));
    assert!(capture.list_transmissions().iter().all(|it| get_counter(it) < 2));
}

#[test]
fn replays_leave_no_entry_of_a_login_and_one_of_a_wrong_password() {
    for (password, expected) in [(PASSWORD, [0; 5]), ("wrong", [1; 5])] {
        let fixture = Fixture::new(6);
        let mut transmissions = fixture.record_login(password);
        for operator in 1..=5 {
            // A confirmation reaches the disk within a second.
            fixture.advance_time(2 * SECOND);
            fixture.restart(get_name(operator));
            fixture.block_on(fixture.wait_until_ready());
            transmissions.reverse();
            fixture.replay(&transmissions);
        }
        fixture.advance_time(60 * SECOND);
        fixture.replay(&transmissions);
        assert_eq!(fixture.list_attempt_counts(), expected);
    }
}

#[test]
fn claim_that_arrives_after_a_change_of_password_leaves_no_entry() {
    let fixture = Fixture::new(7);
    // With three entries, a start gets a reservation.
    (0..3).for_each(|_| drop(fixture.log_in("wrong")));
    let capture = fixture.intercept_packets(|network, transmission| {
        match transmission.destination == get_name(5) && get_counter(&transmission) > 0 {
            true => drop_packet(),
            false => network.transmit_packet(transmission),
        }
    });
    fixture.requests.lock().clear();
    fixture.measure_login(&fixture.client);
    assert!(fixture.list_starts().iter().any(|start| start.claim_reservation));
    let mut claims = capture.list_transmissions();
    claims.retain(|it| it.destination == get_name(5) && get_counter(it) == 1);

    fixture.capture_packets();
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    fixture.advance_time(SECOND);
    let expected = fixture.list_attempt_counts();
    fixture.replay(&claims[..1]);
    fixture.advance_time(60 * SECOND);
    assert_eq!(fixture.list_attempt_counts(), expected);
}

#[test]
fn start_that_is_withheld_until_after_a_write_leaves_no_entry() {
    for is_refresh in [false, true] {
        let fixture = Fixture::new(8);
        if is_refresh {
            fixture.rotate_keys();
            fixture.block_on(fixture.client.update_cluster()).unwrap();
        }
        let capture = fixture.intercept_packets(|network, transmission| {
            match transmission.destination.operator.get() > 3 {
                true => drop_packet(),
                false => network.transmit_packet(transmission),
            }
        });
        fixture.measure_login(&fixture.client);
        let starts = capture.list_transmissions()[3..5].to_vec();
        if !is_refresh {
            let change = fixture.client.change_password(
                USERNAME,
                PASSWORD,
                NEW_PASSWORD,
                Default::default(),
            );
            fixture.block_on(change).unwrap();
        }
        fixture.advance_time(SECOND);
        fixture.requests.lock().clear();
        fixture.replay(&starts);
        assert_eq!(fixture.list_starts().len(), 2);
        fixture.advance_time(60 * SECOND);
        assert_eq!(fixture.list_attempt_counts(), [0; 5], "is_refresh: {is_refresh}");
    }
}

#[test]
fn session_checks_share_channels_and_accept_no_earlier_reply() {
    let fixture = Fixture::new(8);
    let token = fixture.log_in(PASSWORD).0.unwrap().certified;
    let check_session = || {
        let result = fixture.block_on(fixture.client.check_session(&token));
        fixture.advance_time(SECOND);
        result
    };
    let capture = fixture.capture_packets();
    assert_eq!(check_session(), Ok(true));
    assert_eq!(check_session(), Ok(true));
    fixture.advance_time(60 * SECOND);
    assert_eq!(check_session(), Ok(true));
    let counters: Vec<_> = capture.list_transmissions().iter().map(get_counter).collect();
    assert_eq!(counters, [[0; 5], [1; 5], [0; 5]].concat());

    // The network answers with the last check's replies, under their own ids or the new ones.
    let requests = capture.list_transmissions().split_off(10);
    let bodies = fixture.replay(&requests);
    let change =
        fixture.client.change_password(USERNAME, PASSWORD, NEW_PASSWORD, Default::default());
    fixture.block_on(change).unwrap();
    for has_new_id in [false, true] {
        let (requests, bodies) = (requests.clone(), bodies.clone());
        fixture.intercept_packets(move |_, transmission| {
            let index = requests.iter().position(|it| it.destination == transmission.destination);
            let index = index.unwrap();
            let id = if has_new_id { &transmission } else { &requests[index] }.packet.get_id();
            let reply = ReplyPacket { id, body: bodies[index].clone() };
            Box::pin(async { Ok(Some(reply)) })
        });
        assert!(matches!(check_session(), Err(ClientError::Unavailable { .. })));
    }
    fixture.capture_packets();
    assert_eq!(check_session(), Ok(false));
}
