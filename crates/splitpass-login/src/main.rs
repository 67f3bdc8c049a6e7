//! The `splitpass-login` command.

fn main() -> std::process::ExitCode {
    splitpass_login::run_program()
}
