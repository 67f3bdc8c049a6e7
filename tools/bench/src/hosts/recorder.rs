//! Samples the kernel's counters and a server's metrics every second.
//!
//! | Name | Counts |
//! |---|---|
//! | `cpu.busy`, `cpu.interrupts`, `cpu.steal`, `cpu.iowait`, `cpu.idle` | The machine's seconds. They are disjoint. |
//! | `own.cpu` | The seconds of this process and its children |
//! | `run.THREAD`, `wait.THREAD` | The seconds for which their threads ran, and waited for a core |
//! | `disk.*`, `network.*`, `tcp.*`, `udp.*` | See [`linux::read_counters`]. |
//! | `memory.own`, `memory.available` | Bytes, as gauges. The first is anonymous memory. |

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;

use super::{TimeSeries, get_unix_time_ms};

type Values = Vec<(String, f64)>;

/// A thread that takes a sample at each whole second.
pub(super) struct Recorder {
    stop_sender: Option<Sender<()>>,
    thread: JoinHandle<TimeSeries>,
}

impl Recorder {
    /// Records the machine, and the processes that `process_ids` lists then. Only Linux has the counters.
    pub(super) fn start_for_machine(process_ids: Arc<Mutex<Vec<u32>>>) -> Result<Self> {
        #[cfg(target_os = "linux")]
        {
            let mut threads = linux::ThreadTimes::default();
            let mut read_values = move || linux::read_counters(&mut threads, &process_ids.lock());
            read_values()?;
            Self::start(read_values)
        }
        #[cfg(not(target_os = "linux"))]
        {
            drop(process_ids);
            Self::start(|| Ok(Vec::new()))
        }
    }

    /// Records the metrics at `address`. A paused server has no samples.
    pub(super) fn start_for_metrics(address: SocketAddr) -> Result<Self> {
        Self::start(move || Ok(parse_metrics(&splitpass_setup::fetch_page(address, "/metrics")?)))
    }

    pub(super) fn start(
        mut read_values: impl FnMut() -> Result<Values> + Send + 'static,
    ) -> Result<Self> {
        let (stop_sender, stop) = mpsc::channel();
        let thread = std::thread::Builder::new().name("recorder".to_owned()).spawn(move || {
            let (mut series, mut is_last) = (TimeSeries::default(), false);
            loop {
                if let Ok(values) = read_values() {
                    series.add_sample(get_unix_time_ms(), values);
                }
                if is_last {
                    return series;
                }
                let timeout = Duration::from_millis(1000 - get_unix_time_ms() % 1000);
                is_last = stop.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout);
            }
        })?;
        Ok(Self { stop_sender: Some(stop_sender), thread })
    }

    /// Makes the next sample, which is taken at once, the last.
    pub(super) fn stop(&mut self) {
        self.stop_sender = None;
    }

    pub(super) fn finish(mut self) -> TimeSeries {
        self.stop();
        self.thread.join().expect("the recorder does not panic")
    }
}

