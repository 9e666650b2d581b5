//! The gateway's own pages: the network, one section, and where a link's copies are.
//!
//! They are plain HTML, and need nothing from elsewhere. The one script asks for the page again
//! every two seconds, and the browser is told to run no other.

mod atlas;
mod copies;
mod network;
mod section;

use std::sync::{Arc, LazyLock};

use axum::Router;
use axum::http::header;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use bytesize::ByteSize;
use data_encoding::BASE64;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use quick_cache::sync::Cache;
use sectionstore_client::Link;
use sectionstore_protocol::history::Entry;
use sectionstore_protocol::{Address, Hash, Prefix};
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;

use crate::health::Condition;
use crate::shared::Shared;

const STYLE: &str = include_str!("style.css");
const SCRIPT: &str = include_str!("live.js");
/// Anyone may open the pages that ask nodes, so only this many do that at once.
const ASKING_AT_ONCE: usize = 8;
/// Histories that are kept, each up to a node's page of entries.
const HISTORIES: usize = 16;
const ROBOTS: &str = "User-agent: *\nDisallow: /section/\nDisallow: /copies\n";

/// Stored files come from the same origin, so `'self'` would let them in as scripts.
pub(crate) static POLICY: LazyLock<String> = LazyLock::new(|| {
    format!(
        "default-src 'none'; style-src 'unsafe-inline'; img-src data:; connect-src 'self'; \
         form-action 'self'; base-uri 'none'; frame-ancestors 'none'; script-src 'sha256-{}'",
        BASE64.encode(&Sha256::digest(SCRIPT))
    )
});

/// What the pages draw on.
struct Site {
    shared: Shared,
    collection: Option<Link>,
    asking: Semaphore,
    /// By the hash of their last entry.
    histories: Cache<Hash, Arc<Vec<Entry>>>,
}

pub(crate) fn router(shared: &Shared, collection: Option<Link>) -> Router {
    let (asking, histories) = (Semaphore::new(ASKING_AT_ONCE), Cache::new(HISTORIES));
    Router::new()
        .route("/", get(network::get))
        .route("/section/", get(section::root))
        .route("/section/{prefix}", get(section::get))
        .route("/copies", get(copies::get))
        .route("/robots.txt", get(ROBOTS))
        .with_state(Arc::new(Site { shared: shared.clone(), collection, asking, histories }))
}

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
fn page(title: &str, body: Markup) -> Response {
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

fn home() -> Markup {
    html! { nav { a href="/" { "← The network" } } }
}

fn section_link(prefix: Prefix) -> Markup {
    html! { a href={ "/section/" (prefix) } { code { "/" (prefix) } } }
}

/// Enough of an address to tell it from the others.
fn short(address: &Address) -> Markup {
    html! { code title=(address) { (format!("{address:.8}")) } }
}

/// A sign and words, so that nothing is told by colour alone.
fn badge(condition: Condition) -> Markup {
    html! { span class={ "badge " (condition.name()) } { i { (sign(condition)) } (words(condition)) } }
}

fn sign(condition: Condition) -> &'static str {
    match condition {
        Condition::Forked => "‼",
        Condition::NoQuorum => "×",
        Condition::Short => "!",
        Condition::Mending => "~",
        Condition::Unknown => "?",
        Condition::Sound => "",
    }
}

fn words(condition: Condition) -> &'static str {
    match condition {
        Condition::Forked => "forked",
        Condition::NoQuorum => "no quorum",
        Condition::Short => "short of copies",
        Condition::Mending => "mending",
        Condition::Unknown => "not yet asked",
        Condition::Sound => "sound",
    }
}

/// One figure of a row of them.
fn figure(name: &str, value: impl maud::Render, remark: impl maud::Render) -> Markup {
    html! { div { dt { (name) } dd { strong { (value) } small { (remark) } } } }
}

pub(crate) fn size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}

/// With commas between the thousands.
fn number(value: impl ToString) -> String {
    let mut digits = value.to_string();
    for at in (1..digits.len()).rev().skip(2).step_by(3) {
        digits.insert(at, ',');
    }
    digits
}
