//! How a message is laid out on its stream.
//!
//! A frame is a [`FrameHeader`], the encoded message, and the chunk bytes that were taken out of the
//! message. Those are sent from the buffer that they are in, and received into the one that
//! they stay in. The stream ends with the frame, but for a long reply's, which is laid out for
//! [`parity`](crate::parity).

use bytes::Bytes;
use sectionstore_protocol::codec;
use sectionstore_protocol::wire::{
    Call, Forwarded, MAX_CONTROL_BYTES, Note, Priority, ReadAnswer, Reply, Request, Response,
    Versioned, custody,
};

use crate::fault::Fault;

/// Frames up to this long are probes, votes and questions. They overtake chunks of their own
/// priority, and are bounded by their number and not by their bytes.
pub const SMALL_BYTES: usize = 1024;

/// What travels in a frame.
pub trait FrameMessage: Versioned {
    /// Its chunk bytes, if it has any.
    fn payload(&mut self) -> Option<&mut Bytes>;
}

impl FrameMessage for Call {
    fn payload(&mut self) -> Option<&mut Bytes> {
        match &mut self.request {
            Request::Write { chunk: Some(chunk), .. }
            | Request::Forward { request: Forwarded::Write { chunk: Some(chunk), .. }, .. } => {
                Some(&mut chunk.bytes)
            }
            Request::Custody(
                custody::Request::Store { chunk, .. }
                | custody::Request::StoreVouched { chunk, .. },
            ) => Some(&mut chunk.bytes),
            _ => None,
        }
    }
}

impl FrameMessage for Reply {
    fn payload(&mut self) -> Option<&mut Bytes> {
        match &mut self.response {
            Response::Whole(bytes) => Some(bytes),
            Response::Slice(slice) | Response::Custody(custody::Response::Proof(slice)) => {
                Some(&mut slice.encoded)
            }
            Response::Custody(custody::Response::Chunk(chunk)) => Some(&mut chunk.bytes),
            Response::Metered(metered) => match &mut metered.answer {
                ReadAnswer::Whole(bytes) => Some(bytes),
                ReadAnswer::Slice(slice) => Some(&mut slice.encoded),
                ReadAnswer::Absent | ReadAnswer::Refused(_) => None,
            },
            _ => None,
        }
    }
}

impl FrameMessage for Note {
    fn payload(&mut self) -> Option<&mut Bytes> {
        None
    }
}

/// What a receiver must know before it makes room.
#[derive(Clone, Copy, Debug)]
pub struct FrameHeader {
    pub priority: Priority,
    pub message_len: usize,
    pub payload_len: usize,
}

impl FrameHeader {
    /// The priority, and both lengths as 32 bits, least significant byte first.
    pub const BYTES: usize = 9;

    /// The bytes that follow.
    pub fn len(&self) -> usize {
        self.message_len.saturating_add(self.payload_len)
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = codec::encode(&self.priority);
        for len in [self.message_len, self.payload_len] {
            bytes.extend(u32::try_from(len).expect("our messages are bounded").to_le_bytes());
        }
        bytes
    }

    pub fn decode(bytes: &[u8], max_bytes: usize) -> Result<Self, Fault> {
        let (priority, lens) = bytes.split_at(1);
        let len = |index: usize| u32::from_le_bytes(lens.as_chunks().0[index]) as usize;
        let priority = codec::decode(priority).map_err(|_| Fault::Malformed)?;
        let header = Self { priority, message_len: len(0), payload_len: len(1) };
        let max_bytes = if priority == Priority::Agreement { MAX_CONTROL_BYTES } else { max_bytes };
        let fits = header.len() <= max_bytes && header.message_len <= MAX_CONTROL_BYTES;
        fits.then_some(header).ok_or(Fault::Malformed)
    }
}

/// A message that is ready to send.
#[derive(Clone, Debug)]
pub struct Frame {
    pub header: FrameHeader,
    pub parts: [Bytes; 2],
}

impl Frame {
    pub fn new(protocol: u32, priority: Priority, mut message: impl FrameMessage) -> Self {
        let payload = message.payload().map(std::mem::take).unwrap_or_default();
        Self::of(priority, message.encode_in(protocol), payload)
    }

    /// Asks for the [piece](crate::pieces) at `offset` of the reply to `call`.
    pub fn for_piece(protocol: u32, call: &Call, offset: u32) -> Self {
        Self::with_payload(protocol, call, Bytes::copy_from_slice(&offset.to_le_bytes()))
    }

    /// A `call` that has no chunk bytes, with a `payload` for the other transport in their place.
    pub fn with_payload(protocol: u32, call: &Call, payload: Bytes) -> Self {
        Self::of(call.request.priority(), call.encode_in(protocol), payload)
    }

    fn of(priority: Priority, message: Vec<u8>, payload: Bytes) -> Self {
        let header =
            FrameHeader { priority, message_len: message.len(), payload_len: payload.len() };
        Self { header, parts: [[header.encode(), message].concat().into(), payload] }
    }
}

/// The message in the two parts that follow a header.
pub fn assemble<M: FrameMessage>(
    protocol: u32,
    message: &[u8],
    payload: Bytes,
) -> Result<M, Fault> {
    let mut message = M::decode_in(protocol, message).map_err(|_| Fault::Malformed)?;
    match message.payload() {
        Some(place) if place.is_empty() => *place = payload,
        None if payload.is_empty() => {}
        _ => return Err(Fault::Malformed),
    }
    Ok(message)
}
