//! What a change adds, replaces and removes.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;

use bytesize::ByteSize;
use sectionstore_client::{Difference, Error, Link, Reader};
use serde::Serialize;

use crate::console::count;

/// The differences that are named. `diff` has them all.
const SHOWN: usize = 20;
/// Ends the comparison of crafted folders. An added or removed folder is one, whatever it holds.
pub const MOST_DIFFERENCES: u64 = 2_000_000;
/// A removal of so many files and folders is large in any collection.
const MANY_ENTRIES: u64 = 100;
/// So is one of this many, if they are a tenth of the collection.
const SOME_ENTRIES: u64 = 10;
/// And one of so many bytes: a few films may be more work than a thousand letters.
const MANY_BYTES: u64 = 10_000_000_000;

#[derive(Clone, Default, Serialize)]
pub struct Summary {
    added: Amount,
    replaced: Amount,
    pub removed: Amount,
    /// The first lines, by their paths.
    #[serde(skip)]
    lines: BTreeMap<String, String>,
    #[serde(skip)]
    differences: usize,
}

/// Files and folders, at any depth.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Amount {
    entries: u64,
    bytes: u64,
}

impl Summary {
    pub async fn of(reader: &Reader, old: &Link, new: &Link) -> Result<Self, Error> {
        let summary = Mutex::new(Self::default());
        let add =
            |difference| summary.lock().expect("nothing panics under this lock").add(&difference);
        reader.diff(old, new, MOST_DIFFERENCES, &add).await?;
        Ok(summary.into_inner().expect("nothing panics under this lock"))
    }

    pub fn add(&mut self, difference: &Difference) {
        if let (Some(Link::File(_)), Some(new @ Link::File(_))) = (&difference.old, &difference.new)
        {
            self.replaced.add(new);
        } else {
            difference.old.iter().for_each(|old| self.removed.add(old));
            difference.new.iter().for_each(|new| self.added.add(new));
        }
        self.differences += 1;
        self.lines.insert(difference.path.clone(), line(difference));
        if self.lines.len() > SHOWN {
            self.lines.pop_last();
        }
    }

    pub fn removes_any(&self) -> bool {
        self.removed.entries > 0
    }

    pub fn removes_much_of(&self, old: &Link) -> bool {
        let Amount { entries, bytes } = self.removed;
        entries >= MANY_ENTRIES.min(SOME_ENTRIES.max(old.entries() / 10)) || bytes >= MANY_BYTES
    }

    pub fn totals(&self) -> String {
        format!("Adds {}; replaces {}; removes {}.", self.added, self.replaced, self.removed)
    }
}

impl Amount {
    fn add(&mut self, link: &Link) {
        self.entries = self.entries.saturating_add(link.entries()).saturating_add(1);
        self.bytes = self.bytes.saturating_add(link.bytes());
    }
}

/// `+`, `~` or `-`, the path, and the size.
pub fn line(Difference { path, old, new }: &Difference) -> String {
    let (path, slash) =
        (printable(path), |link| if matches!(link, &Link::Folder(_)) { "/" } else { "" });
    match (old, new) {
        (Some(old), Some(new)) => {
            format!("~ {path}{}  ({}, was {})", slash(new), size(new), size(old))
        }
        (None, Some(new)) => format!("+ {path}{}  ({})", slash(new), size(new)),
        (Some(old), None) => format!("- {path}{}  ({})", slash(old), size(old)),
        (None, None) => unreachable!("nothing differs from nothing"),
    }
}

/// Its bytes, and for a folder how much is in it.
pub fn size(link: &Link) -> String {
    match link {
        Link::File(file) => ByteSize(file.bytes()).to_string(),
        Link::Folder(_) => format!("{}, {}", count(link.entries(), "item"), ByteSize(link.bytes())),
    }
}

/// Anyone may have chosen a file's name, so it must not be able to steer the terminal.
pub fn printable(name: &str) -> String {
    let each =
        |c: char| if c.is_control() { c.escape_default().to_string() } else { c.to_string() };
    name.chars().map(each).collect()
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.entries {
            0 => f.write_str("nothing"),
            entries => write!(f, "{} ({})", count(entries, "item"), ByteSize(self.bytes)),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines.values().try_for_each(|line| writeln!(f, "{line}"))?;
        if self.differences > SHOWN {
            writeln!(f, "  and {} more", self.differences - SHOWN)?;
        }
        f.write_str(&self.totals())
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_client::testing::Memory;

    use super::*;

    #[test]
    fn a_removal_is_large_by_its_number_or_by_its_part_of_the_collection() {
        let memory = Memory::new(1 << 20);
        // Each removed folder counts itself too.
        let cases = [(8, 9, false), (9, 10, true), (48, 500, false), (49, 500, true)];
        for (within, of, is_large) in cases.into_iter().chain([(98, 5000, false), (99, 5000, true)])
        {
            let (mut summary, old) = (Summary::default(), Some(memory.save_repetitive(&[within])));
            summary.add(&Difference { path: "box".into(), old, new: None });
            assert_eq!(
                summary.removes_much_of(&memory.save_repetitive(&[of])),
                is_large,
                "{within}"
            );
        }
    }
}
