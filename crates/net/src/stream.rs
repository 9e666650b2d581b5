//! Moves one frame over one stream, under a limit.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use iroh::endpoint::{Connection, RecvStream, SendStream, UnorderedRecvStream, VarInt};
use sectionstore_protocol::wire::{Priority, Reply};
use tokio::time::{Instant, sleep, timeout};

use crate::bulk::BULK;
use crate::fault::{ABANDONED, Fault};
use crate::frame::{Frame, FrameHeader, SMALL_BYTES};
use crate::pacer::{Pacer, Transfer};
use crate::parity::{Decoder, Encoder};
use crate::progress::CallWatch;
use crate::quic::copies;
use crate::sync::Scope;
use crate::turns::Initiator;

/// What is handed to QUIC this much later goes in another packet.
const NEXT_PACKET: Duration = Duration::from_millis(1);
/// Once a reply is complete, only parity and what that has made up for are still to come: within a
/// few round trips, and no more than this.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const DRAINED_BYTES: usize = 32 * 1024;

/// How long a peer may still keep one frame waiting. Time spent under our own limits is not
/// counted against it.
struct TimeBudget(Duration);

impl TimeBudget {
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

    /// Hands over a request or a note, as fast as `pacer` allows.
    pub async fn send(&mut self, frame: &Frame, pacer: &Pacer, by: Initiator) -> Result<(), Fault> {
        self.write_frame(frame, pacer, by).await?;
        self.finish()
    }

    /// The same, with two [`copies`] on `connection` if the request is short. Says whether it was.
    pub async fn send_with_copies(
        &mut self,
        frame: &Frame,
        pacer: &Pacer,
        by: Initiator,
        connection: &Connection,
    ) -> Result<bool, Fault> {
        self.write_frame(frame, pacer, by).await?;
        let copy = copies::datagram(self.stream.id(), frame);
        let has_copies = copy.clone().is_some_and(|copy| connection.send_datagram(copy).is_ok());
        if let Some(copy) = copy.filter(|_| has_copies) {
            sleep(NEXT_PACKET).await;
            // If the connection has gone meanwhile, the stream says so.
            connection.send_datagram(copy).ok();
        }
        self.finish().map(|()| has_copies)
    }

    /// Hands over a reply and its parity, as fast as `pacer` allows.
    pub async fn send_reply(
        &mut self,
        header: FrameHeader,
        reply: &Encoder,
        pacer: &Pacer,
        by: Initiator,
    ) -> Result<(), Fault> {
        let len = reply.data.iter().map(Bytes::len).sum::<usize>() + reply.parity_bytes;
        let mut transfer = pacer.transfer(by, header.priority, len);
        self.write(header, &reply.data, &mut transfer).await?;
        if reply.parity_bytes > 0 {
            // The first packets need not wait for this.
            tokio::task::yield_now().await;
            self.write(header, &[reply.parity()], &mut transfer).await?;
        }
        self.finish()
    }

    async fn write_frame(
        &mut self,
        frame: &Frame,
        pacer: &Pacer,
        by: Initiator,
    ) -> Result<(), Fault> {
        let Frame { header, parts } = frame;
        let mut transfer = pacer.transfer(by, header.priority, FrameHeader::BYTES + header.len());
        self.write(*header, parts, &mut transfer).await
    }

