//! The load model: one node per operator, on modelled processors, socket buffers and disks.
//!
//! Work takes virtual time from [`Costs`], and no cryptography runs, so that a million logins take
//! seconds. `docs/internals/benchmarks.md` has the commands.

mod client;
mod costs;
mod events;
mod host;
mod node;
mod report;
mod scenario;

use std::time::Duration;

use rand::RngExt as _;
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};

use self::client::Clients;
pub use self::costs::Costs;
use self::events::{Event, World};
use self::host::Host;
use self::node::Node;
pub use self::report::{Interval, Report};
pub use self::scenario::{Fault, Load, LoginKind, Rules, Scenario};

/// Runs `scenario` until its last login has ended. Equal arguments give equal reports.
pub fn run_load(scenario: &Scenario, seed: u64) -> Report {
    let world = &mut World::new(scenario, seed);
    let mut nodes: [Node; OPERATOR_COUNT] = std::array::from_fn(|operator| {
        Node::new(operator, Host::new(scenario, operator, seed), scenario)
    });
    let mut clients = Clients::default();
    for (index, load) in scenario.loads.iter().enumerate() {
        world.schedule(load.period.start, Event::Arrival(index));
    }
    while let Some(event) = world.pop_event() {
        match event {
            Event::Arrival(index) => {
                let load = &scenario.loads[index];
                let gap = -(1.0 - world.rng.random::<f64>()).ln() / load.rate;
                let next_time = world.now + Duration::from_secs_f64(gap);
                if next_time < load.period.end {
                    world.schedule(next_time, Event::Arrival(index));
                }
                let (kind, round_trips) =
                    (load.draw_kind(&mut world.rng), world.draw_round_trips());
                if kind.is_correct() {
                    let floor = compute_floor(world, &nodes, round_trips);
                    world.report.record_floor(world.now, floor);
                }
                clients.begin_login(world, kind, round_trips);
            }
            Event::Request(packet) => nodes[packet.get_operator()].receive_packet(world, packet),
            Event::Node(operator, event) => nodes[operator].handle_event(world, event),
            Event::Reply(packet, reply) => clients.handle_reply(world, packet, reply),
            Event::ClientTimer(login) => clients.handle_timer(world, login),
        }
    }
    std::mem::take(&mut world.report)
}

/// Returns the latency of a login that begins now, if no packet were lost and a node that runs
/// answered at once, however slow it is. No implementation of two rounds can do better.
fn compute_floor(
    world: &mut World,
    nodes: &[Node; OPERATOR_COUNT],
    round_trips: [Duration; OPERATOR_COUNT],
) -> Duration {
    let (mut reply_times, mut quorum_time) = ([world.now; OPERATOR_COUNT], world.now);
    for _round in 0..2 {
        for (operator, time) in reply_times.iter_mut().enumerate() {
            let arrival_time = quorum_time.max(*time) + world.draw_delay(round_trips[operator]);
            *time = nodes[operator].host.skip_stall(arrival_time)
                + world.draw_delay(round_trips[operator]);
        }
        quorum_time = *reply_times.clone().select_nth_unstable(THRESHOLD - 1).1;
    }
    quorum_time - world.now
}
