#![no_main]

use sectionstore_fuzz::{node, sow};

libfuzzer_sys::fuzz_target!(init: sow("node", node::seeds()), |input: &[u8]| node::run(input));
