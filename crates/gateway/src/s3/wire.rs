//! A request's body as it comes off the wire, before `s3s` decodes it.
//!
//! `s3s` holds each piece of an aws-chunked body in memory until it is whole, and some SDKs send all of a body as
//! one piece. So unsigned pieces are framed anew as they come, and a stall is looked for here.
//!
//! It also holds all of any other body. So only a short one is read, unless the request has been [allowed](Wire::allow) more.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::http::Method;
use axum::http::request::Parts;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use super::refusal::{Answer, Refusal, refuse};
use crate::budget::Lease;
use crate::socket::STALL;

/// A list of 10,000 parts with their checksums takes 2 MB.
pub(super) const MOST_XML_BYTES: usize = 4 << 20;
/// What any request may send. It counts among its connection's memory.
pub(super) const SHORT_BYTES: usize = 8 << 10;
/// A signed piece cannot be cut. SDKs sign up to 1 MiB at a time.
const MOST_SIGNED_BYTES: usize = 8 << 20;
/// Of the line that begins a piece.
const MOST_LINE_BYTES: usize = 1024;

pub(super) struct Wire {
    unread: Mutex<Option<Body>>,
    is_chunked: bool,
    /// How many more bytes may come.
    allowed: AtomicUsize,
    /// For the XML, until that is taken.
    lease: Mutex<Option<Lease>>,
    /// What has come, if it is XML. `s3s` checks no checksum of that.
    xml: Option<Mutex<Vec<u8>>>,
    /// Why the body was cut off here. `s3s` would give a reason of its own.
    pub refusal: OnceLock<Refusal>,
}

impl Wire {
    pub fn new(request: &Parts, body: Body) -> Arc<Self> {
        let payload = request.headers.get("x-amz-content-sha256");
        Arc::new(Self {
            unread: Some(body).into(),
            is_chunked: payload.is_some_and(|it| it.as_bytes().starts_with(b"STREAMING-")),
            allowed: SHORT_BYTES.into(),
            lease: Mutex::default(),
            xml: (request.method == Method::POST).then(Mutex::default),
            refusal: OnceLock::new(),
        })
    }

    /// The body, for the first who reads it.
    pub fn body(self: &Arc<Self>) -> s3s::Body {
        if lock(&self.unread).as_ref().is_none_or(Body::is_end_stream) {
            return s3s::Body::empty();
        }
        let (wire, noting) = (self.clone(), self.clone());
        let open = async move {
            let input = lock(&wire.unread).take().unwrap_or_default().into_data_stream();
            let framing = if wire.is_chunked { Framing::Line(Vec::new()) } else { Framing::Rest };
            stream::try_unfold((wire, input, framing), async |(wire, mut input, mut framing)| {
                let next = wire.next(&mut input, &mut framing).await;
                next.map(|next| next.map(|bytes| (bytes, (wire, input, framing))))
            })
        };
        let note = move |refusal: &Refusal| drop(noting.refusal.set(refusal.clone()));
        s3s::Body::http_body_unsync(Body::from_stream(
            stream::once(open).flatten().inspect_err(note),
        ))
    }

    /// The most bytes that the body can have.
    pub fn most_bytes(&self) -> u64 {
        lock(&self.unread).as_ref().and_then(|body| body.size_hint().upper()).unwrap_or(u64::MAX)
    }

    /// Lets so many `bytes` come. Without a `lease`, their reader must bound what it holds.
    pub fn allow(&self, bytes: usize, lease: Option<Lease>) {
        self.allowed.store(bytes, Relaxed);
        *lock(&self.lease) = lease;
    }

    pub fn is_read(&self) -> bool {
        lock(&self.unread).is_none()
    }

    pub fn take_xml(&self) -> Vec<u8> {
        *lock(&self.lease) = None;
        self.xml.as_ref().map(|xml| std::mem::take(&mut *lock(xml))).unwrap_or_default()
    }

    async fn next(
        &self,
        input: &mut BodyDataStream,
        framing: &mut Framing,
    ) -> Answer<Option<Bytes>> {
        let next = timeout(STALL, input.try_next()).await;
        let next = next.map_err(|_| refuse!(RequestTimeout, "the body has stalled"))?;
        let next =
            next.map_err(|cause| refuse!(IncompleteBody, "the body is cut short: {cause}"))?;
        let Some(bytes) = next else { return Ok(None) };
        if self.allowed.try_update(Relaxed, Relaxed, |it| it.checked_sub(bytes.len())).is_err() {
            return Err(refuse!(
                MaxMessageLengthExceeded,
                "a request has up to 4 MiB of XML if it deletes keys or completes an upload, and otherwise 8 KiB"
            ));
        }
        if let Some(mut xml) = self.xml.as_ref().map(lock) {
            xml.extend_from_slice(&bytes);
        }
        framing.pass(bytes).map(Some)
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

/// What comes next in an aws-chunked body.
enum Framing {
    /// More of the line that begins a piece.
    Line(Vec<u8>),
    /// So many bytes of an unsigned piece.
    Unsigned(usize),
    /// What is left of the line end after those.
    End(&'static [u8]),
    /// So many bytes of a signed piece and its line end.
    Signed(usize),
    /// Trailers, or a body that has no pieces.
    Rest,
}

impl Framing {
    /// What `s3s` is to get for `bytes`.
    fn pass(&mut self, mut bytes: Bytes) -> Answer<Bytes> {
        let malformed =
            || refuse!(InvalidRequest, "the body is not aws-chunked, as it is said to be");
        let mut out = Vec::new();
        while !bytes.is_empty() {
            match self {
                Self::Rest if out.is_empty() => return Ok(bytes),
                Self::Rest => out.extend_from_slice(&std::mem::take(&mut bytes)),
                Self::Unsigned(0) => *self = Self::End(b"\r\n"),
                Self::Signed(0) | Self::End([]) => *self = Self::Line(Vec::new()),
                Self::End(end) => {
                    *end = end.strip_prefix(&bytes.split_to(1)[..]).ok_or_else(malformed)?
                }
                Self::Unsigned(left) | Self::Signed(left) => {
                    let data = bytes.split_to(bytes.len().min(*left));
                    *left -= data.len();
                    let (line, end) = match self {
                        Self::Unsigned(_) => (format!("{:x}\r\n", data.len()), "\r\n"),
                        _ => Default::default(),
                    };
                    [line.as_bytes(), &data, end.as_bytes()]
                        .iter()
                        .for_each(|it| out.extend_from_slice(it));
                }
                Self::Line(line) if line.len() >= MOST_LINE_BYTES => return Err(malformed()),
                Self::Line(line) => {
                    line.push(bytes.split_to(1)[0]);
                    let Some(text) = line.strip_suffix(b"\r\n") else { continue };
                    let text = String::from_utf8_lossy(text);
                    let size =
                        usize::from_str_radix(text.split(';').next().unwrap_or_default(), 16);
                    let next = match (size.map_err(|_| malformed())?, text.contains(';')) {
                        (0, _) => Self::Rest,
                        (size, false) => Self::Unsigned(size),
                        (size @ ..=MOST_SIGNED_BYTES, true) => Self::Signed(size + 2),
                        _ => {
                            return Err(refuse!(
                                EntityTooLarge,
                                "a signed aws-chunked piece has up to 8 MiB"
                            ));
                        }
                    };
                    if !matches!(next, Self::Unsigned(_)) {
                        out.extend_from_slice(line);
                    }
                    *self = next;
                }
            }
        }
        Ok(out.into())
    }
}
