//! A folder's entries, as HTML or JSON. They are streamed, so a folder of any size can be listed.

use axum::http::{HeaderMap, header};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use maud::html;
use sectionstore_client::{Entry, Error, Link};
use serde_json::json;

use crate::deny::Listed;
use crate::html::{size, top};
use crate::place::escape;

/// What a listing holds at once: a page of entries, the index above it and some rendered rows.
pub(crate) const HELD_BYTES: u64 = 1 << 20;
/// Rows are sent together, up to this many.
const ROWS_AT_ONCE: usize = 128;

#[derive(Clone, Copy)]
pub(crate) enum Format {
    Html,
    Json,
}

impl Format {
    pub fn accepted(headers: &HeaderMap) -> Self {
        let accept = headers.get(header::ACCEPT).and_then(|accept| accept.to_str().ok());
        if accept.is_some_and(|accept| accept.contains(Self::Json.mime())) {
            Self::Json
        } else {
            Self::Html
        }
    }

    pub fn mime(self) -> &'static str {
        match self {
            Self::Html => "text/html; charset=utf-8",
            Self::Json => "application/json",
        }
    }
}

/// Lists the folder at `path`, which starts with its link. Waits for the first page.
pub(crate) async fn render(
    mut entries: BoxStream<'static, Result<Listed, Error>>,
    format: Format,
    path: &str,
) -> Result<BoxStream<'static, Result<Bytes, Error>>, Error> {
    let first = entries.try_next().await?;
    // Without a final slash, a browser resolves links against the folder's parent.
    let base = match path.rsplit('/').next().unwrap_or_default() {
        "" => String::new(),
        name => format!("{}/", escape(name)),
    };
    let (top, bottom) = match format {
        Format::Html => (html_top(path, &base), "</table>\n"),
        Format::Json => ("{\"entries\":[".to_owned(), "]}\n"),
    };
    let rows = stream::iter(first.map(Ok)).chain(entries).enumerate().map(move |(index, entry)| {
        let comma = if index == 0 { "" } else { "," };
        entry.map(|entry| match (format, entry) {
            (Format::Html, Listed::Served(entry)) => html_row(&entry, &base),
            (Format::Html, Listed::Denied(name)) => html_denied_row(&name),
            (Format::Json, Listed::Served(entry)) => format!("{comma}{}", json_row(&entry)),
            (Format::Json, Listed::Denied(name)) => {
                format!("{comma}{}", json!({ "name": name, "kind": "denied" }))
            }
        })
    });
    let all = stream::iter([Ok(top)]).chain(rows).chain(stream::iter([Ok(bottom.to_owned())]));
    let joined = |rows: Vec<_>| rows.into_iter().collect::<Result<String, _>>().map(Bytes::from);
    Ok(all.ready_chunks(ROWS_AT_ONCE).map(joined).boxed())
}

fn html_top(path: &str, base: &str) -> String {
    let inner = path.split_once('/').map_or("", |(_, inner)| inner);
    let start = html! {
        (top(&format!("/{inner}")))
        @if !inner.is_empty() { nav { a href={ (base) "../" } { "← Up one folder" } } }
        h1 { "/" (inner) }
    };
    start.into_string() + "<table><tr><th>Name</th><th class=n>Size</th><th></th></tr>\n"
}

fn html_row(Entry { name, link }: &Entry, base: &str) -> String {
    let slash = if matches!(link, Link::Folder(_)) { "/" } else { "" };
    let href = format!("{base}{}{slash}", escape(name));
    let row = html! {
        tr {
            td .name { a href=(href) { (name) (slash) } } td .n { (size(link.bytes())) }
            td .n { small { a href={ "/copies?link=" (link) } rel="nofollow" { "copies" } } }
        }
    };
    row.into_string() + "\n"
}

fn html_denied_row(name: &str) -> String {
    html! { tr { td .name { (name) } td .n colspan="2" { "taken down" } } }.into_string() + "\n"
}

fn json_row(Entry { name, link }: &Entry) -> serde_json::Value {
    let kind = if matches!(link, Link::Folder(_)) { "folder" } else { "file" };
    json!({ "name": name, "kind": kind, "bytes": link.bytes(), "link": link.to_string() })
}