    async fn write(
        &mut self,
        header: FrameHeader,
        parts: &[Bytes],
        transfer: &mut Transfer<'_>,
    ) -> Result<(), Fault> {
        let rank = -2 * header.priority as i32 + i32::from(header.len() <= SMALL_BYTES);
        self.stream.set_priority(rank).map_err(|_| Fault::Abandoned)?;
        for mut part in parts.iter().cloned() {
            while !part.is_empty() {
                let piece = part.split_to(transfer.piece(part.len()).await);
                self.stream.write_chunk(piece).await?;
            }
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<(), Fault> {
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

/// The receiving half of our own call. Dropping it tells the peer to stop.
pub struct ReplyReceiver<'a>(UnorderedRecvStream, Option<&'a CallWatch>);

impl<'a> ReplyReceiver<'a> {
    pub fn new(stream: RecvStream, watch: Option<&'a CallWatch>) -> Self {
        Self(stream.into_unordered(), watch)
    }

    /// Reads a reply of this `priority` and at most `max_bytes`, as fast as `pacer` allows. It may
    /// take as long as its call's timeout.
    pub async fn reply(
        &mut self,
        protocol: u32,
        priority: Priority,
        max_bytes: usize,
        pacer: &Pacer,
        by: Initiator,
        is_far: impl FnOnce() -> bool,
    ) -> Result<Reply, Fault> {
        let mut decoder = Decoder::new(max_bytes);
        let header = loop {
            match decoder.header() {
                Some(header) if header.priority == priority => break header,
                Some(_) => return Err(Fault::Malformed),
                None => self.read(&mut decoder, FrameHeader::BYTES).await?,
            }
        };
        let _bulk = BULK.begin(header.len(), is_far);
        let (mut transfer, mut granted) = (pacer.transfer(by, priority, header.len()), 0);
        while granted < header.len() {
            granted += transfer.piece(header.len() - granted).await;
            while let wanted @ 1.. = granted.saturating_sub(decoder.received())
                && !decoder.is_complete()
            {
                self.read(&mut decoder, wanted).await?;
            }
        }
        while !decoder.is_complete() {
            self.read(&mut decoder, usize::MAX).await?;
        }
        decoder.finish(protocol)
    }

    async fn read(&mut self, decoder: &mut Decoder, max: usize) -> Result<(), Fault> {
        let chunk = self.0.read_chunk(max).await?.ok_or(Fault::Malformed)?;
        self.1.inspect(|watch| watch.count(chunk.bytes.len()));
        decoder.insert(chunk.offset, &chunk.bytes)
    }

    /// Lets the rest of the stream arrive in the background. Stopping it would cost more packets,
    /// and the peer would take the call to have failed.
    pub fn drain(self, scope: &Scope) {
        let mut stream = self.0;
        let mut rest = Box::pin(async move {
            let mut left = DRAINED_BYTES;
            while let Ok(Some(chunk)) = stream.read_chunk(left).await {
                left -= chunk.bytes.len();
                if left == 0 {
                    break;
                }
            }
        });
        if rest.as_mut().now_or_never().is_none() {
            scope.spawn(timeout(DRAIN_TIMEOUT, rest).map(drop));
        }
    }
}

/// The receiving half of what a peer sends unasked, which must keep moving. Dropping it tells the
/// peer to stop.
pub struct Receiver {
    stream: RecvStream,
    /// If there is one, it is read and the stream is not.
    copy: Option<Bytes>,
    patience: TimeBudget,
}

impl Receiver {
    pub fn new(stream: RecvStream, copy: Option<Bytes>) -> Self {
        Self { stream, copy, patience: TimeBudget(TimeBudget::BASE) }
    }

    /// Reads the header of a frame that may be `max_bytes` long.
    pub async fn header(&mut self, max_bytes: usize) -> Result<FrameHeader, Fault> {
        let mut bytes = Vec::with_capacity(FrameHeader::BYTES);
        self.append(&mut bytes, FrameHeader::BYTES).await?;
        FrameHeader::decode(&bytes, max_bytes)
    }

    /// Reads the rest of the stream, as fast as its `transfer` may: the message, and its payload.
    pub async fn parts(
        &mut self,
        header: FrameHeader,
        mut transfer: Transfer<'_>,
    ) -> Result<(Vec<u8>, Bytes), Fault> {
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
        Ok((message, payload.into()))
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
        let bytes = match &mut self.copy {
            Some(copy) => copy.split_to(max.min(copy.len())),
            None => self.patience.wait(self.stream.read_chunk(max)).await??.unwrap_or_default(),
        };
        buffer.extend_from_slice(&bytes);
        self.patience.earn(bytes.len());
        Ok(bytes.len())
    }
}
