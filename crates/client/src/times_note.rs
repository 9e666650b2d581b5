//! The wrapping of a withdrawal's note for S3's times, by which searches know that it is nobody's record.

use sectionstore_protocol::Hash;

/// How the file begins. The digit is its format.
pub(crate) const MARK: &[u8] = b"sstimes1\n";

fn check(rest: &[u8]) -> [u8; 32] {
    Hash::of("times", &rest).0
}

/// The file with this `body`. Each `revision` gives other bytes, as an earlier note's may have been taken down.
pub fn wrap(revision: u64, body: &[u8]) -> Vec<u8> {
    let rest = [&revision.to_le_bytes(), body].concat();
    [MARK, &check(&rest), &rest].concat()
}

/// The body of `file`, if it is a whole note.
pub fn body(file: &[u8]) -> Option<&[u8]> {
    let (said, rest) = file.strip_prefix(MARK)?.split_first_chunk()?;
    rest.get(size_of::<u64>()..).filter(|_| *said == check(rest))
}
