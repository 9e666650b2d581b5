//! What the deny list's file says. No line is passed over unless it is blank or a comment.
//!
//! Nearly anything is a well-formed path, so a line is first taken as it stands. Only if it then names nothing do
//! its [`parts`] count: the record in a line that has a remark, quotes or a second line run into it.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::iter::successors;
use std::path::Path;

use sectionstore_client::text::{self, NOT_UTF8, UNDECODED};
use sectionstore_client::{Name, Reference, Root};

use super::named::NamedLine;
use crate::place::Location;

/// The most places in one line at which a record's name is taken to begin, and to end.
const MOST_CUTS: usize = 8;
/// So many may follow a record's name, as in `").`.
const MOST_SIGNS: usize = 4;
/// A longer word may be a link that has lost its start.
const LONGEST_WORD: usize = 40;

#[derive(Default)]
pub(super) struct ParsedList {
    /// The lines that start with a link, with their numbers.
    pub places: HashMap<Location, usize>,
    pub named: HashMap<NamedLine, usize>,
    /// What else each line may have meant, by its number.
    pub parts: HashMap<usize, Vec<Reference>>,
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
            let mut parts = parts(line, &names);
            parts.retain(|part| !is_garbled(&part.path) && Ok(part) != record.as_ref());
            match if is_garbled(line) { Err(NOT_UTF8.into()) } else { record } {
                Ok(record) => list.add(record, at),
                Err(why) => {
                    list.mistakes.push(format!("line {at} of {name} {why}"));
                    list.is_unclear |= is_garbled(line) || parts.is_empty() && !is_prose(line);
                }
            }
            list.parts.extend((!parts.is_empty()).then_some((at, parts)));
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

fn parse(line: &str) -> Result<Reference, String> {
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

/// Where in `line` a link, a URL, or a path in one of `names` may begin.
fn starts(line: &str, names: &[String]) -> Vec<usize> {
    let found = |start: &str| Vec::from_iter(line.match_indices(start).map(|(at, _)| at));
    let words = names.iter().flat_map(|name| [format!("{name}/"), format!("{name}@")]);
    let words = words.chain(["link1".into()]).flat_map(|word| found(&word));
    // A URL without its host. Elsewhere, `a` and `c` are a path's folders.
    let routes = names.iter().map(|name| format!("/c/{name}")).chain(["/a/link1".into()]);
    let route = routes.flat_map(|route| found(&route)).filter(|at| line.find('/') == Some(*at));
    let urls = ["http://", "https://"].into_iter().flat_map(found).chain(route);
    let mut starts = Vec::from_iter(words.filter(|at| !line[..*at].ends_with('/')).chain(urls));
    starts.sort_unstable();
    starts.truncate(MOST_CUTS);
    starts
}

/// The records that `line` names from some start on, up to another start, a remark, or a spreadsheet's next cell.
fn parts(line: &str, names: &[String]) -> Vec<Reference> {
    let starts = starts(line, names);
    let ends = line.match_indices(['\t', '#', ',', ';']).map(|(at, _)| at).take(MOST_CUTS);
    // A file's name may begin with any of those, and its folder is not meant.
    let ends = ends.filter(|at| !line[..*at].ends_with('/') || line[*at..].len() == 1);
    let ends = Vec::from_iter(ends.chain(starts.iter().copied()).chain([line.len()]));
    let mut parts = Vec::new();
    for start in [0].iter().chain(&starts) {
        for part in ends.iter().filter_map(|end| line.get(*start..*end)) {
            let part = part.trim_matches(|c| text::is_blank(c) || "\"'“”<>".contains(c));
            let is_link = |word: &&str| Name::is_link(word) && !word.contains('/');
            let part = part.split(' ').next().filter(is_link).unwrap_or(part);
            for part in [part].into_iter().chain(beginnings(part)) {
                parts.extend(parse(part).ok().filter(|part| !parts.contains(part)));
            }
        }
    }
    parts
}

/// What may be the path or URL with which `text` begins, if a remark or a sentence's signs follow that.
fn beginnings(text: &str) -> impl Iterator<Item = &str> {
    // A copied URL has no space. In a path, a sign after a slash is more likely a slip than a folder's end.
    let is_url = text.starts_with("http://") || text.starts_with("https://");
    let spaces = text.match_indices(text::is_blank).map(|(at, _)| at);
    let ends = spaces.take(MOST_CUTS).chain([text.len()]).take(if is_url { 1 } else { usize::MAX });
    let is_sign = |c: char| c != '/' && c != UNDECODED && !c.is_alphanumeric();
    let shorter = move |end| {
        successors(Some(&text[..end]), move |it| it.strip_suffix(is_sign)).take(MOST_SIGNS + 1)
    };
    let is_end = move |it: &str| !it.ends_with('/') || text[it.len()..].starts_with(text::is_blank);
    ends.flat_map(shorter).filter(move |it| it.contains('/') && (is_url || is_end(it)))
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
