//! What a faulty line of the deny list may have meant: the records in a line that has a remark, quotes or a second
//! line run into it.
//!
//! A name may have spaces and signs, so a record may end at any of them, and each such *reading* is denied. Only a
//! longer reading that *ends clearly*, and exists, shows that a shorter one was cut inside a name. If nothing shows
//! that, too much is denied until the line is mended, and never too little.

use std::collections::HashSet;
use std::iter::successors;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_client::text::{self, UNDECODED};
use sectionstore_client::{Reader, Reference, Root};
use tokio::time::sleep;

use super::list::parse;
use crate::names::Names;

/// A remark, a spreadsheet's next cell or the end of a quotation.
const MARKS: [char; 6] = ['\t', '#', ',', ';', '"', '”'];
/// The most places in one line at which a record is taken to begin.
const MOST_STARTS: usize = 8;
/// The most spaces, marks and slashes at which it is taken to end, of each kind.
const MOST_ENDS: usize = 64;
/// So many may follow a record's name, as in `").`.
const MOST_SIGNS: usize = 4;
/// The records are served meanwhile, so what has not been found by then counts as missing.
const FIND_WITHIN: Duration = Duration::from_secs(3);
const FOUND_AT_ONCE: usize = 32;

struct Reading {
    record: Reference,
    /// Otherwise it is only a folder on the way, or what the line says as it stands.
    is_guess: bool,
    /// At a slash, a mark, another record or the line's end, and not at a mere space.
    ends_clearly: bool,
}

/// Those of one line. For each place where a record may begin, the longest comes first.
pub(super) struct Readings(Vec<Vec<Reading>>);

impl Readings {
    /// None unless `line` may mean a record that `is_new`. `names` are the collections that are known.
    pub fn of(line: &str, names: &[String], is_new: impl Fn(&Reference) -> bool) -> Option<Self> {
        let mut starts = starts(line, names);
        starts.insert(0, 0);
        starts.dedup();
        let from = |start: &usize| {
            let rest =
                line[*start..].trim_start_matches(|c| text::is_blank(c) || "\"'“<".contains(c));
            let others = starts.iter().filter_map(|at| at.checked_sub(line.len() - rest.len()));
            let mut all = readings(rest, others);
            all.iter_mut().for_each(|it| it.is_guess &= is_new(&it.record));
            all
        };
        let all = Vec::from_iter(starts.iter().map(from));
        all.iter().flatten().any(|it| it.is_guess).then_some(Self(all))
    }

    fn clear(&self) -> impl Iterator<Item = &Reference> {
        self.0.iter().flatten().filter(|it| it.ends_clearly).map(|it| &it.record)
    }

    /// What is to be denied, given those that are known to exist.
    pub fn guesses(&self, existing: &HashSet<Reference>) -> HashSet<&Reference> {
        let mut guesses = HashSet::new();
        for all in &self.0 {
            let found = all.iter().position(|it| it.ends_clearly && existing.contains(&it.record));
            let stands = |(nth, it): &(usize, &Reading)| {
                it.is_guess && found.is_none_or(|at| *nth < at || it.record == all[at].record)
            };
            guesses.extend(all.iter().enumerate().filter(stands).map(|(_, it)| &it.record));
        }
        guesses
    }
}

/// Those of the readings that end clearly, and are in their version or in the newest.
pub(super) async fn existing(
    lines: impl Iterator<Item = &Readings>,
    names: &Names,
    reader: &Reader,
) -> HashSet<Reference> {
    let find = async |record: Reference| {
        let root = match &record.root {
            Root::Link(link) => link.clone(),
            Root::Name(name, number) => {
                let (latest, _) = names.reaching(name, number.unwrap_or(1)).await.ok()?;
                names.before(&latest, number.unwrap_or(latest.number())).await.ok()?.link().clone()
            }
        };
        reader.resolve(&root, &record.path).await.ok().map(|_| record)
    };
    let records: HashSet<_> = lines.flat_map(Readings::clear).cloned().collect();
    let found = stream::iter(Vec::from_iter(records.into_iter().map(find)));
    let found: Vec<_> =
        found.buffer_unordered(FOUND_AT_ONCE).take_until(sleep(FIND_WITHIN)).collect().await;
    found.into_iter().flatten().collect()
}

/// Where in `line` a link, a URL, or a path in one of `names` may begin.
pub(super) fn starts(line: &str, names: &[String]) -> Vec<usize> {
    let found = |start: &str| Vec::from_iter(line.match_indices(start).map(|(at, _)| at));
    let words = names.iter().flat_map(|name| [format!("{name}/"), format!("{name}@")]);
    let words = words.chain(["link1".into()]).flat_map(|word| found(&word));
    // A URL without its host. Elsewhere, `a` and `c` are a path's folders.
    let routes = names.iter().map(|name| format!("/c/{name}")).chain(["/a/link1".into()]);
    let route = routes.flat_map(|route| found(&route)).filter(|at| line.find('/') == Some(*at));
    let urls = ["http://", "https://"].into_iter().flat_map(found).chain(route);
    let mut starts = Vec::from_iter(words.filter(|at| !line[..*at].ends_with('/')).chain(urls));
    starts.sort_unstable();
    starts.truncate(MOST_STARTS);
    starts
}

/// The records with which `text` may begin, the longest first. Other records may begin at `others`.
fn readings(text: &str, others: impl Iterator<Item = usize>) -> Vec<Reading> {
    let ends = |is_end: fn(char) -> bool| text.match_indices(is_end).take(MOST_ENDS).map(|it| it.0);
    let is_sign = |c: char| c != '/' && c != UNDECODED && !c.is_alphanumeric();
    let unsigned = |end: usize| {
        let start = text[..end].trim_end_matches(text::is_blank);
        successors(Some(start), move |it| it.strip_suffix(is_sign)).take(MOST_SIGNS + 1)
    };
    let marks = ends(|c| MARKS.contains(&c)).chain(others).chain([text.len()]);
    let mut all = Vec::from_iter(marks.flat_map(unsigned).map(|it| (it.len(), true, true)));
    all.extend(ends(text::is_blank).flat_map(unsigned).map(|it| (it.len(), true, false)));
    all.extend(ends(|c| c == '/').map(|at| (at + 1, false, true)));
    all.sort_unstable();
    all.dedup();
    let read = |(end, is_guess, ends_clearly)| {
        Some(Reading { record: parse(&text[..end]).ok()?, is_guess, ends_clearly })
    };
    all.into_iter().rev().filter_map(read).collect()
}
