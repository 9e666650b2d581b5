//! `GetObject` and `HeadObject`.

use std::sync::Arc;

use axum::body::Body;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Uri, header};
use s3s::dto::{GetObjectInput, GetObjectOutput, HeadObjectInput, HeadObjectOutput};
use s3s::{S3Error, S3ErrorCode, S3Request, S3Response, S3Result};
use sectionstore_client::Link;

use super::Store;
use super::checksum::Checksum;
use super::object::{self, Record, timestamp};
use super::refusal::{Answer, Refusal, refuse};
use crate::conditions::Verdict;
use crate::content::{self, media};
use crate::deny::Admitted;

/// To S3's programs, a bucket has no versions.
pub(super) fn only_newest(version: Option<&str>) -> Answer<()> {
    match version {
        None | Some("null") => Ok(()),
        Some(_) => {
            Err(refuse!(InvalidArgument, "earlier versions are at /c/NAME@NUMBER, and not in S3"))
        }
    }
}

/// What both kinds of request have found.
struct Found {
    admitted: Admitted,
    record: Record,
    range: std::ops::Range<u64>,
    content_range: Option<String>,
    headers: HeaderMap,
}

impl Store {
    async fn find<T: Sync>(
        self: &Arc<Self>,
        (bucket, key): (&str, &str),
        part: Option<i32>,
        S3Request { headers: request, method, uri, .. }: &S3Request<T>,
    ) -> S3Result<Found> {
        let _lease = self.shared.budget.lease(0).await.map_err(Refusal::from)?;
        let snapshot = self.snapshot(bucket).await?;
        let (admitted, record) = snapshot.object(key).await?;
        if part.is_some_and(|part| part != 1) {
            return Err(
                refuse!(InvalidPart, "a finished object is one part: ask for a range").into()
            );
        }
        let mut headers = served_with(key, &record, uri)?;
        match record.validators().judge(request, "") {
            Verdict::Send => {}
            Verdict::Has | Verdict::WantsNone => return Err(unchanged(&record, &headers)),
            Verdict::Failed => return Err(unmet().into()),
        }
        let bytes = object::length(&admitted.link);
        let range = record.validators().part(request, bytes).map_err(|_| beyond_the_end(bytes))?;
        // curl and wget resume with no validator.
        let is_later_part =
            method == Method::GET && range.is_some() && content::may_resume(request);
        if is_later_part && super::screen::is_presigned(uri) {
            snapshot.ensure_not_replaced(key, &admitted.link).await?;
        }
        let content_range =
            range.as_ref().map(|it| format!("bytes {}-{}/{bytes}", it.start, it.end - 1));
        headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        let (asker, file) = ((request, method == Method::HEAD), (&admitted.reader, &admitted.link));
        if let Some((name, md5)) = self.md5_header(asker, file, &record).await? {
            headers.entry(name).or_insert(md5);
        }
        if range.is_none() && request.contains_key("x-amz-checksum-mode") {
            headers.extend(Checksum::headers(record.checksum.as_ref()));
        }
        let range = range.unwrap_or(0..bytes);
        if let Link::File(file) = &admitted.link {
            admitted.check_around(file, range.start).await.map_err(Refusal::from)?;
        }
        Ok(Found { admitted, record, range, content_range, headers })
    }

    pub(super) async fn get(
        self: &Arc<Self>,
        request: S3Request<GetObjectInput>,
    ) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { bucket, key, part_number, version_id, .. } = &request.input;
        only_newest(version_id.as_deref())?;
        let Found { admitted, record, range, content_range, headers } =
            self.find((bucket, key), *part_number, &request).await?;
        let body = match &admitted.link {
            Link::File(file) => {
                let body = content::stream(&self.shared, &admitted, file, range.clone());
                body.await.map_err(Refusal::from)?
            }
            Link::Folder(_) => Body::empty(),
        };
        let output = GetObjectOutput {
            body: Some(s3s::Body::http_body_unsync(body).into()),
            content_length: (range.end - range.start).try_into().ok(),
            content_range,
            e_tag: record.e_tag(),
            last_modified: timestamp(record.time),
            ..Default::default()
        };
        Ok(S3Response::with_headers(output, headers))
    }

    pub(super) async fn head(
        self: &Arc<Self>,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let HeadObjectInput { bucket, key, part_number, version_id, .. } = &request.input;
        only_newest(version_id.as_deref())?;
        let Found { record, range, content_range, headers, .. } =
            self.find((bucket, key), *part_number, &request).await?;
        let status = content_range.is_some().then_some(StatusCode::PARTIAL_CONTENT);
        let output = HeadObjectOutput {
            content_length: (range.end - range.start).try_into().ok(),
            content_range,
            e_tag: record.e_tag(),
            last_modified: timestamp(record.time),
            ..Default::default()
        };
        Ok(S3Response { status, ..S3Response::with_headers(output, headers) })
    }
}

/// The headers that were stored with an object, and those that the query asks for.
fn served_with(key: &str, record: &Record, uri: &Uri) -> Answer<HeaderMap> {
    let mut headers = HeaderMap::new();
    let mime = media::by_name(key).unwrap_or("application/octet-stream");
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static(mime));
    // Any publisher can write a record, and must not get to set just any header.
    for (name, value) in &record.headers {
        if let (Ok(name), Ok(value)) = (HeaderName::try_from(name), HeaderValue::from_bytes(value))
            && object::is_kept(&name)
        {
            headers.insert(name, value);
        }
    }
    for (name, value) in super::screen::query(uri)? {
        if let Some(Ok(name)) = name.strip_prefix("response-").map(HeaderName::try_from) {
            let value = HeaderValue::from_bytes(value.as_bytes())
                .map_err(|_| refuse!(InvalidArgument, "response-{name} has a control character"))?;
            headers.insert(name, value);
        }
    }
    Ok(headers)
}

pub(super) fn unmet() -> Refusal {
    refuse!(PreconditionFailed, "the object is not as the request's condition demands")
}

/// A cache takes these headers for those of its copy.
fn unchanged(record: &Record, served_with: &HeaderMap) -> S3Error {
    let mut headers = HeaderMap::new();
    for name in [header::CACHE_CONTROL, header::EXPIRES] {
        headers.extend(served_with.get(&name).map(|value| (name, value.clone())));
    }
    let tag = HeaderValue::try_from(format!("\"{}\"", record.etag));
    headers.extend(tag.map(|it| (header::ETAG, it)));
    let mut unchanged = S3Error::new(S3ErrorCode::NotModified);
    unchanged.set_headers(headers);
    unchanged
}

fn beyond_the_end(bytes: u64) -> S3Error {
    let mut refusal = S3Error::from(refuse!(InvalidRange, "the object has only {bytes} bytes"));
    let range = HeaderValue::try_from(format!("bytes */{bytes}")).expect("digits fit a header");
    let xml = HeaderValue::from_static("application/xml");
    refusal.set_headers(HeaderMap::from_iter([
        (header::CONTENT_RANGE, range),
        (header::CONTENT_TYPE, xml),
    ]));
    refusal
}
