//! Records which chunks the nodes gain and lose.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use anyhow::Result;
use sectionstore_checker::content;
use sectionstore_checker::record::{Event, Holdings, now};
use sectionstore_protocol::Address;

use crate::disks;
use crate::fleet::Fleet;
use crate::recorder::Recorder;

/// What the last look has seen, by the nodes' indices.
#[derive(Default)]
pub struct Watch {
    seen: BTreeMap<usize, BTreeSet<Address>>,
    /// Files that a fault has damaged. Their names say nothing, so a look hashes them.
    damaged: BTreeSet<(usize, Address)>,
}

impl Watch {
    /// Records what has changed on the running nodes.
    pub fn look(&mut self, fleet: &Fleet, recorder: &Recorder) -> Result<()> {
        for (index, node) in fleet.running() {
            let mut files = disks::files(&node.dir())?;
            files.retain(|chunk, path| {
                let is_sound = || fs::read(path).is_ok_and(|file| content::is_in(chunk, &file));
                let file = (index, *chunk);
                !self.damaged.contains(&file) || is_sound() && self.damaged.remove(&file)
            });
            let (has, had) = (files.into_keys().collect(), self.seen.entry(index).or_default());
            if has != *had {
                let [gained, lost] = [&has - &*had, &*had - &has].map(Vec::from_iter);
                let holdings = Holdings { node: node.address, at: now(), gained, lost };
                recorder.add(Event::Holdings(holdings));
                *had = has;
            }
        }
        Ok(())
    }

    /// The node gets another disk. All that the next look finds there counts as gained.
    pub fn forget(&mut self, index: usize) {
        self.seen.remove(&index);
    }

    /// These files of the node count as gained once they are sound again.
    pub fn damage(&mut self, index: usize, chunks: &BTreeSet<Address>) {
        self.seen.entry(index).or_default().retain(|chunk| !chunks.contains(chunk));
        self.damaged.extend(chunks.iter().map(|chunk| (index, *chunk)));
    }
}
