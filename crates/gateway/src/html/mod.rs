//! What all of the gateway's own HTML has in common: its pages, and the listings of folders.
//!
//! It is plain, and needs nothing from elsewhere. The one script asks for a page again every two
//! seconds, and the browser is told to run no other.

use std::sync::LazyLock;

use axum::http::header;
use axum::response::{Html, IntoResponse, Response};
use bytesize::ByteSize;
use data_encoding::BASE64;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sha2::{Digest, Sha256};

const STYLE: &str = include_str!("style.css");
const SCRIPT: &str = include_str!("live.js");

/// Stored files come from the same origin, so `'self'` would let them in as scripts.
pub(crate) static POLICY: LazyLock<String> = LazyLock::new(|| {
    format!(
        "default-src 'none'; style-src 'unsafe-inline'; img-src data:; connect-src 'self'; \
         form-action 'self'; base-uri 'none'; frame-ancestors 'none'; script-src 'sha256-{}'",
        BASE64.encode(&Sha256::digest(SCRIPT))
    )
});

/// The start of every page, up to its body.
pub(crate) fn top(title: &str) -> Markup {
    html! {
        (DOCTYPE)
        (PreEscaped("<html lang=\"en\">"))
        meta charset="utf-8";
        meta name="viewport" content="width=device-width, initial-scale=1";
        link rel="icon" href="data:,";
        title { (title) }
        style { (PreEscaped(STYLE)) }
    }
}

/// A page whose elements with an id and `data-live` keep themselves current.
pub(crate) fn page(title: &str, body: Markup) -> Response {
    let page = html! {
        (top(title))
        p #stale role="alert" hidden { "The gateway does not answer, so this page is out of date." }
        (body)
        script { (PreEscaped(SCRIPT)) }
    };
    let headers =
        [(header::CACHE_CONTROL, "no-store"), (header::CONTENT_SECURITY_POLICY, POLICY.as_str())];
    (headers, Html(page.into_string())).into_response()
}

pub(crate) fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}
