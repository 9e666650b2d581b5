//! Writes the record that the checker judges.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use sectionstore_checker::record::{Event, Fault, Kind, Millis, Span, now};
use sectionstore_protocol::Address;

use crate::lock;

/// Appends to a record. Each event is one write, so several processes can share a file.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<(File, Vec<Event>)>>);

impl Recorder {
    /// Opens the record in the folder `out`.
    pub fn open(out: &Path) -> Result<Self> {
        fs::create_dir_all(out)?;
        let file = File::options().create(true).append(true).open(out.join("record"))?;
        Ok(Self(Arc::new(Mutex::new((file, Vec::new())))))
    }

    /// Records a fault on `nodes` that began at `start`, and is over.
    pub fn passed(&self, kind: Kind, nodes: BTreeSet<Address>, start: Millis) {
        self.undone(self.began(kind, nodes, start));
    }

    /// Records a fault on `nodes` that began at `start`, and gives its id.
    pub fn began(&self, kind: Kind, nodes: BTreeSet<Address>, start: Millis) -> u64 {
        let (id, span) = (fastrand::u64(..), Span { start, end: start });
        self.add(Event::Fault(Fault { id, kind, nodes, chunks: BTreeSet::new(), span }));
        id
    }

    /// Records that the fault `id` has just been undone.
    pub fn undone(&self, id: u64) {
        self.add(Event::Undone(id, Span::since(now())));
    }

    /// A record with a hole could hide a violation, so this ends the process if it cannot write.
    pub fn add(&self, event: Event) {
        let (file, events) = &mut *lock(&self.0);
        if let Err(error) = file.write_all(&sectionstore_protocol::codec::encode(&event)) {
            eprintln!("cannot write the record: {error}");
            std::process::abort();
        }
        events.push(event);
    }

    /// Looks at what this process has recorded.
    pub fn look<T>(&self, look: impl FnOnce(&[Event]) -> T) -> T {
        look(&lock(&self.0).1)
    }
}
