//! The WebAssembly core of the npm package in `sdk/`, which `sdk/scripts/build` compiles.
//!
//! It binds `splitpass_client_core` and `splitpass_verifier` to JavaScript and has no protocol
//! logic. The package's TypeScript is its only caller. On other targets the crate is empty.

#![cfg(target_arch = "wasm32")]
#![expect(clippy::arc_with_non_send_sync, reason = "the client's interface takes an `Arc`")]

mod application;
mod carriers;
mod client;
mod operation;
mod platform;
mod values;
mod verifier;

use std::alloc::System;

use splitpass_crypto::{Argon2Profile, OprfOutput};
use wasm_bindgen::prelude::*;
use zeroizing_alloc::ZeroAlloc;

use crate::values::Error;

/// Erases Argon2id's memory, and every copy of a secret that the bindings make on the heap.
#[global_allocator]
static ALLOCATOR: ZeroAlloc<System> = ZeroAlloc(System);

/// More than Argon2id's deepest call uses.
const STRETCH_STACK_BYTES: usize = 64 << 10;

/// Takes the page faults and the baseline compiler's slow code out of a worker's first hash.
#[wasm_bindgen(js_name = prepareStretch)]
pub fn prepare_stretch(memory_kib: usize) {
    let profile = Argon2Profile { memory_kib: 1024, iterations: 1, parallelism: 4 };
    for _ in 0..2 {
        drop(splitpass_crypto::stretch(&OprfOutput::from_bytes(&[0; 64]), &profile));
    }
    let mut memory = Vec::new();
    if memory.try_reserve_exact(memory_kib).is_ok() {
        memory.resize(memory_kib, [1_u8; 1024]);
    }
    std::hint::black_box(memory);
}

/// Replaces the OPRF output in `bytes` with its Argon2id hash. A worker calls this.
#[wasm_bindgen(js_name = stretchInPlace)]
pub fn stretch_in_place(
    bytes: &js_sys::Uint8Array,
    memory_kib: u32,
    iterations: u32,
    parallelism: u32,
) -> Result<(), Error> {
    let result = stretch_bytes(bytes, &Argon2Profile { memory_kib, iterations, parallelism });
    zeroize::zeroize_stack::<STRETCH_STACK_BYTES>();
    result
}

#[inline(never)]
fn stretch_bytes(bytes: &js_sys::Uint8Array, profile: &Argon2Profile) -> Result<(), Error> {
    let input = OprfOutput::from_bytes(&values::read_secret(bytes));
    let output = splitpass_crypto::stretch(&input, profile).map_err(Error::from_input)?;
    bytes.copy_from(output.expose_secret());
    Ok(())
}
