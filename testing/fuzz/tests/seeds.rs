//! Runs every target on its seeds, which needs no fuzzer.

use sectionstore_fuzz::{client, decoders, formats, node, proofs, records};

#[test]
fn every_seed_passes() {
    decoders::seeds().iter().for_each(|seed| decoders::run(seed));
    formats::seeds().iter().for_each(|seed| formats::run(seed));
    records::seeds().iter().for_each(|seed| records::run(seed));
    proofs::seeds().iter().for_each(|seed| proofs::run(seed));
    client::seeds().iter().for_each(|seed| client::run(seed));
    let seeds = node::seeds();
    let deep = seeds.iter().filter(|seed| node::accepted(seed) > 0).count();
    println!("{deep} of {} seeds get a node to accept an entry", seeds.len());
    assert!(deep > seeds.len() / 10, "the tapes no longer play");
}
