//! The answers that are not what was asked for: a status, and one line of text. A browser gets a page.

use axum::Extension;
use axum::body::to_bytes;
use axum::http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper::ext::ReasonPhrase;
use maud::html;
use sectionstore_client::{BadReference, Error, Reference};
use sectionstore_protocol::client::WriteError;

use crate::admission::Refusal;
use crate::html;
use crate::proxy::url;

/// More than the line of any refusal that is worth showing.
const LINE_BYTES: usize = 4096;
/// It goes in the status line too, as rclone shows nothing else of an answer.
const NOT_FOR_RCLONE: &str = "rclone's :http: can lose files without a word. Mirror through S3, with keys from \
    the archive's `sectionstore s3-keys --read-only`, or with `sectionstore get NAME --mirror DIR`";
/// Seconds, where the cause does not tell. A handover passes in about this time.
const RETRY_AFTER: u64 = 2;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Problem {
    #[error(transparent)]
    Link(#[from] BadReference),
    #[error(transparent)]
    Client(#[from] Error),
    #[error("the range starts beyond the end of the file, which has {0} bytes")]
    Range(u64),
    #[error("what is here now does not have the tag in If-Match: fetch all of it again")]
    Changed,
    #[error(
        "this file may have been replaced within the last day, so a part could be joined to another version: \
         fetch all of it again, or read its parts at {0}"
    )]
    Replaced(String),
    #[error("{NOT_FOR_RCLONE}")]
    Rclone,
    #[error("an upload in HTTP/1.0 needs the header Content-Length")]
    NoLength,
    #[error(
        "not saved: with {0}, the body may be only a part of a file. Uploads cannot be resumed or sent in parts: \
         send all of the file, as `curl --data-binary @FILE` does"
    )]
    Part(String),
    #[error(
        "not saved: by its {0}, the body is a form or is compressed. Send the file itself, as `curl --data-binary @FILE` does"
    )]
    Wrapped(HeaderName),
    #[error(
        "not saved: the header {0} cannot be checked. It should have an MD5, SHA-1, SHA-256 or SHA-512, in base64 or hex"
    )]
    Checksum(HeaderName),
    #[error("uploads need this gateway's token, in the header \"Authorization: Bearer TOKEN\"")]
    Token,
    #[error("a section's prefix is made of 0 and 1")]
    Prefix,
    #[error("this gateway's operator has taken this record down")]
    Denied,
    #[error("this gateway takes no uploads")]
    ReadOnly,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("the gateway is at its capacity: try again shortly")]
    Busy,
    #[error("unavailable: the network did not answer in time; try again later")]
    Late,
    #[error(
        "unavailable: this gateway has not heard lately what has been taken down; try again later"
    )]
    CutOff,
    #[error("{0}")]
    Limit(String),
    #[error("this folder has no images: each folder of images has a manifest of its own")]
    NoImages,
    #[error("unavailable: this gateway's index has failed, and its log says why")]
    Index,
    #[error("a library has failed on this request, and the gateway's log says how")]
    Panicked,
}

impl Problem {
    /// In seconds, if waiting may mend it.
    pub fn retry_after(&self) -> Option<u64> {
        match self {
            Self::Refused(refusal) => Some(refusal.seconds()),
            Self::Client(Error::Allowance { wait }) => Some(wait.as_secs() + 1),
            _ => (self.status() == StatusCode::SERVICE_UNAVAILABLE).then_some(RETRY_AFTER),
        }
    }

