//! What is done to an answer of `s3s` before it goes out.

use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{StreamExt, stream};
use s3s::{HttpResponse, S3Error};
use tokio::time::timeout;

use super::refusal::Refusal;
use crate::content::media;

/// AWS's programs give up after a minute of silence.
pub(super) const SILENT_FOR: Duration = Duration::from_secs(55);
const SPACE_EVERY: Duration = Duration::from_secs(1);
const XML: [(HeaderName, &str); 1] = [(header::CONTENT_TYPE, "application/xml")];
const DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        finish(S3Error::from(self).to_http_response().ok())
    }
}

/// Amazon's answer to a wrong region, after which programs sign again for the one that it gives.
pub(super) fn wrong_region() -> Response {
    const REGION: &str = "us-east-1";
    let headers = [("content-type", "application/xml"), ("x-amz-bucket-region", REGION)];
    let error = format!(
        "<Error><Code>AuthorizationHeaderMalformed</Code><Message>a region has only a-z, 0-9 and hyphens: give \
         {REGION}</Message><Region>{REGION}</Region></Error>"
    );
    let xml = [DECLARATION, error.as_bytes()].concat();
    with_common_headers((StatusCode::BAD_REQUEST, headers, xml).into_response())
}

pub(super) fn finish(answer: Option<HttpResponse>) -> Response {
    let Some(response) = answer else {
        let error = [DECLARATION, b"<Error><Code>InternalError</Code></Error>"].concat();
        return with_common_headers(
            (StatusCode::INTERNAL_SERVER_ERROR, XML, error).into_response(),
        );
    };
    let is_unchanged = response.status() == StatusCode::NOT_MODIFIED;
    // An object is a stream, so what is at hand is XML.
    with_common_headers(response.map(|body| match body.bytes() {
        _ if is_unchanged => Body::empty(),
        Some(xml) if xml.iter().any(is_control) => with_references(&xml).into(),
        _ => Body::new(body),
    }))
}

/// XML's readers take a bare carriage return for a line feed, and refuse the others.
fn is_control(byte: &u8) -> bool {
    *byte < b' ' && !b"\t\n".contains(byte)
}

/// As at Amazon. A strict reader takes only that of a carriage return, and must ask for `encoding-type=url`.
fn with_references(xml: &[u8]) -> Vec<u8> {
    let mut written = Vec::with_capacity(xml.len());
    for byte in xml {
        match is_control(byte) {
            true => written.extend(format!("&#{byte};").bytes()),
            false => written.push(*byte),
        }
    }
    written
}

fn with_common_headers(mut response: Response) -> Response {
    let (status, headers) = (response.status(), response.headers_mut());
    // A browser may open a presigned URL, and must not run the object as a page of the gateway. Of a list of
    // types it takes the last, so a list gets the strictest sandbox. A 304 would impose that on a cached PDF.
    let mime = headers.get(header::CONTENT_TYPE).and_then(|mime| mime.to_str().ok());
    let is_one = headers.get_all(header::CONTENT_TYPE).iter().count() == 1;
    let sandbox = media::sandbox(mime.filter(|mime| is_one && !mime.contains(',')));
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, sandbox.filter(|_| status != StatusCode::NOT_MODIFIED)),
        (header::X_CONTENT_TYPE_OPTIONS, Some("nosniff")),
        (header::CACHE_CONTROL, (status >= StatusCode::BAD_REQUEST).then_some("no-store")),
        // Only its signature lets a request do anything, so any site may send one.
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, Some("*")),
        (header::ACCESS_CONTROL_EXPOSE_HEADERS, Some("*")),
    ] {
        headers.extend(value.map(|value| (name, HeaderValue::from_static(value))));
    }
    response
}

/// For a copy or a completion. One that takes long gets its 200 and then spaces, as from S3, so that its asker goes
/// on waiting. Its result or its error follows.
pub(super) async fn keeping_alive(mut work: BoxFuture<'static, Response>) -> Response {
    if let Ok(response) = timeout(SILENT_FOR, &mut work).await {
        return response;
    }
    let rest = stream::unfold(Some(work), async |work| {
        let mut work = work?;
        let Ok(response) = timeout(SPACE_EVERY, &mut work).await else {
            return Some((Ok(Bytes::from_static(b" ")), Some(work)));
        };
        let xml = axum::body::to_bytes(response.into_body(), usize::MAX).await;
        Some((xml.map(|xml| xml.slice_ref(xml.strip_prefix(DECLARATION).unwrap_or(&xml))), None))
    });
    let body = stream::iter([Ok(Bytes::from_static(DECLARATION))]).chain(rest);
    with_common_headers((XML, Body::from_stream(body)).into_response())
}
