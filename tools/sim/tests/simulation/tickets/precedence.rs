//! A thief who keeps writing voids tickets, but not all of them.

use std::cell::{Cell, RefCell};

use std::sync::Arc;

use futures::channel::{mpsc, oneshot};
use futures::future::join;
use futures::{FutureExt, StreamExt};
use splitpass_client_core::{PlatformFuture, TicketSource};

use super::*;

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
    let is_done = Cell::new(false);
    let thief = async {
        while !is_done.get() {
            steal().await;
        }
    };
    let (sender, requests) = mpsc::unbounded::<oneshot::Sender<_>>();
    let provider = requests.then(async |reply| {
        let ticket = fixture.issue_ticket(action);
        fixture.sleep(SECOND).await;
        reply.send(ticket).unwrap();
    });
    let owner = async {
        let source = Arc::new(ChannelSource(sender));
        let ticket = source.fetch_ticket().await.unwrap().with_source(source);
        let options = build_options(Some(&ticket));
        let result = match action {
            Action::Erase => fixture.client.erase(USERNAME, options).await,
            _ => fixture.client.reset_with_ticket(USERNAME, NEW_PASSWORD, options).await,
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
fn only_a_recent_unused_ticket_delays_a_change() {
    let measure_change = |fixture: &Fixture, voided: &Ticket| {
        assert_eq!(fixture.write(Action::Reset, voided), Err(SUPERSEDED));
        let start_time = fixture.get_time();
        fixture.change_password(None).unwrap();
        fixture.get_time().abs_diff(start_time)
    };
    let fixture = Fixture::new(1);
    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.change_password(None).unwrap();
    assert!(measure_change(&fixture, &ticket) > 7 * SECOND);
    fixture.advance_time(300 * SECOND);
    assert!(measure_change(&fixture, &ticket) < SECOND);

    let ticket = fixture.issue_ticket(Action::Reset);
    fixture.write(Action::Reset, &ticket).unwrap();
    assert!(measure_change(&fixture, &ticket) < SECOND);
}
