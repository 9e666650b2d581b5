//! A sheet's page: its scan beside its transcript, its other forms, and the way to the sheets around it.
//!
//! It is the page of each of the sheet's forms. A file that holds several sheets has it only with `&sheet=NUMBER`.

use std::cmp::Reverse;
use std::ops::Range;

use futures_util::TryStreamExt;
use maud::{Markup, html};
use sectionstore_client::forms::split;
use sectionstore_client::sheets::{Belonging, Role};
use sectionstore_client::{Error, escape};

use super::sheets::{Form, Sheet, Sheets};
use super::{Heading, PageRequest, about, optional, record, turn, volume};
use crate::content::inside::Inside;
use crate::content::media;
use crate::html::{number, size};
use crate::place::Location;
use crate::problem::Problem;
use crate::search::{Format, HYPHENS, Phrases};

/// So much of a text's file is read. ALTO for a newspaper's page has about 2 MiB.
const TRANSCRIPT_BYTES: u64 = 8 << 20;
/// So much of its words is shown. The densest newspaper's page has a quarter.
const SHOWN_BYTES: usize = 256 << 10;
/// While it is read, it takes so many times its size.
const READING_FACTOR: u64 = 4;
/// The sheets that are judged at once, in looking for one that is not taken down.
const STRIDE: usize = 64;

/// None unless the requested file, whose type is `mime`, is a form of one sheet that is known not to be taken down.
pub(super) async fn page(
    visit: &PageRequest<'_>,
    found: &Belonging,
    mime: &'static str,
) -> Option<Markup> {
    let volume = found.volume.as_ref().ok()?;
    let at = match volume.sheets_of(&found.within) {
        [only] => *only,
        all => all.iter().copied().find(|at| Some(at + 1) == visit.asked.sheet())?,
    };
    let place = Location { root: visit.place.root.clone(), path: found.folder.clone() };
    let inside = Inside { place, ..visit.inside() };
    let sheets = Sheets { inside, volume: volume.clone() };
    let folder = optional(sheets.inside.admit("")).await??;
    let sheet = optional(sheets.judge(at..at + 1)).await?.pop()??;
    let (about, transcript, previous, next) = tokio::join!(
        visit.about(&folder),
        transcript(visit, &sheets, &sheet),
        optional(neighbour(&sheets, at, false)),
        optional(neighbour(&sheets, at, true)),
    );
    let (here, lasting) = (sheets.url(visit.root), sheets.url(&visit.lasting_root()));
    let words = &visit.asked.q;
    let words = if words.is_empty() { String::new() } else { format!("&q={}", escape(words)) };
    let to = |href: Option<Option<String>>| Some(format!("{here}{}{words}", href??));
    let heading = sheet.heading();
    let scan = sheet.scan().map(|scan| {
        let mime = if scan.path == found.within { Some(mime) } else { media::by_name(scan.path) };
        record::shown(mime.unwrap_or_default(), &(lasting.clone() + &scan.href()), &heading)
    });
    let others = sheet.forms.iter().filter(|it| it.role == Role::Other && !it.is_shared);
    let recordings = others.filter_map(|it| Some((media::by_name(it.path)?, it)));
    let is_still = sheet.scan().is_some_and(|it| media::image_rank(it.path).is_some());
    let recordings = recordings.filter(|it| is_still && it.0.starts_with("audio/")).take(1);
    let depth = found.folder.split_terminator('/').count();
    let cited = Vec::from_iter([&about.title, &about.date].into_iter().flatten().chain([&heading]));
    let main = html! {
        div .bar {
            div .heading {
                h1 { bdi { (heading) } }
                small { (number(at + 1)) " of " (number(sheets.count())) }
            }
            @if sheets.count() > 1 {
                nav .buttons aria-label="Sheets of this volume" {
                    (turn("prev", to(previous))) (turn("next", to(next)))
                }
            }
        }
        div .sheet .both[scan.is_some() && transcript.is_some()] {
            @if let Some(scan) = scan {
                div { (scan) @for (mime, form) in recordings {
                    (record::shown(mime, &(lasting.clone() + &form.href()), &heading))
                } }
            } @else if sheet.form(Role::Master).is_some() {
                p .note { "This sheet has no image of its own. You can download the file that holds it." }
            }
            @if let Some(transcript) = transcript { (transcript) }
        }
        div .columns {
            section {
                h2 { "Download" }
                ul .forms { @for form in sheet.downloads() { (download(form, &lasting)) } }
                (about::facts(&about, html! {}))
            }
            section { h2 { "Cite this sheet" } (visit.citation_of(depth, &cited)) }
        }
    };
    let to_here = format!("{}#sheet-{}", volume::query(at + 1), at + 1);
    let above = about.title.as_deref();
    let name = above.or(visit.names().take(depth).last()).unwrap_or(visit.top_name());
    let subject = &format!("{heading} · {name}");
    Some(visit.framed(Heading { subject, depth: depth + 1, above, to_here: &to_here }, main).await)
}

