//! What is done to a request before `s3s` checks its signature.

use std::time::Duration;

use axum::extract::Query;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, Uri, header};
use jiff::fmt::rfc2822::DateTimeParser;

use super::checksum::Checksum;
use super::object;
use super::refusal::{Answer, refuse};

/// What a presigned URL has in its query, by SigV4 and by SigV2.
pub(super) const OF_SIGNATURE: [&str; 9] = [
    "X-Amz-Algorithm",
    "X-Amz-Credential",
    "X-Amz-Date",
    "X-Amz-Expires",
    "X-Amz-SignedHeaders",
    "X-Amz-Signature",
    "AWSAccessKeyId",
    "Expires",
    "Signature",
];
/// As at Amazon, and as `s3s` has it for SigV4.
const MOST_SKEW: Duration = Duration::from_secs(15 * 60);

pub(super) fn is_signed(uri: &Uri, headers: &HeaderMap) -> bool {
    authorization(headers).starts_with("AWS") || is_presigned(uri)
}

pub(super) fn is_presigned(uri: &Uri) -> bool {
    has(uri, "X-Amz-Credential=") || has(uri, "AWSAccessKeyId=")
}

pub(super) fn is_sig_v2(request: &Parts) -> bool {
    authorization(&request.headers).starts_with("AWS ") || has(&request.uri, "AWSAccessKeyId=")
}

/// Whether its header is signed for a region that `s3s` refuses, such as s3cmd's `US`.
pub(super) fn has_odd_region(headers: &HeaderMap) -> bool {
    let scope =
        authorization(headers).split_once("Credential=").and_then(|it| it.1.split(',').next());
    let region = scope.and_then(|scope| scope.rsplit('/').nth(2));
    region.is_some_and(|it| !it.is_empty() && s3s::region::Region::new(it.into()).is_err())
}

/// Whether a pair in the query has this `start`.
pub(super) fn has(uri: &Uri, start: &str) -> bool {
    uri.query().is_some_and(|query| query.split('&').any(|pair| pair.starts_with(start)))
}

fn authorization(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION);
    value.and_then(|it| str::from_utf8(it.as_bytes()).ok()).unwrap_or_default()
}

pub(super) fn query(uri: &Uri) -> Answer<Vec<(String, String)>> {
    let query = Query::try_from_uri(uri).map(|Query(query)| query);
    query.map_err(|_| refuse!(InvalidURI, "the query cannot be read"))
}

/// The header that a name in the query stands for. SDKs move headers there when they presign a URL.
pub(super) fn as_header(name: &str) -> Option<HeaderName> {
    let header = HeaderName::try_from(name).ok().filter(|_| !OF_SIGNATURE.contains(&name));
    header.filter(|it| {
        it.as_str().starts_with("x-amz-") || it == "content-md5" || object::is_kept(it)
    })
}

/// Refuses what `s3s` would let through, and gives the request the headers that are in its query.
pub(super) fn screen(request: &mut Parts) -> Answer<()> {
    let (query, is_v2, headers) = (query(&request.uri)?, is_sig_v2(request), &mut request.headers);
    ensure_signed(headers, &query)?;
    // SigV4 signs all of the query, and SigV2 signs these as headers.
    for (name, text) in query.iter().filter_map(|(name, text)| Some((as_header(name)?, text))) {
        // Amazon's JavaScript SDK signs that into a URL for any body.
        if !is_v2 && Checksum::is_of_nothing(name.as_str(), text) {
            continue;
        }
        let value = HeaderValue::from_bytes(text.as_bytes())
            .map_err(|_| refuse!(InvalidArgument, "{name} has a control character"))?;
        if *headers.entry(&name).or_insert(value.clone()) != value && name != header::CONTENT_TYPE {
            return Err(refuse!(InvalidArgument, "{name} is given twice, with different values"));
        }
    }
    ensure_dates_are_digits(headers, &query)?;
    // It would hold all of a form in memory before it looks at the signature.
    let is_form =
        |it: &HeaderValue| it.as_bytes().to_ascii_lowercase().starts_with(b"multipart/form-data");
    if request.method == Method::POST && headers.get_all(header::CONTENT_TYPE).iter().any(is_form) {
        return Err(refuse!(NotImplemented, "forms are not taken: use a presigned PUT"));
    }
    if authorization(headers).starts_with("AWS ") { ensure_recent(headers) } else { Ok(()) }
}

/// Or whoever has a presigned PUT could make a copy of it, or give it other metadata.
fn ensure_signed(headers: &HeaderMap, query: &[(String, String)]) -> Answer<()> {
    let in_query = query.iter().filter(|(name, _)| name == "X-Amz-SignedHeaders").map(|it| &*it.1);
    let in_header = authorization(headers).rsplit_once("SignedHeaders=");
    let signed = Vec::from_iter(in_query.chain(in_header.and_then(|it| it.1.split(',').next())));
    for name in headers.keys().filter(|name| name.as_str().starts_with("x-amz-")) {
        if signed.iter().any(|list| list.split(';').all(|signed| signed.trim() != name)) {
            return Err(refuse!(AccessDenied, "the header {name} is not signed"));
        }
    }
    Ok(())
}

/// `s3s` panics on a date of SigV4 that has a sign, such as a hyphen, in the place of a digit.
fn ensure_dates_are_digits(headers: &HeaderMap, query: &[(String, String)]) -> Answer<()> {
    let in_headers =
        |name| headers.get_all(name).iter().flat_map(|it| str::from_utf8(it.as_bytes()));
    let in_query = |name| query.iter().filter(move |it| it.0 == name).map(|it| &*it.1);
    let scopes = in_headers("authorization").flat_map(|it| it.split("Credential=").skip(1));
    let scopes = Vec::from_iter(scopes.chain(in_query("X-Amz-Credential")));
    let days = scopes.iter().filter_map(|scope| scope.split('/').nth(1));
    let times = in_headers("x-amz-date").filter(|_| !scopes.is_empty());
    let mut dates = days.chain(times).chain(in_query("X-Amz-Date"));
    match dates.find(|date| !date.bytes().all(|it| it.is_ascii_alphanumeric())) {
        Some(date) => Err(refuse!(
            InvalidRequest,
            "{date:?} is no date of SigV4: write a time as 20270131T235900Z, and a credential's day as 20270131"
        )),
        None => Ok(()),
    }
}

/// SigV2 signs no body, so one header that somebody has seen would write anything to its key for ever.
fn ensure_recent(headers: &HeaderMap) -> Answer<()> {
    let date = headers.get("x-amz-date").or(headers.get(header::DATE));
    let date = date.and_then(|date| DateTimeParser::new().parse_timestamp(date).ok());
    let date =
        date.ok_or_else(|| refuse!(AccessDenied, "SigV2 needs a valid Date or x-amz-date"))?;
    if date.duration_until(jiff::Timestamp::now()).unsigned_abs() > MOST_SKEW {
        return Err(refuse!(RequestTimeTooSkewed, "the request's date is over 15 minutes off"));
    }
    Ok(())
}
