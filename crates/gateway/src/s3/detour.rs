//! Keeps from `s3s`'s parser what it would refuse or panic on, and the gateway reads by itself anyway.
//!
//! Headers and the query are signed, so they cannot be changed beforehand. `s3s` checks the signature and hands the
//! request to [`Detour`]. A second service then parses it, without those parts and without its signature.
//! [`as_signed`] puts everything back before the call is made.

use async_trait::async_trait;
use axum::http::{Extensions, HeaderMap, HeaderName, HeaderValue, Method, Request, Uri, header};
use s3s::auth::Credentials;
use s3s::dto::CopySource;
use s3s::header::X_AMZ_COPY_SOURCE;
use s3s::route::S3Route;
use s3s::service::S3Service;
use s3s::{Body, S3Request, S3Response, S3Result, TrailingHeaders};

use super::object;
use super::refusal::refuse;

/// How the pairs of a query begin that the second service does not get.
const HIDDEN_PAIRS: [&str; 3] = ["X-Amz-Signature=", "Signature=", "response-"];

/// It has the second service.
pub(super) struct Detour(pub S3Service);

/// What a request had when its signature was checked.
#[derive(Clone)]
pub(super) struct Signed {
    pub credentials: Option<Credentials>,
    pub uri: Uri,
    pub headers: HeaderMap,
    trailing_headers: Option<TrailingHeaders>,
}

#[async_trait]
impl S3Route for Detour {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, request: S3Request<Body>) -> S3Result<S3Response<Body>> {
        let S3Request { input, method, uri, headers, credentials, trailing_headers, .. } = request;
        let pairs = uri.query().unwrap_or_default().split('&');
        let is_shown = |pair: &&str| !HIDDEN_PAIRS.iter().any(|start| pair.starts_with(start));
        let query = Vec::from_iter(pairs.filter(is_shown)).join("&");
        let plain = Request::builder().method(&method).uri(format!("{}?{query}", uri.path()));
        let unparsed = || refuse!(InvalidRequest, "the request cannot be parsed");
        let mut plain = plain.body(input).map_err(|_| unparsed())?;

        let shown = headers.iter().filter(|(name, _)| !is_hidden(name, &method));
        *plain.headers_mut() = shown.map(|(name, value)| (name.clone(), value.clone())).collect();
        if let Some((_, rest)) = odd_source(&headers) {
            let source = HeaderValue::try_from(format!("stand-in{rest}"));
            plain.headers_mut().insert(X_AMZ_COPY_SOURCE, source.map_err(|_| unparsed())?);
        }
        *plain.extensions_mut() = request.extensions;
        plain.extensions_mut().insert(Signed { credentials, uri, headers, trailing_headers });

        let (head, body) = self.0.call(plain).await.map_err(|_| unparsed())?.into_parts();
        Ok(S3Response { status: Some(head.status), ..S3Response::with_headers(body, head.headers) })
    }
}

fn is_hidden(name: &HeaderName, method: &Method) -> bool {
    let is_a_reads = name == header::RANGE || name.as_str().starts_with("if-");
    name == header::AUTHORIZATION
        || object::is_kept(name)
        || is_a_reads && method.is_safe()
        || name.as_str().starts_with("x-amz-copy-source-if-")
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

/// `request` as it was signed. Until then it has no credentials.
pub(super) fn as_signed<T>(mut request: S3Request<T>) -> S3Request<T> {
    let Signed { credentials, uri, headers, trailing_headers } =
        request.extensions.remove().expect("each request takes the detour");
    S3Request { credentials, uri, headers, trailing_headers, ..request }
}

/// The same for a copy, whose input has a `source`.
pub(super) fn copy_as_signed<T>(
    request: S3Request<T>,
    source: fn(&mut T) -> &mut CopySource,
) -> S3Request<T> {
    let mut request = as_signed(request);
    if let Some((name, _)) = odd_source(&request.headers)
        && let CopySource::Bucket { bucket, .. } = source(&mut request.input)
    {
        *bucket = name.into();
    }
    request
}
