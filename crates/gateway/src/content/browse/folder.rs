//! One page of a folder's listing, in natural order. The collection's is the archive's front page.
//! A [`volume`] has its thumbnails there, unless its files are asked for.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashSet};

use maud::{Markup, html};
use sectionstore_client::sheets::{About, MADE, TABLE, Volume};
use sectionstore_client::{FolderEntry, FolderLink, Link, Reference, escape, spelling};

use super::sheets::Sheets;
use super::{
    Heading, PageRequest, ROWS, TEXT_BYTES, about, hits, href, optional, turn, unusable, volume,
};
use crate::content::{media, zip};
use crate::html::{number, size};
use crate::natural::{SortKey, fold};
use crate::problem::Problem;
use crate::proxy::url;

/// A file with one of these names, in any case, is shown above the listing.
const INTRODUCTIONS: [&str; 2] = ["about.txt", "readme.txt"];
/// A folder with so few entries has no filter.
const FEW: usize = 10;
/// So many names are searched in about 0.1 ms, and then others get the thread.
const SEARCHED_AT_ONCE: usize = 2048;

/// What is kept of the entries that match.
#[derive(Default)]
struct KeptEntries {
    /// The page's, and the first of the next.
    rows: BTreeMap<SortKey, FolderEntry>,
    /// Those of the previous page.
    previous: BTreeMap<SortKey, FolderEntry>,
    /// How many come before the page.
    before: usize,
    total: usize,
}

impl KeptEntries {
    fn of_sorted(entries: &[impl Borrow<FolderEntry>], from: Option<&SortKey>) -> Self {
        let before = entries.partition_point(|it| Some(&SortKey::of(it.borrow())) < from);
        let mut kept = Self::default();
        for entry in &entries[before.saturating_sub(ROWS)..entries.len().min(before + ROWS + 1)] {
            kept.offer(entry.borrow().clone(), from);
        }
        Self { before, total: entries.len(), ..kept }
    }

    fn offer(&mut self, entry: FolderEntry, from: Option<&SortKey>) {
        let key = SortKey::of(&entry);
        self.total += 1;
        if from.is_some_and(|from| key < *from) {
            self.before += 1;
            self.previous.insert(key, entry);
            if self.previous.len() > ROWS {
                self.previous.pop_first();
            }
        } else {
            self.rows.insert(key, entry);
            if self.rows.len() > ROWS + 1 {
                self.rows.pop_last();
            }
        }
    }
}

pub(super) fn describes_its_folder(entry: &FolderEntry) -> bool {
    is_introduction(entry) || entry.name == TABLE
}

fn is_introduction(entry: &FolderEntry) -> bool {
    INTRODUCTIONS.iter().any(|name| entry.name.eq_ignore_ascii_case(name))
}

/// The entries around `from` whose names have all `words`, and the folder's introductions and table.
async fn select(
    visit: &PageRequest<'_>,
    folder: FolderLink,
    from: Option<&SortKey>,
    words: &[&str],
) -> Result<(KeptEntries, Vec<FolderEntry>), Problem> {
    let is_match = |entry: &FolderEntry| {
        let name = if words.is_empty() { String::new() } else { fold(&entry.name) };
        words.iter().all(|word| name.contains(word))
    };
    let Some(sorted) = visit.sorted(visit.admitted, folder).await? else {
        let (mut window, mut descriptions) = (KeptEntries::default(), Vec::new());
        let each = |entry: FolderEntry| {
            descriptions.extend(describes_its_folder(&entry).then(|| entry.clone()));
            if is_match(&entry) {
                window.offer(entry, from);
            }
        };
        visit.scan(&visit.admitted.reader, folder).await?.for_each(each).await?;
        return Ok((window, descriptions));
    };
    if words.is_empty() {
        return Ok((KeptEntries::of_sorted(&sorted.entries, from), sorted.descriptions.clone()));
    }
    let bytes = sorted.entries.len() * size_of::<&FolderEntry>();
    let (_lease, mut matches) =
        (visit.content.shared.budget.lease(bytes as u64).await?, Vec::new());
    for entries in sorted.entries.chunks(SEARCHED_AT_ONCE) {
        matches.extend(entries.iter().filter(|entry| is_match(entry)));
        tokio::task::yield_now().await;
    }
    Ok((KeptEntries::of_sorted(&matches, from), sorted.descriptions.clone()))
}

/// A listing, or a volume's thumbnails.
struct Contents {
    markup: Markup,
    /// Whether it is the unfiltered first page.
    is_opening: bool,
    has_images: bool,
}

