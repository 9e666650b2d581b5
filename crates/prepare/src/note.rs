//! The note of what has been made in a volume, and from what.
//!
//! It has an entry in JSON on each line. An entry is appended, durably, before its file gets its name, so a kill
//! leaves no output that the note lacks. A line that cannot be read is skipped: its file then counts as the staff's,
//! and is never changed. A run that ends writes the note afresh, and the same files always give the same note.
//!
//! The note is saved with the volume, so that whoever fetches that and redacts a master gets new outputs too.

use std::collections::BTreeMap;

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
}

/// A file of the staff's that is, or was, a sheet's form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub hash: String,
    /// How many of its pages the table has had. If it lacks one of those now, staff have taken it out.
    pub listed: usize,
    /// Then the table may have lost it, and a file of that name is a new one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_gone: bool,
}

#[derive(Default)]
pub struct Note {
    /// After a kill, a path may have an old entry and a new one.
    pub made: BTreeMap<String, Vec<Made>>,
    pub written: Vec<(String, String)>,
    pub seen: BTreeMap<String, Seen>,
    pub doubts: BTreeMap<String, Doubt>,
}

impl Note {
    pub fn parse(bytes: &[u8]) -> Self {
        let mut note = Self::default();
        for entry in bytes.split(|it| *it == b'\n').flat_map(serde_json::from_slice) {
            match entry {
                Entry::Made(path, made) => note.made.entry(path).or_default().push(made),
                Entry::Written(path, hash) => note.written.push((path, hash)),
                Entry::Seen(path, seen) => _ = note.seen.insert(path, seen),
                Entry::Doubted(path, doubt) => _ = note.doubts.insert(path, doubt),
            }
        }
        note
    }

    /// The entry of the output at `path`, which has that `hash` unless staff have changed it.
    pub fn made(&self, path: &str, hash: &str) -> Option<&Made> {
        self.made.get(path)?.iter().max_by_key(|it| it.hash == hash)
    }

    pub fn has_written(&self, path: &str, bytes: &[u8]) -> bool {
        self.written.contains(&(path.into(), crate::hash(bytes)))
    }
}

/// Each begins with a line break, which ends any torn line before it.
pub fn lines(entries: impl IntoIterator<Item = Entry>) -> Vec<u8> {
    let line = |it| format!("\n{}", serde_json::to_string(&it).expect("it is plain data"));
    String::from_iter(entries.into_iter().map(line)).into_bytes()
}
