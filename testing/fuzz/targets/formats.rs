#![no_main]

use sectionstore_fuzz::{formats, sow};

libfuzzer_sys::fuzz_target!(init: sow("formats", formats::seeds()), |input: &[u8]| formats::run(input));