/// Parses an HTTP response in Prometheus's text format, and drops the names' prefix `splitpass_`.
fn parse_metrics(response: &str) -> Values {
    let parse_line = |line: &str| {
        let (name, value) = line.strip_prefix("splitpass_")?.rsplit_once(' ')?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    response.lines().filter_map(parse_line).collect()
}

#[cfg(target_os = "linux")]
mod linux {
    use std::collections::BTreeMap;
    use std::path::Path;

    use anyhow::Result;
    use procfs::process::{Process, Task};
    use procfs::{Current as _, CurrentSI as _, KernelStats, Meminfo};

    use super::Values;

    const SECTOR_BYTES: f64 = 512.0;

    /// The last values of every thread that has existed, so that the sums never fall.
    #[derive(Default)]
    pub(super) struct ThreadTimes {
        /// The name without its number, and the seconds running and runnable, by thread ID.
        threads: BTreeMap<i32, (String, f64, f64)>,
        cpu_seconds_by_process: BTreeMap<i32, f64>,
    }

    pub(super) fn read_counters(times: &mut ThreadTimes, process_ids: &[u32]) -> Result<Values> {
        let mut values = BTreeMap::<String, f64>::new();
        let mut add = |name: &str, value: f64| *values.entry(name.to_owned()).or_default() += value;

        let cpu = KernelStats::current()?.total;
        add("cpu.busy", convert_ticks(cpu.user + cpu.nice + cpu.system));
        add("cpu.interrupts", convert_ticks(cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0)));
        add("cpu.steal", convert_ticks(cpu.steal.unwrap_or(0)));
        add("cpu.iowait", convert_ticks(cpu.iowait.unwrap_or(0)));
        add("cpu.idle", convert_ticks(cpu.idle));
        add("memory.available", Meminfo::current()?.mem_available.unwrap_or(0) as f64);

        for process_id in process_ids {
            // A child may have exited.
            add("memory.own", times.update_process(*process_id as i32).unwrap_or_default());
        }
        add("own.cpu", times.cpu_seconds_by_process.values().sum());
        for (name, run_s, wait_s) in times.threads.values() {
            add(&format!("run.{name}"), *run_s);
            add(&format!("wait.{name}"), *wait_s);
        }

        // Partitions and virtual devices would count the same requests again.
        let is_device = |name| Path::new("/sys/block").join(name).join("device").exists();
        for disk in procfs::diskstats()?.iter().filter(|disk| is_device(disk.name.clone())) {
            add("disk.read_bytes", disk.sectors_read as f64 * SECTOR_BYTES);
            add("disk.written_bytes", disk.sectors_written as f64 * SECTOR_BYTES);
            add("disk.busy_seconds", disk.time_in_progress as f64 / 1e3);
        }
        for device in procfs::net::dev_status()?.values().filter(|device| device.name != "lo") {
            let name = &device.name;
            add(
                &format!("network.packets.{name}"),
                (device.recv_packets + device.sent_packets) as f64,
            );
            add(&format!("network.bytes.{name}"), (device.recv_bytes + device.sent_bytes) as f64);
            add("network.drops", (device.recv_drop + device.sent_drop) as f64);
        }
        // Kernels differ in the columns, which each table's first line names.
        let snmp = std::fs::read_to_string("/proc/net/snmp")?;
        for lines in snmp.lines().collect::<Vec<_>>().chunks_exact(2) {
            let protocol = lines[0].split(' ').next().unwrap_or_default();
            for (column, value) in lines[0].split(' ').zip(lines[1].split(' ')) {
                let name = match (protocol, column) {
                    ("Tcp:", "ActiveOpens" | "PassiveOpens") => "tcp.connections",
                    ("Tcp:", "InSegs" | "OutSegs") => "tcp.segments",
                    ("Tcp:", "RetransSegs") => "tcp.retransmissions",
                    ("Udp:", "InDatagrams" | "OutDatagrams") => "udp.datagrams",
                    ("Udp:", "RcvbufErrors" | "SndbufErrors") => "udp.overflows",
                    _ => continue,
                };
                add(name, value.parse()?);
            }
        }
        Ok(values.into_iter().collect())
    }

    impl ThreadTimes {
        /// Returns the bytes of anonymous memory of the process.
        fn update_process(&mut self, process_id: i32) -> Result<f64> {
            let process = Process::new(process_id)?;
            let stat = process.stat()?;
            self.cpu_seconds_by_process.insert(process_id, convert_ticks(stat.utime + stat.stime));
            let read_thread = |task: Task| {
                let (name, times) = (task.stat().ok()?.comm, task.schedstat().ok()?);
                let name = name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '-');
                let seconds = [times.sum_exec_runtime, times.run_delay].map(|ns| ns as f64 / 1e9);
                Some((task.tid, (name.to_owned(), seconds[0], seconds[1])))
            };
            self.threads.extend(process.tasks()?.flatten().filter_map(read_thread));
            Ok(process.status()?.rssanon.unwrap_or(0) as f64 * 1024.0)
        }
    }

    fn convert_ticks(tick_count: u64) -> f64 {
        tick_count as f64 / procfs::ticks_per_second() as f64
    }
}
