//! Forward error correction for replies, so that a reader need not wait a round trip for a lost packet.
//!
//! A long reply is cut into shards, and Reed-Solomon parity shards follow it *on the same stream*. So
//! they are under the same limits, congestion control and cancelling as the reply. The caller reads the
//! stream out of order, and has the reply once it has as many shards as the reply is long.
//!
//! ```text
//! | header, message, payload ... | header | ... the rest | zeros | parity, as much as the sender likes |
//! 0                              SHORT_BYTES                     a whole number of shards
//! ```
//!
//! The header says how to decode, so it comes twice, in different packets. A short reply is its frame
//! and nothing else. Parity is no more trusted than the rest: the caller's machine verifies what comes out.

use std::ops::Range;

use bytes::Bytes;

use crate::erasure::{self, SHARD_BYTES};
use crate::fault::Fault;
use crate::frame::{self, Frame, FrameHeader, FrameMessage};

/// A frame of up to this many bytes is short. It is more than one packet holds.
const SHORT_BYTES: usize = 2048;
/// About what one packet carries of a stream.
const PACKET_BYTES: usize = 1400;
/// The most shards that one lost packet spoils.
const SHARDS_PER_PACKET: usize = 7;
/// Enough for nine lost packets. Coding takes longer with each doubling.
const MOST_PARITY_SHARDS: usize = 64;
/// Parity is at most one part in so many, however much is lost. The loss may be congestion.
const SHARDS_PER_PARITY: usize = 4;
/// The share of replies that may lose more than their parity makes up for. A read of 2 MiB is some
/// sixteen replies, so about one read in a hundred does.
const UNREPAIRED: f64 = 0.001;
/// The field has 65,536 elements, and each shard needs one. A longer reply goes without parity.
const MOST_SHARDS: usize = 32_768;

/// The sizes that follow from a reply's header.
#[derive(Clone, Copy, Debug)]
struct Layout {
    header: FrameHeader,
    /// The bytes before the parity.
    data_bytes: usize,
    shards: usize,
    /// How many parity shards the code has. The sender may stop after any.
    parity_shards: usize,
}

impl Layout {
    fn of(header: FrameHeader) -> Self {
        let data_bytes = match FrameHeader::BYTES + header.len() {
            short @ ..=SHORT_BYTES => short,
            long => (long + FrameHeader::BYTES).next_multiple_of(SHARD_BYTES),
        };
        let shards = data_bytes.div_ceil(SHARD_BYTES);
        let has_parity = data_bytes > SHORT_BYTES && shards <= MOST_SHARDS;
        let parity_shards = if has_parity { shards / SHARDS_PER_PARITY } else { 0 };
        Self { header, data_bytes, shards, parity_shards: parity_shards.min(MOST_PARITY_SHARDS) }
    }
}

/// A reply as it is sent.
pub struct Encoder {
    layout: Layout,
    /// All that comes before the parity.
    pub data: Vec<Bytes>,
    /// How much parity follows.
    pub parity_bytes: usize,
}

impl Encoder {
    /// For a path that loses this share of its packets.
    pub fn new(frame: &Frame, loss: f64) -> Self {
        let layout = Layout::of(frame.header);
        let mut data = frame.parts.to_vec();
        if layout.data_bytes > SHORT_BYTES {
            let [mut first, mut payload] = frame.parts.clone();
            let header = first.slice(..FrameHeader::BYTES);
            let start = first.split_to(first.len().min(SHORT_BYTES));
            let filler = payload.split_to(SHORT_BYTES - start.len());
            let zeros = vec![0; layout.data_bytes - 2 * FrameHeader::BYTES - frame.header.len()];
            data = vec![start, filler, header, first, payload, zeros.into()];
        }
        let expected = loss * layout.data_bytes.div_ceil(PACKET_BYTES) as f64;
        let packets = most_lost(expected, layout.parity_shards / SHARDS_PER_PACKET);
        Self { layout, data, parity_bytes: packets * SHARDS_PER_PACKET * SHARD_BYTES }
    }

    /// Computes the parity, of which there must be some.
    pub fn parity(&self) -> Bytes {
        let parts = self.data.iter().map(|part| &part[..]);
        let parity = erasure::encode(parts, self.layout.parity_shards);
        Bytes::copy_from_slice(&parity.as_flattened()[..self.parity_bytes])
    }
}

/// How many packets are lost at most, but for [`UNREPAIRED`] and up to `limit`, if `expected` are on average.
fn most_lost(expected: f64, limit: usize) -> usize {
    // The terms of the Poisson distribution, and what is left of it after each.
    let (mut term, mut left) = ((-expected).exp(), 1.0);
    let is_enough = |lost: &usize| {
        left -= term;
        term *= expected / (lost + 1) as f64;
        left <= UNREPAIRED
    };
    (0..limit).find(is_enough).unwrap_or(limit)
}

