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

use zeroizing_alloc::ZeroAlloc;

/// Erases every copy of a secret that the bindings make on the heap.
#[global_allocator]
static ALLOCATOR: ZeroAlloc<System> = ZeroAlloc(System);
