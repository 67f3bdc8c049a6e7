//! The limits that a container or a service manager puts on the node's memory.

use rustix::process::{Resource, getrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

use crate::{NodeConfig, ServerError};

/// The store maps 1 TiB, however small its file is.
const MIN_ADDRESS_SPACE_BYTES: u64 = 2 << 40;
/// What a client can make one connection occupy: TLS records, a partial request and socket buffers.
const CONNECTION_BYTES: u64 = 128 << 10;

/// Fails if the limit on address space is too low for the store.
pub(crate) fn check_address_space() -> Result<(), ServerError> {
    match getrlimit(Resource::As).current {
        Some(limit_bytes) if limit_bytes < MIN_ADDRESS_SPACE_BYTES => {
            Err(ServerError::Runtime(std::io::Error::other(format!(
                "the limit on address space (RLIMIT_AS, ulimit -v) is {} MiB, and a node needs {} \
                 TiB; limit its memory with a control group instead",
                limit_bytes >> 20,
                MIN_ADDRESS_SPACE_BYTES >> 40
            ))))
        }
        _ => Ok(()),
    }
}

/// Returns the memory that the process's control group may use, at most that of the machine.
pub fn read_memory_limit_bytes() -> Option<u64> {
    let (mut system, process_id) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    let processes = ProcessesToUpdate::Some(&[process_id]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    Some(system.process(process_id)?.cgroup_limits()?.total_memory)
}

/// Gives client connections at most half of `limit_bytes`, and unsaved writes at most a quarter.
pub(crate) fn apply_memory_limit(config: &mut NodeConfig, limit_bytes: u64) {
    let NodeConfig { limits, storage, .. } = config;
    let connection_count =
        usize::try_from(limit_bytes / 2 / CONNECTION_BYTES).unwrap_or(usize::MAX);
    let budget_mib = u32::try_from((limit_bytes / 4) >> 20).unwrap_or(u32::MAX);
    if let (Ok(connection_count), Ok(budget_mib)) =
        (connection_count.try_into(), budget_mib.try_into())
    {
        limits.max_connections = limits.max_connections.min(connection_count);
        storage.memory_budget_mib = storage.memory_budget_mib.min(budget_mib);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memory_limit_lowers_the_connections_and_the_storage_budget() {
        for (limit_mib, expected_values) in [(512, (2048, 128)), (64 << 10, (100_000, 512))] {
            let mut config = toml::from_str(crate::config::tests::MINIMAL_TEXT).unwrap();
            apply_memory_limit(&mut config, limit_mib << 20);
            let NodeConfig { limits, storage, .. } = config;
            let values = (limits.max_connections.get(), storage.memory_budget_mib.get());
            assert_eq!(values, expected_values);
        }
    }
}
