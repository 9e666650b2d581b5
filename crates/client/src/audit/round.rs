//! A count that may take weeks, and so outlasts its process. See `journal/audit-rounds.md`.
//!
//! Only sound slices are remembered. All others are counted again, after a restart and at the end: while
//! nodes churn, some slice is always waiting for repair, and that is no fault unless it lasts.
//!
//! A short chunk that no name or register leads to is remembered too, and stays due for the whole round. Once
//! its last copy has gone it would otherwise be on no list, and its slice sound.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use sectionstore_protocol::{Address, Name, Prefix};

use super::Copies;
use super::published::{Duty, Published};
use crate::Error;
use crate::sync::lock;

/// Stores the count of a slice that has been found sound.
type Note<'a> = &'a (dyn Fn(Prefix, &Copies) -> Result<(), Error> + Sync);
/// Stores unlisted chunks that have been found short.
type NoteShort<'a> = &'a (dyn Fn(&[Address]) -> Result<(), Error> + Sync);

/// One time round all addresses.
pub struct Round<'a> {
    state: Mutex<State>,
    note: Note<'a>,
    note_short: NoteShort<'a>,
    /// The unlisted chunks that any of its runs has found short.
    pub(super) once_short: Published,
    pub(super) patience: Duration,
    /// The names that this run could not walk. Its slices were counted without them, whatever a later run can.
    pub(super) unwalked: Vec<Name>,
}

#[derive(Default)]
struct State {
    /// No two overlap.
    sound: BTreeSet<Prefix>,
    total: Copies,
}

/// How much of a prefix has been found sound.
#[derive(PartialEq)]
pub(super) enum Counted {
    Not,
    Partly,
    Wholly,
}

impl<'a> Round<'a> {
    /// A round that has counted nothing. At its end, it waits for repair until no slice has become sound for as long
    /// as its `patience`.
    pub fn new(note: Note<'a>, note_short: NoteShort<'a>, patience: Duration) -> Self {
        let (state, once_short, unwalked) = Default::default();
        Self { state, note, note_short, once_short, patience, unwalked }
    }

    /// Takes a chunk that an earlier run has noted as short.
    pub fn recall_short(&self, chunk: Address) -> Result<(), Error> {
        self.once_short.add([chunk], Duty::UntilWithdrawn)
    }

    /// Takes unlisted chunks that have just been found short for the first time.
    pub(super) fn add_short(&self, chunks: Vec<Address>) -> Result<(), Error> {
        if !chunks.is_empty() {
            (self.note_short)(&chunks)?;
        }
        chunks.into_iter().try_for_each(|chunk| self.recall_short(chunk))
    }

    /// Takes a slice that an earlier run has noted.
    pub fn recall(&self, prefix: Prefix, copies: Copies) {
        if self.counted(prefix) == Counted::Not {
            let mut state = lock(&self.state);
            state.sound.insert(prefix);
            state.total.add(copies);
        }
    }

    pub(super) fn counted(&self, prefix: Prefix) -> Counted {
        let sound = &lock(&self.state).sound;
        // A prefix sorts just before its extensions.
        if sound.range(..=prefix).next_back().is_some_and(|it| it.contains(prefix)) {
            Counted::Wholly
        } else if sound.range(prefix..).next().is_some_and(|it| prefix.contains(*it)) {
            Counted::Partly
        } else {
            Counted::Not
        }
    }

    /// Takes a slice that has just been found sound. Over a month nearly every member is silent once.
    pub(super) fn add(&self, prefix: Prefix, mut copies: Copies) -> Result<(), Error> {
        (copies.silent, copies.unwalked) = (Vec::new(), self.unwalked.clone());
        (self.note)(prefix, &copies).map(|()| self.recall(prefix, copies))
    }

    pub(super) fn slices(&self) -> usize {
        lock(&self.state).sound.len()
    }

    pub(super) fn total(&self) -> Copies {
        let mut total = Copies { unwalked: self.unwalked.clone(), ..Copies::default() };
        total.add(lock(&self.state).total.clone());
        total
    }
}
