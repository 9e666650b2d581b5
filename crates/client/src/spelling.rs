//! Names that look the same, and differ only in how Unicode stores their accents.
//!
//! A Mac saves `ü` as `u` and an accent, and a keyboard types one character. Such names are *spellings* of one
//! name: Unicode calls them canonically equivalent. A folder keeps the bytes that it was given, so that its link
//! never changes, and every lookup matches all spellings. Entries of one folder that are spellings of one name
//! are *twins*. No edit makes one, but a disk may have them. Among twins the exact spelling wins, and else the first.
//!
//! A folder is sorted by bytes, so the spellings of a name lie on different pages, and a name with many accents
//! has too many to try. A lookup instead opens only the pages whose range of names has room for a spelling.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::LazyLock;

use unicode_normalization::char::{canonical_combining_class, decompose_canonical};
use unicode_normalization::{UnicodeNormalization, is_nfc};

use crate::folder::{MAX_NAME_BYTES, Page, Run};
use crate::{Error, FolderEntry, FolderLink, Link, Reader};

/// The most pages that are opened for one name, and the most twins that one path leads to. A name needs about
/// a page for each accent. Only a folder that was made to be slow needs more.
const MOST_PLACES: usize = 256;

/// The characters that decompose, by the first character that they give. None lies beyond the third plane.
static COMPOSED: LazyLock<HashMap<char, Vec<char>>> = LazyLock::new(|| {
    let mut table = HashMap::<_, Vec<_>>::new();
    for whole in '\u{80}'..'\u{30000}' {
        let mut first = None;
        decompose_canonical(whole, |part| first = first.or(Some(part)));
        if let Some(first) = first.filter(|first| *first != whole) {
            table.entry(first).or_default().push(whole);
        }
    }
    table
});

/// The spelling that stands for all of a name's or a path's, for comparing them.
pub fn canonical(text: &str) -> Cow<'_, str> {
    if text.is_ascii() || is_nfc(text) { text.into() } else { String::from_iter(text.nfc()).into() }
}

/// Whether these are spellings of one name or path.
pub fn same(a: &str, b: &str) -> bool {
    canonical(a) == canonical(b)
}

/// Whether `text` may have another spelling. The Kelvin sign and two Greek marks are spellings of ASCII.
pub fn may_vary(text: &str) -> bool {
    !text.is_ascii() || text.contains(['K', ';', '`'])
}

/// Whether the decomposed name `rest` has a spelling from `low` on, and before `high` if there is that bound.
/// It follows the bounds a character at a time. Once a spelling has left both, any ending will do.
fn fits_between(rest: &[char], low: &str, high: Option<&str>) -> bool {
    if high == Some("") || rest.is_empty() || low.is_empty() && high.is_none() {
        return low.is_empty() && high != Some("");
    }
    let (least, most) = (low.chars().next(), high.and_then(|high| high.chars().next()));
    let accents = rest.iter().take_while(|c| canonical_combining_class(**c) != 0).count();
    let mut starts = rest[..accents.max(1)].to_vec();
    starts.dedup_by_key(|c| canonical_combining_class(*c));
    let composed = starts.iter().filter_map(|start| COMPOSED.get(start)).flatten();
    let is_within = |c: &&char| Some(**c) >= least && most.is_none_or(|most| **c <= most);
    starts.iter().chain(composed).filter(is_within).any(|c| {
        let (low, high) = (low.strip_prefix(*c), high.and_then(|high| high.strip_prefix(*c)));
        after(rest, *c).is_some_and(|rest| fits_between(&rest, low.unwrap_or_default(), high))
    })
}

/// What is left of the decomposed `name`, if a spelling of it begins with `first`. Accents of different classes,
/// as one above and one below, may come in any order.
fn after(name: &[char], first: char) -> Option<Vec<char>> {
    let mut rest = name.to_vec();
    for part in std::iter::once(first).nfd() {
        let class = canonical_combining_class(part);
        let may_pass =
            |c: &char| class != 0 && ![0, class].contains(&canonical_combining_class(*c));
        let at = rest.iter().position(|c| !may_pass(c)).filter(|at| rest[*at] == part)?;
        rest.remove(at);
    }
    Some(rest)
}

/// Which spellings a search is for.
#[derive(PartialEq)]
enum Wanted {
    Best,
    All,
}

