//! A request's body on its way in.
//!
//! What the request says of the body is checked at its end, before its last chunk is saved.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::HeaderMap;
use bytes::Bytes;
use data_encoding::{BASE64, HEXLOWER};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use md5::{Digest, Md5};
use s3s::access::S3AccessContext;
use s3s::checksum::ChecksumHasher;
use s3s::dto::StreamingBlob;
use s3s::{S3Request, TrailingHeaders};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncRead;
use tokio::time::Instant;
use tokio_util::io::StreamReader;

use super::Store;
use super::backlog::Place;
use super::checksum::{Algorithm, Checksum};
use super::commit::Writer;
use super::detour::Signed;
use super::refusal::{Answer, refuse};
use super::wire::{MOST_XML_BYTES, SHORT_BYTES, Wire};
use crate::budget::Lease;

/// S3's limit on one request.
const MOST_BYTES: u64 = 5 << 30;
/// What a body has unacknowledged, in chunks.
pub(super) const WINDOW_CHUNKS: usize = 8;
/// Programs send many large parts at once, and retry only a few times. So those wait for memory.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(30);

pub(super) type Pieces = BoxStream<'static, Answer<Bytes>>;

/// What a whole body has turned out to be.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Summary {
    pub bytes: u64,
    pub md5: [u8; 16],
    pub checksum: Option<Checksum>,
}

impl Summary {
    pub fn etag(&self) -> String {
        HEXLOWER.encode(&self.md5)
    }
}

/// What a request says of its body, and the hashes of what has come.
#[derive(Default)]
pub(super) struct Claims {
    pub length: u64,
    md5: Option<[u8; 16]>,
    checksum: Option<Checksum>,
    /// If the checksum is to come there.
    trailers: Option<TrailingHeaders>,
    seen: (u64, Md5, ChecksumHasher),
}

impl Claims {
    /// For a body that is only to be hashed.
    pub fn none(length: u64, algorithm: Option<Algorithm>) -> Answer<Self> {
        if length > MOST_BYTES {
            return Err(refuse!(EntityTooLarge, "one request takes up to 5 GiB: use more parts"));
        }
        let seen = (0, Md5::new(), algorithm.map(Algorithm::hasher).unwrap_or_default());
        Ok(Self { length, seen, ..Self::default() })
    }

    /// A body without a checksum gets one by the `usual` algorithm.
    pub fn of<T>(request: &S3Request<T>, usual: Option<Algorithm>) -> Answer<Self> {
        let lengths = ["x-amz-decoded-content-length", "content-length"];
        let length =
            lengths.iter().find_map(|name| request.headers.get(*name)?.to_str().ok()?.parse().ok());
        let length =
            length.ok_or_else(|| refuse!(MissingContentLength, "a body needs a Content-Length"))?;
        let (checksum, trailing) =
            (Checksum::claimed(&request.headers)?, Algorithm::of_trailer(&request.headers)?);
        let trailers = trailing.and(request.trailing_headers.clone());
        if trailing.is_some() && (trailers.is_none() || checksum.is_some()) {
            return Err(refuse!(
                InvalidRequest,
                "x-amz-trailer needs an aws-chunked body, and no other checksum"
            ));
        }
        let algorithm = checksum.as_ref().map(|it| it.algorithm).or(trailing).or(usual);
        Ok(Self {
            md5: content_md5(&request.headers)?,
            checksum,
            trailers,
            ..Self::none(length, algorithm)?
        })
    }

    fn add(&mut self, piece: &[u8]) -> Answer<()> {
        let (bytes, md5, hasher) = &mut self.seen;
        *bytes += piece.len() as u64;
        md5.update(piece);
        hasher.update(piece);
        (*bytes <= self.length)
            .then_some(())
            .ok_or_else(|| refuse!(InvalidRequest, "the body is longer than it is said to be"))
    }

    fn end(mut self) -> Answer<Summary> {
        let (bytes, md5, hasher) = self.seen;
        let summary = Summary { bytes, md5: md5.finalize().into(), checksum: Checksum::of(hasher) };
        if let Some(trailers) = &self.trailers {
            self.checksum = Checksum::claimed(&trailers.take().unwrap_or_default())?;
        }
        if bytes != self.length || self.trailers.is_some() && self.checksum.is_none() {
            Err(refuse!(IncompleteBody, "the body has ended early: send it again"))
        } else if self.md5.is_some_and(|md5| md5 != summary.md5)
            || self.checksum.is_some() && self.checksum != summary.checksum
        {
            Err(refuse!(BadDigest, "the body does not match its checksum: send it again"))
        } else {
            Ok(summary)
        }
    }
}

fn content_md5(headers: &HeaderMap) -> Answer<Option<[u8; 16]>> {
    let md5 = headers.get("content-md5").map(|text| {
        let md5 = BASE64.decode(text.as_bytes()).ok().and_then(|it| it.try_into().ok());
        md5.ok_or_else(|| refuse!(InvalidDigest, "Content-MD5 is no MD5 in base64"))
    });
    md5.transpose()
}

