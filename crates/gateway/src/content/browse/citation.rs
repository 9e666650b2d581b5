//! How to cite a page, and whether a later version has something else to say.

use axum::http::{HeaderName, header};
use maud::{Markup, html};
use sectionstore_client::{CollectionVersion, Error, Link, Reference, Root};

use super::{PageRequest, forms, optional};
use crate::content::text;
use crate::names::Start;
use crate::place::Location;
use crate::problem::Problem;
use crate::proxy;

impl PageRequest<'_> {
    pub(super) fn citation(&self) -> Markup {
        self.citation_of(usize::MAX, &[])
    }

    /// It has the first `depth` names of the path, and then these `words`. It names the version by number. As a
    /// re-founding can undo that, it has the version's link too.
    pub(super) fn citation_of(&self, depth: usize, words: &[&String]) -> Markup {
        let url = self.site() + &self.page_url(self.lasting_root());
        let archive = (self.version.is_some() || self.is_in_collection()).then(|| self.top_name());
        let path = archive.into_iter().chain(self.names().take(depth));
        let mut words = Vec::from_iter(path.chain(words.iter().map(|it| it.as_str())));
        // A folder may be named as its title.
        words.dedup();
        html! {
            p #citation {
                @for (at, part) in words.iter().enumerate() {
                    // One that runs from right to left must not turn the rest around.
                    @if part.is_ascii() { (part) } @else { bdi { (part) } }
                    @if at + 1 < words.len() { ", " } @else { ". " }
                }
                @if let Some(version) = self.version { "Version " (version.number()) ". " }
                a href=(url) { (url) }
                @if let Some(version) = self.version { " " small { "(" (version.link()) ")" } }
            }
            input #copy type="button" value="Copy" hidden;
            p { small {
                @if self.version.is_some() {
                    "This address stays with this version, and will say when there is a later one. "
                }
                "The long word is a fingerprint, by which anyone can verify the content. "
                a href={ (proxy::url("/copies?link=")) (self.admitted.link) } rel="nofollow" { "See who keeps the copies" } "."
            } }
        }
    }

    /// What a reader must know of a version that is not the newest, or may not be.
    pub(super) async fn later_version(&self) -> Markup {
        let Some(version) = self.version else { return html! {} };
        let latest = self.content.shared.names.latest(version.name());
        let Some(later) = latest.version.filter(|later| later.number() > version.number()) else {
            let is_confirmed =
                latest.confirmed.is_some() || matches!(self.root, Root::Name(_, None));
            return html! { @if !is_confirmed { p .note {
                "This is version " (version.number()) ". The network cannot confirm just now that there is no later one."
            } } };
        };
        let what = if matches!(self.admitted.link, Link::File(_)) { "record" } else { "folder" };
        let found = optional(async { Ok(self.link_in(&later).await) }).await;
        let is_the_same = matches!(&found, Some(Ok((link, _))) if *link == self.admitted.link);
        let moved = match what == "record" && !is_the_same {
            true => {
                let (old, new) = (
                    self.top(&self.place.root, self.version),
                    self.top(later.link(), Some(&later)),
                );
                optional(Box::pin(forms::follow(&old, &new, &self.place.path))).await.flatten()
            }
            false => None,
        };
        let (outcome, is_there) = match found {
            _ if let Some((said, _)) = moved => (said.to_owned(), false),
            Some(Ok((link, _))) if link != self.admitted.link => {
                (format!("This {what} has changed since."), true)
            }
            Some(Ok((Link::Folder(_), _))) => ("This folder is the same in it.".to_owned(), true),
            Some(Ok((_, place))) => (self.compare_forms(&later, &place).await, true),
            Some(Err(Problem::Client(Error::NoSuchPath(_)))) => {
                (format!("This {what} has been moved or removed since."), false)
            }
            _ => (String::new(), true),
        };
        let newest = Root::Name(version.name().clone(), None);
        let url = if is_there {
            self.page_url(newest)
        } else if let Some((_, Some(path))) = moved {
            proxy::url(&Reference::new(newest, &path).url()) + "?view"
        } else {
            proxy::url(&Reference::new(newest, "").url()) + "/"
        };
        html! {
            p .note {
                "This is version " (version.number()) ", and there is a later one, version " (later.number()) ". "
                (outcome) " "
                @if latest.confirmed.is_none() {
                    "The network cannot confirm just now that version " (later.number()) " is the newest, so this "
                    (what) " may have changed after it. "
                }
                a href=(url) { "Open the newest version" }
            }
        }
    }

    /// A record is the same only if its other forms are.
    async fn compare_forms(&self, later: &CollectionVersion, place: &Location) -> String {
        let (old, new) =
            (self.top(&self.place.root, self.version), self.top(&place.root, Some(later)));
        let said = optional(Box::pin(forms::compare(&old, &new, &place.path))).await;
        said.unwrap_or_else(|| {
            "Whether this record has changed cannot be told just now.".to_owned()
        })
    }

    /// What the same path leads to in another version.
    async fn link_in(&self, version: &CollectionVersion) -> Result<(Link, Location), Problem> {
        let (shared, reader) = (&self.content.shared, &self.content.reader);
        let asked = Reference::new(version.root(), &self.place.path);
        match shared.names.start(&asked).await? {
            Start::At { place, .. } => {
                Ok((shared.deny.admit(Some(version), &place, reader).await?.link, place))
            }
            Start::Unconfirmed(_) => Err(Problem::Late),
        }
    }

    fn page_url(&self, root: Root) -> String {
        let is_file = matches!(self.admitted.link, Link::File(_));
        let url = proxy::url(&Reference::new(root, &self.place.path).url());
        match self.asked.sheet() {
            _ if !is_file => url + "/",
            Some(number) => format!("{url}?view&sheet={number}"),
            None => url + "?view",
        }
    }

    /// The scheme and host by which the reader has come.
    pub(super) fn site(&self) -> String {
        let headers = &self.request.headers;
        let scheme = text(headers, HeaderName::from_static("x-forwarded-proto"));
        let scheme = scheme.filter(|scheme| *scheme == "https").unwrap_or("http");
        text(headers, header::HOST).map_or(String::new(), |host| format!("{scheme}://{host}"))
    }
}
