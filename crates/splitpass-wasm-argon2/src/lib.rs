//! The steps of `splitpass_crypto::stretch`, as a WebAssembly module without any state.
//!
//! Stable Rust has no threads on this target. So each of the npm package's workers instantiates the
//! module over one shared memory with a stack of its own, and `sdk/src/argon2/` schedules the steps.
//! On other targets the crate is empty.
//!
//! # Safety
//!
//! In every function, `blocks` is aligned to 64 bytes and valid for `memory_kib` KiB, and the three
//! cost parameters are those given to `start_hash`. Invalid cost parameters trap.

#![cfg(target_arch = "wasm32")]
#![no_std]
#![expect(unsafe_code, reason = "JavaScript owns the memory, and passes addresses in it")]

use core::alloc::{GlobalAlloc, Layout};

use argon2_rust::__internal as argon2;
use argon2_rust::params::{Memory, TagLen};
use argon2_rust::{Algorithm, Backend, Params, Version};

use self::argon2::{Block, Instance, Position};

const SECRET_LENGTH: usize = 64;
const SALT: [u8; 16] = [0; 16];
const SLICE_COUNT: u32 = 4;

/// Computes the first two blocks of each lane from `input`.
///
/// # Safety
///
/// No other thread uses `blocks`.
#[unsafe(export_name = "startHash")]
pub unsafe extern "C" fn start_hash(
    input: &[u8; SECRET_LENGTH],
    blocks: *mut Block,
    memory_kib: u32,
    passes: u32,
    lanes: u32,
) {
    let params = build_params(memory_kib, passes, lanes);
    let hash =
        argon2::initial_hash(Algorithm::Argon2id, Version::V0x13, &params, input, &SALT, &[], &[]);
    let mut hash = hash.unwrap_or_else(|_| trap());
    // SAFETY: the caller has exclusive access, and `memory_blocks` is at most `memory_kib`.
    let blocks = unsafe { core::slice::from_raw_parts_mut(blocks, params.memory_blocks() as _) };
    argon2::fill_first_blocks(&mut hash, blocks, lanes, params.lane_length())
        .unwrap_or_else(|_| trap());
}

/// Computes one of the `4 * passes * lanes` segments, which are ordered by pass, slice and lane.
///
/// # Safety
///
/// All segments of earlier slices are complete. Other threads compute only other segments of this
/// slice, which RFC 9106 makes independent.
#[unsafe(export_name = "fillSegment")]
pub unsafe extern "C" fn fill_segment(
    segment_index: u32,
    blocks: *mut Block,
    memory_kib: u32,
    passes: u32,
    lanes: u32,
) {
    let (slice_index, lane) = (segment_index / lanes, segment_index % lanes);
    let (pass, slice) = (slice_index / SLICE_COUNT, slice_index % SLICE_COUNT);
    // SAFETY: the caller's guarantees are the library's. Without SIMD the module does not compile.
    unsafe {
        let instance = build_instance(blocks, memory_kib, passes, lanes);
        let position = Position { pass, lane, slice, index: 0 };
        argon2::fill_segment_fn(Backend::Wasm128)(&instance, position);
    }
}

/// Writes the hash to `output`.
///
/// # Safety
///
/// All segments are complete.
#[unsafe(export_name = "finishHash")]
pub unsafe extern "C" fn finish_hash(
    output: &mut [u8; SECRET_LENGTH],
    blocks: *mut Block,
    memory_kib: u32,
    passes: u32,
    lanes: u32,
) {
    // SAFETY: no thread writes to `blocks` any more.
    let instance = unsafe { build_instance(blocks, memory_kib, passes, lanes) };
    argon2::finalize(&instance, output).unwrap_or_else(|_| trap());
}

/// Writes zeros. On a shared memory, JavaScript's `fill` is much slower.
///
/// # Safety
///
/// No other thread uses the range.
#[unsafe(export_name = "eraseBytes")]
pub unsafe extern "C" fn erase_bytes(address: *mut u8, byte_count: usize) {
    // SAFETY: the caller has exclusive access.
    unsafe { address.write_bytes(0, byte_count) }
}

fn build_params(memory_kib: u32, passes: u32, lanes: u32) -> Params {
    let builder = Params::builder().memory(Memory::kib(memory_kib.into())).passes(passes);
    let builder = builder.lanes(lanes).tag_len(TagLen::bytes(SECRET_LENGTH as u64));
    builder.build().unwrap_or_else(|_| trap())
}

unsafe fn build_instance(blocks: *mut Block, memory_kib: u32, passes: u32, lanes: u32) -> Instance {
    let params = build_params(memory_kib, passes, lanes);
    let block_count = params.memory_blocks() as usize;
    // SAFETY: `block_count` is at most `memory_kib`.
    unsafe { Instance::new(blocks, block_count, Algorithm::Argon2id, Version::V0x13, &params) }
}

fn trap() -> ! {
    core::arch::wasm32::unreachable()
}

#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo<'_>) -> ! {
    trap()
}

/// The library links `alloc`, but these steps do not allocate.
#[global_allocator]
static ALLOCATOR: NoAllocator = NoAllocator;

struct NoAllocator;

// SAFETY: every allocation fails.
unsafe impl GlobalAlloc for NoAllocator {
    unsafe fn alloc(&self, _: Layout) -> *mut u8 {
        core::ptr::null_mut()
    }

    unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
}