/// A reply as it arrives. Its memory is bounded by the longest frame, and it decodes at most once.
pub struct Decoder {
    max_bytes: usize,
    layout: Option<Layout>,
    /// The stream so far, with zeros in its gaps.
    stream: Vec<u8>,
    /// How many bytes have come: in all, of each copy of the header, and of each shard.
    received: usize,
    of_headers: [usize; 2],
    of_shards: Vec<usize>,
    whole_shards: usize,
}

impl Decoder {
    /// For a frame that may be `max_bytes` long.
    pub fn new(max_bytes: usize) -> Self {
        let (stream, of_shards) = Default::default();
        Self {
            max_bytes,
            layout: None,
            stream,
            received: 0,
            of_headers: [0; 2],
            of_shards,
            whole_shards: 0,
        }
    }

    pub fn header(&self) -> Option<FrameHeader> {
        self.layout.map(|layout| layout.header)
    }

    pub fn received(&self) -> usize {
        self.received
    }

    /// Takes bytes of the stream. QUIC gives each byte only once.
    pub fn insert(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Fault> {
        let start = usize::try_from(offset).map_err(|_| Fault::Malformed)?;
        let span = start..start.saturating_add(bytes.len());
        if span.end > self.limit() {
            return Err(Fault::Malformed);
        } else if start >= self.stream.len() {
            self.stream.resize(start, 0);
            self.stream.extend_from_slice(bytes);
        } else {
            self.stream.resize(self.stream.len().max(span.end), 0);
            self.stream[span.clone()].copy_from_slice(bytes);
        }
        self.received += bytes.len();
        self.of_shards.resize(self.stream.len().div_ceil(SHARD_BYTES), 0);
        for shard in start / SHARD_BYTES..span.end.div_ceil(SHARD_BYTES) {
            let added = overlap(&span, &bytes_of(shard));
            self.of_shards[shard] += added;
            self.whole_shards += usize::from(added > 0 && self.of_shards[shard] == SHARD_BYTES);
        }
        if self.layout.is_none() { self.find_header(&span) } else { Ok(()) }
    }

    fn find_header(&mut self, span: &Range<usize>) -> Result<(), Fault> {
        for (count, start) in self.of_headers.iter_mut().zip([0, SHORT_BYTES]) {
            let place = start..start + FrameHeader::BYTES;
            *count += overlap(span, &place);
            if *count == FrameHeader::BYTES {
                self.layout =
                    Some(Layout::of(FrameHeader::decode(&self.stream[place], self.max_bytes)?));
                let room = self.limit().checked_sub(self.stream.len()).ok_or(Fault::Malformed)?;
                self.stream.reserve_exact(room);
                break;
            }
        }
        Ok(())
    }

    /// How long the stream may be.
    fn limit(&self) -> usize {
        match self.layout {
            Some(layout) => layout.data_bytes + layout.parity_shards * SHARD_BYTES,
            None => {
                self.max_bytes + 2 * FrameHeader::BYTES + (1 + MOST_PARITY_SHARDS) * SHARD_BYTES
            }
        }
    }

    /// Whether enough has come for [`Self::finish`].
    pub fn is_complete(&self) -> bool {
        self.layout.is_some_and(|layout| match layout.data_bytes {
            short @ ..=SHORT_BYTES => self.received == short,
            _ => self.whole_shards >= layout.shards,
        })
    }

    /// The message, with whatever is missing rebuilt.
    pub fn finish<M: FrameMessage>(mut self, protocol: u32) -> Result<M, Fault> {
        let layout = self.layout.filter(|_| self.is_complete()).ok_or(Fault::Malformed)?;
        let mut start = FrameHeader::BYTES;
        if layout.data_bytes > SHORT_BYTES {
            self.rebuild(layout)?;
            // Moving the start over the second header is cheaper than moving the rest.
            self.stream.copy_within(..SHORT_BYTES, FrameHeader::BYTES);
            start += FrameHeader::BYTES;
        }
        self.stream.truncate(start + layout.header.len());
        self.stream.shrink_to_fit();
        let mut message = Bytes::from(self.stream).slice(start..);
        let payload = message.split_off(layout.header.message_len);
        frame::assemble(protocol, &message, payload)
    }

    fn rebuild(&mut self, layout: Layout) -> Result<(), Fault> {
        let is_whole = |shard: usize| self.of_shards[shard] == SHARD_BYTES;
        let lost = Vec::from_iter((0..layout.shards).filter(|shard| !is_whole(*shard)));
        if !lost.is_empty() {
            let (data, parity) = self
                .stream
                .as_chunks_mut()
                .0
                .split_at_mut_checked(layout.shards)
                .ok_or(Fault::Malformed)?;
            let arrived = parity.iter().enumerate().filter(|(at, _)| is_whole(layout.shards + at));
            let arrived = Vec::from_iter(arrived.take(lost.len()));
            if arrived.len() < lost.len() {
                return Err(Fault::Malformed);
            }
            erasure::rebuild(data, &lost, &arrived, layout.parity_shards);
        }
        Ok(())
    }
}

fn bytes_of(shard: usize) -> Range<usize> {
    shard * SHARD_BYTES..(shard + 1) * SHARD_BYTES
}

fn overlap(one: &Range<usize>, other: &Range<usize>) -> usize {
    one.end.min(other.end).saturating_sub(one.start.max(other.start))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use sectionstore_protocol::release::PROTOCOL;
    use sectionstore_protocol::wire::{Priority, Reply, Response};

    use super::*;

    const MAX_BYTES: usize = 2 << 20;
    /// The most that a packet carries of a stream.
    const FULL: usize = 1440;

    /// A reply of `len` bytes, and its stream on a path with this `loss`.
    fn sent(len: usize, loss: f64) -> (Reply, Vec<u8>) {
        let bytes = (0..len).map(|at| (at % 251) as u8).collect();
        let reply = Reply { tip: Default::default(), response: Response::Whole(bytes) };
        let encoder = Encoder::new(&Frame::new(PROTOCOL, Priority::Reader, reply.clone()), loss);
        let parity = (encoder.parity_bytes > 0).then(|| encoder.parity());
        (reply, encoder.data.into_iter().chain(parity).flatten().collect())
    }

    /// What comes of `stream` in packets of `size`, without those that are `lost`.
    fn received(stream: &[u8], size: usize, lost: &[usize]) -> Result<Reply, Fault> {
        let mut decoder = Decoder::new(MAX_BYTES);
        for (number, packet) in stream.chunks(size).enumerate() {
            if !lost.contains(&number) && !decoder.is_complete() {
                decoder.insert((number * size) as u64, packet)?;
            }
        }
        decoder.finish(PROTOCOL)
    }

    #[test]
    fn a_stripe_survives_the_loss_of_any_one_packet_and_of_any_four_in_a_row() {
        let (reply, stream) = sent(128 << 10, 0.005);
        for lost in 0..stream.len().div_ceil(FULL) {
            assert_eq!(received(&stream, FULL, &[lost]).as_ref(), Ok(&reply), "{lost}");
            let run = Vec::from_iter(lost + 1..lost + 5);
            assert_eq!(received(&stream, FULL, &run).as_ref(), Ok(&reply), "{run:?}");
        }
        assert_eq!(received(&stream, FULL, &[3, 13, 23, 33, 43, 53]), Err(Fault::Malformed));
    }

    #[test]
    fn parity_follows_the_loss_and_is_bounded() {
        let share = |len, loss| sent(len, loss).1.len() as f64 / sent(len, 0.0).1.len() as f64;
        assert_eq!(share(128 << 10, 0.000_01), 1.0);
        assert!((1.03..1.06).contains(&share(128 << 10, 0.005)));
        assert!((1.10..1.13).contains(&share(128 << 10, 0.025)));
        for len in [0, 100, 4 << 10, 16 << 10, 64 << 10, 1 << 20] {
            assert!(share(len, 1.0) <= 1.25, "{len}");
        }
    }

    #[test]
    fn a_reply_of_any_length_arrives_in_any_order() {
        for len in (0..40).chain(1990..2320) {
            let ((reply, stream), mut decoder) = (sent(len, 0.0), Decoder::new(MAX_BYTES));
            for (number, packet) in stream.chunks(5).enumerate().rev() {
                assert!(!decoder.is_complete());
                decoder.insert(5 * number as u64, packet).unwrap();
            }
            assert_eq!(decoder.finish(PROTOCOL), Ok(reply));
        }
    }

    #[test]
    fn bytes_beyond_the_longest_stream_are_refused_before_they_take_memory() {
        for offset in [2 * MAX_BYTES as u64, u64::MAX] {
            assert_eq!(Decoder::new(MAX_BYTES).insert(offset, &[0]), Err(Fault::Malformed));
        }
        let (_, stream) = sent(100, 0.0);
        assert_eq!(received(&[&stream[..], &[0]].concat(), FULL, &[]), Err(Fault::Malformed));
    }

    proptest! {
        #[test]
        fn what_is_rebuilt_is_what_was_sent(
            len in 0..300_000usize,
            size in 1100..=FULL,
            lost in prop::collection::vec(0..120usize, 0..10),
        ) {
            let (reply, stream) = sent(len, 0.025);
            let rebuilt = received(&stream, size, &lost);
            prop_assert!(rebuilt == Ok(reply) || !lost.is_empty() && rebuilt.is_err());
        }

        #[test]
        fn no_lengths_in_a_header_make_it_panic(
            lens in [0..3_000u32, 0..40_000],
            sent in 0..60_000usize,
            lost in 0..20usize,
        ) {
            let header = [&[1][..], &lens[0].to_le_bytes(), &lens[1].to_le_bytes()].concat();
            received(&[header, vec![0xff; sent]].concat(), FULL, &[lost]).ok();
        }
    }
}
