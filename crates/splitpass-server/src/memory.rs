//! The limits that a container or a service manager puts on the node's memory.

use std::fs::read_to_string;
use std::num::NonZeroU32;
use std::path::Path;

use rustix::process::{Resource, getrlimit};
use splitpass_node::TableScale;
use splitpass_protocol::message::MAX_REPLY_BYTES;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::sync::Semaphore;

use crate::{LimitConfig, NodeConfig, ServerError};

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

/// Returns the memory that the process's control group may use without being throttled or killed, at
/// most that of the machine.
pub fn read_memory_limit_bytes() -> Option<u64> {
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let high_bytes = read_high_bytes(Path::new("/sys/fs/cgroup"), &groups);
    read_max_bytes().into_iter().chain(high_bytes).min()
}

fn read_max_bytes() -> Option<u64> {
    let (mut system, process_id) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    let processes = ProcessesToUpdate::Some(&[process_id]);
    system.refresh_processes_specifics(processes, false, ProcessRefreshKind::nothing());
    Some(system.process(process_id)?.cgroup_limits()?.total_memory)
}

/// Returns the lowest `memory.high`, which `sysinfo` ignores, of the version 2 group in `groups` and
/// of its ancestors.
fn read_high_bytes(mount_point: &Path, groups: &str) -> Option<u64> {
    let group = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let read_bytes = |group| {
        read_to_string(mount_point.join(group).join("memory.high")).ok()?.trim().parse().ok()
    };
    group.ancestors().filter_map(read_bytes).min()
}

/// Lowers `limits.memory_mib` to `system_limit_bytes`. Gives client connections at most a quarter of
/// it, and unsaved writes at most an eighth.
pub(crate) fn apply_memory_limit(config: &mut NodeConfig, system_limit_bytes: Option<u64>) {
    let NodeConfig { limits, storage, .. } = config;
    let convert_to_mib =
        |bytes: u64| NonZeroU32::new(u32::try_from(bytes >> 20).unwrap_or(u32::MAX));
    limits.memory_mib =
        limits.memory_mib.into_iter().chain(system_limit_bytes.and_then(convert_to_mib)).min();
    let limit_bytes = get_limit_bytes(limits);
    let connection_count =
        usize::try_from(limit_bytes / 4 / CONNECTION_BYTES).unwrap_or(usize::MAX);
    if let (Ok(connection_count), Some(budget_mib)) =
        (connection_count.try_into(), convert_to_mib(limit_bytes / 8))
    {
        limits.max_connections = limits.max_connections.min(connection_count);
        storage.memory_budget_mib = storage.memory_budget_mib.min(budget_mib);
    }
}

/// Gives the node's tables a quarter of `limits.memory_mib`.
pub(crate) fn compute_table_scale(limits: &LimitConfig, worker_count: usize) -> TableScale {
    TableScale::new(get_limit_bytes(limits) / 4, worker_count)
}

/// Returns the bytes for large responses: an eighth of `limits.memory_mib`, and at least the largest one.
pub(crate) fn compute_response_budget(limits: &LimitConfig) -> usize {
    let budget_bytes = usize::try_from(get_limit_bytes(limits) / 8).unwrap_or(usize::MAX);
    budget_bytes.clamp(2 * MAX_REPLY_BYTES, Semaphore::MAX_PERMITS)
}

fn get_limit_bytes(limits: &LimitConfig) -> u64 {
    limits.memory_mib.map_or(u64::MAX, |limit_mib| u64::from(limit_mib.get()) << 20)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lower_memory_limit_bounds_connections_storage_and_tables() {
        for (configured_mib, system_mib, expected_values) in [
            (0, Some(512), (1024, 64, 11)),
            (512, Some(64 << 10), (1024, 64, 11)),
            (1024, Some(512), (1024, 64, 11)),
            (0, Some(64 << 10), (100_000, 512, 100)),
            (0, None, (100_000, 512, 100)),
        ] {
            let mut config: NodeConfig =
                toml::from_str(crate::config::tests::MINIMAL_TEXT).unwrap();
            config.limits.memory_mib = NonZeroU32::new(configured_mib);
            apply_memory_limit(&mut config, system_mib.map(|it| it << 20));
            let NodeConfig { limits, storage, .. } = config;
            let table_percent = compute_table_scale(&limits, 2).scale_capacity(100);
            let values =
                (limits.max_connections.get(), storage.memory_budget_mib.get(), table_percent);
            assert_eq!(values, expected_values, "{configured_mib} and {system_mib:?} MiB");
        }
    }

    #[test]
    fn the_lowest_memory_high_of_the_group_and_its_ancestors_applies() {
        let directory = tempfile::tempdir().unwrap();
        let read_bytes = |groups| read_high_bytes(directory.path(), groups);
        for (group, text) in [("", "900\n"), ("a", "300\n"), ("a/b", "max\n"), ("c", "100\n")] {
            std::fs::create_dir_all(directory.path().join(group)).unwrap();
            std::fs::write(directory.path().join(group).join("memory.high"), text).unwrap();
        }
        assert_eq!(read_bytes("4:memory:/c\n0::/a/b\n"), Some(300));
        assert_eq!(read_bytes("0::/\n"), Some(900));
        assert_eq!(read_bytes("4:memory:/c\n"), None);
    }
}
