//! What every command shares: no core dumps, and output that cannot panic.

use std::fmt::Arguments;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Resource, Rlimit, setrlimit};

/// If set, the process may dump core, and its user's debuggers and profilers may attach to it.
const ALLOW_DEBUGGING_VARIABLE: &str = "SPLITPASS_ALLOW_DEBUGGING";

/// The first failed write to standard output.
static OUTPUT_ERROR: OnceLock<io::Error> = OnceLock::new();

/// As [`std::println`], but a failure changes the exit status instead of causing a panic.
macro_rules! println {
    () => { println!("") };
    ($($argument:tt)*) => { $crate::process::print_line(format_args!($($argument)*)) };
}

/// As [`std::eprintln`], but a failure is ignored.
macro_rules! eprintln {
    ($($argument:tt)*) => {{
        use std::io::Write as _;
        let _ = writeln!(anstream::stderr(), $($argument)*);
    }};
}

/// Keeps the passwords and keys in this process's memory out of core dumps.
pub fn disable_core_dumps() -> io::Result<()> {
    if std::env::var_os(ALLOW_DEBUGGING_VARIABLE).is_none() {
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
        // Linux ignores the limit if `kernel.core_pattern` names a program.
        #[cfg(target_os = "linux")]
        rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    }
    Ok(())
}

/// A closed pipe is no error: its reader has all that it needs.
pub fn print_line(text: Arguments<'_>) {
    if let Err(error) = writeln!(anstream::stdout(), "{text}")
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        OUTPUT_ERROR.get_or_init(|| error);
    }
}

/// Returns `code`, or a failure in place of a success whose output was lost.
pub fn check_output(code: ExitCode) -> ExitCode {
    let Some(error) = OUTPUT_ERROR.get() else { return code };
    eprintln!("error: cannot write to standard output: {error}");
    if code == ExitCode::SUCCESS { ExitCode::FAILURE } else { code }
}

/// Ends the process of a node or relay, some of whose threads may still run.
///
/// It skips the exit handlers. That of AWS-LC locks its random number generators, after which a thread
/// that draws its first number aborts the process.
pub fn end_service(result: anyhow::Result<()>) -> ! {
    if let Err(error) = &result {
        eprintln!("error: {error:#}");
    }
    #[allow(unsafe_code)]
    // SAFETY: `_exit` has no preconditions.
    unsafe {
        libc::_exit(result.is_err().into())
    }
}

static IS_OUTPUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// The loader calls this before Rust's runtime replaces a closed standard output with `/dev/null`.
#[allow(unsafe_code)]
#[used]
#[cfg_attr(target_vendor = "apple", unsafe(link_section = "__DATA,__mod_init_func"))]
#[cfg_attr(not(target_vendor = "apple"), unsafe(link_section = ".init_array"))]
static DETECT_CLOSED_OUTPUT: extern "C" fn() = {
    extern "C" fn detect_closed_output() {
        // SAFETY: `F_GETFD` takes no pointer, and fails for a closed descriptor.
        let flags = unsafe { libc::fcntl(libc::STDOUT_FILENO, libc::F_GETFD) };
        IS_OUTPUT_CLOSED.store(flags == -1, Ordering::Relaxed);
    }
    detect_closed_output
};

/// Returns whether the process was started without a standard output.
pub fn is_output_closed() -> bool {
    IS_OUTPUT_CLOSED.load(Ordering::Relaxed)
}
