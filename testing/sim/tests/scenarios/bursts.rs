//! A client that knows few sections asks for chunks of many at once.

use sectionstore_sim::{Setup, World, burst};

#[test]
fn a_new_clients_reads_of_other_sections_do_not_wait_for_each_other() {
    let mut world = World::new(Setup::new(0).sections(4, 7, 7));
    for more in [15, 30, 60, 120, 240, 240] {
        world.grow(more);
    }
    assert!(world.sections().len() > 32);
    let writer = world.add_client();
    let chunks = world.save(writer, 16);
    let mut slowest = |chunks: &[_]| {
        let client = world.add_client();
        let reads = burst(&mut world, client, chunks);
        assert!(reads.iter().all(|read| world.succeeded(*read)));
        println!("{} bytes of proofs", world.client(client).stats().proof_bytes);
        world.percentile(&reads, 999)
    };
    let alone = chunks.chunks(1).map(&mut slowest).max().unwrap();
    let together = slowest(&chunks);
    println!("{together:?} together, and {alone:?} alone");
    assert!(together < alone * 3 / 2, "{together:?} together, and {alone:?} alone");
}
