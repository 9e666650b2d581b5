//! One page of a folder's listing, in natural order. The collection's is the archive's front page.

use std::borrow::Borrow;
use std::collections::{BTreeMap, HashSet};

use maud::{Markup, html};
use sectionstore_client::{FolderEntry, FolderLink, Link, Reference, escape};

use super::{PageQuery, PageRequest, ROWS, TEXT_BYTES, hits, href, optional, turn};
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

pub(super) fn is_introduction(entry: &FolderEntry) -> bool {
    INTRODUCTIONS.iter().any(|name| entry.name.eq_ignore_ascii_case(name))
}

/// The entries around `from` whose names have all `words`, and the folder's introductions.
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
        let (mut window, mut introductions) = (KeptEntries::default(), Vec::new());
        let each = |entry: FolderEntry| {
            introductions.extend(is_introduction(&entry).then(|| entry.clone()));
            if is_match(&entry) {
                window.offer(entry, from);
            }
        };
        visit.scan(&visit.admitted.reader, folder).await?.for_each(each).await?;
        return Ok((window, introductions));
    };
    if words.is_empty() {
        return Ok((KeptEntries::of_sorted(&sorted.entries, from), sorted.introductions.clone()));
    }
    let bytes = sorted.entries.len() * size_of::<&FolderEntry>();
    let (_lease, mut matches) =
        (visit.content.shared.budget.lease(bytes as u64).await?, Vec::new());
    for entries in sorted.entries.chunks(SEARCHED_AT_ONCE) {
        matches.extend(entries.iter().filter(|entry| is_match(entry)));
        tokio::task::yield_now().await;
    }
    Ok((KeptEntries::of_sorted(&matches, from), sorted.introductions.clone()))
}

pub(super) async fn page(
    visit: &PageRequest<'_>,
    folder: FolderLink,
    asked: &PageQuery,
) -> Result<Markup, Problem> {
    let from = asked.from.strip_suffix('/').map_or((&*asked.from, true), |name| (name, false));
    let from = (!asked.from.is_empty()).then(|| SortKey::new(from.0, from.1));
    // No name is longer, and each word costs a search of every name.
    let filter = fold(&String::from_iter(asked.q.chars().take(255)));
    let words = Vec::from_iter(filter.split_whitespace());
    let (window, introductions) = select(visit, folder, from.as_ref(), &words).await?;
    // A reader may take the filter for the search.
    if window.total == 0
        && let Some(page) = Box::pin(hits::any(visit, folder, &asked.q)).await
    {
        return Ok(page);
    }
    let mut served = HashSet::new();
    for entry in window.rows.values().take(ROWS).chain(&introductions) {
        served.extend(visit.admitted.serves(entry).await?.then_some(&entry.name));
    }
    let introduction =
        introductions.iter().filter(|it| served.contains(&it.name)).min_by_key(|it| &it.name);
    let is_opening = words.is_empty() && window.before == 0;
    let introduction = match introduction {
        Some(FolderEntry { link: Link::File(file), .. })
            if is_opening && file.bytes() <= TEXT_BYTES =>
        {
            optional(visit.start_of(file, TEXT_BYTES)).await
        }
        _ => None,
    };

    let here = visit.folder_url(usize::MAX);
    let lasting = url(&Reference::new(visit.lasting_root(), &visit.place.path).url());
    let main = html! {
        h1 { bdi { (visit.name()) } }
        @if let Some(text) = introduction { (paragraphs(&media::decode(&text, true))) }
        (hits::form(&here, ""))
        div .bar {
            p #count { (count(&window, &asked.q, &here)) }
            @if window.total > FEW || !words.is_empty() {
                form role="search" aria-label="Names" action=(here) {
                    input type="search" name="q" value=(asked.q) placeholder="Part of a file's name"
                        aria-label="Filter this folder by name";
                    button { "Filter" }
                }
            }
        }
        @if !window.rows.is_empty() {
            table .entries aria-describedby="count" {
                thead { tr { th scope="col" { "Name" } th .n scope="col" { "Size" } } }
                tbody { @for entry in window.rows.values().take(ROWS) { (row(entry, served.contains(&entry.name), &here)) } }
            }
        }
        (pager(&window, &asked.q, &here))
        p .buttons {
            @if (1..=zip::MOST_ENTRIES).contains(&visit.admitted.link.entries()) {
                a .button href={ (lasting) "/?zip" } rel="nofollow" {
                    "Download all as a ZIP " small { (size(visit.admitted.link.bytes())) }
                }
            }
            @if window.rows.values().any(|entry| media::image_rank(&entry.name).is_some()) {
                a href={ (lasting) "/?iiif" } rel="nofollow" { "IIIF manifest" }
            }
        }
        details { summary { "Cite this folder" } (visit.citation()) }
    };
    Ok(visit.frame("", main).await)
}

fn paragraphs(text: &str) -> Markup {
    let text = text.replace('\r', "");
    let paragraphs = text.split("\n\n").filter(|paragraph| !paragraph.trim().is_empty());
    html! { div .introduction { @for paragraph in paragraphs { p dir="auto" { (paragraph) } } } }
}

fn count(
    KeptEntries { rows, before, total, .. }: &KeptEntries,
    filter: &str,
    here: &str,
) -> Markup {
    let shown = rows.len().min(ROWS);
    html! {
        @if shown > 0 && shown < *total { (number(before + 1)) " to " (number(before + shown)) " of " }
        @match total { 0 => "No items", 1 => "1 item", _ => { (number(total)) " items" } }
        @if !filter.trim().is_empty() {
            " with “" bdi { (filter) } "”. " a href=(here) { "Show all" }
        }
    }
}

fn row(entry: &FolderEntry, is_served: bool, here: &str) -> Markup {
    let is_folder = matches!(entry.link, Link::Folder(_));
    html! {
        tr .folder[is_folder] {
            @if is_served {
                td { a href={ (here) (href(entry)) } {
                    bdi { (entry.name) } @if is_folder { span .spoken { " (folder)" } }
                } }
                td .n { (size(entry.link.bytes())) }
            } @else {
                td { span { bdi { (entry.name) } } } td .n { "taken down" }
            }
        }
    }
}

fn pager(window: &KeptEntries, filter: &str, here: &str) -> Markup {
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
        format!("{here}{}{query}", if query.is_empty() { "" } else { "?" })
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
