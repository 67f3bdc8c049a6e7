//! Selection of the back end.

use std::process::Command;

use splitpass_crypto::Backend;

const PORTABLE_VARIABLE: &str = "SPLITPASS_FORCE_PORTABLE";
const IFMA_VARIABLE: &str = "SPLITPASS_DISABLE_IFMA";

/// The variables are read once per process, so this test runs itself again with each value.
#[test]
fn fastest_backend_is_the_default_unless_a_variable_excludes_it() {
    let values = [PORTABLE_VARIABLE, IFMA_VARIABLE].map(|name| std::env::var(name).ok());
    let has_avx2 = Backend::list_supported().iter().any(|backend| backend.get_name() == "avx2");
    let expected = match values.each_ref().map(|value| value.as_deref() == Some("1")) {
        [false, false] => Backend::get_fastest().get_name(),
        [false, true] if has_avx2 => "avx2",
        _ => "portable",
    };
    assert_eq!(Backend::get_active().get_name(), expected);
    if values != [None, None] {
        return;
    }
    for values in [["0", "0"], ["0", "1"], ["1", "0"], ["1", "1"]] {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.envs([PORTABLE_VARIABLE, IFMA_VARIABLE].into_iter().zip(values));
        let output = command.arg("backend::fastest").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
}
