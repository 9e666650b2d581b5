//! One message on one stream.
//!
//! A frame is a [`Header`], the encoded message, and the chunk bytes that were taken out of the
//! message. Those are sent from the buffer that they are in, and received into the one that
//! they stay in. The stream ends with the frame.

use std::future::Future;
use std::time::Duration;

use bytes::Bytes;
use iroh::endpoint::{ReadError, RecvStream, SendStream, StoppedError, VarInt, WriteError};
use sectionstore_protocol::wire::{
    Call, MAX_CONTROL_BYTES, Note, Priority, Reply, Request, Response,
};
use sectionstore_protocol::{codec, custody};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout};

use crate::pacer::Pacer;

/// Ends a stream for which there is no room.
pub const BUSY: VarInt = VarInt::from_u32(1);
/// Ends a stream for any other reason.
const ABANDONED: VarInt = VarInt::from_u32(0);

/// Frames up to this long are probes, votes and questions. They overtake chunks of their own
/// priority, and are bounded by their number and not by their bytes.
pub const SMALL_BYTES: usize = 1024;

/// Why a message did not get through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("there is no connection")]
    Unreachable,
    #[error("the connection was lost")]
    Lost,
    #[error("the peer gave up")]
    Abandoned,
    #[error("there is no room")]
    Busy,
    #[error("the peer is too slow")]
    Slow,
    #[error("the frame is malformed or too large")]
    Malformed,
}

impl Fault {
    fn of_code(code: VarInt) -> Self {
        if code == BUSY { Self::Busy } else { Self::Abandoned }
    }
}

impl From<ReadError> for Fault {
    fn from(error: ReadError) -> Self {
        if let ReadError::Reset(code) = error { Self::of_code(code) } else { Self::Lost }
    }
}

impl From<WriteError> for Fault {
    fn from(error: WriteError) -> Self {
        if let WriteError::Stopped(code) = error { Self::of_code(code) } else { Self::Lost }
    }
}

impl From<StoppedError> for Fault {
    fn from(_: StoppedError) -> Self {
        Self::Lost
    }
}

/// What travels in a frame.
pub trait Message: Serialize + DeserializeOwned {
    /// Its chunk bytes, if it has any.
    fn payload(&mut self) -> Option<&mut Bytes>;
}

impl Message for Call {
    fn payload(&mut self) -> Option<&mut Bytes> {
        match &mut self.request {
            Request::Write { chunk: Some(chunk), .. } => Some(&mut chunk.bytes),
            _ => None,
        }
    }
}

impl Message for Reply {
    fn payload(&mut self) -> Option<&mut Bytes> {
        match &mut self.response {
            Response::Whole(bytes) => Some(bytes),
            Response::Slice(slice) | Response::Custody(custody::Response::Proof(slice)) => {
                Some(&mut slice.encoded)
            }
            Response::Custody(custody::Response::Chunk(chunk)) => Some(&mut chunk.bytes),
            _ => None,
        }
    }
}

impl Message for Note {
    fn payload(&mut self) -> Option<&mut Bytes> {
        None
    }
}

/// What a receiver must know before it makes room.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub priority: Priority,
    message_len: usize,
    payload_len: usize,
}

impl Header {
    /// The priority, and both lengths as 32 bits, least significant byte first.
    const BYTES: usize = 9;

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

    fn decode(bytes: &[u8], max_bytes: usize) -> Result<Self, Fault> {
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
    pub header: Header,
    parts: [Bytes; 2],
}

impl Frame {
    pub fn new(priority: Priority, mut message: impl Message) -> Self {
        let payload = message.payload().map(std::mem::take).unwrap_or_default();
        let message = codec::encode(&message);
        let header = Header { priority, message_len: message.len(), payload_len: payload.len() };
        Self { header, parts: [[header.encode(), message].concat().into(), payload] }
    }
}

/// How long a peer may still keep one frame waiting. Time spent under our own limits is not
/// counted against it.
struct Patience(Duration);

impl Patience {
    /// Outlasts any hiccup that QUIC itself survives.
    const BASE: Duration = Duration::from_secs(15);
    /// Each byte that moves earns this much, so a peer must average 1 KB/s: a twentieth of the
    /// lowest limit that is worth setting.
    const PER_BYTE: Duration = Duration::from_millis(1);

    async fn wait<T>(&mut self, step: impl Future<Output = T>) -> Result<T, Fault> {
        let start = Instant::now();
        let done = timeout(self.0, step).await.map_err(|_| Fault::Slow)?;
        self.0 = self.0.saturating_sub(start.elapsed());
        Ok(done)
    }

