//! Measures what a decoder allocates.
//!
//! A node's quotas count a message's bytes. They bound its memory only if no message is far larger
//! decoded than it is on the wire.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

/// The bytes of memory for each byte of input. It counts a vector's spare capacity, which nothing touches.
const MULTIPLE: usize = 16;
/// For the message itself, and its lists that have a small limit.
const KEPT_BYTES: usize = 16 << 10;
/// While it decodes, serde reserves up to a MiB for each open list. A thread decodes one message at a time.
const PASSING_BYTES: usize = 4 << 20;

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    /// What this thread has allocated and not freed, and the most that this has been.
    static BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

fn count(change: isize) {
    let (now, peak) = BYTES.get();
    BYTES.set((now + change, peak.max(now + change)));
}

// SAFETY: every call is passed on to the system's allocator as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        unsafe { System.realloc(block, layout, size) }
    }
}

/// Runs `decode` on `input`, and panics if that takes more than a small multiple of its bytes.
pub fn bounded<T>(input: &[u8], decode: impl FnOnce(&[u8]) -> T) -> T {
    BYTES.set((0, 0));
    let value = decode(input);
    let ((kept, peak), most) = (BYTES.get(), MULTIPLE * input.len());
    assert!(
        kept <= (most + KEPT_BYTES) as isize && peak <= (most + PASSING_BYTES) as isize,
        "{} bytes take {peak} to decode as {}, and {kept} to keep: {:02x?}",
        input.len(),
        std::any::type_name::<T>(),
        &input[..input.len().min(200)]
    );
    value
}
