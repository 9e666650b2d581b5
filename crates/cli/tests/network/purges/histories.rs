//! Random histories of saves and takedowns, against a model.
//!
//! Each record is a folder with a file of its own and some that others share. After every takedown, each record that is
//! not withdrawn has all of its bytes, and each other one is refused. In the end all that can be undone is, and only
//! the records that were deleted for good may lack a byte. `SEED` picks another history. It fixes the
//! steps, but not how far a killed command gets.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use sectionstore_lab::{wait_for, wait_until};
use sectionstore_protocol::Hash;

use super::Archive;

const STEPS: usize = 60;

#[derive(Clone, Copy, PartialEq)]
enum State {
    Served,
    /// Under this number.
    Withdrawn(u64),
    /// The same, and only the copy has it.
    Purged(u64),
    Gone(u64),
}

struct Record {
    /// Its link or path in the network.
    what: String,
    /// Its folder on disk.
    folder: String,
    state: State,
    /// The link of its file `inner`, if that was also saved by itself. No search can find that out.
    inner: Option<String>,
    /// The withdrawals under which it has been copied. An undo leaves the copy.
    copies: BTreeSet<u64>,
}

struct History {
    archive: Archive,
    /// Each draw hashes it again.
    chance: Hash,
    records: Vec<Record>,
    /// Whether the backup of the steward's folder lacks a withdrawal or an undo.
    is_backup_old: bool,
}

impl History {
    fn draw(&mut self, below: usize) -> usize {
        self.chance = Hash::of("history", &self.chance);
        usize::from(u16::from_le_bytes([self.chance.0[0], self.chance.0[1]])) % below
    }

    fn pick(&mut self, fits: fn(State) -> bool) -> Option<usize> {
        let all =
            Vec::from_iter((0..self.records.len()).filter(|at| fits(self.records[*at].state)));
        all.get(self.draw(all.len().max(1))).copied()
    }

    fn save(&mut self) -> Result<()> {
        let folder = format!("box-{}", self.records.len());
        self.archive.scan(&format!("{folder}/own"), 3000)?;
        // Of one chunk, of a few, with a manifest, and in a folder that is shared whole.
        for (file, bytes) in [("a", 3000), ("b", 9000), ("c", 20_000), ("in/d", 3000)] {
            self.archive.scan(&format!("{folder}/{file}"), bytes)?;
            if let Some(other) = self.pick(|it| it == State::Served).filter(|_| self.draw(4) > 0) {
                let from = &self.records[other].folder;
                self.archive.shell.script(&format!("cp {from}/{file} {folder}/{file}"))?;
            }
        }
        let mut inner = None;
        if self.draw(3) == 0 {
            self.archive.scan(&format!("{folder}/inner"), 3000)?;
            inner = Some(self.archive.save_unlisted(&format!("{folder}/inner"))?);
        }
        let (archive, path) = (&self.archive, format!("letters/{folder}"));
        let what = match self.records.len() % 5 {
            0 => archive.shell.run(&format!("put {folder}"))?,
            1 => archive.edit(&format!("put {folder} --into {path}")).map(|_| path)?,
            2 => archive.save_unlisted(&folder)?,
            3 => archive.shell.run(&format!("put {folder} --listing-patience 0"))?,
            _ => {
                archive.edit(&format!("put {folder}/own --into {path}/own"))?;
                archive
                    .shell
                    .script(&format!("rm -rf batch; cp -r {folder} batch; rm batch/own"))?;
                archive.edit(&format!("put batch --into {path} --add")).map(|_| path)?
            }
        };
        self.records.push(Record {
            what,
            folder,
            state: State::Served,
            inner,
            copies: BTreeSet::new(),
        });
        Ok(())
    }

    /// Runs a steward's command, now and then after a run of it that is killed.
    fn steward(&mut self, line: &str) -> Result<String> {
        let (is_killed, after) = (self.draw(2) == 0, Duration::from_millis(self.draw(600) as u64));
        if is_killed {
            self.archive.steward("withdraw --list")?;
            let _killed = self.archive.shell.spawn(&format!("steward {line} --yes"), "log");
            sleep(after);
        }
        self.archive.steward(line)
    }

    fn step(&mut self) -> Result<()> {
        let served = self.pick(|it| it == State::Served);
        let withdrawn = self.pick(|it| matches!(it, State::Withdrawn(_)));
        let purged = self.pick(|it| matches!(it, State::Purged(_)));
        let draw = self.draw(14);
        let taken_down = if draw < 10 { withdrawn } else { purged };
        match (draw, served, taken_down.map(|at| (at, self.records[at].state))) {
            (0..3, Some(at), _) => {
                let said = self.steward(&format!("withdraw {} --json", self.records[at].what))?;
                let said: serde_json::Value = serde_json::from_str(&said)?;
                let number = said["withdrawals"][0]["number"].as_u64().context("no number")?;
                (self.records[at].state, self.is_backup_old) = (State::Withdrawn(number), true);
            }
            (3, _, Some((at, State::Withdrawn(number)))) => self.undo(at, number)?,
            (4..7, _, Some((at, State::Withdrawn(number)))) => {
                let is_copied = self.records[at].inner.is_some() || self.draw(4) > 0;
                self.purge(at, number, is_copied)?;
            }
            (7, _, Some((_, State::Withdrawn(last)))) => {
                for number in (1..=last).filter(|_| self.is_backup_old) {
                    for line in ["purge", "withdraw --undo", "purge --copy steward.purged --undo"] {
                        self.archive.steward(&format!("{line} {number} --dir backup")).unwrap_err();
                    }
                }
                self.archive.shell.script("rm -r backup; cp -aL steward backup")?;
                self.is_backup_old = false;
            }
            (10..12, _, Some((at, State::Purged(number)))) => self.unpurge(at, number)?,
            (12.., _, Some((at, State::Purged(number)))) => self.forget(at, number)?,
            _ => return self.save(),
        }
        self.check()
    }