/// What follows the volume's URL for the nearest sheet before or after the one `at` that place.
async fn neighbour(sheets: &Sheets, at: usize, is_after: bool) -> Result<Option<String>, Problem> {
    let (mut rest, mut stride) = (if is_after { at + 1..sheets.count() } else { 0..at }, 1);
    while !rest.is_empty() {
        let count = rest.len().min(std::mem::replace(&mut stride, STRIDE));
        let cut = if is_after { rest.start + count } else { rest.end - count };
        let (low, high) = (rest.start..cut, cut..rest.end);
        let near;
        (near, rest) = if is_after { (low, high) } else { (high, low) };
        let mut served = sheets.judge(near).await?.into_iter().flatten();
        if let Some(sheet) = if is_after { served.next() } else { served.next_back() } {
            return Ok(Some(sheet.href()));
        }
    }
    Ok(None)
}

/// None if the sheet has no text that is served.
async fn transcript(visit: &PageRequest<'_>, sheets: &Sheets, sheet: &Sheet<'_>) -> Option<Markup> {
    let Form { path, file, .. } = *sheet.form(Role::Text)?;
    let read = async {
        let Some(admitted) = sheets.inside.admit(path).await? else { return Ok(None) };
        let bytes = file.bytes().min(TRANSCRIPT_BYTES);
        let lease = visit.content.shared.budget.lease(READING_FACTOR * bytes).await?;
        let start = admitted.reader.read(file, 0..bytes).map_ok(Vec::from).try_concat().await?;
        let (path, words) = (path.to_owned(), visit.asked.q.clone());
        let is_whole = bytes == file.bytes();
        let extracting = tokio::task::spawn_blocking(move || {
            let _lease = lease;
            Some(marked(Format::of(&path, &start)?.transcript(&start), is_whole, &words))
        });
        Ok(extracting.await.map_err(|_| Error::Closed)?)
    };
    let text = match optional(Box::pin(read)).await {
        None => html! { p .note { "The transcript cannot be read just now." } },
        Some(transcript) => transcript?,
    };
    Some(html! { section .transcript { h2 #transcript-heading { "Transcript" } (text) } })
}

/// Where `text` has the words, in order. A search also finds one that a hyphen breaks at the end of a line.
fn places(phrases: &Phrases, text: &str) -> Vec<Range<usize>> {
    // For each break, where it is in the joined text, and how much has been left out up to there.
    let (mut joined, mut breaks, mut left_out) = (String::new(), Vec::new(), 0);
    for line in text.split_inclusive('\n') {
        let start = line.strip_suffix('\n').and_then(|it| it.strip_suffix(HYPHENS)).unwrap_or(line);
        joined += start;
        left_out += line.len() - start.len();
        breaks.extend((start != line).then_some((joined.len(), left_out)));
    }
    let in_text = |at: usize| {
        at + breaks[..breaks.partition_point(|it| it.0 <= at)].last().map_or(0, |it| it.1)
    };
    let whole =
        phrases.places_in(&joined).into_iter().map(|it| in_text(it.start)..in_text(it.end - 1) + 1);
    let mut places = Vec::from_iter(whole.chain(phrases.places_in(text)));
    places.sort_by_key(|it| (it.start, Reverse(it.end)));
    places.dedup_by(|later, earlier| later.start < earlier.end);
    places
}

fn marked(mut text: String, is_whole: bool, words: &str) -> Markup {
    let is_whole = is_whole && text.len() <= SHOWN_BYTES;
    text.truncate(text.floor_char_boundary(SHOWN_BYTES));
    let marks = Phrases::parse(words).map(|it| places(&it, &text)).unwrap_or_default();
    let mut end = 0;
    html! {
        @if text.is_empty() {
            p { small { "It has no words." } }
        } @else {
            div #transcript dir="auto" tabindex="0" role="group" aria-labelledby="transcript-heading" {
                @for word in marks {
                    (text[std::mem::replace(&mut end, word.end)..word.start]) mark { (text[word]) }
                }
                (text[end..])
            }
        }
        @if !is_whole { p { small { "This is its beginning. You can download the whole text." } } }
    }
}

fn download(form: &Form, folder: &str) -> Markup {
    let what = match form.role {
        Role::Image => match media::by_name(form.path).and_then(|it| it.split_once('/')) {
            Some(("video", _)) => "Film",
            Some(("audio", _)) => "Recording",
            _ => "Image",
        },
        Role::Master => "Master",
        Role::Text => "Text",
        Role::Thumbnail | Role::Other => form.path,
    };
    // A JPEG of a TIFF may be called `7.tif.jpg`.
    let kind = split(form.name()).1.rsplit_once('.').map(|it| it.1.to_ascii_uppercase());
    html! {
        li {
            a href={ (folder) (form.href()) } download { span .spoken { "Download " } bdi { (what) } } " "
            small {
                @if let Some(kind) = kind { (kind) ", " }
                (size(form.file.bytes())) @if form.is_shared { ", with other sheets" }
            }
        }
    }
}
