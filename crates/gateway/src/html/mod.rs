//! What all of the gateway's own HTML has in common: the pages for readers, and those about the network.
//!
//! It is plain, and needs nothing from elsewhere. Each kind has one script, which it can do without,
//! and the browser is told to run no other. A reader's adds keys and zoom. The network's asks for the
//! page again every two seconds.

use std::sync::LazyLock;

use axum::http::{HeaderMap, HeaderName, header};
use axum::response::{Html, IntoResponse, Response};
use bytes::Bytes;
use bytesize::ByteSize;
use data_encoding::BASE64;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use sha2::{Digest, Sha256};

use crate::gzip::{self, Gzip};
use crate::proxy::url;

const STYLE: &str = include_str!("style.css");
const SCRIPT: &str = include_str!("live.js");
const READING_STYLE: &str = include_str!("reading.css");
const READING_SCRIPT: &str = include_str!("reading.js");

/// Stored files come from the same origin, so `'self'` would let them in as scripts.
pub(crate) static POLICY: LazyLock<String> = LazyLock::new(|| {
    format!(
        "default-src 'none'; style-src 'unsafe-inline'; img-src 'self' data:; media-src 'self'; \
         frame-src 'self'; connect-src 'self'; form-action 'self'; base-uri 'none'; \
         frame-ancestors 'self'; script-src 'sha256-{}' 'sha256-{}'",
        BASE64.encode(&Sha256::digest(SCRIPT)),
        BASE64.encode(&Sha256::digest(READING_SCRIPT))
    )
});

/// The start of a plain page, up to its body.
pub(crate) fn top(title: &str) -> Markup {
    head(title, STYLE)
}

fn head(title: &str, style: &str) -> Markup {
    html! {
        (DOCTYPE)
        (PreEscaped("<html lang=\"en\">"))
        meta charset="utf-8";
        meta name="viewport" content="width=device-width, initial-scale=1";
        link rel="icon" href="data:,";
        title { (title) }
        style { (PreEscaped(style)) }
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

/// A page for readers about `subject`, in the archive that is called `title`.
pub(crate) fn reading(title: &str, subject: &str, main: Markup) -> Markup {
    let both = if subject == title { title.to_owned() } else { format!("{subject} · {title}") };
    html! {
        (head(&both, READING_STYLE))
        header { a href=(url("/")) { (title) } a href=(url("/network")) { "The network" } }
        main { (main) }
        footer { "Volunteers keep these records on their own computers. Every byte is verified on its way to you." }
        script { (PreEscaped(READING_SCRIPT)) }
    }
}

/// Sends a page for readers, and keeps `held` until it has gone.
///
/// Caches must ask each time, as a page changes with the deny list and with later versions.
pub(crate) fn send(page: Markup, request: &HeaderMap, held: impl Send + 'static) -> Response {
    struct Holding<T>(Bytes, T);
    impl<T> AsRef<[u8]> for Holding<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    let packed = Gzip::accepted(request).map(|mut gzip| gzip.piece(&page.0, true));
    let encoding = packed.is_some().then_some(gzip::ENCODING);
    let body = Bytes::from_owner(Holding(packed.unwrap_or_else(|| page.0.into()), held));
    let headers =
        [(header::CACHE_CONTROL, "no-cache"), (header::CONTENT_SECURITY_POLICY, POLICY.as_str())];
    (headers, gzip::VARY, encoding, Html(body)).into_response()
}

/// Whether a browser asks for something to show. Programs such as wget take anything, or name no type.
pub(crate) fn is_wanted(request: &HeaderMap) -> bool {
    accepts(request, header::ACCEPT, "text/html")
}

/// Whether a header's list has `wanted`, with a weight above zero.
pub(crate) fn accepts(request: &HeaderMap, name: HeaderName, wanted: &str) -> bool {
    let lists = request.get_all(name).iter().filter_map(|list| list.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let mut parts = item.split(';').map(str::trim);
        parts.next().is_some_and(|name| name.eq_ignore_ascii_case(wanted))
            && !parts.any(|part| part.strip_prefix("q=").is_some_and(|q| q.parse() == Ok(0.0)))
    })
}

/// With commas between the thousands.
pub(crate) fn number(value: impl ToString) -> String {
    let mut digits = value.to_string();
    for at in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(at, ',');
    }
    digits
}

pub(crate) fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}
