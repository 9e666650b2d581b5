//! The note of what has been made in a volume, and from what.
//!
//! It has an entry in JSON on each line. An entry is appended, durably, before its file gets its name, so a kill
//! leaves no output that the note lacks. A line that cannot be read is skipped: its file then counts as the staff's,
//! and is never changed. A run that ends writes the note afresh, and a run that finds no change leaves it as it is.
//!
//! The note is saved with the volume, so that whoever fetches that and redacts a master gets new outputs too.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

/// It lies in [`MADE`](crate::MADE).
pub const NOTE: &str = "sheets.files/.note";
const _: () = assert!(matches!(crate::MADE.as_bytes(), b"sheets.files"));

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Made(String, Made),
    /// The hash of a table or `About.txt` that has nothing of the staff's in it.
    Written(String, String),
    Seen(String, Seen),
    Doubted(String, Doubt),
    /// A [`name_mark`], and the hash of the bytes that a run has found replaced or gone there.
    Former(String, String),
    /// The hash of a table that is about to be written, and all that is seen once it is. It is one line, so that a
    /// kill cannot leave half of a renumbering.
    Next(String, BTreeMap<String, Seen>),
    Asked(Asked),
    /// Release 0.6.0 has passed over some forms, so in a note without this, one that is not seen need not be new.
    SeesAll,
}

/// The hashes of a table and of the files whose rows a run could not match.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Asked {
    pub table: String,
    pub files: String,
}

/// A file of the staff's that has stayed as it was while this `scan` of its sheet has changed or gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    pub hash: String,
    pub scan: String,
}

/// An output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Made {
    pub hash: String,
    pub source: String,
    pub source_hash: String,
    /// Whether it is a text with only its own page's words. One from release 0.6.0 may have more, and is made again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cropped: bool,
}

/// A file of the staff's that is, or was, a sheet's form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub hash: String,
    /// How many of its pages the table has had. If it lacks one of those now, staff have taken it out.
    pub listed: usize,
}

#[derive(Default, PartialEq)]
pub struct Note {
    /// After a kill, a path may have an old entry and a new one.
    pub made: BTreeMap<String, Vec<Made>>,
    pub written: Vec<(String, String)>,
    pub seen: BTreeMap<String, Seen>,
    pub doubts: BTreeMap<String, Doubt>,
    pub former: BTreeSet<(String, String)>,
    pub asked: Option<Asked>,
    pub sees_all: bool,
    next: Vec<(String, BTreeMap<String, Seen>)>,
}

impl Note {
    pub fn parse(bytes: &[u8]) -> Self {
        let mut note = Self::default();
        for entry in bytes.split(|it| *it == b'\n').flat_map(serde_json::from_slice) {
            match entry {
                Entry::Made(path, made) => note.made.entry(path).or_default().push(made),
                Entry::Written(path, hash) => note.written.push((path, hash)),
                // A killed run of an earlier release has announced a file that its table may lack.
                Entry::Seen(path, Seen { listed: 0, .. }) => _ = note.seen.remove(&path),
                Entry::Seen(path, seen) => _ = note.seen.insert(path, seen),
                Entry::Doubted(path, doubt) => _ = note.doubts.insert(path, doubt),
                Entry::Former(name, hash) => _ = note.former.insert((name, hash)),
                Entry::Next(table, seen) => note.next.push((table, seen)),
                Entry::SeesAll => note.sees_all = true,
                Entry::Asked(asked) => note.asked = Some(asked),
            }
        }
        note
    }

    /// Takes up what a killed run has seen, if that has written the `table`.
    pub fn go_with(&mut self, table: &[u8]) {
        let table = crate::hash(table);
        if let Some((_, seen)) = self.next.drain(..).rfind(|it| it.0 == table) {
            self.seen = seen;
        }
    }

    /// Whether a run has found the file at `path` replaced or gone, and with the `old` hash if that is known.
    pub fn has_replaced(&self, path: &str, old: Option<&str>) -> bool {
        self.former_at(path).any(|it| old.is_none_or(|old| old == it))
    }

    /// The hashes that these `paths` have had, each with its path.
    pub fn replaced_among<'a>(
        &'a self,
        paths: impl Iterator<Item = &'a String>,
    ) -> HashMap<&'a String, &'a String> {
        paths.flat_map(|path| self.former_at(path).map(move |it| (it, path))).collect()
    }

    fn former_at(&self, path: &str) -> impl Iterator<Item = &String> + use<'_> {
        let name = name_mark(path);
        let all = self.former.range((name.clone(), String::new())..);
        all.take_while(move |it| it.0 == name).map(|it| &it.1)
    }

    /// The entry of the output at `path`, which has that `hash` unless staff have changed it.
    pub fn made(&self, path: &str, hash: &str) -> Option<&Made> {
        self.made.get(path)?.iter().max_by_key(|it| it.hash == hash)
    }

    pub fn has_written(&self, path: &str, bytes: &[u8]) -> bool {
        self.written.contains(&(path.into(), crate::hash(bytes)))
    }
}

/// Stands for a path, as the name of a scan that has been removed may have been the reason for that.
pub fn name_mark(path: &str) -> String {
    crate::hash(path.as_bytes())[..16].into()
}

/// Each begins with a line break, which ends any torn line before it.
pub fn lines(entries: impl IntoIterator<Item = Entry>) -> Vec<u8> {
    let line = |it| format!("\n{}", serde_json::to_string(&it).expect("it is plain data"));
    String::from_iter(entries.into_iter().map(line)).into_bytes()
}
