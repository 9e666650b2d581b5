//! The numbers in the promises. The protocol has its own, and a mistake in those must not also
//! change what the checkers take for right.

use sectionstore_protocol::history::Section;
use sectionstore_protocol::{Address, PublicKey};

/// The holders of a chunk.
pub const HOLDERS: usize = 5;
/// The receipts that save it, and so the failures that can lose it.
pub const RECEIPTS: usize = 4;

/// Whether `agreeing` are more than two thirds of `elders`.
pub fn is_supermajority(agreeing: usize, elders: usize) -> bool {
    3 * agreeing > 2 * elders
}

/// The holders of `chunk` in `section`.
pub fn holders(section: &Section, chunk: &Address) -> Vec<(Address, PublicKey)> {
    section.closest(chunk, HOLDERS)
}
