//! What the deny list's file says. No line is passed over unless it is blank or surely a comment.

use std::collections::HashMap;
use std::path::Path;

use sectionstore_client::text::{self, NOT_UTF8, UNDECODED};
use sectionstore_client::{Link, Name, Reference, Root};

use super::named::NamedLine;
use crate::place::Location;

#[derive(Default)]
pub(super) struct ParsedList {
    /// The lines that start with a link, with their numbers.
    pub places: HashMap<Location, usize>,
    pub named: HashMap<NamedLine, usize>,
    /// What cannot be understood. It may have been meant for any record.
    pub mistakes: Vec<String>,
    /// Comments that run into a record's name, as after `echo >>` onto an unended line. Those records are denied.
    pub doubts: Vec<String>,
    /// Comments that end with a record's name, which is not denied.
    pub mentions: Vec<String>,
}

impl ParsedList {
    /// `collection` is the name of the gateway's own.
    pub fn read(file: &Path, collection: Option<&Name>) -> Self {
        let (mut list, name) = (Self::default(), file.display());
        let text = text::read(file).unwrap_or_else(|cause| {
            list.mistakes.push(format!("cannot read the deny list {name}: {cause}"));
            String::new()
        });
        // Zeros come from UTF-16 that was appended, or that has no byte order mark.
        let (comments, lines): (Vec<_>, Vec<_>) =
            text::lines(&text).partition(|(_, line)| line.starts_with('#') && !line.contains('\0'));
        for (at, line) in lines {
            match parse(line) {
                Ok(record) => list.add(record, at),
                Err(why) => list.mistakes.push(format!("line {at} of {name} {why}")),
            }
        }
        let names = list.named.keys().map(|line| &line.name).chain(collection);
        let mut names = Vec::from_iter(names.map(Name::to_string));
        names.sort_unstable();
        names.dedup();
        for (at, comment) in comments {
            let Some((before, record)) = ending(comment, &names) else { continue };
            // One that is nothing else has been commented out.
            if before.trim_matches(['#', ' ', '\t']).is_empty() || list.has(&record) {
                continue;
            }
            let said = format!("line {at} of {name} is a comment that ends with {record}");
            if before.ends_with(char::is_whitespace) {
                list.mentions
                    .push(format!("{said}, which is served unless it has a line of its own"));
            } else {
                list.doubts.push(format!(
                    "{said}, which is denied: give it a line of its own, or put a space before it"
                ));
                list.add(record, at);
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

/// The record that a line names. Nearly anything is a well-formed path, and one with a remark or another line on
/// its end would deny nothing.
fn parse(line: &str) -> Result<Reference, String> {
    let record: Reference =
        line.parse().map_err(|cause| match line.contains([UNDECODED, '\0']) {
            true => NOT_UTF8.to_owned(),
            false => format!("names no record ({cause})"),
        })?;
    let has_more = line.contains('\t')
        || line.contains(" # ")
        || line.ends_with([',', ';'])
        || line.match_indices("://").any(|(at, _)| line[..at].contains('/'))
        || line
            .match_indices("link1")
            .any(|(at, _)| at > 0 && !line[..at].ends_with('/') && starts_with_link(&line[at..]));
    if record.path.contains([UNDECODED, '\0']) {
        Err(NOT_UTF8.into())
    } else if has_more {
        Err("has more than one record's name: give each record and each # comment a line of its own, \
             or give the record's URL if all of this is its path"
            .into())
    } else if matches!(record.root, Root::Name(_, None)) && !line.contains('/') {
        // A mistyped link may well be a name, and would take nothing down.
        Err("is no link: a whole collection is NAME/".into())
    } else {
        Ok(record)
    }
}

fn starts_with_link(text: &str) -> bool {
    text.split('/').next().is_some_and(|word| word.parse::<Link>().is_ok())
}

/// The link, URL, or path in one of `names` with which `comment` ends, and what comes before. One that is in quotes
/// or brackets is only spoken of.
fn ending<'a>(comment: &'a str, names: &[String]) -> Option<(&'a str, Reference)> {
    let starts = ["http://", "https://", "/a/link1", "/c/", "link1"].into_iter();
    let starts = starts.chain(names.iter().map(String::as_str));
    let places =
        starts.flat_map(|start| comment.match_indices(start).map(move |(at, _)| (at, start)));
    let records = places.filter_map(|(at, start)| {
        let record = parse(&comment[at..]).ok()?;
        let is_meant = match &record.root {
            Root::Name(name, _) if !start.contains('/') => name.to_string() == start,
            _ => true,
        };
        is_meant.then_some((at, record))
    });
    let (at, record) = records.min_by_key(|(at, _)| *at)?;
    let before = &comment[..at];
    (!before.ends_with(['"', '\'', '`', '“', '(', '[', '<', '/'])).then_some((before, record))
}
