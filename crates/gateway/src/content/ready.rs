//! Answering a plain request for a small file a second time.
//!
//! Following a path and labelling a file cost several times as much as sending a thumbnail. So an answer's headers
//! are kept, with the facts that they rest on: the edition of the denials, and the version that the name led to.
//! They are used again only while both facts hold and the cache has the file's chunk. No time is guessed.
//! `journal/cached-reads.md` has the figures.

use std::sync::Arc;

use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::response::Response;
use futures_util::FutureExt;
use quick_cache::sync::Cache;
use sectionstore_client::{ChunkSource, CollectionVersion, FileLink, Link, Reference};
use sectionstore_protocol::Address;
use tokio::time::Instant;

use super::body::{self, PIECE_BYTES};
use super::{Content, THUMBNAIL, identity, mirrors};
use crate::names::Start;
use crate::place::Location;

/// With their paths, these take about 25 MiB at most.
const KEPT: usize = 8192;
const MOST_PATH_BYTES: usize = 400;

/// By the paths of their URLs.
pub(super) struct ReadyAnswers(Cache<String, Arc<Ready>>);

struct Ready {
    basis: Basis,
    chunk: Address,
    headers: HeaderMap,
}

/// How a request has come to its file.
pub(super) struct Basis {
    /// The deny list's, from before the request was judged.
    pub edition: u64,
    pub asked: Reference,
    pub version: Option<Address>,
    pub place: Location,
    pub file: FileLink,
}

impl ReadyAnswers {
    pub fn new() -> Self {
        Self(Cache::new(KEPT))
    }
}

/// Whether only the path of `request` decides its answer, unless that has `Vary`.
fn is_plain(request: &Parts) -> bool {
    let matters =
        |name: &str| name.starts_with("if-") || ["range", "x-forwarded-prefix"].contains(&name);
    request.method == Method::GET
        && request.uri.query().is_none_or(|query| query == THUMBNAIL)
        && request.uri.path().len() <= MOST_PATH_BYTES
        && !request.headers.keys().any(|name| matters(name.as_str()))
        && !mirrors::is_rclone(&request.headers)
}

impl Content {
    pub(super) fn keep_ready(&self, request: &Parts, basis: Basis, answer: &Response) {
        let headers = answer.headers();
        let is_one_piece =
            basis.file.bytes() <= PIECE_BYTES.min(self.shared.cache.chunk_bytes()) as u64;
        // A file without ranges has been replaced lately, which passes.
        let is_lasting =
            headers.contains_key(header::ACCEPT_RANGES) && !headers.contains_key(header::VARY);
        if is_one_piece
            && is_lasting
            && answer.status() == StatusCode::OK
            && is_plain(request)
            && let [chunk] = *Link::File(basis.file.clone()).top()
        {
            let ready = Ready { basis, chunk, headers: headers.clone() };
            self.ready.0.insert(request.uri.path().to_owned(), Arc::new(ready));
        }
    }

    /// None if anything would have to be looked up or waited for.
    pub(super) fn answer_again(&self, request: &Parts) -> Option<Response> {
        let ready = self.ready.0.get(request.uri.path()).filter(|_| is_plain(request))?;
        let (Basis { edition, asked, version, place, file }, shared) = (&ready.basis, &self.shared);
        if shared.deny.current_edition() != Some(*edition) {
            return None;
        }
        if version.is_some() {
            let Start::At { version: now, .. } = shared.names.start(asked).now_or_never()?.ok()?
            else {
                return None;
            };
            now.as_ref().map(CollectionVersion::address).filter(|now| Some(*now) == *version)?;
        }
        let lease = shared.budget.lease(0).now_or_never()?.ok()?;
        let bytes = shared.cache.whole_from_memory(ready.chunk)?;
        // Or the busiest files would be shed like any other, once they are corrected or evicted.
        self.popularity.note_asked(identity(request));
        self.popularity.note_served(identity(request));
        let pieces = body::only(bytes, lease);
        let mut answer = Response::new(self.deliver(
            pieces,
            (place, file),
            0..file.bytes(),
            request,
            Instant::now(),
        ));
        *answer.headers_mut() = ready.headers.clone();
        Some(answer)
    }
}