impl Reader {
    /// The entry that `name` stands for.
    pub async fn find(&self, folder: FolderLink, name: &str) -> Result<Option<FolderEntry>, Error> {
        Ok(self.spellings(folder, name, Wanted::Best).await?.into_iter().next())
    }

    /// Every path under `root` that is a spelling of `path`, with its link. A takedown must cover them all.
    /// Where a folder cannot be read, the rest of the path is as it was given, and comes with that error.
    pub async fn resolve_twins(
        &self,
        root: &Link,
        path: &str,
    ) -> Vec<(String, Result<Link, Error>)> {
        let mut found = vec![(Vec::new(), Ok(root.clone()))];
        for name in path.split('/').filter(|name| !name.is_empty()) {
            for (above, link) in std::mem::take(&mut found) {
                let entries = match link {
                    Ok(Link::Folder(folder)) => self.spellings(folder, name, Wanted::All).await,
                    Ok(Link::File(_)) => continue,
                    Err(cause) => Err(cause),
                };
                let then = |name| [&above[..], &[name]].concat();
                match entries {
                    Ok(all) => found.extend(all.into_iter().map(|it| (then(it.name), Ok(it.link)))),
                    Err(cause) => found.push((then(name.to_owned()), Err(cause))),
                }
                if found.len() > MOST_PLACES {
                    return vec![(path.to_owned(), Err(Error::TooVast))];
                }
            }
        }
        found.into_iter().map(|(names, link)| (names.join("/"), link)).collect()
    }

    /// The entries that are spellings of `name`, the best first. The page for the exact one is opened first, so a
    /// name that is given as it is stored costs one page for each level.
    async fn spellings(
        &self,
        folder: FolderLink,
        name: &str,
        wanted: Wanted,
    ) -> Result<Vec<FolderEntry>, Error> {
        let (key, may_vary) = (canonical(name), may_vary(name));
        // No character decomposes into twice as many as it has bytes, so no entry is a spelling of a longer name.
        let parts = Vec::from_iter(name.nfd().take(2 * MAX_NAME_BYTES));
        let (mut runs, mut found, mut opened) = (vec![Run::whole(folder)], Vec::new(), 0);
        while let Some(run) = runs.pop() {
            if !(run.covers(name) || may_vary && fits_between(&parts, run.first(), run.next())) {
                continue;
            }
            opened += 1;
            if opened > MOST_PLACES {
                return Err(Error::TooVast);
            }
            match &*self.shared_page(&run).await? {
                Page::Index(below) => {
                    runs.extend(below.iter().filter(|run| may_vary && !run.covers(name)).cloned());
                    runs.extend(below.iter().find(|run| run.covers(name)).cloned());
                }
                Page::Entries(entries) => {
                    let exact = entries.binary_search_by(|entry| (*entry.name).cmp(name));
                    if let (Ok(at), Wanted::Best) = (exact, &wanted) {
                        return Ok(vec![entries[at].clone()]);
                    }
                    found.extend(entries.iter().filter(|it| canonical(&it.name) == key).cloned());
                }
            }
        }
        found.sort_by(|a, b| (a.name != name, &a.name).cmp(&(b.name != name, &b.name)));
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Against a list of all spellings, for each name of up to three of these characters.
    #[test]
    fn a_range_is_opened_exactly_if_a_spelling_lies_in_it() {
        let alphabet =
            "eK\u{1e32}\u{212a}\u{ea}\u{1eb9}\u{1ec7}\u{302}\u{323}\u{ac00}\u{1100}\u{1161}";
        let mut all = vec![String::new()];
        for _ in 0..3 {
            let longer =
                all.iter().flat_map(|it| alphabet.chars().map(move |c| format!("{it}{c}")));
            all = Vec::from_iter(longer.chain([String::new()]));
        }
        all.sort();
        for name in all.iter().filter(|name| name.nfd().count() <= 3) {
            let parts = Vec::from_iter(name.nfd());
            for pair in all.windows(2) {
                let fits = fits_between(&parts, &pair[0], Some(&pair[1]));
                assert_eq!(fits, pair[0].nfd().eq(name.nfd()), "{name:?} in {pair:?}");
            }
        }
    }

    #[test]
    fn what_is_assumed_of_unicode_holds() {
        for c in '\u{80}'..=char::MAX {
            let parts = String::from_iter(std::iter::once(c).nfd());
            assert!(c < '\u{30000}' || parts.chars().eq([c]));
            assert!(may_vary(&parts) && parts.chars().count() < 2 * c.len_utf8());
        }
    }
}
