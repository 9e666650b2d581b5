//! A record's page: the record itself if a browser can show it, and the way to its neighbours.
//!
//! Where no table makes it a [`sheet`], files that differ only in their extension count as forms of one record, as `7.tif`, `7.jpg` and
//! `7.xml` do. They are offered together, and "next" leads past them.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use maud::{Markup, html};
use sectionstore_client::forms::split;
use sectionstore_client::{FileLink, FolderEntry, Link, Reference, escape};

use super::{PageRequest, ROWS, TEXT_BYTES, href, optional, sheet, turn, unusable};
use crate::content::media::{self, PICTURES, SNIFF_BYTES};
use crate::deny::Admitted;
use crate::html::size;
use crate::natural::SortKey;
use crate::place::Location;
use crate::problem::Problem;
use crate::proxy;

/// The other forms of a record that are offered.
const MOST_FORMS: usize = 16;

/// A record's other forms.
type Forms = BTreeMap<SortKey, FolderEntry>;

/// The files around a record, none of which is denied.
#[derive(Default)]
struct Around {
    previous: Forms,
    next: Forms,
    forms: Forms,
    /// How many entries the listing has before it.
    before: usize,
}

impl Around {
    async fn find(visit: &PageRequest<'_>) -> Result<Self, Problem> {
        let (Location { root, path }, mut around) = (visit.place, Self::default());
        let (above, name) = path.rsplit_once('/').unwrap_or(("", path));
        let (above, own) =
            (Location { root: root.clone(), path: above.into() }, SortKey::new(name, true));
        let above =
            visit.content.shared.deny.admit(visit.version, &above, &visit.content.reader).await?;
        let Link::Folder(folder) = above.link else { return Ok(around) };
        // The path may be spelt otherwise than the entry.
        let is_before = |entry: &FolderEntry| {
            let key = SortKey::of(entry);
            (&key.stem, &key.extension) < (&own.stem, &own.extension)
        };
        let Some(sorted) = visit.sorted(&above, folder).await? else {
            let mut scan = visit.scan(&above.reader, folder).await?;
            while let Some(entries) = scan.next().await? {
                for entry in &entries {
                    around.before += usize::from(is_before(entry));
                    around.offer(&above, entry, &own).await?;
                }
            }
            return Ok(around);
        };
        around.before = sorted.entries.partition_point(is_before);
        let (earlier, later) = sorted.entries.split_at(around.before);
        let (mut earlier, mut later) = (earlier.iter(), later.iter());
        while let Some(entry) = earlier.next_back()
            && around.offer(&above, entry, &own).await?
        {}
        while let Some(entry) = later.next()
            && around.offer(&above, entry, &own).await?
        {}
        Ok(around)
    }

    /// Takes an entry of the folder `above`. Gives false if a nearer record than that one is known.
    async fn offer(
        &mut self,
        above: &Admitted,
        entry: &FolderEntry,
        own: &SortKey,
    ) -> Result<bool, Problem> {
        let key = SortKey::of(entry);
        let side = key.stem.cmp(&own.stem);
        let forms = match side {
            Ordering::Less => &mut self.previous,
            Ordering::Equal if key.extension == own.extension => return Ok(true),
            Ordering::Equal => &mut self.forms,
            Ordering::Greater => &mut self.next,
        };
        if side.is_ne() && forms.keys().next().is_some_and(|it| key.stem.cmp(&it.stem) == side) {
            return Ok(false);
        }
        if matches!(entry.link, Link::File(_)) && above.serves(entry).await? {
            forms.retain(|other, _| other.stem == key.stem);
            forms.insert(key, entry.clone());
            if forms.len() > MOST_FORMS {
                forms.pop_last();
            }
        }
        Ok(true)
    }

    /// Of a `neighbour`'s forms, the reader of `name` gets the one that is being read, or else an image. A record
    /// without an image, such as a `mets.xml`, has left the reader no choice, and so leads to an image first.
    fn turn_to<'a>(&self, name: &str, neighbour: &'a Forms) -> Option<&'a FolderEntry> {
        let is_image = |name: &str| media::image_rank(name).is_some();
        let has_chosen = is_image(name) || self.forms.values().any(|it| is_image(&it.name));
        let rank = |form: &&FolderEntry| {
            let is_other = split(&form.name).1 != split(name).1;
            (has_chosen && is_other, !is_image(&form.name), is_other)
        };
        neighbour.values().min_by_key(rank)
    }

    /// The first form that has one of these `types`, with its type.
    fn form_among(&self, types: &[&'static str]) -> Option<(&FolderEntry, &'static str)> {
        let find = |mime| self.forms.values().find(|form| media::by_name(&form.name) == Some(mime));
        types.iter().find_map(|mime| Some((find(*mime)?, *mime)))
    }
}