    fn earn(&mut self, bytes: usize) {
        self.0 = Self::BASE.min(self.0 + Self::PER_BYTE * bytes as u32);
    }
}

/// The sending half of a stream. Dropping it stops whatever has not arrived.
pub struct Sender(SendStream);

impl Sender {
    pub fn new(stream: SendStream) -> Self {
        Self(stream)
    }

    /// Hands the whole frame to QUIC, as fast as `pacer` allows.
    pub async fn send(&mut self, frame: &Frame, pacer: &Pacer) -> Result<(), Fault> {
        let Header { priority, .. } = frame.header;
        let rank = -2 * priority as i32 + i32::from(frame.header.len() <= SMALL_BYTES);
        self.0.set_priority(rank).map_err(|_| Fault::Abandoned)?;
        let mut transfer = pacer.transfer(priority, Header::BYTES + frame.header.len());
        for mut part in frame.parts.clone() {
            while !part.is_empty() {
                let piece = part.split_to(transfer.piece(part.len()).await);
                self.0.write_chunk(piece).await?;
            }
        }
        self.0.finish().map_err(|_| Fault::Abandoned)
    }

    /// Ends when the peer has all of the frame, or wants no more of it.
    pub fn ended(&self) -> impl Future<Output = Result<(), Fault>> + use<> {
        let stopped = self.0.stopped();
        async { stopped.await?.map_or(Ok(()), |code| Err(Fault::of_code(code))) }
    }

    /// Ends the stream with `code`.
    pub fn reset(&mut self, code: VarInt) {
        // It fails only if the stream has ended already.
        self.0.reset(code).ok();
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.reset(ABANDONED);
    }
}

/// The receiving half of a stream. Dropping it tells the peer to stop.
pub struct Receiver {
    stream: RecvStream,
    patience: Option<Patience>,
}

impl Receiver {
    /// For a reply, which may take as long as its call's timeout.
    pub fn patient(stream: RecvStream) -> Self {
        Self { stream, patience: None }
    }

    /// For what a peer sends unasked, which must keep moving.
    pub fn wary(stream: RecvStream) -> Self {
        Self { stream, patience: Some(Patience(Patience::BASE)) }
    }

    /// Reads the header of a frame that may be `max_bytes` long.
    pub async fn header(&mut self, max_bytes: usize) -> Result<Header, Fault> {
        let mut bytes = Vec::with_capacity(Header::BYTES);
        self.append(&mut bytes, Header::BYTES).await?;
        Header::decode(&bytes, max_bytes)
    }

    /// Reads the rest of the stream, as fast as `pacer` allows.
    pub async fn message<M: Message>(&mut self, header: Header, pacer: &Pacer) -> Result<M, Fault> {
        let mut transfer = pacer.transfer(header.priority, header.len());
        let mut parts = [Vec::new(), Vec::new()];
        for (part, len) in parts.iter_mut().zip([header.message_len, header.payload_len]) {
            part.reserve_exact(len);
            while part.len() < len {
                let piece = transfer.piece(len - part.len()).await;
                self.append(part, piece).await?;
            }
        }
        if self.read(&mut Vec::new(), 1).await? != 0 {
            return Err(Fault::Malformed);
        }
        let [message, payload] = parts;
        let mut message: M = codec::decode(&message).map_err(|_| Fault::Malformed)?;
        match message.payload() {
            Some(place) if place.is_empty() => *place = payload.into(),
            None if payload.is_empty() => {}
            _ => return Err(Fault::Malformed),
        }
        Ok(message)
    }

    /// Tells the peer to stop, with `code`.
    pub fn stop(&mut self, code: VarInt) {
        // It fails only if the stream has ended already.
        self.stream.stop(code).ok();
    }

    async fn append(&mut self, buffer: &mut Vec<u8>, mut count: usize) -> Result<(), Fault> {
        while count > 0 {
            match self.read(buffer, count).await? {
                0 => return Err(Fault::Malformed),
                read => count -= read,
            }
        }
        Ok(())
    }

    /// Appends what has arrived, up to `max` bytes. Gives 0 at the end of the stream.
    async fn read(&mut self, buffer: &mut Vec<u8>, max: usize) -> Result<usize, Fault> {
        let next = self.stream.read_chunk(max);
        let bytes = match &mut self.patience {
            Some(patience) => {
                let bytes = patience.wait(next).await??.unwrap_or_default();
                patience.earn(bytes.len());
                bytes
            }
            None => next.await?.unwrap_or_default(),
        };
        buffer.extend_from_slice(&bytes);
        Ok(bytes.len())
    }
}
