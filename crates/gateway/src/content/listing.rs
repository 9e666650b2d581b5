//! A folder's entries, as HTML or JSON, for programs such as wget. They are streamed in the
//! order of their names' bytes, so a folder of any size can be listed whole.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, header};
use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use maud::html;
use sectionstore_client::{Error, FolderEntry, FolderLink, Link, Reference, escape};
use serde_json::json;

use super::body::{PIECE_BYTES, Pieces};
use crate::budget::{Budget, Loan};
use crate::deny::{Admitted, ListedRow};
use crate::gzip::Gzip;
use crate::html::{size, top};
use crate::proxy::url;

/// What a page of entries and the index above it take, once they are decoded.
const HELD_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub(crate) enum ListingFormat {
    Html,
    Json,
}

impl ListingFormat {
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

/// A listing under way. All that it needs to go on is the last name that it has sent.
pub(crate) struct Listing {
    admitted: Arc<Admitted>,
    folder: FolderLink,
    format: ListingFormat,
    gzip: Option<Gzip>,
    budget: Arc<Budget>,
    /// What links start with.
    base: String,
    /// The URL of the page of copies.
    copies: String,
    /// What comes before the rows, until it has been sent.
    top: String,
    /// Empty before the first row, and none after the last.
    after: Option<String>,
    /// The entries after that, which save fetching their pages again.
    rest: Option<(BoxStream<'static, Result<ListedRow, Error>>, Loan)>,
    /// For how long the reader has kept us waiting since those were fetched.
    waited: Duration,
}

impl Listing {
    /// Lists the folder at `path`, which starts with its link or name. If that name has no number, `numbered` has it.
    pub fn new(
        admitted: Admitted,
        folder: FolderLink,
        format: ListingFormat,
        gzip: Option<Gzip>,
        (path, numbered): (&str, Option<&Reference>),
        budget: Arc<Budget>,
    ) -> Self {
        // Without a final slash, a browser resolves links against the folder's parent.
        let base = match path.rsplit('/').next().unwrap_or_default() {
            "" => String::new(),
            name => format!("{}/", escape(name)),
        };
        let top = match format {
            ListingFormat::Html => html_top(path, &base, numbered),
            ListingFormat::Json => "{\"entries\":[".to_owned(),
        };
        let (admitted, after, waited) = (Arc::new(admitted), Some(String::new()), Duration::ZERO);
        let copies = url("/copies");
        Self {
            admitted,
            folder,
            format,
            gzip,
            budget,
            base,
            copies,
            top,
            after,
            rest: None,
            waited,
        }
    }

    fn piece(&mut self, text: &str, is_last: bool) -> Bytes {
        match &mut self.gzip {
            Some(gzip) => gzip.piece(text, is_last),
            None => Bytes::copy_from_slice(text.as_bytes()),
        }
    }

    fn row(&self, entry: &ListedRow, is_first: bool) -> String {
        let comma = if is_first { "" } else { "," };
        match (self.format, entry) {
            (ListingFormat::Html, ListedRow::Served(entry)) => {
                html_row(entry, &self.base, &self.copies)
            }
            (ListingFormat::Html, ListedRow::Denied(name)) => html_denied_row(name),
            (ListingFormat::Json, ListedRow::Served(entry)) => {
                format!("{comma}{}", json_row(entry))
            }
            (ListingFormat::Json, ListedRow::Denied(name)) => {
                format!("{comma}{}", json!({ "name": name, "kind": "denied" }))
            }
        }
    }
}

impl Pieces for Listing {
    async fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let Some(mut after) = self.after.take() else { return Ok(None) };
        let (mut entries, loan) = match self.rest.take() {
            Some((entries, loan)) => (entries, Some(loan)),
            None => {
                self.waited = Duration::ZERO;
                (self.admitted.clone().list_after(&self.folder, &after), None)
            }
        };
        let mut text = std::mem::take(&mut self.top);
        while let Some(entry) = entries.try_next().await? {
            text += &self.row(&entry, after.is_empty());
            let (ListedRow::Served(FolderEntry { name, .. }) | ListedRow::Denied(name)) = entry;
            after = name;
            if text.len() >= PIECE_BYTES {
                self.after = Some(after);
                self.rest = loan
                    .or_else(|| self.budget.lend(HELD_BYTES, false))
                    .map(|loan| (entries, loan));
                return Ok(Some(self.piece(&text, false)));
            }
        }
        text += match self.format {
            ListingFormat::Html => "</table>\n",
            ListingFormat::Json => "]}\n",
        };
        Ok(Some(self.piece(&text, true)))
    }

    fn note_wait(&mut self, wait: Duration) {
        self.waited += wait;
        if self.budget.wants_back(self.waited) {
            self.rest = None;
        }
    }
}

/// The rows' links stay relative even without a number, as wget follows no others.
fn html_top(path: &str, base: &str, numbered: Option<&Reference>) -> String {
    let inner = path.split_once('/').map_or("", |(_, inner)| inner);
    let start = html! {
        (top(&format!("/{inner}")))
        @if !inner.is_empty() { nav { a href={ (base) "../" } { "← Up one folder" } } }
        h1 { "/" (inner) }
        @if let Some(numbered) = numbered {
            p {
                "A correction can change these files at any time. Download them from "
                a href={ (url(&numbered.url())) "/" } { (numbered.root) } ", which never changes."
            }
        }
    };
    start.into_string() + "<table><tr><th>Name</th><th class=n>Size</th><th></th></tr>\n"
}

fn html_row(FolderEntry { name, link }: &FolderEntry, base: &str, copies: &str) -> String {
    let slash = if matches!(link, Link::Folder(_)) { "/" } else { "" };
    let href = format!("{base}{}{slash}", escape(name));
    let row = html! {
        tr {
            td .name { a href=(href) { (name) (slash) } }
            td .n { (size(link.bytes())) }
            td .n { small { a href={ (copies) "?link=" (link) } rel="nofollow" { "copies" } } }
        }
    };
    row.into_string() + "\n"
}

fn html_denied_row(name: &str) -> String {
    html! { tr { td .name { (name) } td .n colspan="2" { "taken down" } } }.into_string() + "\n"
}

fn json_row(FolderEntry { name, link }: &FolderEntry) -> serde_json::Value {
    let kind = if matches!(link, Link::Folder(_)) { "folder" } else { "file" };
    json!({ "name": name, "kind": kind, "bytes": link.bytes(), "link": link.to_string() })
}
