//! Keeps an idle node small after a burst of chunks, and a busy process from mapping each chunk anew.
//!
//! glibc gives each thread an arena, and keeps what is freed there for good: about 11 MiB after
//! one large `put`. No safe crate wraps the calls that prevent it, so this module
//! has unsafe code. They act on the whole process, and do nothing with other C libraries.
#![allow(unsafe_code)]

/// Must come before the first thread is started, as [`give_back`] leaves the ends of other arenas.
pub fn use_one_arena() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes no pointer, and sets a limit that is read when a thread first allocates.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}

/// Lets each arena keep some free memory for the next chunks, whose pages would otherwise fault.
pub fn keep_some_free() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    for limit in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        /// The most chunks that one thread frees in a row, as a rule.
        const KEPT_BYTES: i32 = 16 << 20;
        // SAFETY: it takes no pointer, and sets a number under the allocator's lock.
        unsafe {
            libc::mallopt(limit, KEPT_BYTES);
        }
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
