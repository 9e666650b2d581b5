//! Nothing that is valid may be too large to send again.

use sectionstore_protocol::wire::{MAX_CONTROL_BYTES, Note, NoteBody};
use sectionstore_sim::{Bandwidth, Kind, Message, Setup, World, secs};

use crate::words::*;

#[test]
fn the_simulator_carries_no_message_that_the_transport_would_refuse() {
    let setup = Setup { bandwidth: Bandwidth::UNLIMITED, ..Setup::new(1).one_section(4) };
    let mut world = World::grown(setup, 6);
    let (nodes, tip) = (world.nodes(), root(&world).tip());
    let carried = world.record(|e| e.kind == Kind::Suspect);
    for (count, total) in [(MAX_CONTROL_BYTES / 32, 0), (MAX_CONTROL_BYTES / 32 - 2, 1)] {
        let body = NoteBody::Suspect(vec![world.address(nodes[1]); count]);
        world.inject(nodes[0], nodes[1], Message::Note(Note { tip, body }));
        world.run_for(secs(1));
        assert_eq!(carried.count(), total);
    }
}
