//! Counts a node's traffic against its monthly [`Allowance`], and lets no more through than its
//! driver has given *credit* for.
//!
//! The count is QUIC's own, so it includes handshakes, acknowledgments and whatever a peer sends
//! unasked. It is read from the connections now and then, and under a limit also after every
//! [`READ_EVERY`] bytes of messages, which wait for that. So no burst can outrun it.

use std::time::Duration;

use sectionstore_protocol::allowance::{Allowance, Reader, read_bytes};
use sectionstore_protocol::io::Source;
use sectionstore_protocol::wire::Response;
use tokio::sync::watch;
use tokio::time::timeout;

const READ_EVERY: u64 = 1 << 20;
/// Packets that carry no message wait for nothing, so this bounds how far a stranger can pass its limit.
const READ_WITHIN: Duration = Duration::from_millis(250);
/// What a handshake that comes to no connection is taken to cost each way, with its repeated packets.
pub(crate) const HANDSHAKE_BYTES: [u64; 2] = [5_000; 2];
/// What a TCP connection with one request and the headers of its answer is taken to cost.
const VISIT_BYTES: u64 = 1_000;
/// What staying in touch with one relay costs each second, outside any connection. Two were measured
/// at 530 together, and we do not know how that is divided.
pub(crate) const RELAY_BYTES: u64 = 600;

/// Clones share the count, and it outlasts a transport. The default has no limit.
#[derive(Clone, Debug, Default)]
pub struct Meter(watch::Sender<Books>);

/// What a [`Meter`] knows.
#[derive(Clone, Debug, Default)]
pub struct Books {
    /// The month's count, and its limit.
    pub allowance: Allowance,
    /// Under a limit, messages wait once the count has reached this. Votes and probes do not.
    pub credit: u64,
    /// Bytes of messages since the connections were last read.
    unread: u64,
}

/// An upload that is [taken on trust](Allowance::trust_upload), until this is dropped.
pub(crate) struct TrustedUpload {
    meter: Meter,
    source: Source,
    bytes: u64,
    has_grant: bool,
    pub is_stored: bool,
}

impl Drop for TrustedUpload {
    fn drop(&mut self) {
        self.meter.quietly(|allowance| {
            allowance.end_upload(self.source, self.bytes, self.has_grant, self.is_stored);
        });
    }
}

impl Books {
    fn is_open(&self) -> bool {
        self.allowance.limit.is_none()
            || self.unread < READ_EVERY && self.allowance.used() < self.credit
    }
}

impl Meter {
    /// Looks at the books.
    pub fn look<T>(&self, look: impl FnOnce(&Books) -> T) -> T {
        look(&self.0.borrow())
    }

    /// Changes the books.
    pub fn update(&self, change: impl FnOnce(&mut Books)) {
        self.0.send_modify(change);
    }

    /// Waits until `condition` holds.
    pub async fn until(&self, condition: impl FnMut(&Books) -> bool) {
        self.0.subscribe().wait_for(condition).await.expect("we hold the sender");
    }

    /// Waits until so many `bytes` of a message may move.
    pub(crate) async fn pass(&self, bytes: usize) {
        while !self.look(Books::is_open) {
            self.until(Books::is_open).await;
        }
        self.0.send_if_modified(|books| {
            books.unread += if books.allowance.limit.is_some() { bytes as u64 } else { 0 };
            books.unread >= READ_EVERY
        });
    }

    /// Waits until there is a limit, and messages wait for a reading or the last is old.
    pub(crate) async fn reading_due(&self) {
        self.until(|books| books.allowance.limit.is_some()).await;
        timeout(READ_WITHIN, self.until(|books| books.unread >= READ_EVERY)).await.ok();
    }

    /// All connections have been read.
    pub(crate) fn end_reading(&self) {
        self.update(|books| books.unread = 0);
    }

    /// Changes the allowance. Those who wait hear of it at the end of the next reading.
    fn quietly<T>(&self, change: impl FnOnce(&mut Allowance) -> T) -> T {
        let mut result = None;
        self.0.send_if_modified(|books| {
            result = Some(change(&mut books.allowance));
            false
        });
        result.expect("the change has run")
    }

    pub(crate) fn count(&self, stranger: Option<Source>, bytes: u64) {
        self.quietly(|allowance| allowance.count(stranger, bytes));
    }

    /// See [`Allowance::excuse_dialled`].
    pub(crate) fn excuse_dialled(&self, bytes: u64) -> bool {
        self.quietly(|allowance| allowance.excuse_dialled(bytes))
    }

    /// See [`Allowance::excuse_news`].
    pub(crate) fn excuse_news(&self) {
        self.quietly(Allowance::excuse_news);
    }

    /// See [`Allowance::ration`].
    pub(crate) fn ration(&self, reader: Reader, response: Response) -> Response {
        let chunk_bytes = read_bytes(&response);
        self.quietly(|allowance| allowance.ration(reader, response, chunk_bytes))
    }

    /// The room that a stranger is [offered](Allowance::offer) for a chunk.
    pub(crate) fn offer(&self, source: Source, chunk_bytes: u64) -> u64 {
        self.quietly(|allowance| allowance.offer(source, chunk_bytes))
    }

    /// A stranger has announced an upload of so many `bytes`.
    pub(crate) fn trust_upload(
        &self,
        source: Source,
        bytes: u64,
        has_grant: bool,
    ) -> Option<TrustedUpload> {
        self.quietly(|allowance| allowance.trust_upload(source, bytes, has_grant)).then(|| {
            TrustedUpload { meter: self.clone(), source, bytes, has_grant, is_stored: false }
        })
    }

    /// The node has answered a stranger with so many bytes, which are no chunk, and has `stored` so
    /// many of its. Neither is rubbish, as far as the source's share goes.
    pub(crate) fn served(
        &self,
        source: Source,
        answer: u64,
        stored: Option<u64>,
        is_gateway: bool,
    ) {
        self.quietly(|allowance| {
            stored.into_iter().for_each(|bytes| allowance.accept(source, bytes));
            if is_gateway {
                allowance.answer_gateway(source, answer);
            } else {
                allowance.answer(source, answer);
            }
        });
    }

    /// Counts a stranger's visit over TCP as it would a call, and says whether an `answer` of so many bytes may be sent.
    pub fn admit_visit(&self, source: Source, answer: u64) -> bool {
        let is_admitted = !self.shuts_out(source);
        if !self.ignores(source) {
            let bytes = VISIT_BYTES + if is_admitted { answer } else { 0 };
            self.served(source, bytes, None, false);
            self.count(Some(source), bytes);
        }
        is_admitted
    }

    pub(crate) fn ignores(&self, source: Source) -> bool {
        self.look(|books| books.allowance.ignores(source))
    }

    pub(crate) fn shuts_out(&self, source: Source) -> bool {
        self.look(|books| books.allowance.shuts_out(source))
    }
}
