//! Keeps an idle node small after a burst of chunks.
//!
//! glibc gives each thread an arena, and keeps what is freed there for good: about 11 MiB after
//! one large `put`. No safe crate wraps the two calls that prevent it, so they are the project's
//! only unsafe code. Both act on the whole process, and do nothing with other C libraries.
#![allow(unsafe_code)]

/// Must come before the first thread is started, as [`give_back`] leaves the ends of other arenas.
pub fn use_one_arena() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointer, and sets a limit that is read when a thread first allocates.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Returns the free pages of the whole process to the system.
pub fn give_back() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointer, and touches only free memory, under the allocator's lock.
    unsafe {
        libc::malloc_trim(0);
    }
}
