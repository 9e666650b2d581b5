//! The pages for readers: a [`folder`]'s listing and a [`record`]'s page. A folder also has [`hits`] and an [`iiif`] manifest.
//! Where a table states a folder's [`sheets`], a [`volume`]'s thumbnails and a [`sheet`]'s page take their places.
//!
//! The first two find their few entries in the [`sorted`] folder. Where there is no room to keep a folder, they
//! scan its manifests in any order, which takes the same memory for any size. `journal/pages.md` has the times.

mod about;
mod citation;
mod folder;
mod forms;
mod hits;
mod iiif;
mod record;
mod sheet;
mod sheet_hits;
mod sheets;
mod sorted;
mod volume;

use std::time::Duration;

use axum::extract::Query;
use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures_util::TryStreamExt;
use futures_util::stream::BoxStream;
use maud::{Markup, PreEscaped, html};
use sectionstore_client::sheets::{BadTable, TABLE};
use sectionstore_client::{
    CollectionVersion, Error, FileLink, FolderEntry, FolderLink, Link, Reader, Reference, Root,
    escape,
};
use serde::Deserialize;
use tokio::time::timeout;

pub(super) use self::about::Abouts;
pub(crate) use self::sorted::SortedFolders;
use super::Content;
use super::inside::Inside;
use crate::budget::Lease;
use crate::deny::Admitted;
use crate::html;
use crate::place::Location;
use crate::problem::Problem;
use crate::proxy::url;

/// The manifests that are fetched at once. Each is up to 32 KiB, and lists about 400 files.
const SCAN_WIDTH: usize = 32;
/// The entries on one page of a listing.
const ROWS: usize = 200;
/// What a page holds for each entry under its folder, up to [`MOST_BYTES`].
const BYTES_PER_ENTRY: u64 = 512;
const MOST_BYTES: u64 = 2 << 20;
/// A page goes without what it can spare, if that takes longer than this.
const EXTRAS_WITHIN: Duration = Duration::from_secs(5);
/// So much of a text is shown within a page.
const TEXT_BYTES: u64 = 32 * 1024;

/// The query of a page's URL.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct PageQuery {
    /// Words that a name must have, or that are marked in a transcript.
    q: String,
    /// The first name to list, with a final slash if it is a folder's.
    from: String,
    search: Option<String>,
    /// Of the hits, counted from 1.
    page: Option<String>,
    /// Of a volume, counted from 1.
    sheet: String,
    /// Asks for a volume's listing.
    files: Option<String>,
    json: Option<String>,
    zip: Option<String>,
    iiif: Option<String>,
}

impl PageQuery {
    /// None if the request is for a record's bytes, or is a program's for a whole listing.
    pub fn of(request: &Parts, link: &Link) -> Option<Self> {
        let asked: Self =
            Query::try_from_uri(&request.uri).map(|query| query.0).unwrap_or_default();
        // A citation is often copied with the stop or bracket that follows it.
        let mut parts = request.uri.query().unwrap_or_default().split('&');
        let is_view =
            parts.any(|part| part.split(|c: char| !c.is_alphanumeric()).next() == Some("view"));
        let is_for_people = html::is_wanted(&request.headers)
            || request.uri.path() == "/"
            || !(asked.q.is_empty() && asked.from.is_empty())
            || asked.search.as_ref().or(asked.zip.as_ref()).or(asked.iiif.as_ref()).is_some();
        (is_view || is_for_people && matches!(link, Link::Folder(_))).then_some(asked)
    }

    /// A citation may be copied with the stop that follows it.
    fn sheet(&self) -> Option<usize> {
        self.sheet.trim_end_matches(|c: char| c.is_ascii_punctuation()).parse().ok()
    }
}

