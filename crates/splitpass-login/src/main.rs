//! The `splitpass-login` command.

fn main() -> std::process::ExitCode {
    splitpass_allocator::disable_huge_pages();
    splitpass_login::run_program()
}