pub(super) async fn page(visit: &PageRequest<'_>, folder: FolderLink) -> Result<Markup, Problem> {
    let asked = visit.asked;
    let from = asked.from.strip_suffix('/').map_or((&*asked.from, true), |name| (name, false));
    let from = (!asked.from.is_empty()).then(|| SortKey::new(from.0, from.1));
    // No name is longer, and each word costs a search of every name.
    let filter = fold(&String::from_iter(asked.q.chars().take(255)));
    let words = Vec::from_iter(filter.split_whitespace());
    let (window, descriptions) = select(visit, folder, from.as_ref(), &words).await?;
    // A reader may take the filter for the search.
    if window.total == 0
        && let Some(page) = Box::pin(hits::any(visit, folder, &asked.q)).await
    {
        return Ok(page);
    }
    let wants_files = asked.files.is_some() || from.is_some() || !words.is_empty();
    let with_table = descriptions.iter().any(|it| it.name == TABLE).then_some(folder);
    let (contents, about, introduction) = tokio::join!(
        Box::pin(contents(visit, with_table, &window, wants_files)),
        visit.about(visit.admitted),
        optional(introduction(visit, &descriptions)),
    );
    let Contents { markup, is_opening, has_images } = contents?;

    let (here, name) = (visit.folder_url(usize::MAX), visit.name());
    let lasting = url(&Reference::new(visit.lasting_root(), &visit.place.path).url());
    let subject = about.title.as_deref().unwrap_or(name);
    let depth = visit.names().count();
    let reference = html! { @if subject != name && depth > 0 { div { dt { "Folder" } dd { bdi { (name) } } } } };
    let cited = Vec::from_iter([&about.title, &about.date].into_iter().flatten());
    let main = html! {
        h1 { bdi { (subject) } }
        (about::facts(&about, reference))
        @if let Some(text) = introduction.flatten().filter(|_| is_opening) { (paragraphs(&text)) }
        (hits::form(&here, ""))
        (markup)
        p .buttons {
            @if (1..=zip::MOST_ENTRIES).contains(&visit.admitted.link.entries()) {
                a .button href={ (lasting) "/?zip" } rel="nofollow" {
                    "Download all as a ZIP " small { (size(visit.admitted.link.bytes())) }
                }
            }
            @if has_images { a href={ (lasting) "/?iiif" } rel="nofollow" { "IIIF manifest" } }
        }
        details { summary { "Cite this folder" } (visit.citation_of(depth, &cited)) }
    };
    Ok(visit.framed(Heading { subject, depth, above: None, to_here: "" }, main).await)
}

/// The text of the first introduction among `descriptions` that is served, without the lines that state its title.
async fn introduction(
    visit: &PageRequest<'_>,
    descriptions: &[FolderEntry],
) -> Result<Option<String>, Problem> {
    let mut served = Vec::new();
    for entry in descriptions {
        let is_shown = is_introduction(entry) && visit.admitted.serves(entry).await?;
        served.extend(is_shown.then_some(entry));
    }
    let Some(FolderEntry { name, link: Link::File(file) }) =
        served.into_iter().min_by_key(|it| &it.name).filter(|it| it.link.bytes() <= TEXT_BYTES)
    else {
        return Ok(None);
    };
    let text = media::decode(&visit.start_of(file, TEXT_BYTES).await?, true);
    Ok(Some(if about::NAMES.contains(&&**name) { About::parse(&text).1.into() } else { text }))
}

async fn contents(
    visit: &PageRequest<'_>,
    with_table: Option<FolderLink>,
    window: &KeptEntries,
    wants_files: bool,
) -> Result<Contents, Problem> {
    let here = visit.folder_url(usize::MAX);
    let unread = html! { p .note { "This volume's sheets cannot be read just now, so it is shown as files." } };
    let stated = match with_table {
        Some(folder) => optional(visit.volume(folder)).await,
        None => Some(None),
    };
    let (note, is_volume) = match stated {
        Some(Some(Ok(volume))) if !wants_files => {
            let sheets = Sheets { inside: visit.inside(), volume };
            match optional(volume::thumbnails(visit, &sheets)).await {
                Some(markup) => {
                    let is_opening = visit.asked.sheet().is_none_or(|it| it <= ROWS);
                    let mut scans = sheets.volume.sheets.iter().filter_map(|it| it.scan());
                    let has_images = scans.any(|it| media::image_rank(it).is_some());
                    let markup =
                        html! { (other_folders(visit, window, &sheets.volume).await?) (markup) };
                    return Ok(Contents { markup, is_opening, has_images });
                }
                None => (unread, true),
            }
        }
        Some(Some(Ok(it))) => {
            (html! { p { a href=(here) { "Show the sheets" } } (volume::missing(&it)) }, true)
        }
        Some(Some(Err(why))) => (unusable(&why), false),
        Some(None) => (html! {}, false),
        None => (unread, false),
    };
    let rows = Vec::from_iter(window.rows.values().take(ROWS));
    let table = table(visit, &rows, Some("count")).await?;
    let filter = &visit.asked.q;
    let all = if is_volume { format!("{here}?files") } else { here.clone() };
    let markup = html! {
        (note)
        div .bar {
            p #count { (count(window, filter, &all)) }
            @if window.total > FEW || !filter.trim().is_empty() {
                form role="search" aria-label="Names" action=(here) {
                    input type="search" name="q" value=(filter) placeholder="Part of a file's name"
                        aria-label="Filter this folder by name";
                    button { "Filter" }
                }
            }
        }
        (table)
        (pager(window, filter, (&here, &all)))
    };
    let has_images = window.rows.values().any(|entry| media::image_rank(&entry.name).is_some());
    Ok(Contents { markup, is_opening: filter.trim().is_empty() && window.before == 0, has_images })
}

