//! Selection of the back end.

use std::process::Command;

use splitpass_crypto::Backend;

const VARIABLE: &str = "SPLITPASS_FORCE_PORTABLE";

/// The variable is read once per process, so this test runs itself again with each value.
#[test]
fn fastest_backend_is_the_default_unless_portable_is_forced() {
    let value = std::env::var(VARIABLE);
    let expected =
        if value.as_deref() == Ok("1") { Backend::PORTABLE } else { Backend::get_fastest() };
    assert_eq!(Backend::get_active(), expected);
    if value.is_ok() {
        return;
    }
    for value in ["0", "1"] {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let output = command.arg("backend::fastest").env(VARIABLE, value).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}
