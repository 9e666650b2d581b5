//! A record's page: the record itself if a browser can show it, and the way to its neighbours.
//!
//! Files that differ only in their extension count as forms of one record, as `7.tif`, `7.jpg` and
//! `7.xml` do. They are offered together, and "next" leads past them.

use std::collections::BTreeMap;

use maud::{Markup, html};
use sectionstore_client::{FileLink, FolderEntry, Link, Reference, escape};

use super::{PageRequest, ROWS, TEXT_BYTES, href, optional, turn};
use crate::content::media::{self, PICTURES, SNIFF_BYTES};
use crate::html::size;
use crate::natural::{SortKey, split};
use crate::place::Location;
use crate::problem::Problem;
use crate::proxy;

/// The other forms of a record that are offered.
const MOST_FORMS: usize = 16;

/// A record's other forms.
pub(super) type Forms = BTreeMap<SortKey, FolderEntry>;

/// The other forms of the record at `place`.
pub(super) async fn forms(visit: &PageRequest<'_>, place: &Location) -> Result<Forms, Problem> {
    Ok(Around::find(visit, place).await?.forms)
}

/// The files around a record, none of which is denied.
#[derive(Default)]
struct Around {
    previous: Option<(SortKey, FolderEntry)>,
    next: Option<(SortKey, FolderEntry)>,
    forms: Forms,
    /// How many entries the listing has before it.
    before: usize,
}

impl Around {
    async fn find(visit: &PageRequest<'_>, place: &Location) -> Result<Self, Problem> {
        let (Location { root, path }, mut around) = (place, Self::default());
        let (above, name) = path.rsplit_once('/').unwrap_or(("", path));
        let (above, own) =
            (Location { root: root.clone(), path: above.into() }, SortKey::new(name, true));
        let above = visit.content.shared.deny.admit(&above, &visit.content.reader).await?;
        let Link::Folder(folder) = above.link else { return Ok(around) };
        // The path may be spelt otherwise than the entry.
        let order = |key: &SortKey| (&key.stem, &key.extension).cmp(&(&own.stem, &own.extension));
        let is_shown = |it: &&FolderEntry| matches!(it.link, Link::File(_)) && above.serves(it);
        let mut each = |entry: FolderEntry| {
            let key = SortKey::of(&entry);
            around.before += usize::from(order(&key).is_lt());
            if order(&key).is_ne() && is_shown(&&entry) {
                around.offer(key, entry, &own);
            }
        };
        let Some(sorted) = visit.sorted(&above, folder).await? else {
            visit.scan(&above.reader, folder).await?.for_each(each).await?;
            return Ok(around);
        };
        let before = sorted.entries.partition_point(|entry| order(&SortKey::of(entry)).is_lt());
        let (earlier, later) = sorted.entries.split_at(before);
        through_next_record(earlier.iter().rev().filter(is_shown), &own, &mut each);
        through_next_record(later.iter().filter(is_shown), &own, &mut each);
        Ok(Self { before, ..around })
    }

    fn offer(&mut self, key: SortKey, entry: FolderEntry, own: &SortKey) {
        if key.stem == own.stem {
            self.forms.insert(key, entry);
            if self.forms.len() > MOST_FORMS {
                self.forms.pop_last();
            }
            return;
        }
        let is_later = key.stem > own.stem;
        let nearest = if is_later { &mut self.next } else { &mut self.previous };
        // Of a neighbour's forms, the reader gets the one that is being read, or else an image.
        let rank = |key: &SortKey, entry: &FolderEntry| {
            let is_image = media::by_name(&entry.name).is_some_and(|m| m.starts_with("image/"));
            (key.extension != own.extension, !is_image, key.extension.clone())
        };
        let is_better = nearest.as_ref().is_none_or(|(best, other)| match key.stem == best.stem {
            true => rank(&key, &entry) < rank(best, other),
            false => (key.stem < best.stem) == is_later,
        });
        if is_better {
            *nearest = Some((key, entry));
        }
    }

    /// The form that a browser can show, if the record is an image that it cannot.
    fn picture(&self) -> Option<&FolderEntry> {
        let find = |mime| self.forms.values().find(|form| media::by_name(&form.name) == Some(mime));
        PICTURES.into_iter().find_map(find)
    }
}

/// Gives `each` of the first `entries` that are forms of the record at `own`, or of one other.
fn through_next_record<'a>(
    entries: impl Iterator<Item = &'a FolderEntry>,
    own: &SortKey,
    each: impl FnMut(FolderEntry),
) {
    let mut neighbour = None;
    let is_near = |entry: &&FolderEntry| {
        let stem = SortKey::of(entry).stem;
        stem == own.stem || *neighbour.get_or_insert_with(|| stem.clone()) == stem
    };
    entries.take_while(is_near).cloned().for_each(each);
}