/// The folders within a `volume` that have none of its sheets' forms. They may be volumes themselves.
async fn other_folders(
    visit: &PageRequest<'_>,
    window: &KeptEntries,
    volume: &Volume,
) -> Result<Markup, Problem> {
    let forms = volume.sheets.iter().flat_map(|it| it.forms());
    let own = forms.filter_map(|it| it.1.split_once('/')).map(|it| it.0).chain([MADE]);
    let own =
        HashSet::<_>::from_iter(HashSet::<_>::from_iter(own).into_iter().map(spelling::canonical));
    let folders =
        Vec::from_iter(window.rows.values().filter(|it| matches!(it.link, Link::Folder(_))));
    let others =
        folders.iter().take(ROWS).filter(|it| !own.contains(&spelling::canonical(&it.name)));
    let others = Vec::from_iter(others.copied());
    Ok(html! {
        (table(visit, &others, None).await?)
        @if folders.len() > ROWS && !others.is_empty() {
            p { a href={ (visit.folder_url(usize::MAX)) "?files" } { "Show all folders" } }
        }
    })
}

async fn table(
    visit: &PageRequest<'_>,
    rows: &[&FolderEntry],
    described_by: Option<&str>,
) -> Result<Markup, Problem> {
    let (here, mut served) = (visit.folder_url(usize::MAX), Vec::new());
    for entry in rows {
        served.extend(visit.admitted.serves(entry).await?.then_some(*entry));
    }
    let abouts = visit.abouts(&served).await;
    let served = HashSet::<&str>::from_iter(served.iter().map(|it| &*it.name));
    Ok(html! { @if !rows.is_empty() {
        table .entries aria-describedby=[described_by] {
            thead { tr { th scope="col" { "Name" } th .n scope="col" { "Size" } } }
            tbody { @for entry in rows {
                (row(entry, served.contains(&*entry.name), abouts.get(&*entry.name), &here))
            } }
        }
    } })
}

fn paragraphs(text: &str) -> Markup {
    let text = text.replace('\r', "");
    let paragraphs = text.split("\n\n").filter(|paragraph| !paragraph.trim().is_empty());
    html! { div .introduction { @for paragraph in paragraphs { p dir="auto" { (paragraph) } } } }
}

fn count(KeptEntries { rows, before, total, .. }: &KeptEntries, filter: &str, all: &str) -> Markup {
    let shown = rows.len().min(ROWS);
    html! {
        @if shown > 0 && shown < *total { (number(before + 1)) " to " (number(before + shown)) " of " }
        @match total { 0 => "No items", 1 => "1 item", _ => { (number(total)) " items" } }
        @if !filter.trim().is_empty() {
            " with “" bdi { (filter) } "”. " a href=(all) { "Show all" }
        }
    }
}

fn row(entry: &FolderEntry, is_served: bool, about: Option<&About>, here: &str) -> Markup {
    let title = about.and_then(|it| it.title.as_ref()).filter(|it| **it != entry.name);
    let details =
        title.map(|_| &entry.name).into_iter().chain(about.and_then(|it| it.date.as_ref()));
    let is_folder = matches!(entry.link, Link::Folder(_));
    html! {
        tr .folder[is_folder] {
            @if is_served {
                td { a href={ (here) (href(entry)) } {
                    bdi { (title.unwrap_or(&entry.name)) } @if is_folder { span .spoken { " (folder)" } }
                    @for detail in details { " " small { bdi { (detail) } } }
                } }
                td .n { (size(entry.link.bytes())) }
            } @else {
                td { span { bdi { (entry.name) } } } td .n { "taken down" }
            }
        }
    }
}

/// The first page without a filter is at `all`.
fn pager(window: &KeptEntries, filter: &str, (here, all): (&str, &str)) -> Markup {
    let url = |from: Option<&FolderEntry>| {
        let from = from.map(|FolderEntry { name, link }| {
            format!(
                "from={}{}",
                escape(name),
                if matches!(link, Link::Folder(_)) { "/" } else { "" }
            )
        });
        let filter = (!filter.is_empty()).then(|| format!("q={}", escape(filter)));
        let query = Vec::from_iter(filter.into_iter().chain(from)).join("&");
        if query.is_empty() { all.to_owned() } else { format!("{here}?{query}") }
    };
    let previous = window.previous.values().next().filter(|_| window.before > ROWS);
    let previous = (window.before > 0).then(|| url(previous));
    let next = window.rows.values().nth(ROWS).map(|next| url(Some(next)));
    html! {
        @if previous.is_some() || next.is_some() {
            nav .bar aria-label="Pages of this listing" {
                (turn("prev", previous))
                @if window.before > ROWS { a href=(url(None)) { "First page" } }
                (turn("next", next))
            }
        }
    }
}
