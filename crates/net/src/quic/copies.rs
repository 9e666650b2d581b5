//! Copies of a reader's short requests, so that the loss of one packet costs no time.
//!
//! A read makes a dozen calls, each in one packet, and the loss of any costs it a round trip. QUIC
//! cannot send a stream's bytes twice. So the request also goes in a datagram beside them, and in
//! another a moment later, beside the end of the stream. Either packet then opens the stream at the
//! node and brings all of the request. A copy is only ever read in place of its stream, so it is
//! served once and under the stream's bounds.

use std::collections::VecDeque;

use bytes::Bytes;
use iroh::endpoint::StreamId;

use crate::frame::{Frame, FrameHeader};

/// A longer frame is not copied. That of a read is about a third of this.
const FRAME_BYTES: usize = 256;
/// The copies that a connection keeps for streams that it has not accepted yet.
const KEPT: usize = 16;
/// The same for datagrams that have not been read yet, or sent. Each further one pushes out the oldest.
pub const DATAGRAM_BUFFER_BYTES: usize = KEPT * FRAME_BYTES;

/// The datagram for a request, if that is short: its stream's number in 8 bytes, and its frame.
pub fn datagram(stream: StreamId, frame: &Frame) -> Option<Bytes> {
    let [first, payload] = &frame.parts;
    let is_short = FrameHeader::BYTES + frame.header.len() <= FRAME_BYTES;
    is_short.then(|| [&stream.index().to_le_bytes()[..], first, payload].concat().into())
}

/// One connection's copies, by the numbers of their streams.
#[derive(Default)]
pub struct RequestCopies(VecDeque<(u64, Bytes)>);

impl RequestCopies {
    /// Takes any datagram.
    pub fn keep(&mut self, datagram: &[u8]) {
        if let Some((stream, frame)) = datagram.split_first_chunk()
            && frame.len() <= FRAME_BYTES
        {
            if self.0.len() == KEPT {
                self.0.pop_front();
            }
            self.0.push_back((u64::from_le_bytes(*stream), Bytes::copy_from_slice(frame)));
        }
    }

    /// The frame of a stream that has just been accepted, if its copy is here.
    pub fn take(&mut self, stream: StreamId) -> Option<Bytes> {
        // Streams are accepted in order.
        self.0.retain(|(number, _)| *number >= stream.index());
        let at = self.0.iter().position(|(number, _)| *number == stream.index())?;
        self.0.remove(at).map(|(_, frame)| frame)
    }
}