/// A request for a page.
struct PageRequest<'a> {
    content: &'a Content,
    request: &'a Parts,
    /// As the request has it. Links to other pages keep it, so they stay in a version, or with the newest.
    root: &'a Root,
    version: Option<&'a CollectionVersion>,
    place: &'a Location,
    admitted: &'a Admitted,
    asked: &'a PageQuery,
}

/// What a page is about, and where it stands.
struct Heading<'a> {
    subject: &'a str,
    /// How many folders lie above it.
    depth: usize,
    /// The title of the last of those, if it is known.
    above: Option<&'a str>,
    /// The query with which that folder shows the subject.
    to_here: &'a str,
}

impl Content {
    pub(super) async fn page(
        &self,
        request: &Parts,
        (root, version): (&Root, Option<&CollectionVersion>),
        place: &Location,
        admitted: &Admitted,
        asked: &PageQuery,
    ) -> Result<Response, Problem> {
        let visit = PageRequest { content: self, request, root, version, place, admitted, asked };
        match (&admitted.link, &asked.search) {
            (Link::File(file), _) => visit.send(record::page(&visit, file).await?).await,
            (Link::Folder(folder), Some(words)) => {
                hits::answer(&visit, *folder, words, asked).await
            }
            (Link::Folder(folder), None) if asked.iiif.is_some() => {
                iiif::answer(&visit, *folder).await
            }
            (Link::Folder(folder), None) if asked.zip.is_some() => {
                self.zip((visit.inside(), admitted), (*folder, visit.name()), request).await
            }
            (Link::Folder(folder), None) => visit.send(folder::page(&visit, *folder).await?).await,
        }
    }
}

/// The entries of a folder, in no order.
struct Scan<'a> {
    pages: BoxStream<'a, Result<Vec<FolderEntry>, Error>>,
    _lease: Lease,
}

impl Scan<'_> {
    async fn next(&mut self) -> Result<Option<Vec<FolderEntry>>, Error> {
        // Manifests from the cache never make us wait, and others need this thread too.
        tokio::task::yield_now().await;
        self.pages.try_next().await
    }

    async fn for_each(mut self, mut each: impl FnMut(FolderEntry)) -> Result<(), Error> {
        while let Some(entries) = self.next().await? {
            entries.into_iter().for_each(&mut each);
        }
        Ok(())
    }
}

