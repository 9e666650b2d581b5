//! Chunks, and ranges of them that verify alone.

use std::ops::Range;

use bao_tree::io::outboard::PostOrderMemOutboard;
use bao_tree::io::sync::{DecodeResponseIter, ReadAt, encode_ranges_validated};
use bao_tree::io::{BaoContentItem, round_up_to_chunks};
use bao_tree::{BaoTree, BlockSize, ByteRanges, ChunkRanges};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Address, Network, Stamp};

/// The stored tree has a leaf for every 16 KiB, which costs 0.4% of the data.
const LEAF: BlockSize = BlockSize::from_chunk_log(4);
/// The length of a leaf.
pub const LEAF_BYTES: u32 = LEAF.bytes() as u32;

/// A chunk as it is written and copied.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Its publisher's stamp.
    pub stamp: Stamp,
    /// Its content.
    pub bytes: Bytes,
}

impl std::fmt::Debug for Chunk {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "chunk of {} bytes", self.bytes.len())
    }
}

/// Why a chunk is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs)]
pub enum BadChunk {
    #[error("the chunk is larger than this network allows")]
    TooLarge,
    #[error("the bytes do not match their address")]
    WrongBytes,
    #[error("the chunk has no stamp from a publisher of this network")]
    Unstamped,
    #[error("the grant has been revoked: ask the steward for a new one")]
    Revoked,
}

impl Chunk {
    /// Checks that this is the stamped chunk of `address`.
    #[track_caller]
    pub fn verify(&self, network: &Network, address: Address) -> Result<(), BadChunk> {
        if self.bytes.len() > network.params().chunk_bytes() {
            Err(BadChunk::TooLarge)
        } else if !self.stamp.verify(network, address) {
            Err(BadChunk::Unstamped)
        } else if Address::of_chunk(&self.bytes) != address {
            Err(BadChunk::WrongBytes)
        } else {
            Ok(())
        }
    }
}

/// The inner nodes of a chunk's BLAKE3 tree, from which slices are cut.
pub fn tree(bytes: &[u8]) -> Vec<u8> {
    PostOrderMemOutboard::create(bytes, LEAF).data
}

/// The bytes that a chunk of `len` bytes takes up on disk, which is what a node's capacity counts.
/// Its file holds the tree and the stamp too, fills whole blocks, and needs an inode and a name.
pub fn footprint(len: u32) -> u64 {
    /// The stamp, a checksum and the file's version.
    const TRAILER: u64 = 272;
    /// The usual block of ext4, XFS, Btrfs and APFS.
    const BLOCK: u64 = 4096;
    /// On ext4: an inode of 256 bytes, and an entry of 72 in a directory that may be half empty.
    const METADATA: u64 = 400;
    let file = u64::from(len) + BaoTree::new(len.into(), LEAF).outboard_size() + TRAILER;
    file.next_multiple_of(BLOCK) + METADATA
}

/// A range of a chunk, with the hashes that tie it to the chunk's address.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// The length of the whole chunk. Only a slice that reaches the end proves it.
    pub chunk_len: u32,
    /// The Bao encoding of the range.
    pub encoded: Bytes,
}

impl std::fmt::Debug for Slice {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "slice of {} bytes", self.encoded.len())
    }
}

impl Slice {
    /// Cuts `range` out of the stored `data`, reading and checking only the leaves that it needs.
    pub fn cut(
        address: Address,
        data: impl ReadAt,
        chunk_len: u32,
        tree: &[u8],
        range: &Range<u32>,
    ) -> Result<Self, BadChunk> {
        let shape = BaoTree::new(chunk_len.into(), LEAF);
        if tree.len() as u64 != shape.outboard_size() {
            return Err(BadChunk::WrongBytes);
        }
        let outboard = PostOrderMemOutboard { root: address.0.into(), tree: shape, data: tree };
        let mut encoded = Vec::new();
        encode_ranges_validated(data, outboard, &covering(range), &mut encoded)
            .map_err(|_| BadChunk::WrongBytes)?;
        Ok(Self { chunk_len, encoded: encoded.into() })
    }

    /// The bytes of `range`, proved against `address`. They are fewer than asked for only if
    /// the chunk provably ends sooner. `range` must not be empty.
    pub fn verify(&self, address: Address, range: &Range<u32>) -> Result<Bytes, BadChunk> {
        if self.chunk_len == 0 {
            // An empty tree has no leaf to check.
            return (address == Address::of_chunk(&[]))
                .then(Bytes::new)
                .ok_or(BadChunk::WrongBytes);
        }
        let (shape, ranges) = (BaoTree::new(self.chunk_len.into(), LEAF), covering(range));
        let mut bytes = Vec::with_capacity(self.encoded.len());
        for item in DecodeResponseIter::new(address.0.into(), shape, &self.encoded[..], &ranges) {
            if let BaoContentItem::Leaf(leaf) = item.map_err(|_| BadChunk::WrongBytes)? {
                let within = |at: u32| {
                    u64::from(at).saturating_sub(leaf.offset).min(leaf.data.len() as u64) as usize
                };
                bytes.extend_from_slice(&leaf.data[within(range.start)..within(range.end)]);
            }
        }
        // A cache counts the length, and a short range comes with a thousand times as much proof.
        bytes.shrink_to_fit();
        Ok(bytes.into())
    }
}

