//! A client that knows little of the network, and asks for chunks all over it at once.

use std::collections::BTreeSet;

use sectionstore_protocol::Address;

use crate::{Fate, HostId, Op, World};

/// What a new connection sends in its first round trip. Each further one doubles that.
const FIRST_WINDOW: usize = 14_000;

/// Reads all `chunks` at once, and waits for them. Nearly every call of such a client needs a new connection, which
/// is otherwise free in a world. Here it costs a round trip, and a long answer the round trips of a slow start.
pub fn burst(world: &mut World, client: HostId, chunks: &[Address]) -> Vec<Op> {
    let round_trip = 2 * world.setup.conditions.delay + world.setup.conditions.jitter;
    let mut dialled = BTreeSet::new();
    let transport = world.filter(move |envelope| {
        let round_trips = match envelope.to == client {
            true => (1 + envelope.message.encoded_len() / FIRST_WINDOW).ilog2(),
            false => (envelope.from == client && dialled.insert(envelope.to)).into(),
        };
        Fate::Delay(round_trip * round_trips)
    });
    let reads = Vec::from_iter(chunks.iter().map(|chunk| world.begin_read(client, *chunk, None)));
    reads.iter().for_each(|read| drop(world.finish(*read)));
    world.unfilter(transport);
    reads
}
