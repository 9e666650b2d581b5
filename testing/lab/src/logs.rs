//! Follows the nodes' logs, and records each entry that a node says it has accepted.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use sectionstore_checker::record::{Accepted, Event, Millis, Span, now};
use sectionstore_protocol::{Address, Prefix};

use crate::recorder::Recorder;

/// How exactly the time of an acceptance is known.
const POLL: Duration = Duration::from_millis(100);

/// Follows logs until it is dropped, and then reads them to their ends.
pub struct Follower(Option<(Sender<Log>, JoinHandle<()>)>);

struct Log {
    node: Address,
    file: File,
    /// The start of a line that is still being written.
    unread: Vec<u8>,
    last_look: Millis,
}

impl Follower {
    pub fn start(recorder: Recorder) -> Self {
        let (sender, added) = mpsc::channel::<Log>();
        let thread = thread::spawn(move || {
            let mut logs = Vec::new();
            loop {
                let next = added.recv_timeout(POLL);
                let ended = matches!(next, Err(RecvTimeoutError::Disconnected));
                logs.extend(next.into_iter().chain(added.try_iter()));
                for log in &mut logs {
                    if let Err(error) = log.read(&recorder) {
                        let who = format!("the reader of the log of {}", log.node);
                        recorder.add(Event::Crashed { who, at: now(), how: format!("{error:#}") });
                    }
                }
                if ended {
                    return;
                }
            }
        });
        Self(Some((sender, thread)))
    }

    /// Follows one more log, from its start.
    pub fn follow(&self, node: Address, path: &Path) -> Result<()> {
        let file = File::open(path)?;
        // Lines that are there already may be of any age.
        let last_look = if file.metadata()?.len() == 0 { now() } else { 0 };
        let log = Log { node, file, unread: Vec::new(), last_look };
        let sent = self.0.as_ref().and_then(|(sender, _)| sender.send(log).ok());
        sent.context("the reader of the logs has ended")
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        if self.0.take().map(|(_, thread)| thread).is_some_and(|thread| thread.join().is_err()) {
            eprintln!("the reader of the logs has panicked");
        }
    }
}

impl Log {
    fn read(&mut self, recorder: &Recorder) -> Result<()> {
        let start = std::mem::replace(&mut self.last_look, now());
        self.file.read_to_end(&mut self.unread)?;
        let span = Span::since(start);
        let whole = self.unread.iter().rposition(|byte| *byte == b'\n').map_or(0, |at| at + 1);
        let lines: Vec<u8> = self.unread.drain(..whole).collect();
        for line in String::from_utf8_lossy(&lines).lines() {
            if line.contains(" accepted prefix=") {
                let accepted = accepted(self.node, span, line);
                recorder.add(Event::Accepted(accepted.with_context(|| format!("in {line:?}"))?));
            } else if line.contains("has lied") {
                recorder.add(Event::Lied(self.node));
            }
        }
        Ok(())
    }
}

fn accepted(node: Address, span: Span, line: &str) -> Option<Accepted> {
    let field = |name| line.split(' ').find_map(|word| word.strip_prefix(name));
    let mut bits = field("prefix=")?.trim_matches('"').chars();
    let child = |prefix: Prefix, bit: char| Some(prefix.children()?[bit.to_digit(2)? as usize]);
    Some(Accepted {
        node,
        prefix: bits.try_fold(Prefix::ROOT, child)?,
        generation: field("generation=")?.parse().ok()?,
        hash: field("hash=")?.parse().ok()?,
        members: field("members=")?.parse().ok()?,
        span,
    })
}
