//! A folder's `?search=WORDS`: a page of hits, or the same as JSON.

use std::collections::HashMap;

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::future::try_join_all;
use maud::{Markup, html};
use sectionstore_client::{FolderLink, Reference, escape};
use serde_json::json;

use super::forms::scans_of;
use super::sheet_hits::{Shown, ShownSheet, Volumes};
use super::{PageQuery, PageRequest, optional, turn};
use crate::html::number;
use crate::place::join;
use crate::problem::Problem;
use crate::proxy::url;
use crate::search::{Candidate, LeftOut, Phrases, Snippet};

const HITS_PER_PAGE: usize = 50;
/// A page follows the paths of all hits before it. A count of those that it skipped would tell what is in a withdrawn text.
const MOST_PAGES: usize = 20;

/// A file with the words. It stands for all forms of its sheet, if a table states one.
struct Hit {
    file: Candidate,
    /// The path of the scan that it is the text of by its name, from the top.
    scan: Option<String>,
    /// None outside a volume.
    shown: Option<Shown>,
}

impl Hit {
    fn sheet(&self) -> Option<&ShownSheet> {
        self.shown.as_ref()?.sheet.as_ref()
    }
}

#[derive(Default)]
struct Hits {
    hits: Vec<Hit>,
    has_more: bool,
    may_lack_some: bool,
    has_wide_star: bool,
    left_out: LeftOut,
}

pub(super) fn form(here: &str, words: &str) -> Markup {
    html! {
        form #search role="search" aria-label="Words" action=(here) {
            input type="search" name="search" value=(words) placeholder="A name, or other words"
                aria-label="Search all texts and names in this folder";
            button { "Search" }
        }
    }
}

async fn find(
    visit: &PageRequest<'_>,
    folder: FolderLink,
    words: &str,
    page: usize,
) -> Result<Hits, Problem> {
    let phrases = Phrases::parse(words)?;
    if phrases.is_empty() {
        return Ok(Hits::default());
    }
    let at = (visit.place, visit.version.map(|version| version.name()));
    let mut candidates =
        visit.content.shared.search.find(at, (folder, &visit.content.reader), phrases).await?;
    let (inside, top) = (visit.inside(), visit.top(&visit.place.root, visit.version));
    let whole = |hit: &Candidate| join(&visit.place.path, &hit.path);
    let (mut found, mut volumes) = (Vec::<Candidate>::new(), Volumes::new(visit, &top));
    // Where each sheet is among those found.
    let mut sheets = HashMap::new();
    let end = page * HITS_PER_PAGE;
    while found.len() <= end
        && let Some(mut next) = candidates.next(HITS_PER_PAGE + 1).await?
    {
        let admitted = try_join_all(next.iter().map(|hit| inside.admit(&hit.path))).await?;
        let mut links = admitted.into_iter().map(|it| it.map(|it| it.link));
        next.retain(|hit| links.next().flatten().as_ref() == Some(&hit.link));
        volumes.meet(&Vec::from_iter(next.iter().map(whole))).await?;
        for hit in next {
            let sheet = volumes.sheet_of(&whole(&hit));
            if sheet.as_ref().is_some_and(|it| volumes.is_taken_down(it))
                || !hit.snippet.is_empty()
                    && volumes.repeats(&whole(&hit), |it| sheets.contains_key(it))
            {
                continue;
            }
            let place = sheet.map(|it| *sheets.entry(it).or_insert(found.len()));
            match place.and_then(|place| found.get_mut(place)) {
                Some(first) if first.snippet.is_empty() && !hit.snippet.is_empty() => *first = hit,
                Some(_) => {}
                None => found.push(hit),
            }
        }
    }
    let has_more = found.len() > end;
    let found = Vec::from_iter(found.into_iter().take(end).skip(end - HITS_PER_PAGE));
    let paths = Vec::from_iter(found.iter().map(whole));
    // Only names can tell the scan of a file that no table states.
    let loose = Vec::from_iter(paths.iter().filter(|it| volumes.stated(it).is_none()).cloned());
    let (shown, mut scans) = tokio::join!(volumes.show(&paths), scans_of(&top, &loose));
    let hits = found.into_iter().zip(paths).zip(shown);
    let hits = hits.map(|((file, path), shown)| Hit { file, scan: scans.remove(&path), shown });
    let hits = hits.collect();
    Ok(Hits {
        hits,
        has_more,
        may_lack_some: !candidates.is_complete,
        has_wide_star: candidates.has_wide_star,
        left_out: candidates.left_out,
    })
}

pub(super) async fn answer(
    visit: &PageRequest<'_>,
    folder: FolderLink,
    words: &str,
    asked: &PageQuery,
) -> Result<Response, Problem> {
    let page = asked.page.as_ref().map_or(Ok(1), |page| page.parse()).unwrap_or(0);
    if !(1..=MOST_PAGES).contains(&page) {
        return Err(Problem::Limit(format!("the pages of hits go from 1 to {MOST_PAGES}")));
    }
    if let (Err(Problem::Limit(why)), None) = (Phrases::parse(words), &asked.json) {
        let note = html! { p .note { "Nothing has been searched, as " (why) "." } };
        let page = visit.frame("", html! { (heading(visit, words)) (note) }).await;
        return Ok((StatusCode::BAD_REQUEST, visit.send(page).await?).into_response());
    }
    let found = find(visit, folder, words, page).await?;
    if asked.json.is_none() {
        return visit.send(show(visit, words, page, found).await).await;
    }
    let hits = Vec::from_iter(found.hits.iter().map(|hit @ Hit { file, shown, .. }| {
        let snippet = if file.snippet.is_empty() { &file.path } else { file.snippet.fragment() };
        let mut json =
            json!({ "path": file.path, "snippet": snippet, "page": page_of(visit, hit, words) });
        if let Some(Shown { folder, title, sheet }) = shown {
            (json["volume"], json["title"]) = (json!(url_of(visit, folder) + "/"), json!(title));
            if let Some(ShownSheet { number, label, thumbnail, .. }) = sheet {
                (json["sheet"], json["label"]) = (json!(number), json!(label));
                json["thumbnail"] = json!(thumbnail);
            }
        }
        json
    }));
    let all = json!({
        "hits": hits, "more": found.has_more, "complete": !(found.may_lack_some || found.has_wide_star),
        "left_out": found.left_out,
    });
    visit.json("application/json", all.to_string() + "\n").await
}

