#![no_main]

use sectionstore_fuzz::{proofs, sow};

libfuzzer_sys::fuzz_target!(init: sow("proofs", proofs::seeds()), |input: &[u8]| proofs::run(input));