/// Fails unless the XML that `s3s` has parsed has the request's MD5 and this `checksum`, and is parsed rightly.
pub(super) fn check_xml<T>(request: &S3Request<T>, checksum: Option<Checksum>) -> Answer<()> {
    let xml = request.extensions.get::<Arc<Wire>>().expect("each request has one").take_xml();
    let claims = Claims::none(xml.len() as u64, checksum.as_ref().map(|it| it.algorithm))?;
    let mut claims = Claims { md5: content_md5(&request.headers)?, checksum, ..claims };
    claims.add(&xml)?;
    claims.end()?;
    // It leaves out such text, and what remains of a key may be another key.
    if String::from_utf8_lossy(&xml).contains("<![CDATA[") {
        return Err(refuse!(NotImplemented, "CDATA is not taken: write & as &amp; and < as &lt;"));
    }
    Ok(())
}

/// A body that ends with an error unless its [`Claims`] hold.
pub(super) struct Intake {
    pub input: Pin<Box<dyn AsyncRead + Send>>,
    pub length: u64,
    summary: Arc<OnceLock<Summary>>,
    _lease: Lease,
}

impl Intake {
    /// Once `input` has been read to its end.
    pub fn summary(self) -> Summary {
        self.summary.get().expect("the input has ended").clone()
    }
}

pub(super) fn pieces(body: Option<StreamingBlob>) -> Pieces {
    // `s3s` keeps the types of these errors to itself.
    let failed = |cause| {
        refuse!(BadDigest, "the body is cut short, or is not the one that is signed: {cause}")
    };
    stream::iter(body).flatten().map_err(failed).boxed()
}

pub(super) fn reader(pieces: Pieces) -> impl AsyncRead + Send + Unpin {
    StreamReader::new(pieces.fuse().map_err(io::Error::other))
}

impl Store {
    /// Lets the body of `call` come, if it may be long. `s3s` gathers XML before the call is made, so the keys' rights
    /// are checked here, and the memory is reserved.
    pub(super) async fn allow_body(&self, call: &mut S3AccessContext<'_>) -> Answer<()> {
        let (name, bucket) = (call.s3_op().name(), call.s3_path().get_bucket_name());
        let (name, bucket) = (name.to_owned(), bucket.unwrap_or_default().to_owned());
        let extensions = &*call.extensions_mut();
        let wire = extensions.get::<Arc<Wire>>().expect("each request has one");
        let Signed { credentials, .. } = extensions.get().expect("each request takes the detour");
        match &*name {
            "PutObject" | "UploadPart" => wire.allow(usize::MAX, None),
            "DeleteObjects" | "CompleteMultipartUpload" => {
                self.writer(credentials.as_ref(), &bucket).await?;
                let bytes = wire.most_bytes().min(MOST_XML_BYTES as u64);
                if bytes > SHORT_BYTES as u64 {
                    // It is held twice, in buffers that double as they grow.
                    wire.allow(MOST_XML_BYTES, Some(self.reserve(3 * bytes).await?));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Reserves the memory for saving a body of this `length`: the window, and the chunks that wait for it.
    pub(super) async fn lease(&self, length: u64) -> Answer<Lease> {
        self.reserve(length.min(((WINDOW_CHUNKS + 4) * self.chunk_bytes()) as u64)).await
    }

    async fn reserve(&self, bytes: u64) -> Answer<Lease> {
        let began = Instant::now();
        loop {
            match self.budget.lease(bytes).await {
                Err(_) if began.elapsed() < WAIT_FOR_MEMORY => {}
                lease => return Ok(lease?),
            }
        }
    }

    /// Takes the `body` of an upload of `key`, or refuses it unread.
    pub(super) async fn admit(
        &self,
        Writer { backlog, .. }: &Writer,
        key: &str,
        claims: Claims,
        body: Pieces,
    ) -> Answer<(Place, Intake)> {
        let body = backlog.watching(key, claims.length, body);
        backlog.admit(key, self.intake(claims, body)).await
    }

    pub(super) async fn intake(&self, claims: Claims, body: Pieces) -> Answer<Intake> {
        let (length, summary) = (claims.length, Arc::<OnceLock<_>>::default());
        let checked = stream::try_unfold(
            (claims, body, summary.clone()),
            |(mut claims, mut body, summary)| async move {
                let Some(piece) = body.try_next().await? else {
                    let found = claims.end()?;
                    summary.get_or_init(|| found);
                    return Ok(None);
                };
                claims.add(&piece)?;
                Ok(Some((piece, (claims, body, summary))))
            },
        );
        let input = Box::pin(reader(checked.boxed()));
        Ok(Intake { input, length, summary, _lease: self.lease(length).await? })
    }
}