fn covering(range: &Range<u32>) -> ChunkRanges {
    round_up_to_chunks(&ByteRanges::from(u64::from(range.start)..u64::from(range.end)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Params;
    use crate::testing::Cast;

    #[test]
    fn a_chunk_is_refused_if_too_large_unstamped_or_the_wrong_bytes() {
        let cast = Cast::new(Params { chunk_kib: 2, ..Params::default() });
        let address = |len| Address::of_chunk(&vec![7; len]);
        // The lengths of the bytes that are sent, that were stamped, and that are asked for.
        let cases = [
            ((0, 0, 0), Ok(())),
            ((2048, 2048, 2048), Ok(())),
            ((2049, 2049, 2049), Err(BadChunk::TooLarge)),
            ((5, 6, 5), Err(BadChunk::Unstamped)),
            ((5, 5, 6), Err(BadChunk::Unstamped)),
            ((6, 5, 5), Err(BadChunk::WrongBytes)),
            ((0, 5, 5), Err(BadChunk::WrongBytes)),
        ];
        for (case @ (sent, stamped, asked), expected) in cases {
            let stamp = cast.grant().stamp(&cast.network, address(stamped));
            let chunk = Chunk { stamp, bytes: vec![7; sent].into() };
            assert_eq!(chunk.verify(&cast.network, address(asked)), expected, "{case:?}");
        }
    }

    #[test]
    fn a_slice_is_refused_if_cut_short_or_of_another_chunk_or_range() {
        let data: Vec<u8> = (0..70_000).map(|i| (i % 251) as u8).collect();
        let range = 10_000..40_000;
        let cut = |data: &[u8], range| {
            Slice::cut(Address::of_chunk(data), data, data.len() as u32, &tree(data), &range)
                .unwrap()
        };
        let whole = cut(&data, range.clone());
        let shortened = |len| Slice { encoded: whole.encoded.slice(..len), ..whole.clone() };
        let cases = [
            ("of another chunk", cut(&data[1..], range.clone())),
            ("of the chunk's beginning", cut(&data[..30_000], range.clone())),
            ("of an empty chunk", cut(&[], range.clone())),
            ("of a later range", cut(&data, 40_000..70_000)),
            ("of the range's first leaves", cut(&data, 10_000..2 * LEAF_BYTES)),
            ("without its last byte", shortened(whole.encoded.len() - 1)),
            ("without any byte", shortened(0)),
            ("that ends before the range", Slice { chunk_len: 1, encoded: Bytes::new() }),
        ];
        for (what, slice) in cases {
            let verdict = slice.verify(Address::of_chunk(&data), &range);
            assert_eq!(verdict, Err(BadChunk::WrongBytes), "a slice {what}");
        }
    }

    #[test]
    fn no_slice_is_cut_from_damaged_bytes_or_a_damaged_tree() {
        let data = vec![7; 70_000];
        let cut = |bytes: &[u8], tree: &[u8]| {
            Slice::cut(Address::of_chunk(&data), bytes, 70_000, tree, &(0..70_000)).map(drop)
        };
        let (sound, flipped) = (tree(&data), |bytes: &[u8]| [&[!bytes[0]], &bytes[1..]].concat());
        assert_eq!(cut(&data, &sound), Ok(()));
        assert_eq!(cut(&flipped(&data), &sound), Err(BadChunk::WrongBytes));
        assert_eq!(cut(&data[1..], &sound), Err(BadChunk::WrongBytes));
        assert_eq!(cut(&data, &flipped(&sound)), Err(BadChunk::WrongBytes));
        assert_eq!(cut(&data, &sound[1..]), Err(BadChunk::WrongBytes));
    }

    #[test]
    fn a_verified_range_holds_no_more_memory_than_its_bytes() {
        let (data, range) = (vec![7; 70_000], 1023..1025);
        let address = Address::of_chunk(&data);
        let slice = Slice::cut(address, &data[..], 70_000, &tree(&data), &range).unwrap();
        assert_eq!(Vec::from(slice.verify(address, &range).unwrap()).capacity(), 2);
    }

    proptest! {
        #[test]
        fn a_slice_gives_its_range_or_an_error(
            len in 0..70_000u32, start in 0..80_000u32, count in 1..80_000u32,
            flipped: prop::sample::Index, claimed in 0..140_000u32,
        ) {
            let data: Vec<u8> = (0..len).map(|i| (i % 251) as u8).collect();
            let (address, range) = (Address::of_chunk(&data), start..start + count);
            let expected = &data[start.min(len) as usize..range.end.min(len) as usize];
            let slice = Slice::cut(address, &data[..], len, &tree(&data), &range).unwrap();
            prop_assert_eq!(&slice.verify(address, &range).unwrap()[..], expected);

            let lying = Slice { chunk_len: claimed, ..slice.clone() };
            prop_assert!(lying.verify(address, &range).ok().is_none_or(|b| b == expected));
            if len > 0 {
                let mut encoded = slice.encoded.to_vec();
                *flipped.get_mut(&mut encoded) ^= 1;
                let corrupt = Slice { chunk_len: len, encoded: encoded.into() };
                prop_assert_eq!(corrupt.verify(address, &range), Err(BadChunk::WrongBytes));
            }
        }
    }
}
