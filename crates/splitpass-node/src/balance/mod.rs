//! Moving partitions off an operator's slow and dead nodes. `docs/internals/recovery.md` has the rules.
//!
//! Each node keeps its own history in a [`NodeReport`]. A [`Balancer`] fetches the reports, calls
//! [`plan_moves`], has the peers confirm each move, stages its partitions and later publishes a new
//! placement. It stores nothing.

mod balancer;
mod losses;
mod monitor;
mod plan;
mod planner;
mod report;
mod survey;
#[cfg(test)]
mod tests;

pub use self::balancer::{Administrator, Balancer, ROUND_INTERVAL};
pub(crate) use self::monitor::LoadMonitor;
pub use self::monitor::{LoadHistory, LoadSample, SAMPLE_INTERVAL};
pub use self::plan::{Move, Obstacle, Plan, Policy, Reason, Staging};
pub use self::planner::plan_moves;
pub use self::report::{DiskUsage, NodeReport};
pub use self::survey::MoveSurvey;
