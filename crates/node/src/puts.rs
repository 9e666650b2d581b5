//! Groups the chunks that wait to be stored.
//!
//! For a small chunk, waking a thread and syncing the folder cost more than writing it. So those that
//! wait together share both. None waits for company, and a large one goes alone.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use sectionstore_protocol::Address;
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::io::DiskId;

/// The most chunks and bytes in a group of several. The first one's receipt waits for the last one's sync.
const GROUP: (usize, usize) = (16, 256 << 10);

/// Work for the disk, with what it is to store.
pub type Put = (DiskId, Address, Chunk);

/// The oldest first.
#[derive(Default)]
pub struct Puts(Mutex<VecDeque<Put>>);

impl Puts {
    pub fn push(&self, put: Put) {
        self.lock().push_back(put);
    }

    /// Takes the next group. It is empty only if none waits.
    pub fn take(&self) -> Vec<Put> {
        let (mut waiting, mut bytes) = (self.lock(), 0);
        let fitting = waiting.iter().take(GROUP.0).take_while(|(.., chunk)| {
            bytes += chunk.bytes.len();
            bytes <= GROUP.1
        });
        let count = fitting.count().max(1).min(waiting.len());
        waiting.drain(..count).collect()
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<Put>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn small_chunks_are_stored_in_bounded_groups_and_a_large_one_alone() {
        let (cast, address, puts) =
            (Cast::new(Params::default()), Address([0; 32]), Puts::default());
        let stamp = cast.grant().stamp(&cast.network, address);
        let lens = [&[1; 18][..], &[1 << 20], &[100 << 10; 3]].concat();
        for (id, len) in (0..).zip(lens) {
            puts.push((DiskId(id), address, Chunk { stamp, bytes: vec![0; len].into() }));
        }
        let groups = [(); 6].map(|()| puts.take());
        assert_eq!(groups.each_ref().map(Vec::len), [16, 2, 1, 2, 1, 0]);
        assert!(groups.concat().iter().map(|(id, ..)| id.0).eq(0..22));
    }
}