impl PageRequest<'_> {
    async fn send(&self, page: Markup) -> Result<Response, Problem> {
        let lease = self.content.shared.budget.lease(page.0.len() as u64).await?;
        Ok(html::send(page, &self.request.headers, lease))
    }

    /// Like a page, it is packed, and changes with the takedowns.
    async fn json(&self, mime: &str, json: String) -> Result<Response, Problem> {
        let sent = self.send(PreEscaped(json)).await?;
        Ok(([(header::CONTENT_TYPE, mime)], sent).into_response())
    }

    fn inside(&self) -> Inside {
        let (deny, reader) = (self.content.shared.deny.clone(), self.content.reader.clone());
        Inside { deny, reader, place: self.place.clone(), version: self.version.cloned() }
    }

    /// All that lies under `root`, which may be that of a `version`.
    fn top(&self, root: &Link, version: Option<&CollectionVersion>) -> Inside {
        let place = Location { root: root.clone(), path: String::new() };
        Inside { place, version: version.cloned(), ..self.inside() }
    }

    async fn scan<'a>(&self, reader: &'a Reader, folder: FolderLink) -> Result<Scan<'a>, Problem> {
        let bytes = Link::Folder(folder).entries().saturating_mul(BYTES_PER_ENTRY);
        let _lease = self.content.shared.budget.lease(bytes.min(MOST_BYTES)).await?;
        Ok(Scan { pages: reader.list_unordered(folder, SCAN_WIDTH), _lease })
    }

    fn names(&self) -> impl DoubleEndedIterator<Item = &str> {
        self.place.path.split('/').filter(|name| !name.is_empty())
    }

    fn is_in_collection(&self) -> bool {
        let names = &self.content.shared.names;
        match self.version {
            Some(version) => names.collection_name() == Some(version.name()),
            None => names.watch().borrow().as_ref() == Some(&self.place.root),
        }
    }

    /// Where the path starts, for URLs that must go on leading to what the page was made from.
    fn lasting_root(&self) -> Root {
        self.version.map_or(self.root.clone(), CollectionVersion::root)
    }

    /// What the top of the path is called. Anyone with a grant can save a folder, so only the
    /// collection goes by the archive's title.
    fn top_name(&self) -> &str {
        match (self.version, &self.place.root) {
            _ if self.is_in_collection() => &self.content.shared.title,
            (Some(version), _) => version.name().as_str(),
            (None, Link::Folder(_)) => "Folder",
            (None, Link::File(_)) => "File",
        }
    }

    /// What the page is about.
    fn name(&self) -> &str {
        self.names().next_back().unwrap_or(self.top_name())
    }

    /// The URL of the folder that the first `depth` names lead to.
    fn folder_url(&self, depth: usize) -> String {
        let top = url(&Reference::new(self.root.clone(), "").url()) + "/";
        self.names().take(depth).fold(top, |url, name| format!("{url}{}/", escape(name)))
    }

    /// The whole page. `to_here` is the query with which the folder above lists this entry.
    async fn frame(&self, to_here: &str, main: Markup) -> Markup {
        let depth = self.names().count();
        self.framed(Heading { subject: self.name(), depth, above: None, to_here }, main).await
    }

    async fn framed(&self, heading: Heading<'_>, main: Markup) -> Markup {
        let Heading { subject, depth, above: title, to_here } = heading;
        let top = if self.is_in_collection() { "Home" } else { self.top_name() };
        let later = self.later_version().await;
        let above = [top].into_iter().chain(self.names()).take(depth).enumerate();
        let main = html! {
            @if depth > 0 {
                nav .path aria-label="Folders above" { ol { @for (at, name) in above {
                    @let (query, name) = if at + 1 == depth { (to_here, title.unwrap_or(name)) } else { ("", name) };
                    li { a href={ (self.folder_url(at)) (query) } { bdi { (name) } } }
                } } }
            }
            (later)
            (main)
        };
        html::reading(&self.content.shared.title, subject, main)
    }

    /// Up to `bytes` from the start of a file.
    async fn start_of(&self, file: &FileLink, bytes: u64) -> Result<Vec<u8>, Problem> {
        let _lease = self.content.shared.budget.lease(0).await?;
        self.admitted.check_around(file, 0).await?;
        let pieces = self.admitted.reader.read(file, 0..bytes.min(file.bytes()));
        Ok(pieces.map_ok(Vec::from).try_concat().await?)
    }
}

/// Says why a volume is shown as plain files.
fn unusable(why: &BadTable) -> Markup {
    html! { p .note { "This volume is shown as files. Its " (TABLE) " cannot be used, as " bdi { (why) } "." } }
}

/// The outcome of `work`, if it is good and comes soon.
async fn optional<T>(work: impl Future<Output = Result<T, Problem>>) -> Option<T> {
    timeout(EXTRAS_WITHIN, work).await.ok()?.ok()
}

/// What follows a folder's URL to make that of an entry's page.
fn href(FolderEntry { name, link }: &FolderEntry) -> String {
    escape(name) + if matches!(link, Link::Folder(_)) { "/" } else { "?view" }
}

/// A link to the page before or after this one, or its place if there is none.
fn turn(rel: &str, url: Option<String>) -> Markup {
    let label = match rel {
        "prev" => html! { span aria-hidden="true" { "← " } "Previous" },
        _ => html! { "Next" span aria-hidden="true" { " →" } },
    };
    html! {
        @if let Some(url) = url {
            a .button rel=(rel) href=(url) { (label) }
        } @else {
            a .button role="link" aria-disabled="true" { (label) }
        }
    }
}
