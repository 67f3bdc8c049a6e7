//! A thief who keeps writing voids tickets, but not all of them.

use std::cell::{Cell, RefCell};

use std::sync::Arc;

use futures::channel::{mpsc, oneshot};
use futures::future::join;
use futures::{FutureExt, StreamExt};
use splitpass_client_core::{PlatformFuture, TicketSource};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::encoding::decode;
use splitpass_sim::Host;

use super::*;
use crate::support::MemoryStorage;

/// Forwards each request to the test, which has the registrar's key.
struct ChannelSource(mpsc::UnboundedSender<oneshot::Sender<Ticket>>);

impl TicketSource for ChannelSource {
    fn fetch_ticket(&self) -> PlatformFuture<Result<Ticket, String>> {
        let (sender, receiver) = oneshot::channel();
        self.0.unbounded_send(sender).unwrap();
        receiver.map(|result| result.map_err(|error| error.to_string())).boxed()
    }
}

/// Returns how many tickets one call of the owner takes, each of which arrives a second after its
/// issue.
fn count_tickets_against(fixture: &Fixture, action: Action, steal: impl AsyncFn()) -> usize {
    count_delayed_tickets(fixture, &fixture.client, action, SECOND, steal)
}

/// As [`count_tickets_against`], for the owner's `client` and tickets that arrive after `delay`.
fn count_delayed_tickets(
    fixture: &Fixture,
    client: &Client,
    action: Action,
    delay: Duration,
    steal: impl AsyncFn(),
) -> usize {
    let is_done = Cell::new(false);
    let thief = async {
        while !is_done.get() {
            steal().await;
        }
    };
    let (sender, requests) = mpsc::unbounded::<oneshot::Sender<_>>();
    let provider = requests.then(async |reply| {
        let ticket = fixture.issue_ticket(action);
        fixture.sleep(delay).await;
        reply.send(ticket).unwrap();
    });
    let owner = async {
        let source = Arc::new(ChannelSource(sender));
        let ticket = source.fetch_ticket().await.unwrap().with_source(source);
        let options = build_options(Some(&ticket));
        let result = match action {
            Action::Erase => client.erase(USERNAME, options).await,
            _ => client.reset_with_ticket(USERNAME, NEW_PASSWORD, options).await,
        };
        result.unwrap();
        is_done.set(true);
    };
    fixture.block_on(join(join(thief, owner), provider.count())).1
}

#[test]
fn next_ticket_wins_against_a_thief_who_keeps_changing_the_password() {
    for (seed, action) in (0..8).zip([Action::Reset, Action::Erase].into_iter().cycle()) {
        let fixture = Fixture::new(seed);
        let thief = fixture.create_client();
        let ticket_count = count_tickets_against(&fixture, action, async || {
            thief.change_password(USERNAME, PASSWORD, PASSWORD, Default::default()).await.ok();
        });
        assert!((2..=3).contains(&ticket_count), "seed {seed}: {ticket_count} tickets");
    }
}

#[test]
fn next_ticket_wins_against_a_thief_who_keeps_using_recovery_codes() {
    for seed in 0..4 {
        let fixture = Fixture::new(seed);
        let (thief, code) = (fixture.create_client(), RefCell::new(fixture.recovery_code.clone()));
        let ticket_count = count_tickets_against(&fixture, Action::Reset, async || {
            let old_code = code.borrow().clone();
            if let Ok(receipt) =
                thief.reset(USERNAME, &old_code, PASSWORD, Default::default()).await
            {
                code.replace(receipt.recovery_code.unwrap());
            }
        });
        assert!((2..=3).contains(&ticket_count), "seed {seed}: {ticket_count} tickets");
        fixture.log_in(NEW_PASSWORD, None).unwrap();
    }
}

