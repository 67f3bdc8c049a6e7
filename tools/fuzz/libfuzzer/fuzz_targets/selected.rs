//! Fuzzes the target that `SPLITPASS_FUZZ_TARGET` names. One program links faster than one for each.
//!
//! With `SPLITPASS_FUZZ_SEED_DIRECTORY` it only writes all seeds there, which saves a second build of every crate.
#![no_main]

use std::sync::LazyLock;

use splitpass_fuzz::{TARGETS, write_seeds};

static RUN: LazyLock<fn(&[u8])> = LazyLock::new(|| {
    let name = std::env::var("SPLITPASS_FUZZ_TARGET").expect("SPLITPASS_FUZZ_TARGET is set");
    TARGETS.iter().find(|target| target.name == name).expect("the target exists").run
});

fn write_seeds_if_requested() {
    if let Some(directory) = std::env::var_os("SPLITPASS_FUZZ_SEED_DIRECTORY") {
        write_seeds(directory.as_ref()).expect("SPLITPASS_FUZZ_SEED_DIRECTORY is writable");
        std::process::exit(0);
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds_if_requested(), |bytes: &[u8]| RUN(bytes));
