//! A whole cluster, and the faults that a test injects into it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use splitpass_client_core::{Client, ClientConfig, PasswordPolicy};
use splitpass_crypto::{Argon2Profile, ExchangeKey, SymmetricKey};
use splitpass_node::ownership::initialize_store;
use splitpass_node::{Node, NodeParameters, StoreOrigin, TableScale};
use splitpass_protocol::cluster::{
    Cluster, EpochKeys, GeneratedCluster, OperatorChange, OperatorEntry, OperatorKeys, Settings,
    SignUp, SignedUpdate, generate_cluster,
};
use splitpass_protocol::store::{LogPosition, Store as _};
use splitpass_protocol::{OPERATOR_COUNT, OperatorIndex, THRESHOLD};

use crate::{Clock, Disk, DiskImage, Driver, Host, Network, NodeName, ProcessId, Scheduler, Udp};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const READY_TIMEOUT: Duration = Duration::from_secs(120);

/// What a [`Simulation`] starts from.
#[derive(Clone, Debug)]
pub struct SimulationConfig {
    /// The cluster's settings. The default has 4 partitions, open sign-up and minimal Argon2.
    pub settings: Settings,
    /// The number of nodes of each operator. Default: 1.
    pub node_counts: [u16; OPERATOR_COUNT],
    /// What a memory limit leaves of the nodes' tables. Default: all.
    pub table_scale: TableScale,
}

/// Five operators' nodes on one scheduler and one network. A panic prints the seed.
pub struct Simulation {
    /// Runs all tasks, and owns time and randomness.
    pub scheduler: Arc<Scheduler>,
    /// Connects clients and nodes.
    pub network: Arc<Network>,
    /// The private key of the default application.
    pub application_key: ExchangeKey,
    /// The `account_keys` of each node that starts from now on. Default: `true`.
    pub has_account_keys: AtomicBool,
    seed: u64,
    table_scale: TableScale,
    setup: Mutex<GeneratedCluster>,
    machines: Mutex<BTreeMap<NodeName, Machine>>,
}

struct Machine {
    clock: Arc<Clock>,
    disk: Arc<Disk>,
    /// What the local checks report at the next start.
    store_origin: StoreOrigin,
    /// The end of the log when the node last finished starting.
    start_position: LogPosition,
    process: Option<(ProcessId, Arc<Node>)>,
}

impl Default for SimulationConfig {
    fn default() -> Self {
        let settings = Settings {
            partition_count: 4,
            argon2_profiles: vec![Argon2Profile::MINIMAL],
            sign_up: SignUp::Open,
            ..Settings::default()
        };
        Self { settings, node_counts: [1; OPERATOR_COUNT], table_scale: TableScale::default() }
    }
}

impl Simulation {
    /// Starts a cluster with the default configuration and waits until it is ready.
    pub fn new(seed: u64) -> Self {
        Self::with_config(seed, SimulationConfig::default())
    }

    /// Starts a cluster and waits until it is ready.
    pub fn with_config(
        seed: u64,
        SimulationConfig { mut settings, node_counts, table_scale }: SimulationConfig,
    ) -> Self {
        let scheduler = Scheduler::new(seed);
        let application_key = scheduler.sample(ExchangeKey::generate);
        let audience = Settings::DEFAULT_AUDIENCE.to_owned();
        settings.applications.insert(audience, application_key.get_public_key());
        let setup = scheduler.sample(|rng| generate_cluster(settings, node_counts, rng));
        let simulation = Self {
            network: Network::new(&scheduler),
            scheduler,
            application_key,
            has_account_keys: true.into(),
            seed,
            table_scale,
            setup: Mutex::new(setup.expect("the settings are valid")),
            machines: Mutex::default(),
        };
        let cluster = simulation.get_cluster();
        for name in simulation.list_nodes() {
            simulation.access_machine(name, |machine| {
                initialize_store(&*machine.disk, &cluster, name.operator, name.id)
                    .expect("the disk works");
                machine.disk = Disk::new(&simulation.scheduler, machine.disk.copy_image());
                machine.store_origin = StoreOrigin::Intact;
            });
            simulation.start(name);
        }
        simulation.block_on(simulation.wait_until_ready());
        simulation
    }