/// The first page of hits, if there are any.
pub(super) async fn any(
    visit: &PageRequest<'_>,
    folder: FolderLink,
    words: &str,
) -> Option<Markup> {
    let found = optional(find(visit, folder, words, 1)).await.filter(|it| !it.hits.is_empty())?;
    Some(show(visit, words, 1, found).await)
}

fn url_of(visit: &PageRequest, path: &str) -> String {
    url(&Reference::new(visit.root.clone(), path).url())
}

/// The URL of the page of the hit's sheet, which marks the `words`. Else that of its scan, or its own.
fn page_of(visit: &PageRequest, hit: &Hit, words: &str) -> String {
    if let Some(sheet) = hit.sheet() {
        return format!("{}&q={}", sheet.page, escape(words));
    }
    let path = hit.scan.clone().unwrap_or_else(|| join(&visit.place.path, &hit.file.path));
    url_of(visit, &path) + "?view"
}

fn row(visit: &PageRequest, hit: &Hit, words: &str) -> Markup {
    let (Hit { file, scan, shown }, sheet, page) = (hit, hit.sheet(), page_of(visit, hit, words));
    let volume = shown.as_ref().map(|Shown { folder, title, .. }| {
        let name = folder.rsplit('/').next().filter(|it| !it.is_empty());
        title.as_deref().or(name).unwrap_or(visit.top_name())
    });
    html! { li {
        @if let Some(thumbnail) = sheet.and_then(|it| it.thumbnail.as_ref()) {
            a href=(page) tabindex="-1" aria-hidden="true" { img loading="lazy" src=(thumbnail) alt=""; }
        }
        a href=(page) {
            @if let Some(volume) = volume { bdi { (volume) } " · " }
            bdi { (sheet.map_or(&file.path, |it| &it.heading)) }
        }
        @if scan.is_some() {
            " " small { a href={ (url_of(visit, &join(&visit.place.path, &file.path))) "?view" } { "(text)" } }
        }
        @if !file.snippet.is_empty() { p dir="auto" { (marked(&file.snippet)) } }
    } }
}

fn heading(visit: &PageRequest, words: &str) -> Markup {
    let here = visit.folder_url(usize::MAX);
    html! {
        h1 { "Search in " a href=(here) { bdi { (visit.name()) } } }
        (form(&here, words))
    }
}

async fn show(visit: &PageRequest<'_>, words: &str, page: usize, found: Hits) -> Markup {
    let Hits { hits, has_more, may_lack_some, has_wide_star, left_out } = found;
    let left_out = Vec::from_iter(left_out.iter().filter(|it| *it.1 > 0).map(|(kind, count)| {
        format!("{} {}{}", number(*count), kind.noun(), if *count == 1 { "" } else { "s" })
    }));
    let (here, before) = (visit.folder_url(usize::MAX), (page - 1) * HITS_PER_PAGE);
    let to = |page| format!("{here}?search={}&page={page}", escape(words));
    let main = html! {
        (heading(visit, words))
        @if may_lack_some {
            p .note { "This gateway has not read all texts of this folder as it is here, so hits may be missing." }
        }
        @if has_wide_star {
            p .note { "Too many words begin that way, so hits may be missing. Put more letters before the *." }
        }
        p #count {
            @match hits.len() {
                0 if page > 1 => "No more records",
                0 => "No records",
                count if has_more || page > 1 => { "Records " (number(before + 1)) " to " (number(before + count)) }
                1 => "1 record",
                count => { (count) " records" }
            }
            " with “" bdi { (words) } "”."
            @if has_more && page == MOST_PAGES { " There are more: add a word, or search a smaller folder." }
        }
        @if let Some((last, others)) = left_out.split_last() {
            p #left-out { small {
                "The words inside " (others.join(", ")) @if !others.is_empty() { " and " } (last)
                " in this folder have not been searched. Such files are found only by their names, and by their "
                "transcripts if they have any."
            } }
        }
        ul .hits { @for hit in &hits { (row(visit, hit, words)) } }
        @if has_more || page > 1 {
            nav .bar aria-label="Pages of hits" {
                (turn("prev", (page > 1).then(|| to(page - 1))))
                (turn("next", (has_more && page < MOST_PAGES).then(|| to(page + 1))))
            }
        }
    };
    visit.frame("", main).await
}

fn marked(snippet: &Snippet) -> Markup {
    let (text, mut end) = (snippet.fragment(), 0);
    html! {
        @for word in snippet.highlighted() {
            (text[std::mem::replace(&mut end, word.end)..word.start]) mark { (text[word.clone()]) }
        }
        (text[end..])
    }
}