pub(super) async fn page(visit: &PageRequest<'_>, file: &FileLink) -> Result<Markup, Problem> {
    let named = media::by_name(&visit.place.path);
    // Even where the name gives the type, a record that cannot be read should get a page that says so.
    let wanted = if named.is_none_or(is_text) { TEXT_BYTES } else { SNIFF_BYTES };
    let top = visit.top(&visit.place.root, visit.version);
    let found = async { Ok(optional(Box::pin(top.belonging(&visit.place.path))).await.flatten()) };
    let (start, found) = tokio::try_join!(visit.start_of(file, wanted), found)?;
    let mime = media::kind(named, &start);
    if let Some(found) = &found
        && let Some(page) = Box::pin(sheet::page(visit, found, mime)).await
    {
        return Ok(page);
    }
    let around = optional(Around::find(visit)).await;
    let (is_alone, around) = (around.is_none(), around.unwrap_or_default());

    let (name, url) =
        (visit.name(), proxy::url(&Reference::new(visit.lasting_root(), &visit.place.path).url()));
    let folder = visit.folder_url(visit.names().count().saturating_sub(1));
    let to = |near| around.turn_to(name, near).map(|it| format!("{folder}{}", href(it)));
    let beside = url.rsplit_once('/').unwrap_or_default().0;
    let url_of = |form: &FolderEntry| format!("{beside}/{}", escape(&form.name));
    let types = media::shown_for(mime);
    let shown = html! {
        @if types.contains(&mime) {
            (embedded(mime, &url, name))
        } @else if let Some((form, mime)) = around.form_among(types) {
            (embedded(mime, &url_of(form), name))
            p { small { "Not all browsers can show this file, so this is " bdi { (form.name) } ", which lies beside it." } }
        } @else if is_text(mime) {
            (beginning(&url, &start, file))
        } @else {
            (other(mime, &url, name))
        }
    };
    let main = html! {
        div .bar {
            h1 { bdi { (name) } }
            @if !(around.previous.is_empty() && around.next.is_empty()) {
                nav .buttons aria-label="Records in this folder" {
                    (turn("prev", to(&around.previous))) (turn("next", to(&around.next)))
                }
            }
        }
        @if is_alone { p .note { "Its folder cannot be read just now, so there is no way to the next record." } }
        @if let Some(Err(why)) = found.as_ref().map(|it| &it.volume) { (unusable(why)) }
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
    Ok(visit.frame(&to_here, main).await)
}

fn is_text(mime: &str) -> bool {
    mime.starts_with("text/") && mime != "text/html"
        || ["application/json", "application/yaml"].contains(&mime)
}

/// A file that is no text, as well as browsers can show it.
pub(super) fn shown(mime: &str, url: &str, name: &str) -> Markup {
    match media::shown_for(mime).contains(&mime) {
        true => embedded(mime, url, name),
        false => other(mime, url, name),
    }
}

/// An image or a recording of a type that browsers show.
fn embedded(mime: &str, url: &str, name: &str) -> Markup {
    if PICTURES.contains(&mime) {
        return picture(mime, url, name);
    }
    // The type does not tell the codec, so the script shows the note if the player fails.
    html! {
        p #unplayed .note hidden { "This browser cannot play this file, or finds no picture in it. You can download it." }
        (player(mime, url, name))
    }
}

fn player(mime: &str, url: &str, name: &str) -> Markup {
    html! {
        @if mime.starts_with("audio/") {
            audio controls preload="metadata" src=(url) aria-label=(name) {}
        } @else {
            video controls preload="metadata" src=(url) aria-label=(name) {}
        }
    }
}

/// Without the script, the link leads to the browser's own zoom.
fn picture(mime: &str, url: &str, name: &str) -> Markup {
    html! {
        div #stage tabindex="0" role="group" aria-label="The image" { img src=(url) alt=(split(name).0); }
        div .bar {
            div #zoom .buttons role="group" aria-label="Zoom" hidden {
                button data-key="-" aria-keyshortcuts="-" aria-label="Zoom out" { "−" }
                button data-key="+" aria-keyshortcuts="Plus" aria-label="Zoom in" { "+" }
                button data-key="0" aria-keyshortcuts="0" { "Fit" }
                small .wide { "Keys: + and − zoom, ← and → turn the page, or move it while zoomed." }
            }
            // What is transparent lies on white, which would hide white lines.
            @if mime != "image/jpeg" { label { input #on-black type="checkbox"; " On black" } }
            a href=(url) { "Open the image alone" }
        }
    }
}

fn beginning(url: &str, start: &[u8], file: &FileLink) -> Markup {
    html! {
        pre dir="auto" { "\n" (media::decode(start, start.len() as u64 == file.bytes())) }
        @if (start.len() as u64) < file.bytes() {
            p { "This is its beginning. " a href=(url) { "Open the whole text" } }
        }
    }
}

fn other(mime: &str, url: &str, name: &str) -> Markup {
    html! {
        @if mime.starts_with("audio/") || mime.starts_with("video/") {
            p .note { "Many browsers cannot play this kind of file, or play only a part, such as a film's sound. You can download it." }
            (player(mime, url, name))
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