    pub fn status(&self) -> StatusCode {
        match self {
            Self::Link(_)
            | Self::Prefix
            | Self::Rclone
            | Self::Limit(_)
            | Self::Part(_)
            | Self::Checksum(_)
            | Self::Client(Error::Flawed(..) | Error::Input(_)) => StatusCode::BAD_REQUEST,
            Self::Client(
                Error::NoSuchPath(_)
                | Error::NoSuchName(_)
                | Error::NoSuchVersion { .. }
                | Error::SkippedVersion { .. }
                | Error::Foreign,
            )
            | Self::NoImages => StatusCode::NOT_FOUND,
            Self::Range(_) => StatusCode::RANGE_NOT_SATISFIABLE,
            Self::Denied | Self::Client(Error::TakenDown(_) | Error::SharesTakenDown(_)) => {
                StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS
            }
            Self::Changed | Self::Replaced(_) => StatusCode::PRECONDITION_FAILED,
            Self::Panicked => StatusCode::INTERNAL_SERVER_ERROR,
            Self::NoLength => StatusCode::LENGTH_REQUIRED,
            Self::Token => StatusCode::UNAUTHORIZED,
            Self::Wrapped(_) => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            // The gateway's grant is revoked or void, which no waiting mends.
            Self::ReadOnly | Self::Client(Error::NotSaved(WriteError::Chunk(_))) => {
                StatusCode::FORBIDDEN
            }
            Self::Refused(Refusal { is_heavy: true, .. }) => StatusCode::TOO_MANY_REQUESTS,
            Self::Client(_)
            | Self::Refused(_)
            | Self::Busy
            | Self::Late
            | Self::Index
            | Self::CutOff => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = self.status();
        let detail = match self {
            Self::Range(bytes) => Some([(header::CONTENT_RANGE, format!("bytes */{bytes}"))]),
            Self::Token => Some([(header::WWW_AUTHENTICATE, "Bearer".to_owned())]),
            _ => None,
        };
        let retry = self.retry_after().map(|seconds| [(header::RETRY_AFTER, seconds)]);
        // What is not found now may be saved a moment later.
        let uncached = [(header::CACHE_CONTROL, "no-store")];
        let reason = matches!(self, Self::Rclone)
            .then(|| Extension(ReasonPhrase::from_static(NOT_FOR_RCLONE.as_bytes())));
        (status, uncached, detail, retry, reason, format!("{self}\n")).into_response()
    }
}

/// In the extensions of a 404: the nearest folder above that exists.
#[derive(Clone)]
pub(crate) struct Nearest(pub Reference);

/// Makes a page of a refusal, whether ours or the router's, with the same status and headers.
pub(crate) async fn as_page(refusal: Response, request: &HeaderMap, title: &str) -> Response {
    let (mut parts, line) = refusal.into_parts();
    let line = to_bytes(line, LINE_BYTES).await.unwrap_or_default();
    let (subject, advice) = match parts.status.as_u16() {
        400 => (
            "This address is not right",
            "It may have been mistyped, or cut short when it was copied.",
        ),
        404 => (
            "There is nothing at this address",
            "The record may have another name, or lie in another folder.",
        ),
        429 => (
            "Please wait a little",
            "The archive is busy, and a lot has lately been read from your address. Large downloads wait until there is room.",
        ),
        451 => (
            "This record has been taken down",
            "The archive no longer shows it. Its staff can tell you why.",
        ),
        503 => (
            "This cannot be shown just now",
            "That does not mean that it is lost. The computers that keep it may be busy or switched off.",
        ),
        _ => (parts.status.canonical_reason().unwrap_or("Error"), ""),
    };
    let main = html! {
        h1 { (subject) }
        div .introduction { p { (advice) } }
        div .buttons {
            @if parts.headers.contains_key(header::RETRY_AFTER) || parts.status.is_server_error() { a .button href="" { "Try again" } }
            @if let Some(Nearest(folder)) = parts.extensions.get() {
                @let name = folder.path.rsplit('/').next().filter(|name| !name.is_empty());
                a .button href={ (url(&folder.url())) "/" } {
                    @if let Some(name) = name { "Go to “" bdi { (name) } "”" } @else { "Go to the top folder" }
                }
            }
            a .button href=(url("/")) { "Go to the front page" }
        }
        p { small { "Error " (parts.status.as_u16()) ": " (String::from_utf8_lossy(&line)) } }
    };
    let (page, body) = html::send(html::reading(title, subject, main), request, ()).into_parts();
    parts.headers.remove(header::CONTENT_LENGTH);
    parts.headers.extend(page.headers);
    parts.headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Response::from_parts(parts, body)
}
