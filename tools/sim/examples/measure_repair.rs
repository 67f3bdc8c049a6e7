//! Measures the processor time of adopting records and of writes, and the traffic of repair.
//!
//! `cargo run --release -p splitpass-sim --example measure_repair -- [ACCOUNTS [WRITES]]` preloads
//! `ACCOUNTS` accounts and runs four phases of `WRITES` writes, a quarter of the accounts at most.
//! All nodes run on one thread with in-memory disks, so the times exclude TLS and storage.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt as _;
use parking_lot::Mutex;
use splitpass_client_core::build_registration;
use splitpass_node::PeerRequest;
use splitpass_node::records::Record;
use splitpass_node::repair::{self, MAX_RECORDS_PER_MESSAGE};
use splitpass_protocol::account::WriteValue;
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{MAX_AUTHORIZATION_LIFETIME, Request, WriteRequest};
use splitpass_protocol::statement::{Authorization, Certified, OperatorSignature, Signable};
use splitpass_protocol::{Epochs, OperatorIndex, THRESHOLD};
use splitpass_sim::{Call, Host, NetworkConditions, NodeName, ProcessId, Simulation};

const WRITE_INTERVAL: Duration = Duration::from_millis(2);
const ONE_WAY_DELAY: Duration = Duration::from_millis(25);

/// The number and the bytes of the repair requests and their responses, by variant.
type Traffic = Arc<Mutex<BTreeMap<&'static str, (usize, usize)>>>;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse::<usize>());
    let account_count = arguments.next().unwrap_or(Ok(10_000))?.max(1);
    let phase_length = arguments.next().unwrap_or(Ok(2500))?.min(account_count / 4);
    let simulation = Simulation::new(0);
    let records: Result<Vec<_>, _> =
        (0..account_count).map(|it| build_record(&simulation, it)).collect();
    let records = records?;
    measure_preload(&simulation, records.clone());

    let traffic = record_traffic(&simulation);
    simulation.network.set_conditions(NetworkConditions {
        minimum_delay: ONE_WAY_DELAY,
        maximum_delay: ONE_WAY_DELAY + Duration::from_millis(2),
        ..NetworkConditions::default()
    });
    let paused = NodeName::new(5, 1);
    if phase_length == 0 {
        return Ok(());
    }
    let phases: Vec<_> = records.chunks(phase_length).collect();
    measure_writes(&simulation, "steady", phases[0], &traffic);
    simulation.pause(paused);
    measure_writes(&simulation, "one operator paused", phases[1], &traffic);
    simulation.resume(paused);
    measure_writes(&simulation, "resumed", phases[2], &traffic);
    measure_writes(&simulation, "after resuming", phases[3], &traffic);
    Ok(())
}

fn sign(simulation: &Simulation, statement: &impl Signable) -> [OperatorSignature; THRESHOLD] {
    let cluster = simulation.get_cluster();
    std::array::from_fn(|offset| {
        simulation.get_keys(OperatorIndex::ALL[offset]).sign(&cluster, statement)
    })
}

fn build_record(simulation: &Simulation, index: usize) -> Result<Record, Box<dyn Error>> {
    let (cluster, username) = (simulation.get_cluster(), format!("user{index}"));
    let registration = simulation
        .scheduler
        .sample(|rng| build_registration(&cluster, &username, "password", rng))?;
    let WriteValue::Register { credential, recovery_key } = registration.value else {
        return Err("expected a registration".into());
    };
    let sign_vote = |vote: &_| sign(simulation, vote);
    Ok(Record::certify_registration(registration.account, credential, recovery_key, sign_vote)?)
}

fn measure_preload(simulation: &Simulation, mut records: Vec<Record>) {
    records.sort_by_key(|record| record.account);
    let offers: Vec<_> = (records.chunks(MAX_RECORDS_PER_MESSAGE))
        .map(|page| encode(&PeerRequest::Repair(repair::PeerRequest::Offer(page.to_vec()))))
        .collect();
    let mut durations = [Duration::ZERO; 5];
    for offer in &offers {
        for (name, duration) in simulation.list_nodes().into_iter().zip(&mut durations) {
            let start_time = Instant::now();
            simulation
                .block_on(simulation.get_node(name).handle_peer_request(name.operator, offer));
            *duration += start_time.elapsed();
        }
    }
    let record_count = records.len() as u32;
    let byte_count = offers.iter().map(Vec::len).sum::<usize>() / records.len();
    println!(
        "preload: {byte_count} bytes and {:.1?} per record",
        durations.map(|it| it / record_count)
    );
}

fn record_traffic(simulation: &Simulation) -> Traffic {
    let traffic = Traffic::default();
    let recorded = Arc::clone(&traffic);
    simulation.network.set_interceptor(move |network, call| {
        let request = decode(&call.request).ok().filter(|_| call.source != Host::Client);
        let variant = match request {
            Some(PeerRequest::Repair(request)) => match request {
                repair::PeerRequest::Announce(_) => "announcements",
                repair::PeerRequest::ReadFeed { .. } => "feed pages",
                repair::PeerRequest::GetSummaries(_) => "digests",
                repair::PeerRequest::ListVersions { .. } => "version lists",
                _ => "records",
            },
            _ => return network.transmit(call),
        };
        let (recorded, request_length) = (Arc::clone(&recorded), call.request.len());
        let response = network.transmit(call).inspect(move |response| {
            let mut recorded = recorded.lock();
            let (request_count, byte_count) = recorded.entry(variant).or_default();
            *request_count += 1;
            *byte_count += request_length + response.as_ref().map_or(0, Vec::len);
        });
        response.boxed()
    });
    traffic
}

/// Changes the account of each record, 500 a second, and prints what that cost all five nodes.
fn measure_writes(simulation: &Simulation, phase: &str, records: &[Record], traffic: &Traffic) {
    let start_time = Instant::now();
    for record in records {
        let live = record.state.live.clone().expect("the account is registered");
        let value = WriteValue::Change(live.credential);
        let statement = Authorization {
            instance: record.get_next_instance(),
            intent: value.compute_intent(),
            expiry: simulation.get_clock(NodeName::new(1, 1)).get_wall_time()
                + MAX_AUTHORIZATION_LIFETIME,
            time: None,
            attempt: None,
            epochs: Epochs::default(),
        };
        let authorization = Certified { signatures: sign(simulation, &statement), statement };
        let request = encode(&Request::Write(Box::new(WriteRequest { authorization, value })));
        for destination in simulation.list_nodes() {
            let call = Call { source: Host::Client, destination, request: request.clone() };
            let timeout = simulation.scheduler.sleep(Duration::from_secs(1));
            let response = futures::future::select(simulation.network.send(call), timeout);
            simulation.scheduler.spawn(ProcessId::ROOT, response.map(drop).boxed());
        }
        simulation.advance_time(WRITE_INTERVAL);
    }
    let write_count = records.len() as u32;
    let adopted_counts: Vec<_> = (simulation.list_nodes().into_iter())
        .map(|name| simulation.get_node(name).get_repair_statistics().adopted_count)
        .collect();
    println!(
        "{phase}, {:?}: {:.0?} per write; adopted so far {adopted_counts:?}; (requests, bytes) {:?}",
        WRITE_INTERVAL * write_count,
        start_time.elapsed() / write_count,
        std::mem::take(&mut *traffic.lock())
    );
}
