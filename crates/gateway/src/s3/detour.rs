//! Writes that `s3s` cannot parse: with a `Content-Disposition` beyond ASCII, or a copy from a name that Amazon
//! would not give a bucket.
//!
//! Those headers are signed, so they cannot be changed beforehand. `s3s` checks the signature and hands the request
//! to [`Detour`]. A second service then parses it, with those headers made plain and without its signature.
//! [`as_signed`] puts everything back before the call is made.

use async_trait::async_trait;
use axum::http::{Extensions, HeaderMap, HeaderValue, Method, Request, Uri, header};
use s3s::auth::Credentials;
use s3s::dto::CopySource;
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::route::S3Route;
use s3s::service::S3Service;
use s3s::{Body, S3Request, S3Response, S3Result, TrailingHeaders};

use super::refusal::refuse;
use super::screen;

/// It has the second service.
pub(super) struct Detour(pub S3Service);

/// What a request had when its signature was checked.
#[derive(Clone)]
pub(super) struct Signed {
    pub credentials: Option<Credentials>,
    headers: HeaderMap,
    trailing_headers: Option<TrailingHeaders>,
}

#[async_trait]
impl S3Route for Detour {
    fn is_match(
        &self,
        method: &Method,
        uri: &Uri,
        headers: &HeaderMap,
        _: &mut Extensions,
    ) -> bool {
        let is_put = method == Method::PUT;
        let makes_an_object = is_put && !screen::has(uri, "uploadId=")
            || method == Method::POST && screen::has(uri, "uploads");
        let disposition = headers.get(header::CONTENT_DISPOSITION);
        makes_an_object && disposition.is_some_and(|it| it.to_str().is_err())
            || is_put && odd_source(headers).is_some()
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let S3Request { input, method, uri, headers, credentials, trailing_headers, .. } = request;
        let pairs = uri.query().unwrap_or_default().split('&');
        let is_signature =
            |it: &&str| it.starts_with("X-Amz-Signature=") || it.starts_with("Signature=");
        let query = Vec::from_iter(pairs.filter(|it| !is_signature(it))).join("&");
        let plain = Request::builder().method(method).uri(format!("{}?{query}", uri.path()));
        let unparsed = || refuse!(InvalidRequest, "the request cannot be parsed");
        let mut plain = plain.body(input).map_err(|_| unparsed())?;

        let own = plain.headers_mut();
        own.clone_from(&headers);
        own.remove(header::AUTHORIZATION);
        own.remove(header::CONTENT_DISPOSITION);
        if let Some((_, rest)) = odd_source(&headers) {
            let source = HeaderValue::try_from(format!("stand-in{rest}"));
            own.insert(X_AMZ_COPY_SOURCE, source.map_err(|_| unparsed())?);
        }
        *plain.extensions_mut() = request.extensions;
        plain.extensions_mut().insert(Signed { credentials, headers, trailing_headers });

        let (head, body) = self.0.call(plain).await.map_err(|_| unparsed())?.into_parts();
        Ok(S3Response { status: Some(head.status), ..S3Response::with_headers(body, head.headers) })
    }
}

/// The name in a copy's only source, if `s3s` would refuse it, and what follows that.
fn odd_source(headers: &HeaderMap) -> Option<(&str, &str)> {
    let mut sources = headers.get_all(X_AMZ_COPY_SOURCE).iter();
    let source = sources.next().filter(|_| sources.next().is_none())?.to_str().ok()?;
    let source = source.strip_prefix('/').unwrap_or(source);
    let slash = ["/", "%2F", "%2f"].iter().filter_map(|slash| source.find(slash)).min()?;
    let (bucket, rest) = source.split_at(slash);
    (super::name(bucket).is_ok() && !s3s::path::check_bucket_name(bucket)).then_some((bucket, rest))
}

/// `request` as it was signed. If it is for a copy, its input has a `source`.
pub(super) fn as_signed<T>(
    mut request: S3Request<T>,
    source: fn(&mut T) -> Option<&mut CopySource>,
) -> S3Request<T> {
    let Some(Signed { credentials, headers, trailing_headers }) = request.extensions.remove()
    else {
        return request;
    };
    if let Some((name, _)) = odd_source(&headers)
        && let Some(CopySource::Bucket { bucket, .. }) = source(&mut request.input)
    {
        *bucket = name.into();
    }
    S3Request { credentials, headers, trailing_headers, ..request }
}
