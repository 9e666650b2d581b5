#![no_main]

use sectionstore_fuzz::{client, sow};

libfuzzer_sys::fuzz_target!(init: sow("client", client::seeds()), |input: &[u8]| client::run(input));
