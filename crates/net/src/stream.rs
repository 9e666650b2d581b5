//! Moves one frame over one stream, under a limit.

use std::time::Duration;

use iroh::endpoint::{RecvStream, SendStream, VarInt};
use tokio::time::{Instant, timeout};

use crate::fault::{ABANDONED, Fault};
use crate::frame::{self, Frame, Header, Message, SMALL_BYTES};
use crate::pacer::Pacer;
use crate::turns::Initiator;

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
pub struct Sender {
    stream: SendStream,
    has_arrived: bool,
}

impl Sender {
    pub fn new(stream: SendStream) -> Self {
        Self { stream, has_arrived: false }
    }

    /// Lets go of a stream that has been answered. QUIC may not have seen the acknowledgment yet,
    /// and would spend a packet on stopping it, and the peer another.
    pub fn answered(mut self) {
        self.has_arrived = true;
    }

    /// Hands over the whole frame, as fast as `pacer` allows.
    pub async fn send(&mut self, frame: &Frame, pacer: &Pacer, by: Initiator) -> Result<(), Fault> {
        let Header { priority, .. } = frame.header;
        let rank = -2 * priority as i32 + i32::from(frame.header.len() <= SMALL_BYTES);
        self.stream.set_priority(rank).map_err(|_| Fault::Abandoned)?;
        let mut transfer = pacer.transfer(by, priority, Header::BYTES + frame.header.len());
        for mut part in frame.parts.clone() {
            while !part.is_empty() {
                let piece = part.split_to(transfer.piece(part.len()).await);
                self.stream.write_chunk(piece).await?;
            }
        }
        self.stream.finish().map_err(|_| Fault::Abandoned)
    }

    /// Ends when the peer has all of the frame, or wants no more of it.
    pub fn ended(&self) -> impl Future<Output = Result<(), Fault>> + use<> {
        let stopped = self.stream.stopped();
        async { stopped.await?.map_or(Ok(()), |code| Err(Fault::of_code(code))) }
    }

    /// Ends the stream with `code`.
    pub fn reset(&mut self, code: VarInt) {
        // It fails only if the stream has ended already.
        self.stream.reset(code).ok();
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        if !self.has_arrived {
            self.reset(ABANDONED);
        }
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
    pub async fn message<M: Message>(
        &mut self,
        header: Header,
        pacer: &Pacer,
        by: Initiator,
    ) -> Result<M, Fault> {
        let mut transfer = pacer.transfer(by, header.priority, header.len());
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
        frame::assemble(parts)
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
        let next = async {
            let bytes = self.stream.read_chunk(max).await?.unwrap_or_default();
            buffer.extend_from_slice(&bytes);
            Ok(bytes.len())
        };
        match &mut self.patience {
            Some(patience) => patience.wait(next).await?.inspect(|read| patience.earn(*read)),
            None => next.await,
        }
    }
}
