//! The client's rules: whom it waits for, when it retries, and what it reports.
#![allow(clippy::unwrap_used)]

mod account_key;
mod challenges;
mod cluster_updates;
mod code_inheritance;
mod deferred_writes;
mod device_storage;
mod equivocation;
mod inputs;
mod known_issues;
mod liars;
mod lifecycle;
mod login;
mod outdated_documents;
mod owner_keys;
mod precedence;
mod recovery_codes;
mod revocation;
mod sealing;
mod session_checks;
mod shedding;
mod transport;
mod verifier;
mod writes;

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use splitpass_client_core::{
    Client, ClientConfig, ClientError, DeviceState, LoginOptions, Session, SessionRequest,
};
use splitpass_crypto::compute_digest;
use splitpass_protocol::cluster::{Cluster, ClusterDocument, UpdatesPage, UpdatesRequest};
use splitpass_protocol::encoding::{decode, encode};
use splitpass_protocol::message::{Evaluation, Reply, Request, Response, StartRequest};
use splitpass_protocol::session::LEASE_DURATION;
use splitpass_protocol::{AccountId, OperatorIndex};
use splitpass_sim::{Host, NetworkConditions, NodeName, Simulation, SimulationConfig};

use crate::support::{SECOND, USERNAME, create_client, get_name};

const PASSWORD: &str = "correct horse";
const NEW_PASSWORD: &str = "battery staple";
const ROUND_TRIP: Duration = Duration::from_millis(20);
const TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than every simulation in this module.
const NEVER: Duration = Duration::from_secs(1_000_000);

/// A cluster with a fixed network delay, on which [`USERNAME`] is registered.
struct Fixture {
    simulation: Simulation,
    client: Client,
    /// The clients' requests since the last [`Self::intercept`].
    requests: Arc<Mutex<Vec<(NodeName, Request)>>>,
    /// Whether the interceptors claim that the updates of `cluster.json` exceed the pages.
    refuses_pages: bool,
}

impl std::ops::Deref for Fixture {
    type Target = Simulation;

    fn deref(&self) -> &Simulation {
        &self.simulation
    }
}

impl Fixture {
    fn new(seed: u64) -> Self {
        Self::with_config(seed, SimulationConfig::default())
    }

    /// Returns a fixture whose clients can fetch `cluster.json` only whole, once it intercepts packets.
    fn without_pages(seed: u64) -> Self {
        let fixture = Self { refuses_pages: true, ..Self::new(seed) };
        fixture.edit_replies(|_, _| {});
        fixture
    }

    fn with_config(seed: u64, config: SimulationConfig) -> Self {
        let simulation = Simulation::with_config(seed, config);
        let (minimum_delay, maximum_delay) = (ROUND_TRIP / 2, ROUND_TRIP / 2);
        let conditions = NetworkConditions { minimum_delay, maximum_delay, ..Default::default() };
        simulation.network.set_conditions(conditions);
        let client = simulation.create_client();
        simulation.block_on(client.register(USERNAME, PASSWORD, Default::default())).unwrap();
        let fixture = Self { simulation, client, requests: Arc::default(), refuses_pages: false };
        // A node that has just started delays changes.
        fixture.advance_time(LEASE_DURATION);
        fixture.intercept(|_, _| Duration::ZERO, |_, _| {});
        fixture
    }

    /// Records clients' requests, delays them by `get_delay` and passes replies to `edit_reply`.
    /// Both receive the operator's index.
    fn intercept(
        &self,
        get_delay: impl Fn(u8, &Request) -> Duration + Send + Sync + 'static,
        edit_reply: impl Fn(u8, &mut Reply) + Send + Sync + 'static,
    ) {
        self.requests.lock().clear();
        let (requests, scheduler) = (Arc::clone(&self.requests), Arc::clone(&self.scheduler));
        let (edit_reply, refuses_pages) = (Arc::new(edit_reply), self.refuses_pages);
        self.network.set_interceptor(move |network, call| {
            if call.source != Host::Client {
                return network.transmit(call);
            }
            let (operator, request) =
                (call.destination.operator.get(), decode(&call.request).unwrap());
            let delay = scheduler.sleep(get_delay(operator, &request));
            requests.lock().push((call.destination, request));
            let (network, edit_reply) = (Arc::clone(network), Arc::clone(&edit_reply));
            let response = delay.then(move |()| network.transmit(call)).map_ok(move |bytes| {
                let mut reply: Reply = decode(&bytes).unwrap();
                if let Ok(Response::ClusterUpdates(page)) = &mut reply.result {
                    page.take_if(|_| refuses_pages);
                }
                edit_reply(operator, &mut reply);
                encode(&reply)
            });
            response.boxed()
        });
    }

