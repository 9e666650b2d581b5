//! The order in which people expect names: `page 2` before `Page 10`, and folders before files.
//!
//! A name is turned into a key of bytes, so the order is total whatever the names are. A listing in
//! pages needs that, or it would skip entries.

use sectionstore_client::forms::split;
use sectionstore_client::{FolderEntry, Link, spelling};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// Where a name stands in its folder. Only equal names have equal keys.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SortKey {
    /// Of the name without its extension. Files that share this are forms of one record.
    pub stem: Vec<u8>,
    /// With its dot, or empty.
    pub extension: String,
    /// The stem as it is stored, which only tells twins apart.
    spelt: String,
}

impl SortKey {
    pub fn of(entry: &FolderEntry) -> Self {
        Self::new(&entry.name, matches!(entry.link, Link::File(_)))
    }

    pub fn new(name: &str, is_file: bool) -> Self {
        let (stem, extension) = if is_file { split(name) } else { (name, "") };
        let mut key = Vec::with_capacity(2 * stem.len() + 8);
        key.push(u8::from(is_file));
        let both_digits = |a: &u8, b: &u8| a.is_ascii_digit() && b.is_ascii_digit();
        for run in fold(stem).as_bytes().chunk_by(both_digits) {
            if run[0].is_ascii_digit() {
                // A number with more digits is greater.
                let digits = &run[run.iter().take_while(|digit| **digit == b'0').count()..];
                key.extend([b'0', u8::try_from(digits.len()).unwrap_or(u8::MAX)]);
                key.extend(digits);
            } else {
                key.extend(run);
            }
        }
        // No name has a NUL. What follows it only breaks ties.
        key.push(0);
        key.extend(spelling::canonical(stem).as_bytes());
        Self { stem: key, extension: extension.to_owned(), spelt: stem.to_owned() }
    }
}

/// In lower case and without accents, however the publisher's system has encoded those.
pub(crate) fn fold(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    // The scripts from India to Cambodia write their vowels as marks.
    let is_vowel = |c: char| {
        matches!(c, '\u{900}'..='\u{109f}' | '\u{1780}'..='\u{17ff}') && c.is_alphabetic()
    };
    text.nfd()
        .filter(|c| !is_combining_mark(*c) || is_vowel(*c))
        .flat_map(char::to_lowercase)
        .collect()
}

#[test]
fn names_are_ordered_as_people_expect() {
    let files = [
        "0",
        "1.jp2",
        "1.jpg",
        "1a.jpg",
        "002",
        "02",
        "2",
        "10",
        "18446744073709551616",
        "a",
        "A 2",
        "a 10",
        "Ol",
        "O\u{308}l",
        "Öl",
        "p.9",
        "p.10",
        "Z",
    ];
    let keys =
        [SortKey::new("z", false)].into_iter().chain(files.map(|name| SortKey::new(name, true)));
    assert!(keys.is_sorted_by(|a, b| a < b));
}
