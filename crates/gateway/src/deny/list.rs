//! What the deny list's file says. No line is passed over unless it is blank or a comment.
//!
//! Nearly anything is a well-formed path, so a line is first taken as it stands. Only if it then names nothing do
//! its other [`Readings`] count.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::Path;

use sectionstore_client::text::{self, NOT_UTF8, UNDECODED};
use sectionstore_client::{Name, Reference, Root};

use super::named::NamedLine;
use super::readings::{Readings, starts};
use crate::place::Location;

/// A longer word may be a link that has lost its start.
const LONGEST_WORD: usize = 40;

#[derive(Default)]
pub(super) struct ParsedList {
    /// The lines that start with a link, with their numbers.
    pub places: HashMap<Location, usize>,
    pub named: HashMap<NamedLine, usize>,
    /// What else each line may have meant, by its number.
    pub readings: HashMap<usize, Readings>,
    /// The lines that are malformed, or why the file cannot be read.
    pub mistakes: Vec<String>,
    /// Whether one of those may have been meant for any record.
    pub is_unclear: bool,
    /// Comments that run into a record's name, as after `echo >>` onto an unended line. Those records are denied.
    pub doubts: Vec<String>,
    /// Comments that end with a record's name, which is not denied.
    pub mentions: Vec<String>,
    /// The comments that have once been the file's unended last line, and still begin a line. Nothing else
    /// tells a line that was appended to one from its own last words.
    pub unended: Vec<String>,
}

impl ParsedList {
    /// `collection` is the name of the gateway's own, and `unended` is from the last reading.
    pub fn read(file: &Path, collection: Option<&Name>, unended: &[String]) -> Self {
        let (mut list, name) = (Self::default(), file.display());
        let (text, has_errors) = match text::decode(file) {
            Ok(decoded) => decoded,
            Err(cause) => {
                let mistakes = vec![format!("cannot read the deny list {name}: {cause}")];
                // A file that is gone has no new line.
                let is_unclear = cause.kind() != ErrorKind::NotFound;
                return Self { mistakes, is_unclear, unended: unended.into(), ..list };
            }
        };
        // Zeros come from UTF-16 that was appended, or that has no byte order mark.
        let (comments, lines): (Vec<_>, Vec<_>) =
            text::lines(&text).partition(|(_, line)| line.starts_with('#') && !line.contains('\0'));
        let records = Vec::from_iter(lines.iter().map(|(_, line)| parse(line)));
        let names = records.iter().flatten().filter_map(|record| match &record.root {
            Root::Name(name, _) => Some(name),
            Root::Link(_) => None,
        });
        let mut names = Vec::from_iter(names.chain(collection).map(Name::to_string));
        names.sort_unstable();
        names.dedup();

        for ((at, line), record) in lines.into_iter().zip(records) {
            let is_garbled = |it: &str| it.contains('\0') || has_errors && it.contains(UNDECODED);
            let is_new = |it: &Reference| !is_garbled(&it.path) && Ok(it) != record.as_ref();
            let readings = Readings::of(line, &names, is_new);
            match if is_garbled(line) { Err(NOT_UTF8.into()) } else { record } {
                Ok(record) => list.add(record, at),
                Err(why) => {
                    list.mistakes.push(format!("line {at} of {name} {why}"));
                    list.is_unclear |= is_garbled(line) || readings.is_none() && !is_prose(line);
                }
            }
            list.readings.extend(readings.map(|it| (at, it)));
        }

        let last = text.rsplit('\n').next().unwrap_or_default().trim_start_matches(text::is_blank);
        let stays = |it: &&String| comments.iter().any(|(_, line)| line.starts_with(it.trim_end()));
        list.unended = unended.iter().filter(stays).filter(|it| *it != last).cloned().collect();
        list.unended.extend(last.starts_with('#').then(|| last.to_owned()));
        for (at, comment) in comments {
            let appended = unended.iter().find_map(|it| parse(comment.strip_prefix(it)?).ok());
            let found = appended.map(|record| (record, true)).or_else(|| ending(comment, &names));
            let Some((record, is_meant)) = found.filter(|(it, _)| !list.has(it)) else { continue };
            let said = format!("line {at} of {name} is a comment that ends with {record}");
            if is_meant {
                list.doubts.push(format!(
                    "{said}, which is denied: give it a line of its own, or reword the comment"
                ));
                list.add(record, at);
            } else {
                list.mentions
                    .push(format!("{said}, which is served unless it has a line of its own"));
            }
        }
        list
    }

    fn add(&mut self, Reference { root, path }: Reference, at: usize) {
        match root {
            Root::Link(root) => self.places.insert(Location { root, path }, at),
            Root::Name(name, number) => self.named.insert(NamedLine { name, number, path }, at),
        };
    }

    fn has(&self, record: &Reference) -> bool {
        let Reference { root, path } = record.clone();
        match root {
            Root::Link(root) => self.places.contains_key(&Location { root, path }),
            Root::Name(name, number) => self.named.contains_key(&NamedLine { name, number, path }),
        }
    }
}

pub(super) fn parse(line: &str) -> Result<Reference, String> {
    let record: Reference = line.parse().map_err(|cause| format!("names no record ({cause})"))?;
    // A mistyped link may well be a name, and would take nothing down.
    if matches!(record.root, Root::Name(_, None)) && !line.contains('/') {
        return Err("is no link: a whole collection is NAME/".into());
    }
    Ok(record)
}

/// Whether `line` is a comment that lacks its `#`: several words, and none like a link or a path.
fn is_prose(line: &str) -> bool {
    let is_plain = |word: &str| word.len() <= LONGEST_WORD && !Name::is_link(word);
    line.contains(' ') && !line.contains(['/', '\\']) && line.split(' ').all(is_plain)
}

/// The record with which `comment` ends, and whether a word or a sentence runs into it, which no writer of a
/// comment would mean. The record that a comment begins with has been commented out.
fn ending(comment: &str, names: &[String]) -> Option<(Reference, bool)> {
    let comment = comment.trim_start_matches(['#', ' ', '\t']);
    starts(comment, names).into_iter().filter(|at| *at > 0).find_map(|at| {
        let (before, record) = (&comment[..at], parse(&comment[at..]).ok()?);
        // Within a path that is commented out, a collection's name is more likely the end of a folder's.
        let is_in_path =
            before.contains('/') && names.iter().any(|it| comment[at..].starts_with(it));
        Some((record, !is_in_path && before.ends_with(|c: char| c.is_alphanumeric() || c == '.')))
    })
}

#[test]
fn mutants_of_other_lines_never_hide_a_sound_one() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let link = sectionstore_protocol::codec::to_word("link", &(0_u8, 1, vec![[7_u8; 32]]));
    let list = format!(
        "# See maps/a\n\"{link}/a b\", why\nmaps@2/Mühle # b\nhttps://a.example/c/maps/%41?view\n# c"
    );
    sectionstore_fixtures::mutate(&[list], 2000, |lines| {
        std::fs::write(&file, [b"\n", lines, b"\nmaps/secret\n"].concat()).unwrap();
        let list = ParsedList::read(file.path(), None, &["# c".into()]);
        assert!(list.has(&parse("maps/secret").unwrap()));
        !list.is_unclear
    });
}