    fn edit_replies(&self, edit_reply: impl Fn(u8, &mut Reply) + Send + Sync + 'static) {
        self.intercept(|_, _| Duration::ZERO, edit_reply);
    }

    fn delay_requests(&self, get_delay: impl Fn(u8, &Request) -> Duration + Send + Sync + 'static) {
        self.intercept(get_delay, |_, _| {});
    }

    /// Returns the output of `future` and the virtual time that it took.
    fn measure<T>(&self, future: impl Future<Output = T>) -> (T, Duration) {
        let start_time = self.scheduler.get_elapsed_time();
        (self.block_on(future), self.scheduler.get_elapsed_time() - start_time)
    }

    fn log_in(&self, password: &str) -> (Result<Session, ClientError>, Duration) {
        self.log_in_with(&self.client, password, None)
    }

    /// Such a login does not wait for a newer `cluster.json`, which could replace that key.
    fn log_in_with_known_application_key(&self) -> Result<Session, ClientError> {
        let application_key = Some(self.application_key.get_public_key());
        let request = SessionRequest { application_key, ..Default::default() };
        self.block_on(self.client.login(USERNAME, PASSWORD, &request, Default::default()))
    }

    fn log_in_with(
        &self,
        client: &Client,
        password: &str,
        device: Option<&mut DeviceState>,
    ) -> (Result<Session, ClientError>, Duration) {
        self.measure(client.login(
            USERNAME,
            password,
            &SessionRequest::default(),
            LoginOptions { device, ..Default::default() },
        ))
    }

    fn create_client_through(&self, operators: &[u8]) -> Client {
        create_client(self, operators)
    }

    fn configure_client(&self, edit: impl FnOnce(&mut ClientConfig)) -> Client {
        let mut config = Simulation::build_client_config(&OperatorIndex::ALL);
        edit(&mut config);
        self.client.with_config(config)
    }

    fn get_account(&self) -> AccountId {
        AccountId::derive(self.get_cluster().get_id(), USERNAME)
    }

    fn count_attempts(&self, operator: u8) -> usize {
        self.get_node(get_name(operator)).count_attempts(&self.get_account()).unwrap()
    }

    /// Returns the receiver of each recorded request that `predicate` accepts.
    fn list_receivers(&self, predicate: impl Fn(&Request) -> bool) -> Vec<u8> {
        let requests = self.requests.lock();
        let accepted = requests.iter().filter(|(_, request)| predicate(request));
        accepted.map(|(name, _)| name.operator.get()).collect()
    }

    fn list_starts(&self) -> Vec<StartRequest> {
        let get_start = |(_, request): &(_, Request)| match request {
            Request::Start(start) => Some(start.clone()),
            _ => None,
        };
        self.requests.lock().iter().filter_map(get_start).collect()
    }
}

fn delay_if(condition: bool, delay: Duration) -> Duration {
    if condition { delay } else { Duration::ZERO }
}

/// Returns the page that turns `base` into `document`, whose further updates need not be valid.
fn build_forged_page(base: &Cluster, document: &ClusterDocument) -> UpdatesPage {
    let lengths = base.get_document().get_chain_lengths();
    let empty_page = base.build_updates_page(&UpdatesRequest { lengths, page_index: 0 }).unwrap();
    let updates: [_; 5] = std::array::from_fn(|offset| {
        document.operator_updates[offset][lengths.operators[offset] as usize..].to_vec()
    });
    // The lengths and their digest precede the updates, and two empty lists follow them.
    let bytes = [&empty_page.bytes[..56], &encode(&updates)[1..], &[0; 8]].concat();
    let digest = compute_digest("splitpass/1/cluster-updates", &[&bytes]);
    let page = UpdatesPage { page_count: 1, digest, bytes };
    assert_eq!(
        base.apply_updates(std::slice::from_ref(&page)).unwrap().operator_updates,
        document.operator_updates
    );
    page
}

fn is_download(request: &Request) -> bool {
    matches!(request, Request::GetCluster | Request::GetClusterUpdates(_))
}

fn is_finish(request: &Request) -> bool {
    matches!(request, Request::Finish(_))
}

fn get_evaluation(reply: &mut Reply) -> Option<&mut Evaluation> {
    match &mut reply.result {
        Ok(Response::Start(response)) => response.evaluation.as_mut(),
        _ => None,
    }
}

/// Replaces the first `liar_count` operators' evaluations by the key shares in their `KE2`.
fn corrupt_evaluations(liar_count: u8) -> impl Fn(u8, &mut Reply) {
    move |operator, reply| {
        if let Some(evaluation) = get_evaluation(reply).filter(|_| operator <= liar_count) {
            evaluation.ke2.0.copy_within(224..256, 0);
        }
    }
}
