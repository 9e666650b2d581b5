//! A node that has been a member from the first day. Its real state machine writes its real folder.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use sectionstore_protocol::disk::{DiskOp, Done, Identity};
use sectionstore_protocol::history::Entry;
use sectionstore_protocol::node::{Boot, Node};
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::wire::{Note, NoteBody};
use sectionstore_protocol::{Notices, Release, Time};
use sectionstore_store::Store;
use serde_json::{Value, json};

use crate::figures::{rounded, seconds};
use crate::process::Child;

/// The founder.
pub const NUMBER: u32 = 0;

pub struct Veteran {
    node: Node,
    store: Store,
    dir: PathBuf,
    entries: usize,
}

impl Veteran {
    pub fn new(cast: &Cast, dir: PathBuf) -> Result<Self> {
        let mut invite = cast.invite(NUMBER, None);
        invite.ticket.peers = super::departed();
        let identity = Identity { key: key("node", NUMBER), invite };
        let store = Store::create(&dir, &identity)?;
        let (journal, chunks, set_aside, lost, limits, reach, seed) = Default::default();
        let (network, release) = (cast.network.clone(), Release::OWN);
        let boot = Boot {
            network,
            identity,
            journal,
            chunks,
            set_aside,
            lost,
            limits,
            reach,
            release,
            seed,
        };
        Ok(Self { node: Node::new(Time::default(), boot), store, dir, entries: 0 })
    }

    /// Takes a day's entries, and then its checkpoint. Its clock stands still, so it does nothing else.
    pub fn follow(&mut self, entries: Vec<Entry>, notices: &Notices) -> Result<()> {
        for entry in entries {
            let (head, body) =
                (entry.header().hash(), NoteBody::Decided { entry, contacts: vec![] });
            let note = Note { tip: Default::default(), body };
            self.node.handle_note(Time::default(), key("herald", 0).public(), note);
            self.write()?;
            ensure!(self.node.section().is_some_and(|s| s.head() == head), "it refuses an entry");
            self.entries += 1;
        }
        self.node.handle_notices(Time::default(), notices);
        self.write()
    }

    fn write(&mut self) -> Result<()> {
        while let Some((id, op)) = self.node.poll_disk() {
            if let DiskOp::Append(records) = op {
                self.store.journal.append(&records)?;
                self.node.handle_disk(Time::default(), id, Ok(Done::Durable));
            }
        }
        while self.node.poll_net().is_some() || self.node.poll_event().is_some() {}
        Ok(())
    }

    /// The size of its journal, and how long the program takes to start on a copy of its folder.
    /// That copy is of a running node, so this is a start after a crash.
    pub fn measure(&self, binary: &Path, day: u32) -> Result<Value> {
        let (journal, copy) =
            (fs::metadata(self.dir.join("journal.redb"))?, self.dir.with_extension("copy"));
        crate::process::output(Command::new("cp").arg("-a").args([&self.dir, &copy]))?;
        let generation = self.node.section().map(|section| section.generation);
        let (start, mut command) = (Instant::now(), Command::new(binary));
        let node = Child::spawn(command.args(["node", "--dir"]).arg(&copy).stderr(Stdio::null()))?;
        let status =
            || serde_json::from_slice::<Value>(&fs::read(copy.join("status.json")).ok()?).ok();
        while status().is_none_or(|status| status["generation"].as_u64() != generation) {
            ensure!(start.elapsed() < Duration::from_secs(60), "the node does not start");
            thread::sleep(Duration::from_millis(5));
        }
        let figures = json!({
            "day": day,
            "entries_so_far": self.entries,
            "journal_mb": rounded(journal.blocks() as f64 * 512e-6),
            "journal_length_mb": rounded(journal.len() as f64 / 1e6),
            "start_s": seconds(start.elapsed()),
            "rss_mib": rounded(node.process().rss_mib()?),
        });
        drop(node);
        fs::remove_dir_all(copy)?;
        Ok(figures)
    }
}
