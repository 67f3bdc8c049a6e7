//! Linking this crate makes jemalloc the allocator of a program, including its C libraries.
//! See `journal/node-cpu.md`.

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Without huge pages, the page faults of Argon2id's 64 MiB take as long as its computation.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "jemalloc reads its options from this symbol")]
// SAFETY: jemalloc's own definition is a weak `const char *`, and the string ends with a zero byte.
#[unsafe(export_name = "malloc_conf")]
static OPTIONS: &[u8; 11] = b"thp:always\0";

/// Makes this process and its children use small pages, for the sake of their tail latency.
///
/// The first access to a huge page stalls a thread for 8 ms on a virtual machine whose host supplies
/// memory on demand.
pub fn disable_huge_pages() {
    // A kernel or sandbox that refuses this costs latency and nothing else.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}