#[test]
fn ticket_wins_against_a_thief_whose_clock_is_fast() {
    for (seed, action) in (0..4).zip([Action::Reset, Action::Erase].into_iter().cycle()) {
        let fixture = Fixture::new(seed);
        let driver = fixture.create_client_driver();
        driver.clock.set_wall_offset(900);
        let thief =
            Client::new(fixture.get_cluster(), driver, Simulation::build_client_config(&ALL));
        let code = RefCell::new(fixture.recovery_code.clone());
        let steal = async || {
            let old_code = code.borrow().clone();
            if let Ok(receipt) =
                thief.reset(USERNAME, &old_code, PASSWORD, Default::default()).await
            {
                code.replace(receipt.recovery_code.unwrap());
            }
        };
        // The first write waits for the leases of the nodes' start.
        fixture.block_on(steal());
        fixture.block_on(steal());
        let ticket_count =
            count_delayed_tickets(&fixture, &fixture.client, action, Duration::ZERO, steal);
        assert!(ticket_count <= 3, "seed {seed}: {ticket_count} tickets");
    }
}

#[test]
fn reset_that_loses_its_version_takes_another_ticket_on_a_throttled_account() {
    let fixture = Fixture::new(5);
    while fixture.log_in("wrong", None).unwrap_err() == ClientError::InvalidCredentials {}
    // The thief's change is authorized first, and commits between the reset's two phases.
    let scheduler = Arc::clone(&fixture.scheduler);
    fixture.network.set_interceptor(move |network, call| {
        let delay = match (call.source == Host::Client).then(|| decode(&call.request).unwrap()) {
            Some(Request::Write(write)) if matches!(write.value, WriteValue::Change(_)) => SECOND,
            Some(Request::Write(_)) => 3 * SECOND / 2,
            _ => Duration::ZERO,
        };
        let network = Arc::clone(network);
        scheduler.sleep(delay).then(move |()| network.transmit(call)).boxed()
    });
    let device_key = Some(fixture.device_key.clone());
    let mut device = DeviceState { device_key, ..Default::default() };
    let options = WriteOptions { device: Some(&mut device), ticket: None };
    let change = fixture.client.change_password(USERNAME, PASSWORD, PASSWORD, options);
    let owner = fixture.create_client().with_storage(Some(Arc::new(MemoryStorage::default())));
    let first_ticket = fixture.issue_ticket(Action::Reset);
    let (sender, requests) = mpsc::unbounded::<oneshot::Sender<_>>();
    let provider = requests.map(|reply| reply.send(fixture.issue_ticket(Action::Reset)).unwrap());
    let reset = async {
        let ticket = first_ticket.with_source(Arc::new(ChannelSource(sender)));
        fixture.sleep(SECOND / 2).await;
        owner.reset_with_ticket(USERNAME, NEW_PASSWORD, build_options(Some(&ticket))).await
    };
    let ((change, reset), _) = fixture.block_on(join(join(change, reset), provider.count()));
    assert_eq!((change.unwrap().version, reset.unwrap().version), (2, 3));
}

#[test]
fn voided_ticket_delays_no_write() {
    let fixture = Fixture::new(2);
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.change_password(None).unwrap();
    assert_eq!(fixture.write(Action::Reset, &ticket), Err(SUPERSEDED));
    let start_time = fixture.get_time();
    fixture.change_password(None).unwrap();
    let duration = fixture.get_time().abs_diff(start_time);
    assert!(duration < LEASE_DURATION + SECOND, "a voided ticket delays the owner's change");
}

#[test]
fn only_a_further_recent_unused_ticket_delays_a_change_and_only_once() {
    let fixture = Fixture::new(1);
    let measure_change = |voided: &Ticket| {
        assert_eq!(fixture.write(Action::Reset, voided), Err(SUPERSEDED));
        let start_time = fixture.get_time();
        fixture.change_password(None).unwrap();
        fixture.get_time().abs_diff(start_time)
    };
    let issue_ticket = || {
        fixture.advance_time(SECOND);
        fixture.issue_ticket(Action::Reset)
    };
    let tickets = [(); 4].map(|()| issue_ticket());
    fixture.change_password(None).unwrap();
    for (index, is_delayed) in [(0, false), (0, false), (1, true), (1, false), (0, false)] {
        let duration = measure_change(&tickets[index]);
        assert!(if is_delayed { duration > 7 * SECOND } else { duration < SECOND }, "{index}");
    }
    fixture.advance_time(300 * SECOND);
    assert!(tickets[2..].iter().all(|ticket| measure_change(ticket) < SECOND));

    let tickets = [(); 2].map(|()| issue_ticket());
    fixture.write(Action::Reset, &tickets[1]).unwrap();
    assert!(tickets.iter().all(|ticket| measure_change(ticket) < SECOND));
}
