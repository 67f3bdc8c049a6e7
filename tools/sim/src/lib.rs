//! A deterministic simulator of a Splitpass cluster.
//!
//! A [`Simulation`] runs the production nodes and clients on one thread, with virtual time, an
//! in-memory network and in-memory disks. Everything derives from one seed, so a failure repeats.

pub mod attack;
pub mod balancer;
mod carriers;
mod clock;
pub mod dealing;
mod disk;
mod driver;
pub mod equivocation;
pub mod guesser;
pub mod hooks;
mod ingress;
pub mod load;
pub mod malicious;
mod network;
pub mod raw_channel;
mod relay;
pub mod scenario;
mod scheduler;
mod simulation;
mod trace;
pub mod workload;

pub use carriers::{PacketFuture, PacketInterceptor, Transmission, Udp};
pub use clock::Clock;
pub use disk::{Disk, DiskImage};
pub use driver::Driver;
pub use network::{
    Call, Host, IngressCounts, Interceptor, Network, NetworkConditions, NodeName, ResponseFuture,
};
pub use relay::RelayBehavior;
pub use scheduler::{ProcessId, Scheduler, Sleep};
pub use simulation::{Simulation, SimulationConfig};
