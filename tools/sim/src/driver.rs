//! The simulator's implementation of a node's [`Environment`] and a client's [`Platform`].

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::{BoxFuture, ready};
use rand::Rng as _;
use splitpass_client_core::{Carriers, Platform};
use splitpass_crypto::{Argon2Profile, CryptoError, OprfOutput, StretchedOutput, stretch};
use splitpass_node::{Environment, NetworkError, PeerRequestClass, TableScale};
use splitpass_protocol::cluster::NodeAddress;
use splitpass_protocol::{OperatorIndex, Timestamp};

use crate::carriers::SimulatedCarriers;
use crate::{Call, Clock, Host, Network, NodeName, ProcessId, Scheduler, Udp};

/// The time, randomness, tasks and network of one simulated process.
#[derive(Clone)]
pub struct Driver {
    /// The scheduler that runs the process.
    pub scheduler: Arc<Scheduler>,
    /// The network that the process sends on.
    pub network: Arc<Network>,
    /// The clocks of the process's machine.
    pub clock: Arc<Clock>,
    /// The process that owns spawned tasks.
    pub process: ProcessId,
    /// The source of the process's requests.
    pub host: Host,
    /// What happens to a client's datagrams.
    pub udp: Udp,
    /// The size of a node's tables.
    pub table_scale: TableScale,
}

/// Implements the methods that [`Environment`] and [`Platform`] share.
macro_rules! implement_shared_methods {
    () => {
        fn get_monotonic_time(&self) -> Duration {
            self.clock.get_monotonic_time()
        }

        fn get_wall_time(&self) -> Timestamp {
            self.clock.get_wall_time()
        }

        fn fill_random(&self, bytes: &mut [u8]) {
            self.scheduler.sample(|rng| rng.fill_bytes(bytes));
        }

        fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
            let deadline = self.clock.get_monotonic_time().saturating_add(duration);
            Arc::clone(&self.clock).sleep_until(deadline).boxed()
        }

        fn spawn(&self, task: BoxFuture<'static, ()>) {
            self.scheduler.spawn(self.process, task);
        }
    };
}

impl Environment for Driver {
    implement_shared_methods!();

    fn pad_duration(&self, start_time: Duration) -> BoxFuture<'static, ()> {
        Arc::clone(&self.clock).sleep_until(start_time + self.clock.get_padded_duration()).boxed()
    }

    fn get_table_scale(&self) -> TableScale {
        self.table_scale
    }

    fn get_min_slice_record_count(&self) -> u64 {
        if self.network.has_small_slices() { 1 } else { splitpass_node::MIN_SLICE_RECORD_COUNT }
    }

    fn call_peer(
        &self,
        operator: OperatorIndex,
        node: &NodeAddress,
        _: PeerRequestClass,
        request: Vec<u8>,
    ) -> BoxFuture<'static, Result<Vec<u8>, NetworkError>> {
        let destination = NodeName { operator, id: node.id };
        self.network.send(Call { source: self.host, destination, request })
    }
}

impl Platform for Driver {
    implement_shared_methods!();

    fn stretch(
        &self,
        oprf_output: OprfOutput,
        profile: Argon2Profile,
    ) -> BoxFuture<'static, Result<StretchedOutput, CryptoError>> {
        ready(stretch(&oprf_output, &profile)).boxed()
    }

    fn open_carriers(&self) -> Box<dyn Carriers> {
        Box::new(SimulatedCarriers::new(&self.network, self.udp))
    }
}
