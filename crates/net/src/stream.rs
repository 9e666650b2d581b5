//! Moves one frame over one stream, under a limit.

use std::time::Duration;

use iroh::endpoint::{RecvStream, SendStream, VarInt};
use tokio::time::{Instant, timeout};

use crate::fault::{ABANDONED, Fault};
use crate::frame::{self, Frame, Header, Message, SMALL_BYTES};
use crate::lane::{Lane, Offered};
use crate::pacer::Pacer;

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

    /// Begins a call that has `lane`.
    pub async fn name(&mut self, lane: &Lane) -> Result<(), Fault> {
        Ok(self.stream.write_all(&frame::naming(lane.name)).await?)
    }

    /// Hands over the whole frame, as fast as `pacer` allows.
    pub async fn send(
        &mut self,
        frame: &Frame,
        lane: Option<&Lane>,
        pacer: &Pacer,
    ) -> Result<(), Fault> {
        let Header { priority, .. } = frame.header;
        let rank = -2 * priority as i32 + i32::from(frame.header.len() <= SMALL_BYTES);
        self.stream.set_priority(rank).map_err(|_| Fault::Abandoned)?;
        let mut transfer = pacer.transfer(priority, Header::BYTES + frame.header.len());
        for (mut part, lane) in frame.parts.clone().into_iter().zip([None, lane]) {
            while !part.is_empty() {
                let piece = part.split_to(transfer.piece(part.len()).await);
                match lane {
                    None => self.stream.write_chunk(piece).await?,
                    // A peer that refuses the frame says so on the stream, and leaves the lane.
                    Some(lane) => tokio::select! {
                        biased;
                        sent = lane.send(&piece) => sent?,
                        ended = self.ended() => ended.and(Err(Fault::Lost))?,
                    },
                }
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
        Header::decode(&self.header_bytes().await?, max_bytes)
    }

    /// The same for a call, which may first name one of `lanes`.
    pub async fn call_header(
        &mut self,
        max_bytes: usize,
        lanes: &Offered,
    ) -> Result<(Header, Option<Lane>), Fault> {
        let first = self.header_bytes().await?;
        match frame::named(first).map(|name| lanes.get(name)).transpose()? {
            Some(lane) => Ok((self.header(max_bytes).await?, Some(lane))),
            None => Ok((Header::decode(&first, max_bytes)?, None)),
        }
    }

    /// Reads the rest of the stream, as fast as `pacer` allows.
    pub async fn message<M: Message>(
        &mut self,
        header: Header,
        lane: Option<&Lane>,
        pacer: &Pacer,
    ) -> Result<M, Fault> {
        let mut transfer = pacer.transfer(header.priority, header.len());
        let mut parts = [Vec::new(), Vec::new()];
        let sources = [(header.message_len, None), (header.payload_len, lane)];
        for (part, (len, lane)) in parts.iter_mut().zip(sources) {
            part.reserve_exact(len);
            while part.len() < len {
                let piece = transfer.piece(len - part.len()).await;
                self.append(part, piece, lane).await?;
            }
        }
        if self.read(&mut Vec::new(), 1, None).await? != 0 {
            return Err(Fault::Malformed);
        }
        frame::assemble(parts)
    }

    /// Tells the peer to stop, with `code`.
    pub fn stop(&mut self, code: VarInt) {
        // It fails only if the stream has ended already.
        self.stream.stop(code).ok();
    }

    async fn header_bytes(&mut self) -> Result<[u8; Header::BYTES], Fault> {
        let mut bytes = Vec::with_capacity(Header::BYTES);
        self.append(&mut bytes, Header::BYTES, None).await?;
        Ok(bytes.as_chunks().0[0])
    }

    async fn append(
        &mut self,
        buffer: &mut Vec<u8>,
        mut count: usize,
        lane: Option<&Lane>,
    ) -> Result<(), Fault> {
        while count > 0 {
            match self.read(buffer, count, lane).await? {
                0 => return Err(Fault::Malformed),
                read => count -= read,
            }
        }
        Ok(())
    }

    /// Appends what has arrived, up to `max` bytes. Gives 0 at the end of the stream.
    async fn read(
        &mut self,
        buffer: &mut Vec<u8>,
        max: usize,
        lane: Option<&Lane>,
    ) -> Result<usize, Fault> {
        let next = async {
            if let Some(lane) = lane {
                return tokio::select! {
                    biased;
                    read = lane.receive(buffer, max) => read,
                    Some(fault) = broken(&mut self.stream) => Err(fault),
                };
            }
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

/// Ends with none when `stream` does, as it should. noq's `received_reset` would leak its waker.
async fn broken(stream: &mut RecvStream) -> Option<Fault> {
    match stream.read_chunk(1).await {
        Ok(surplus) => surplus.map(|_| Fault::Malformed),
        Err(error) => Some(error.into()),
    }
}
