//! Checks that the timing, branches and addresses of the active back end do not depend on secrets.
//!
//! Each check also runs workloads that leak on purpose, and fails if it does not detect them.

mod timing;
#[cfg(all(target_os = "linux", target_arch = "x86_64"))]
mod trace;
mod workload;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use splitpass_crypto::Backend;

use crate::workload::Workload;

#[derive(Parser)]
enum Command {
    /// Compare the durations for a fixed secret and for random secrets with Welch's t-test.
    Timing {
        /// Number of measurements per workload.
        #[arg(long, default_value_t = 20_000)]
        sample_count: usize,
    },
    /// Single-step each workload with different secrets, and compare every instruction and address.
    #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
    Trace {
        /// The workloads to trace besides the controls.
        #[arg(required = true)]
        workloads: Vec<Workload>,
    },
    /// Run one workload as the tracee of `trace`.
    #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
    #[command(hide = true)]
    Tracee { workload: Workload, secret_index: usize },
}

/// What a check observed for one workload.
struct Finding {
    has_leak: bool,
    description: String,
}

fn main() -> Result<()> {
    let workloads = Workload::value_variants().iter().copied();
    match Command::parse() {
        Command::Timing { sample_count } => {
            // A read from the first-level cache takes the same time at every address.
            let workloads = workloads.filter(|workload| *workload != Workload::AddressControl);
            report(workloads.map(|it| Ok((it, timing::compare_durations(it, sample_count)))))
        }
        #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
        Command::Trace { workloads: selected } => std::thread::scope(|scope| {
            let workloads = workloads.filter(|it| it.is_control() || selected.contains(it));
            let spawn_check = |it| scope.spawn(move || Ok((it, trace::compare_traces(it)?)));
            let threads: Vec<_> = workloads.map(spawn_check).collect();
            report(threads.into_iter().map(|thread| thread.join().expect("a check panicked")))
        }),
        #[cfg(all(target_os = "linux", target_arch = "x86_64"))]
        Command::Tracee { workload, secret_index } => trace::run_tracee(workload, secret_index),
    }
}

fn report(findings: impl Iterator<Item = Result<(Workload, Finding)>>) -> Result<()> {
    println!("back end: {}", Backend::get_active().get_name());
    let mut failures = Vec::new();
    for finding in findings {
        let (workload, Finding { has_leak, description }) = finding?;
        let verdict = if has_leak { "leak" } else { "no leak" };
        println!("{:<16}{verdict:<9}{description}", workload.get_name());
        failures.extend((has_leak != workload.is_control()).then(|| workload.get_name()));
    }
    ensure!(failures.is_empty(), "unexpected verdicts: {}", failures.join(", "));
    Ok(())
}