pub(super) async fn page(visit: &PageRequest<'_>, file: &FileLink) -> Result<Markup, Problem> {
    let named = media::by_name(&visit.place.path);
    // Even where the name gives the type, a record that cannot be read should get a page that says so.
    let wanted = if named.is_none_or(is_text) { TEXT_BYTES } else { SNIFF_BYTES };
    let around = async { Ok(optional(Around::find(visit, visit.place)).await) };
    let (start, around) = tokio::try_join!(visit.start_of(file, wanted), around)?;
    let (is_alone, around) = (around.is_none(), around.unwrap_or_default());
    let mime = media::kind(named, &start);

    let (name, url) =
        (visit.name(), proxy::url(&Reference::new(visit.lasting_root(), &visit.place.path).url()));
    let folder = visit.folder_url(visit.names().count().saturating_sub(1));
    let to = |near: &Option<(SortKey, FolderEntry)>| {
        near.as_ref().map(|(_, e)| format!("{folder}{}", href(e)))
    };
    let beside = url.rsplit_once('/').unwrap_or_default().0;
    let url_of = |form: &FolderEntry| format!("{beside}/{}", escape(&form.name));
    let stand_in = around.picture().filter(|_| mime.starts_with("image/"));
    let shown = html! {
        @if PICTURES.contains(&mime) {
            (picture(&url, name))
        } @else if let Some(form) = stand_in {
            (picture(&url_of(form), name))
            p { small { "Browsers cannot show this file, so this is " bdi { (form.name) } ", which lies beside it." } }
        } @else {
            (other(mime, &url, name, &start, file))
        }
    };
    let main = html! {
        div .bar {
            h1 { bdi { (name) } }
            @if around.previous.is_some() || around.next.is_some() {
                nav .buttons aria-label="Records in this folder" {
                    (turn("prev", to(&around.previous))) (turn("next", to(&around.next)))
                }
            }
        }
        @if is_alone { p .note { "Its folder cannot be read just now, so there is no way to the next record." } }
        (shown)
        div .columns {
            section {
                h2 { "Download" }
                ul .buttons {
                    (download(&url, name, file.bytes()))
                    @for form in around.forms.values() {
                        (download(&url_of(form), &form.name, form.link.bytes()))
                    }
                }
            }
            section { h2 { "Cite this record" } (visit.citation()) }
        }
    };
    let to_here =
        if around.before < ROWS { String::new() } else { format!("?from={}", escape(name)) };
    Ok(visit.frame(&to_here, (!is_alone).then_some(&around.forms), main).await)
}

fn is_text(mime: &str) -> bool {
    mime.starts_with("text/") && mime != "text/html" || mime == "application/json"
}

/// Without the script, the link leads to the browser's own zoom.
fn picture(url: &str, name: &str) -> Markup {
    html! {
        div #stage tabindex="0" role="group" aria-label="The image" { img src=(url) alt=(split(name).0); }
        div .bar {
            div #zoom .buttons role="group" aria-label="Zoom" hidden {
                button data-key="-" aria-keyshortcuts="-" aria-label="Zoom out" { "−" }
                button data-key="+" aria-keyshortcuts="Plus" aria-label="Zoom in" { "+" }
                button data-key="0" aria-keyshortcuts="0" { "Fit" }
                small .wide { "Keys: + and − zoom, ← and → turn the page." }
            }
            a href=(url) { "Open the image alone" }
        }
    }
}

fn other(mime: &str, url: &str, name: &str, start: &[u8], file: &FileLink) -> Markup {
    html! {
        @if mime.starts_with("audio/") {
            audio controls preload="metadata" src=(url) aria-label=(name) {}
        } @else if mime.starts_with("video/") {
            video controls preload="metadata" src=(url) aria-label=(name) {}
        } @else if is_text(mime) {
            pre dir="auto" { "\n" (media::decode(start)) }
            @if (start.len() as u64) < file.bytes() {
                p { "This is its beginning. " a href=(url) { "Open the whole text" } }
            }
        } @else if mime == "application/pdf" || mime == "text/html" {
            // Phones show no PDF within a page, and do not fetch a lazy frame that is hidden.
            iframe .wide loading="lazy" src=(url) title=(name) {}
            p { a href=(url) { "Open the document alone" } @if mime == "text/html" { ", to follow its links to other sites." } }
        } @else {
            p .note { "Browsers cannot show this kind of file. You can download it." }
        }
    }
}

fn download(url: &str, name: &str, bytes: u64) -> Markup {
    let kind = split(name).1.get(1..).map_or("File".to_owned(), str::to_ascii_uppercase);
    html! {
        li { a .button href=(url) download { span .spoken { "Download " } (kind) " " small { (size(bytes)) } } }
    }
}
