//! Runs every target on its seeds, which needs no fuzzer.

use sectionstore_fuzz::{client, decoders, node, proofs};

#[test]
fn every_seed_passes() {
    decoders::seeds().iter().for_each(|seed| decoders::run(seed));
    proofs::seeds().iter().for_each(|seed| proofs::run(seed));
    node::seeds().iter().for_each(|seed| node::run(seed));
    client::seeds().iter().for_each(|seed| client::run(seed));
}
