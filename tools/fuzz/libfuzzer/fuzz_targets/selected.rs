//! Fuzzes the target that `SPLITPASS_FUZZ_TARGET` names. One program links faster than eleven.
#![no_main]

use std::sync::LazyLock;

use splitpass_fuzz::TARGETS;

static RUN: LazyLock<fn(&[u8])> = LazyLock::new(|| {
    let name = std::env::var("SPLITPASS_FUZZ_TARGET").expect("SPLITPASS_FUZZ_TARGET is set");
    TARGETS.iter().find(|target| target.name == name).expect("the target exists").run
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| RUN(bytes));
