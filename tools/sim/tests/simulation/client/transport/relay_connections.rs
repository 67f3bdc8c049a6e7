//! An operation through a relay needs one HTTP/1.1 connection, also when `cluster.json` has changed.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use itertools::iproduct;
use splitpass_client_core::{Carriers, PlatformFuture};
use splitpass_protocol::transport::RelayRequest;

use super::downloads::activate_keys;
use super::update_waits::publish_update;
use super::*;
use crate::client::login::outages::OUTAGE_DURATION;

/// Between the client and the relay.
const RELAY_ROUND_TRIP: Duration = Duration::from_millis(20);

/// Counts the connections that each operation's own pool would open.
#[derive(Clone)]
struct ConnectionCounter {
    platform: Arc<dyn Platform>,
    stretch_duration: Duration,
    /// Is added to a request that awaits no reply.
    notification_delay: Duration,
    connection_count: Arc<AtomicUsize>,
}

struct PooledCarriers {
    inner: Arc<dyn Carriers>,
    counter: ConnectionCounter,
    idle_count: Arc<AtomicUsize>,
}

impl PlatformHooks for ConnectionCounter {
    fn stretch(
        &self,
        inner: &Arc<dyn Platform>,
        oprf_output: splitpass_crypto::OprfOutput,
        profile: splitpass_crypto::Argon2Profile,
    ) -> StretchFuture {
        SlowStretch(self.stretch_duration).stretch(inner, oprf_output, profile)
    }

    fn wrap_carriers(&self, inner: Box<dyn Carriers>) -> Box<dyn Carriers> {
        let (inner, counter, idle_count) = (inner.into(), self.clone(), Arc::default());
        Box::new(PooledCarriers { inner, counter, idle_count })
    }
}

impl Carriers for PooledCarriers {
    fn has_datagrams(&self) -> bool {
        false
    }

    fn send_datagram(&self, _: &str, _: &[u8]) {
        unreachable!("has_datagrams is false");
    }

    fn receive_datagram(&self) -> PlatformFuture<Vec<u8>> {
        unreachable!("has_datagrams is false");
    }

    /// A request that is dropped closes its connection.
    fn post(&self, url: &str, body: Vec<u8>) -> PlatformFuture<Result<Vec<u8>, CarrierError>> {
        let is_new =
            self.idle_count.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_err();
        if is_new {
            self.counter.connection_count.fetch_add(1, Relaxed);
        }
        let (inner, idle_count) = (Arc::clone(&self.inner), Arc::clone(&self.idle_count));
        let is_notification = RelayRequest::decode(&body).unwrap().reply_count == 0;
        let delay = RELAY_ROUND_TRIP + self.counter.notification_delay * u32::from(is_notification);
        let (delay, url) = (self.counter.platform.sleep(delay), url.to_owned());
        Box::pin(async move {
            delay.await;
            let response = inner.post(&url, body).await;
            idle_count.fetch_add(1, Relaxed);
            response
        })
    }
}

/// A wrong password asks for the outage while another request waits for the paused operator.
#[test]
fn login_and_its_refresh_open_one_connection_after_any_change_and_a_wrong_password_two() {
    let changes: [fn(&Fixture); 3] = [|_| {}, publish_update, activate_keys];
    let mut excesses = Vec::new();
    for ((index, change), password, (stretch_ms, delay_ms)) in iproduct!(
        changes.into_iter().enumerate(),
        [PASSWORD, "wrong"],
        [(0, 0), (300, 0), (0, 170)]
    ) {
        let fixture = Fixture::new(0);
        let (relay, transport) =
            (Some(fixture.network.add_relay(RelayBehavior::Honest)), Some(Carrier::Relay));
        let inner: Arc<dyn Platform> = fixture.create_client_driver_with(Udp::Absent);
        let hooks = ConnectionCounter {
            platform: Arc::clone(&inner),
            stretch_duration: stretch_ms * MILLISECOND,
            notification_delay: delay_ms * MILLISECOND,
            connection_count: Arc::default(),
        };
        let connection_count = Arc::clone(&hooks.connection_count);
        let config = ClientConfig {
            relay,
            transport,
            ..Simulation::build_client_config(&OperatorIndex::ALL)
        };
        let client =
            Client::new(fixture.get_cluster(), Arc::new(HookedPlatform { inner, hooks }), config);
        change(&fixture);
        fixture.pause(get_name(1));
        fixture.advance_time(OUTAGE_DURATION);
        fixture.set_round_trips([10, 20, 35, 50, 100]);
        let result = fixture.log_in_with(&client, password, None).0;
        assert_eq!(result.err(), (password != PASSWORD).then_some(ClientError::InvalidCredentials));
        fixture.block_on(client.wait_until_idle());
        let count = connection_count.load(Relaxed);
        excesses.extend(
            (count > 1 + usize::from(password != PASSWORD))
                .then_some((index, password, stretch_ms, delay_ms, count)),
        );
    }
    assert_eq!(excesses, []);
}
