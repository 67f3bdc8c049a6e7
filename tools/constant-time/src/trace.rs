//! Single-steps child processes that differ only in their secrets, and compares what they execute.
//!
//! This covers all machine code that a workload reaches, libraries and allocator included.

use std::collections::hash_map::{Entry, HashMap};
use std::process::{Child, Command};

use anyhow::{Context, Result, bail};
use iced_x86::{Decoder, DecoderOptions, InstructionInfoFactory, Register, UsedMemory};
use nix::libc::user_regs_struct;
use nix::sys::personality::{self, Persona};
use nix::sys::ptrace;
use nix::sys::signal::{Signal, raise};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::Pid;
use splitpass_crypto::compute_digest;

use crate::Finding;
use crate::workload::Workload;

const SECRET_COUNT: usize = 3;

/// A stopped child process, which is killed on drop.
struct Tracee(Child);

/// Runs `workload` between two stops, after one run that initializes all tables.
pub(crate) fn run_tracee(workload: Workload, secret_index: usize) -> Result<()> {
    let secrets: [_; SECRET_COUNT] = [[0; 32], [0xff; 32], compute_digest("secret", &[]).0];
    let operation = workload.prepare(*secrets.get(secret_index).context("no such secret_index")?);
    operation();
    ptrace::traceme()?;
    raise(Signal::SIGSTOP)?;
    operation();
    Ok(raise(Signal::SIGSTOP)?)
}

pub(crate) fn compare_traces(workload: Workload) -> Result<Finding> {
    // Children inherit this, so that equal executions use equal addresses.
    personality::set(Persona::ADDR_NO_RANDOMIZE)?;
    let tracees = (0..SECRET_COUNT).map(|secret_index| Tracee::spawn(workload, secret_index));
    let tracees = tracees.collect::<Result<Vec<_>>>()?;
    let mut operands = HashMap::new();
    let mut step_count = 0u64;
    loop {
        let registers = tracees.iter().map(|tracee| ptrace::getregs(tracee.get_pid()));
        let registers = registers.collect::<Result<Vec<_>, _>>()?;
        let address = registers[0].rip;
        if let Entry::Vacant(entry) = operands.entry(address) {
            entry.insert(tracees[0].decode_memory_operands(address)?);
        }
        if let Some(kind) = find_difference(&registers, &operands[&address])? {
            let description = format!("{kind} differs at {address:#x}, after {step_count} steps");
            return Ok(Finding { has_leak: true, description });
        }
        tracees.iter().try_for_each(|tracee| ptrace::step(tracee.get_pid(), None))?;
        let signals = tracees.iter().map(Tracee::wait_for_stop).collect::<Result<Vec<_>>>()?;
        step_count += 1;
        match signals[0] {
            Signal::SIGTRAP => {}
            Signal::SIGSTOP => break,
            signal => bail!("the tracee received {signal} at {address:#x}"),
        }
    }
    let description = format!("{step_count} steps are equal for {SECRET_COUNT} secrets");
    Ok(Finding { has_leak: false, description })
}

fn find_difference(
    registers: &[user_regs_struct],
    operands: &[UsedMemory],
) -> Result<Option<&'static str>> {
    if registers.iter().any(|other| other.rip != registers[0].rip) {
        return Ok(Some("the instruction pointer"));
    }
    for operand in operands {
        let get_address = |registers: &user_regs_struct| {
            let address = operand.virtual_address(0, |name, _, _| read_register(registers, name));
            address.with_context(|| format!("cannot evaluate {operand:?} at {:#x}", registers.rip))
        };
        for other in &registers[1..] {
            if get_address(other)? != get_address(&registers[0])? {
                return Ok(Some("a memory address"));
            }
        }
    }
    Ok(None)
}

/// Returns `None` for a vector register, so that a gather or scatter fails the check.
fn read_register(registers: &user_regs_struct, name: Register) -> Option<u64> {
    let user_regs_struct { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, .. } = *registers;
    let user_regs_struct { r8, r9, r10, r11, r12, r13, r14, r15, .. } = *registers;
    let values = [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15];
    (name.is_gpr64().then(|| values[name.number()])).or(name.is_segment_register().then_some(0))
}

impl Tracee {
    fn spawn(workload: Workload, secret_index: usize) -> Result<Self> {
        let arguments = ["tracee", &workload.get_name(), &secret_index.to_string()];
        let tracee = Self(Command::new(std::env::current_exe()?).args(arguments).spawn()?);
        tracee.wait_for_stop()?;
        Ok(tracee)
    }

    fn get_pid(&self) -> Pid {
        Pid::from_raw(self.0.id().cast_signed())
    }

    fn wait_for_stop(&self) -> Result<Signal> {
        match waitpid(self.get_pid(), None)? {
            WaitStatus::Stopped(_, signal) => Ok(signal),
            status => bail!("the tracee did not stop: {status:?}"),
        }
    }

    fn decode_memory_operands(&self, address: u64) -> Result<Vec<UsedMemory>> {
        let read_word = |offset| ptrace::read(self.get_pid(), (address + offset) as _);
        let code = [read_word(0)?, read_word(8)?].map(i64::to_le_bytes);
        let instruction =
            Decoder::with_ip(64, code.as_flattened(), address, DecoderOptions::NONE).decode();
        Ok(InstructionInfoFactory::new().info(&instruction).used_memory().to_vec())
    }
}

impl Drop for Tracee {
    fn drop(&mut self) {
        // An error means that the process has already been reaped.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