    /// Runs all tasks until `future` completes.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        self.scheduler.block_on(future)
    }

    /// Runs all tasks for `duration`.
    pub fn advance_time(&self, duration: Duration) {
        self.block_on(self.sleep(duration));
    }

    /// Completes after `duration` of virtual time.
    pub async fn sleep(&self, duration: Duration) {
        self.scheduler.sleep(duration).await;
    }

    /// Returns whether `condition` held within `timeout`.
    #[must_use]
    pub async fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
        let deadline = self.scheduler.get_elapsed_time() + timeout;
        while !condition() {
            if self.scheduler.get_elapsed_time() >= deadline {
                return false;
            }
            self.sleep(POLL_INTERVAL).await;
        }
        true
    }

    /// Completes when every running node in `cluster.json` is ready, or panics after two minutes.
    pub async fn wait_until_ready(&self) {
        let list_unready_nodes = || -> Vec<_> {
            let is_unready =
                |name: &NodeName| self.is_running(*name) && !self.get_node(*name).is_ready();
            self.list_nodes().into_iter().filter(is_unready).collect()
        };
        let is_ready = self.wait_until(READY_TIMEOUT, || list_unready_nodes().is_empty()).await;
        assert!(is_ready, "not ready after {READY_TIMEOUT:?}: {:?}", list_unready_nodes());
    }

    /// Returns the `cluster.json` with which nodes and clients start.
    pub fn get_cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.setup.lock().cluster)
    }

    /// Replaces the `cluster.json` with which nodes and clients start. No running node is told.
    pub fn set_cluster(&self, cluster: Arc<Cluster>) {
        self.setup.lock().cluster = cluster;
    }

    /// As [`Self::set_cluster`], and gives the update to every running node.
    pub fn publish_cluster(&self, cluster: Cluster) {
        for name in self.list_nodes().into_iter().filter(|name| self.is_running(*name)) {
            assert_eq!(self.get_node(name).update_cluster(cluster.get_document()), Ok(()));
        }
        self.set_cluster(Arc::new(cluster));
    }

    /// Replaces all keys of every operator by those of key epoch 1, and retires the previous ones.
    pub fn rotate_keys(&self) {
        for operator in OperatorIndex::ALL {
            self.prepare_rotation(operator).into_iter().for_each(|it| self.publish_cluster(it));
        }
    }

    /// Gives `operator` private keys of the next key epoch. Returns the unpublished documents that add them,
    /// activate them and retire the previous ones.
    pub fn prepare_rotation(&self, operator: OperatorIndex) -> [Cluster; 3] {
        let epoch_keys = self.scheduler.sample(EpochKeys::generate);
        let key_epoch = self.get_cluster().get_operator(operator).get_newest_key_epoch() + 1;
        let public_keys = epoch_keys.build_public_keys(vec![operator.get(), key_epoch as u8]);
        let keys = Arc::new(self.get_keys(operator).with_epoch(key_epoch, epoch_keys));
        self.set_keys(&keys);
        let apply = |cluster: &Cluster, change| {
            cluster.change_own_entry(&keys, change).expect("the change is valid")
        };
        let added = apply(&self.get_cluster(), OperatorChange::AddKeys(public_keys));
        let activated = apply(&added, OperatorChange::ActivateKeys(key_epoch));
        let retired = apply(&activated, OperatorChange::RetireKeysBefore(key_epoch));
        [added, activated, retired]
    }

    /// Deletes the private keys of the retired epochs of `operator`, its HPKE keys included.
    pub fn erase_retired_keys(&self, operator: OperatorIndex) {
        let keys = self.get_keys(operator).without_retired_keys(&self.get_cluster());
        let mut keys = keys.expect("the operator has its current keys");
        keys.erase_retired_sealing_keys();
        self.set_keys(&Arc::new(keys));
    }

    /// Destroys the keys and disks of `operator`, and starts its nodes again under a new entry.
    pub fn replace_operator(&self, operator: OperatorIndex) {
        self.publish_cluster(self.prepare_replacement(operator));
        let names = self.list_nodes().into_iter().filter(|it| it.operator == operator);
        names.for_each(|name| self.start(name));
    }

    /// Stops the nodes of `operator`, empties their disks and gives it new private keys. Returns the
    /// unpublished document that lists those.
    pub fn prepare_replacement(&self, operator: OperatorIndex) -> Cluster {
        let names = self.list_nodes().into_iter().filter(|it| it.operator == operator);
        names.for_each(|name| self.wipe(name));
        let (cluster, epoch_keys) =
            (self.get_cluster(), self.scheduler.sample(EpochKeys::generate));
        let entry = cluster.get_operator(operator);
        let change = OperatorChange::Replace(OperatorEntry {
            keys: epoch_keys.build_public_keys(vec![operator.get()]),
            nodes: entry.iter_nodes().cloned().collect(),
            shard_map: entry.get_shard_map().clone(),
        });
        let update = cluster.propose_operator_change(operator, change);
        let signers = operator.iter_peers().take(THRESHOLD);
        let signatures = signers.map(|it| self.get_keys(it).sign(&cluster, &update)).collect();
        let cluster = cluster.append_operator_update(SignedUpdate { update, signatures });
        let cluster = cluster.expect("three operators have signed");
        let keys = OperatorKeys::new(
            operator,
            BTreeMap::from([(cluster.get_operator(operator).get_key_epoch(), epoch_keys)]),
            self.scheduler.sample(SymmetricKey::generate),
            self.get_keys(operator).get_enumeration_key().clone(),
        );
        self.set_keys(&Arc::new(keys.expect("there is an epoch")));
        cluster
    }

    /// Returns the private keys of `operator`.
    pub fn get_keys(&self, operator: OperatorIndex) -> Arc<OperatorKeys> {
        Arc::clone(&self.setup.lock().keys[operator.to_offset()])
    }

    /// Replaces an operator's private keys, in its running nodes too.
    pub fn set_keys(&self, keys: &Arc<OperatorKeys>) {
        let operator = keys.get_operator();
        self.setup.lock().keys[operator.to_offset()] = Arc::clone(keys);
        for (_, machine) in
            self.machines.lock().iter().filter(|(name, _)| name.operator == operator)
        {
            if let Some((_, node)) = &machine.process {
                node.set_keys(Arc::clone(keys));
            }
        }
    }

    /// Returns the nodes in [`Self::get_cluster`].
    pub fn list_nodes(&self) -> Vec<NodeName> {
        let cluster = self.get_cluster();
        let list_operator_nodes = |operator| {
            cluster
                .get_operator(operator)
                .iter_nodes()
                .map(move |node| NodeName { operator, id: node.id })
        };
        OperatorIndex::ALL.into_iter().flat_map(list_operator_nodes).collect()
    }

    /// Returns the driver of a new client process with a clock of its own. Killing
    /// [`Driver::process`] ends the client's background work.
    pub fn create_client_driver(&self) -> Arc<Driver> {
        self.create_client_driver_with(Udp::Open)
    }

    /// As [`Self::create_client_driver`], on a network that treats datagrams as `udp` says.
    pub fn create_client_driver_with(&self, udp: Udp) -> Arc<Driver> {
        self.create_driver(Host::Client, Clock::new(&self.scheduler), udp)
    }

    /// Returns a new client that contacts all operators and accepts any new password.
    pub fn create_client(&self) -> Client {
        self.create_client_for(&OperatorIndex::ALL)
    }

    /// Returns a new client that contacts only `operators` and accepts any new password.
    pub fn create_client_for(&self, operators: &[OperatorIndex]) -> Client {
        Client::new(
            self.get_cluster(),
            self.create_client_driver(),
            Self::build_client_config(operators),
        )
    }

    /// Returns the options of [`Self::create_client_for`].
    pub fn build_client_config(operators: &[OperatorIndex]) -> ClientConfig {
        ClientConfig {
            operators: operators.to_vec(),
            password_policy: PasswordPolicy::UNRESTRICTED,
            ..ClientConfig::default()
        }
    }

    /// Returns whether the node has a process, which may be paused.
    pub fn is_running(&self, name: NodeName) -> bool {
        self.access_machine(name, |machine| machine.process.is_some())
    }

    /// Returns a running node.
    pub fn get_node(&self, name: NodeName) -> Arc<Node> {
        self.get_process(name).1
    }

    /// Returns the node's disk. A crash replaces the object.
    pub fn get_disk(&self, name: NodeName) -> Arc<Disk> {
        self.access_machine(name, |machine| Arc::clone(&machine.disk))
    }

    /// Returns the clocks of the node's machine.
    pub fn get_clock(&self, name: NodeName) -> Arc<Clock> {
        self.access_machine(name, |machine| Arc::clone(&machine.clock))
    }

    /// Boots a stopped node. A node that never ran gets an empty disk.
    pub fn start(&self, name: NodeName) {
        assert!(!self.is_running(name), "{name:?} is already running");
        let clock = self.get_clock(name);
        clock.set_monotonic_time(Duration::ZERO);
        let driver = self.create_driver(Host::Node(name), clock, Udp::Absent);
        let process_id = driver.process;
        let store_origin = self.access_machine(name, |machine| machine.store_origin);
        let parameters = NodeParameters {
            operator: name.operator,
            id: name.id,
            cluster: self.get_cluster(),
            keys: self.get_keys(name.operator),
            store_origin,
            store: self.get_disk(name),
            environment: driver,
        };
        let node = Node::start(parameters).expect("the disk works");
        if self.has_account_keys.load(Ordering::Relaxed) {
            node.enable_account_keys();
        }
        let process = Some((process_id, node));
        self.network.set_listener(name, process.clone());
        self.access_machine(name, |machine| {
            (machine.process, machine.start_position) =
                (process, machine.disk.get_written_position());
        });
    }

    /// Cuts the node's power, which loses unsynced writes. A stopped node is left alone.
    pub fn crash(&self, name: NodeName) {
        let Some((process, _)) = self.access_machine(name, |machine| machine.process.take()) else {
            return;
        };
        let disk = self.get_disk(name);
        let image = disk.cut_power();
        self.network.set_listener(name, None);
        self.scheduler.kill(process);
        self.access_machine(name, |machine| {
            // The local checks keep failing until the node has durably recorded their result.
            if image.get_position() >= machine.start_position {
                machine.store_origin = StoreOrigin::Intact;
            }
            machine.disk = Disk::new(&self.scheduler, image);
        });
    }

    /// Crashes and boots the node.
    pub fn restart(&self, name: NodeName) {
        self.crash(name);
        self.start(name);
    }

    /// Crashes the node and replaces its disk with `image`. [`StoreOrigin::Intact`] models a
    /// rollback of the whole machine, which only the peers can notice.
    pub fn replace_disk(&self, name: NodeName, image: DiskImage, store_origin: StoreOrigin) {
        self.crash(name);
        self.access_machine(name, |machine| {
            machine.disk = Disk::new(&self.scheduler, image);
            machine.store_origin = store_origin;
        });
    }

    /// Crashes the node and empties its disk.
    pub fn wipe(&self, name: NodeName) {
        self.replace_disk(name, DiskImage::default(), StoreOrigin::Suspect);
    }

    /// Stops running the node's tasks, as `SIGSTOP` does. Both of its clocks continue.
    pub fn pause(&self, name: NodeName) {
        self.scheduler.pause(self.get_process(name).0);
    }

    /// Undoes [`Self::pause`].
    pub fn resume(&self, name: NodeName) {
        self.scheduler.resume(self.get_process(name).0);
    }

    /// Pauses the node and its monotonic clock for `duration`, as the suspension of a machine does.
    pub async fn suspend(&self, name: NodeName, duration: Duration) {
        let (process, clock) = (self.get_process(name).0, self.get_clock(name));
        let monotonic_time = clock.get_monotonic_time();
        self.scheduler.pause(process);
        self.network.set_suspended(name, true);
        self.sleep(duration).await;
        self.network.set_suspended(name, false);
        if self.is_running(name) && self.get_process(name).0 == process {
            clock.set_monotonic_time(monotonic_time);
            self.scheduler.resume(process);
        }
    }

    /// Blocks all links between `side` and the other nodes until [`Network::heal`]. Clients still
    /// reach every node.
    pub fn partition(&self, side: &[NodeName]) {
        let names: Vec<_> = self.machines.lock().keys().copied().collect();
        for &inside in side {
            for &outside in names.iter().filter(|name| !side.contains(name)) {
                self.network.block_link(Host::Node(inside), Host::Node(outside));
                self.network.block_link(Host::Node(outside), Host::Node(inside));
            }
        }
    }

    fn create_driver(&self, host: Host, clock: Arc<Clock>, udp: Udp) -> Arc<Driver> {
        Arc::new(Driver {
            scheduler: Arc::clone(&self.scheduler),
            network: Arc::clone(&self.network),
            clock,
            process: self.scheduler.create_process(),
            host,
            udp,
            table_scale: self.table_scale,
        })
    }

    fn get_process(&self, name: NodeName) -> (ProcessId, Arc<Node>) {
        let process = self.access_machine(name, |machine| machine.process.clone());
        process.unwrap_or_else(|| panic!("{name:?} is not running"))
    }

    fn access_machine<T>(&self, name: NodeName, access: impl FnOnce(&mut Machine) -> T) -> T {
        access(self.machines.lock().entry(name).or_insert_with(|| Machine {
            clock: Clock::new(&self.scheduler),
            disk: Disk::new(&self.scheduler, DiskImage::default()),
            store_origin: StoreOrigin::Suspect,
            start_position: LogPosition(0),
            process: None,
        }))
    }
}

impl Drop for Simulation {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("seed {} failed at {:?}", self.seed, self.scheduler.get_elapsed_time());
        }
        self.network.clear_interceptor();
        for name in self.machines.lock().keys() {
            self.network.set_listener(*name, None);
        }
        self.scheduler.shut_down();
    }
}
