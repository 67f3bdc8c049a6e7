//! The load model: the five nodes of a range of accounts, on modelled processors, networks and disks.
//!
//! The nodes run the production [admission](splitpass_node::admission), and the clients the production
//! [delivery](splitpass_client_core::delivery). Cryptography is replaced by its [cost](Costs), and the
//! login and the relay by their timing. `docs/internals/benchmarks.md` has the commands.

mod client;
mod costs;
mod events;
mod host;
mod measured;
mod network;
mod node;
mod relay;
mod report;
mod scenario;

use std::time::Duration;

use rand::RngExt as _;
use splitpass_protocol::{OPERATOR_COUNT, THRESHOLD};

use self::client::Clients;
pub use self::costs::{BatchCost, Costs};
use self::events::{Event, World};
use self::host::Host;
pub use self::measured::BusyCluster;
pub use self::network::NetworkCosts;
use self::node::Node;
pub use self::report::{Interval, Report};
pub use self::scenario::{Fault, Load, LoginKind, PEAK_MIX, Scenario};

/// Runs `scenario` until its last login has ended. Equal arguments give equal reports.
pub fn run_load(scenario: &Scenario, seed: u64) -> Report {
    let world = &mut World::new(scenario, seed);
    let mut nodes: [Node; OPERATOR_COUNT] = std::array::from_fn(|operator| {
        Node::new(world, operator, Host::new(scenario, operator, seed))
    });
    let (mut clients, capacity) = (Clients::default(), scenario.compute_capacity());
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
                    record_floors(world, &nodes, round_trips, load.rate / capacity);
                }
                clients.begin_login(world, kind, load.carrier, round_trips);
            }
            Event::Request(packet) => nodes[packet.get_operator()].receive_packet(world, packet),
            Event::Node(operator, event) => nodes[operator].handle_event(world, &clients, event),
            Event::Reply(packet, reply) => clients.handle_reply(world, packet, reply),
            Event::ClientTimer(login) => clients.handle_timer(world, login),
        }
    }
    std::mem::take(&mut world.report)
}

/// Records [`Interval::floors`] and [`Interval::capacity_floors`] for a login that begins now.
fn record_floors(
    world: &mut World,
    nodes: &[Node; OPERATOR_COUNT],
    round_trips: [Duration; OPERATOR_COUNT],
    utilization: f64,
) {
    let (now, mut resume_times) = (world.now, [Duration::ZERO; OPERATOR_COUNT]);
    let floor = compute_floor(world, nodes, round_trips, resume_times);
    for fault in
        world.scenario.faults.iter().filter(|it| it.speed > 0.0 && it.period.contains(&now))
    {
        if world.rng.random::<f64>() > fault.speed / utilization {
            resume_times[fault.operator] = fault.period.end;
        }
    }
    let capacity_floor = match resume_times.iter().all(Duration::is_zero) {
        true => floor,
        false => compute_floor(world, nodes, round_trips, resume_times),
    };
    let second = world.report.get_second(now);
    second.floors.push(floor.as_micros() as u32);
    second.capacity_floors.push(capacity_floor.as_micros() as u32);
}

/// Returns the latency of two rounds if no packet is lost, and each node answers at once while it
/// runs, from its element of `resume_times` on.
fn compute_floor(
    world: &mut World,
    nodes: &[Node; OPERATOR_COUNT],
    round_trips: [Duration; OPERATOR_COUNT],
    resume_times: [Duration; OPERATOR_COUNT],
) -> Duration {
    let (mut reply_times, mut quorum_time) = ([world.now; OPERATOR_COUNT], world.now);
    for _round in 0..2 {
        for (operator, time) in reply_times.iter_mut().enumerate() {
            let arrival_time = quorum_time.max(*time) + world.draw_delay(round_trips[operator]);
            *time = nodes[operator].host.skip_stall(arrival_time.max(resume_times[operator]))
                + world.draw_delay(round_trips[operator]);
        }
        quorum_time = *reply_times.clone().select_nth_unstable(THRESHOLD - 1).1;
    }
    quorum_time - world.now
}
