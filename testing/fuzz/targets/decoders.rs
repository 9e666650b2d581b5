#![no_main]

use sectionstore_fuzz::{decoders, sow};

libfuzzer_sys::fuzz_target!(init: sow("decoders", decoders::seeds()), |input: &[u8]| decoders::run(input));
