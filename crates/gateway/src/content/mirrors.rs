//! What only wget or rclone is told, by its `User-Agent`, so that no mirror ends well and is wrong.
//! `journal/ranges.md` has the trials.

use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, header};
use sectionstore_client::{Link, escape};

use super::text;
use crate::problem::Problem;

fn is_from(request: &HeaderMap, program: &str) -> bool {
    text(request, header::USER_AGENT).is_some_and(|agent| agent.starts_with(program))
}

pub(super) fn is_wget(request: &HeaderMap) -> bool {
    is_from(request, "Wget/1.")
}

pub(crate) fn is_rclone(request: &HeaderMap) -> bool {
    is_from(request, "rclone/")
}

/// rclone's HTTP backend takes a failed `HEAD` for a missing file, and so can empty a mirror. It also tells files
/// apart only by length and date. So it gets no listing and no `HEAD`. `rclone copyurl` needs neither.
pub(super) fn refuse_rclone(request: &Parts, link: &Link) -> Result<(), Problem> {
    let is_listing = matches!(link, Link::Folder(_)) || request.uri.path().ends_with('/');
    // The backend puts a slash after its whole URL, also after the `?view` of one that was copied from a browser.
    let is_backend = request.method == Method::HEAD
        || request.uri.query().map_or(is_listing, |query| query.ends_with('/'));
    if is_backend && is_rclone(&request.headers) { Err(Problem::Rclone) } else { Ok(()) }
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