    fn purge(&mut self, at: usize, number: u64, is_copied: bool) -> Result<()> {
        let versions = if at % 5 == 4 { "--versions 1.." } else { "" };
        let copy = if is_copied { "" } else { "--no-copy --despite-unlisted" };
        self.steward(&format!("purge {number} {versions} {copy}"))?;
        let own = self.archive.address(&format!("{}/own", self.records[at].folder))?;
        assert!(self.archive.await_deletion(number)?.contains(&own));
        self.records[at].copies.extend(is_copied.then_some(number));
        self.records[at].state =
            if is_copied { State::Purged(number) } else { State::Gone(number) };
        Ok(())
    }

    fn unpurge(&mut self, at: usize, number: u64) -> Result<()> {
        self.steward(&format!("purge --undo {number}"))?;
        (self.records[at].state, self.is_backup_old) = (State::Withdrawn(number), true);
        Ok(())
    }

    /// Now and then from the backup, however old. By then the steward has heard of the inner record.
    fn forget(&mut self, at: usize, number: u64) -> Result<()> {
        let dir = ["steward", "backup"][self.draw(2)];
        let numbers = String::from_iter(self.records[at].copies.iter().map(|it| format!(" {it}")));
        let line =
            format!("purge --forget{numbers} --copy steward.purged --despite-unlisted --dir {dir}");
        if let Some(inner) = self.records[at].inner.clone()
            && let chunk = self.archive.address(&format!("{}/inner", self.records[at].folder))?
            && self.archive.chunks(number, "purged")?.contains(&chunk)
        {
            let said = self.archive.steward(&format!("{line} --spare {inner}")).unwrap_err();
            assert!(said.to_string().contains("other records need 1 chunk"), "{said}");
            self.unpurge(at, number)?;
            self.steward(&format!("withdraw --again --spare {inner}"))?;
            self.purge(at, number, true)?;
        }
        match self.steward(&line) {
            // The killed run has finished it.
            Err(cause) if cause.to_string().contains("has no copy") => {}
            forgotten => drop(forgotten?),
        }
        let own = self.archive.address(&format!("{}/own", self.records[at].folder))?;
        assert!(!self.archive.shell.path("steward.purged/chunks").join(own).exists());
        self.records[at].state = State::Gone(number);
        Ok(())
    }

    fn undo(&mut self, at: usize, number: u64) -> Result<()> {
        match self.steward(&format!("withdraw --undo {number}")) {
            // The killed run has finished it.
            Err(cause) if cause.to_string().contains("there is no withdrawal") => {}
            undone => drop(undone?),
        }
        (self.records[at].state, self.is_backup_old) = (State::Served, true);
        Ok(())
    }

    fn check(&self) -> Result<()> {
        let shell = &self.archive.shell;
        self.records.iter().try_for_each(|Record { what, folder, state, .. }| match state {
            State::Served => {
                let get =
                    format!("rm -rf got; sectionstore get {what} -o got; diff -r got {folder}");
                wait_for(folder, || shell.script(&get)).map(drop)
            }
            _ => wait_until(&format!("the refusal of {folder}"), || {
                let got = shell.script(&format!("sectionstore get {what}/own -o - >/dev/null"));
                Ok(got.is_err_and(|cause| cause.to_string().contains("taken down")))
            }),
        })
    }
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn no_history_of_takedowns_costs_another_record_a_byte_or_lifts_a_withdrawal() -> Result<()> {
    let seed: u64 = std::env::var("SEED").map_or(Ok(1), |seed| seed.parse())?;
    let (archive, chance) = (Archive::new(&["letters"])?, Hash::of("history", &seed));
    archive.shell.script("cp -aL steward backup")?;
    let mut history = History { archive, chance, records: Vec::new(), is_backup_old: false };
    for step in 0..STEPS {
        history.step().with_context(|| format!("step {step}"))?;
    }
    assert!(history.pick(|it| matches!(it, State::Gone(_))).is_some(), "this seed deletes nothing");
    for at in 0..history.records.len() {
        if let State::Purged(number) = history.records[at].state {
            history.unpurge(at, number)?;
        }
    }
    for at in 0..history.records.len() {
        if let state @ (State::Withdrawn(number) | State::Gone(number)) = history.records[at].state
        {
            history.undo(at, number)?;
            if state == State::Gone(number) {
                history.records[at].state = state;
            }
        }
    }
    for Record { folder, inner, .. } in &history.records {
        inner.iter().try_for_each(|link| history.archive.has(link, &format!("{folder}/inner")))?;
    }
    history.check()
}
