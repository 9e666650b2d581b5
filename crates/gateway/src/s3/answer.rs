//! What is done to an answer of `s3s` before it goes out.

use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, StatusCode, header};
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
    (StatusCode::BAD_REQUEST, headers, [DECLARATION, error.as_bytes()].concat()).into_response()
}

pub(super) fn finish(answer: Option<HttpResponse>) -> Response {
    let Some(mut response) = answer else {
        return StatusCode::INTERNAL_SERVER_ERROR.into_response();
    };
    // A browser may open a presigned URL, and must not run the object as a page of the gateway. Of a list of
    // types it takes the last, so a list gets the strictest sandbox.
    let headers = response.headers_mut();
    let mime = headers.get(header::CONTENT_TYPE).and_then(|mime| mime.to_str().ok());
    let is_one = headers.get_all(header::CONTENT_TYPE).iter().count() == 1;
    if let Some(sandbox) = media::sandbox(mime.filter(|mime| is_one && !mime.contains(','))) {
        headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(sandbox));
    }
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    // An object is a stream, so this is XML, whose readers take a bare carriage return for a line feed.
    response.map(|body| match body.bytes().filter(|xml| xml.contains(&b'\r')) {
        Some(xml) => Vec::from_iter(xml.split(|byte| *byte == b'\r')).join(&b"&#13;"[..]).into(),
        None => Body::new(body),
    })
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
    ([(header::CONTENT_TYPE, "application/xml")], Body::from_stream(body)).into_response()
}
