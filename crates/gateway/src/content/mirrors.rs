//! What wget and rclone need to mirror a collection rightly. Each of these would mislead other programs,
//! so it goes by `User-Agent`. `journal/bugs/mirrors-and-resumed-downloads.md` has the trials.

use std::time::{Duration, UNIX_EPOCH};

use axum::body::{Body, Bytes};
use axum::http::{HeaderMap, HeaderName, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::stream;
use quick_cache::sync::Cache;
use sectionstore_client::{FileLink, FolderEntry, Link, Reference, escape};
use sectionstore_protocol::Hash;
use sectionstore_protocol::io::Source;
use tokio::time::Instant;

use super::text;
use crate::problem::Problem;
use crate::proxy::url;

/// 2 January 1980. A FAT disk and a ZIP file keep no earlier year.
const FIRST_DATE: Duration = Duration::from_secs(315_619_200);
/// These take about 12 MB.
const LISTED_FILES: usize = 100_000;
/// A `HEAD` that comes later is taken to follow another gateway's listing.
const LISTED_FOR: Duration = Duration::from_secs(3600);

fn is_from(request: &HeaderMap, program: &str) -> bool {
    text(request, header::USER_AGENT).is_some_and(|agent| agent.starts_with(program))
}

pub(super) fn is_wget(request: &HeaderMap) -> bool {
    is_from(request, "Wget/1.")
}

/// rclone asks `HEAD` of each file in a listing, and silently leaves out those for which that fails.
pub(super) fn is_rclone(request: &HeaderMap) -> bool {
    is_from(request, "rclone/")
}

/// For a `HEAD` that reads nothing. With `--http-no-slash`, rclone leaves out a file that has no type.
pub(super) fn any_type() -> [(HeaderName, &'static str); 1] {
    [(header::CONTENT_TYPE, "application/octet-stream")]
}

/// The lengths that rclone's listings have had, and when. To repeat one tells that address nothing new.
pub(super) struct Listed(Cache<(Source, Hash), (u64, Instant)>);

impl Listed {
    pub fn new() -> Self {
        Self(Cache::with_weighter(1024, LISTED_FILES as u64, quick_cache::UnitWeighter))
    }

    pub fn note(&self, to: Source, folder: &str, FolderEntry { name, link }: &FolderEntry) {
        if let Link::File(file) = link {
            let key = (to, Self::key(&format!("{folder}/{name}")));
            self.0.insert(key, (file.bytes(), Instant::now()));
        }
    }

    pub fn length(&self, to: Source, path: &str) -> Option<u64> {
        let (length, at) = self.0.get(&(to, Self::key(path)))?;
        (at.elapsed() < LISTED_FOR).then_some(length)
    }

    fn key(path: &str) -> Hash {
        Hash::of("listed", &Vec::from_iter(path.split('/').filter(|it| !matches!(*it, "" | "."))))
    }
}

/// In place of a `HEAD`'s 503. Without a date, rclone goes on to `GET` the file, and reports that failure.
/// `rclone check` takes a missing `length` for the right one.
pub(super) fn unknown_to_rclone(length: Option<u64>) -> Response {
    let length = length.map(|length| [(header::CONTENT_LENGTH, length)]);
    let of_no_length = Body::from_stream(stream::empty::<std::io::Result<Bytes>>());
    ([(header::CACHE_CONTROL, "no-store")], any_type(), length, of_no_length).into_response()
}

/// Without a final slash, rclone knows a folder only by a redirect of its `HEAD`. It would save a listing as a file.
pub(super) fn folder_for_rclone(asked: &Reference, method: &Method) -> Result<Response, Problem> {
    if method != Method::HEAD {
        return Err(Problem::Limit("this is a folder: add a final slash".into()));
    }
    let headers =
        [(header::LOCATION, url(&asked.url()) + "/"), (header::CACHE_CONTROL, "no-store".into())];
    Ok((StatusCode::TEMPORARY_REDIRECT, headers).into_response())
}

/// rclone tells files apart only by length and date, and a link has no date. So it gets one of 2²⁸
/// dates up to 1997, which stands for the content. Programs that fetch only *newer* files must get none.
pub(super) fn date_for_rclone(
    file: &FileLink,
    request: &HeaderMap,
) -> Option<[(HeaderName, String); 2]> {
    is_rclone(request).then(|| {
        let [a, b, c, d, ..] = Hash::of("date", file).0;
        // FAT keeps only even seconds.
        let offset = Duration::from_secs(2 * u64::from(u32::from_be_bytes([a, b, c, d]) >> 4));
        let date = httpdate::fmt_http_date(UNIX_EPOCH + FIRST_DATE + offset);
        [(header::LAST_MODIFIED, date), (header::VARY, header::USER_AGENT.to_string())]
    })
}

/// wget 1 decodes a file's name twice, and so saves `x%41` over `xA`. It decodes this header's only once. Other
/// programs may not decode that at all, and get none.
pub(super) fn name_for_wget(path: &str, request: &HeaderMap) -> Option<HeaderMap> {
    let name = path.rsplit('/').next().filter(|name| name.contains('%'))?;
    let mut headers = HeaderMap::from_iter([(header::VARY, header::USER_AGENT.into())]);
    if is_wget(request) {
        // It ignores a header of over 512 bytes, so letters beyond ASCII stay as they are.
        let letter = |it: &str| if it.is_ascii() { escape(it).to_string() } else { it.to_owned() };
        let name = String::from_iter(name.split_inclusive(|_| true).map(letter));
        let value = format!("inline; filename=\"{name}\"");
        headers.insert(header::CONTENT_DISPOSITION, value.as_bytes().try_into().ok()?);
    }
    Some(headers)
}
