//! Reads and writes in the background of a run.

use sectionstore_protocol::Address;

use crate::{HostId, Op, World};

/// A few clients, and the chunks that they have tried to write.
pub struct Load {
    clients: Vec<HostId>,
    writes: Vec<(Address, Op)>,
}

impl Load {
    /// The largest chunk that is written. It has two leaves, so that ranges mean something.
    const MAX_BYTES: usize = 20 * 1024;
    /// A single lost message can cost an operation its deadline, so a few tries are fair.
    const TRIES: usize = 3;

    /// Starts so many clients.
    pub fn new(world: &mut World, clients: usize) -> Self {
        Self { clients: (0..clients).map(|_| world.add_client()).collect(), writes: Vec::new() }
    }

    /// Begins a write, or a read of all or part of a chunk that may or may not be saved.
    pub fn begin_one(&mut self, world: &mut World) -> Op {
        let dice = &mut world.dice;
        let client = self.clients[dice.usize(..self.clients.len())];
        let Some(&(chunk, _)) = dice.choice(&self.writes).filter(|_| dice.u8(..3) > 0) else {
            let len = if dice.u8(..8) == 0 { dice.usize(..=Self::MAX_BYTES) } else { 1024 };
            let chunk = world.new_chunk(len);
            let write = (chunk.0, world.begin_write(client, chunk));
            self.writes.push(write);
            return write.1;
        };
        let start = dice.u32(..2048);
        let range = dice.bool().then(|| start..start + dice.u32(1..Self::MAX_BYTES as u32));
        world.begin_read(client, chunk, range)
    }

    /// The chunks whose writes have been acknowledged.
    pub fn saved(&self, world: &World) -> Vec<Address> {
        self.writes.iter().filter(|(_, op)| world.succeeded(*op)).map(|(chunk, _)| *chunk).collect()
    }

    /// Demands of a calm network that a new client can read every saved chunk of which there is
    /// a copy, and can save new ones.
    #[track_caller]
    pub fn demand_service(&self, world: &mut World) {
        Self::demand_service_of(world, self.saved(world));
    }

    /// The same for any saved chunks.
    #[track_caller]
    pub(crate) fn demand_service_of(world: &mut World, mut unread: Vec<Address>) {
        let client = world.add_client();
        unread.retain(|chunk| !world.keepers(chunk).is_empty());
        let mut unwritten: Vec<_> = (0..8).map(|_| world.new_chunk(1024)).collect();
        for _ in 0..Self::TRIES {
            let reads: Vec<_> = unread.iter().map(|c| world.begin_read(client, *c, None)).collect();
            let writes: Vec<_> =
                unwritten.iter().map(|chunk| world.begin_write(client, chunk.clone())).collect();
            reads.iter().chain(&writes).for_each(|op| drop(world.finish(*op)));
            let mut failed = reads.iter().chain(&writes).map(|op| !world.succeeded(*op));
            unread.retain(|_| failed.next() == Some(true));
            unwritten.retain(|_| failed.next() == Some(true));
        }
        assert!(unread.is_empty(), "a calm network does not serve {unread:?}");
        assert!(unwritten.is_empty(), "a calm network does not take {unwritten:?}");
    }
}
