//! Random histories of takedowns in which staff restore their folder, unplug disks and repeat commands.
//!
//! Any command may refuse. Throughout, every record that nobody has withdrawn is whole. In the end all copies and
//! withdrawals are undone, and only a record whose own number was given to `--forget` or `--no-copy` may lack a byte.
//! `SEED` picks another history.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use sectionstore_lab::wait_for;
use sectionstore_protocol::Hash;
use serde_json::Value;

use super::Archive;

const STEPS: usize = 60;
const RECORDS: usize = 8;
const DISKS: [&str; 3] = ["steward.purged", "disk", "stick"];

struct History {
    archive: Archive,
    /// Each draw hashes it again.
    chance: Hash,
    /// Each record's link or path. Its folder on disk is `box-INDEX`, and so is its grant's label.
    records: Vec<String>,
    /// The record that each number stands for, as staff know it from the steward's folder and from its backup.
    meant: [BTreeMap<u64, usize>; 2],
    withdrawn: BTreeSet<usize>,
    purged: BTreeSet<usize>,
    gone: BTreeSet<usize>,
}

impl History {
    fn draw(&mut self, below: usize) -> usize {
        self.chance = Hash::of("history", &self.chance);
        usize::from(u16::from_le_bytes([self.chance.0[0], self.chance.0[1]])) % below
    }

    /// Under a name, listed, with only a bookmark, or with no trace. Each shares a file with two others.
    fn save(&mut self, at: usize) -> Result<()> {
        let (archive, folder) = (&self.archive, format!("box-{at}"));
        let (grant, next) = (format!("{folder}.grant"), (at + 1) % RECORDS);
        archive.scan(&format!("{folder}/in/own"), 9000)?;
        archive.shell.script(&format!("cp shared-{at} shared-{next} {folder}/in"))?;
        let word = archive.shell.run("steward grant --name letters")?;
        archive.shell.write(&grant, &word);
        let put = |flags: &str| archive.shell.run(&format!("put {folder} --grant {grant} {flags}"));
        self.records.push(match at % 4 {
            0 => put(&format!("--into letters/{folder}")).map(|_| format!("letters/{folder}"))?,
            1 => put("--listing-patience 360")?,
            2 => put("--listing-patience 0")?,
            _ => archive.save_unlisted_as(&word, &folder)?,
        });
        Ok(())
    }

    fn withdraw(&mut self) -> Result<()> {
        // Neighbours share a file, so they follow each other.
        let at = (self.withdrawn.len() + RECORDS - usize::from(self.draw(4) == 0)) % RECORDS;
        let what = match !at.is_multiple_of(4) && self.draw(2) == 0 {
            true => format!("--written-by box-{at}.grant"),
            false => self.records[at].clone(),
        };
        self.withdrawn.insert(at);
        if let Ok(said) = self.archive.steward(&format!("withdraw {what} --json")) {
            let number = serde_json::from_str::<Value>(&said)?["withdrawals"][0]["number"].as_u64();
            self.meant[0].insert(number.context("no number")?, at);
        }
        Ok(())
    }

    /// As a rule the next step for that number, and otherwise any.
    fn command(&mut self, number: u64, at: usize) {
        let (disk, is_purged) = (DISKS[self.draw(DISKS.len())], self.purged.contains(&at));
        let draw = if is_purged { 4 + self.draw(12) } else { self.draw(7) };
        let links = if at.is_multiple_of(4) { "" } else { "--links links" };
        self.archive.shell.write("links", &self.records[at]);
        let is_away = self.archive.shell.path(&format!("{disk}.away")).exists();
        let line = match draw {
            0..6 if !is_away => format!("purge {number} {links} --whoever-saved --copy {disk}"),
            0..6 => return,
            6 => format!("purge {number} {links} --whoever-saved --no-copy --despite-unlisted"),
            7..10 => format!("purge --undo {number}"),
            10..12 => format!("purge --forget {number} --despite-unlisted"),
            _ => format!("withdraw --undo {number}"),
        };
        let said = self.archive.steward(&line);
        println!("box-{at}: {line}: {:?}", said.as_ref().map_err(ToString::to_string));
        let Ok(said) = said else { return };
        if line.contains("--no-copy") || line.contains("--forget") {
            self.gone.insert(at);
        } else if said.contains("It first saves a copy") {
            self.purged.insert(at);
        }
    }

    /// Staff then show the restored folder their disks.
    fn restore(&mut self) -> Result<()> {
        self.archive.shell.script("cp backup/* steward/")?;
        self.meant[0] = self.meant[1].clone();
        self.archive.steward("withdraw --again --overrule --take-down all")?;
        self.plug_in()
    }

    fn plug_in(&self) -> Result<()> {
        for disk in DISKS {
            self.archive
                .shell
                .script(&format!("[[ ! -e {disk}.away ]] || mv {disk}.away {disk}"))?;
            // There is no such withdrawal, so this only looks.
            self.archive.says(&format!("purge --undo 0 --copy {disk}"), 1)?;
        }
        Ok(())
    }

    fn step(&mut self) -> Result<()> {
        let (disk, at) =
            (DISKS[self.draw(DISKS.len())], self.draw(self.meant[0].len().clamp(1, 2)));
        let recent = self.meant[0].iter().rev().nth(at).map(|(number, at)| (*number, *at));
        match (self.draw(20), recent) {
            (0..12, Some((number, at))) => self.command(number, at),
            (12..14, _) => {
                self.archive.shell.script("mkdir -p backup; cp steward/{notice*,ticket,withdrawals.json} backup")?;
                self.meant[1] = self.meant[0].clone();
            }
            (14, _) if self.archive.shell.path("backup").exists() => self.restore()?,
            (15..17, _) => drop(self.archive.shell.script(&format!(
                "if [[ -e {disk}.away ]]; then mv {disk}.away {disk}; elif [[ -e {disk} ]]; then mv {disk} {disk}.away; fi"
            ))?),
            _ => self.withdraw()?,
        }
        Ok(())
    }

    /// All records are whole but these.
    fn check(&self, but: &BTreeSet<usize>) -> Result<()> {
        (0..RECORDS).filter(|at| !but.contains(at)).try_for_each(|at| {
            let what = &self.records[at];
            let get = format!("rm -rf got; sectionstore get {what} -o got; diff -r got box-{at}");
            wait_for(&format!("box-{at}"), || self.archive.shell.script(&get)).map(drop)
        })
    }

    /// Runs the undo of each copy that the list names, and then undoes each withdrawal.
    fn undo_all(&self) -> Result<()> {
        self.plug_in()?;
        let listed = self.archive.says("withdraw --list", 0)?;
        for (disk, rest) in
            listed.lines().filter_map(|it| it.split_once(" has a copy of withdrawal "))
        {
            let number = rest.split(' ').next().context("no number")?;
            self.archive.says(&format!("purge --undo {number} --copy {disk}"), 0)?;
        }
        let listed = self.archive.shell.json("steward withdraw --list")?;
        for it in listed["withdrawals"].as_array().context("no list")? {
            self.archive.steward(&format!("withdraw --undo {}", it["number"]))?;
        }
        Ok(())
    }
}

#[test]
#[ignore = "slow: .ci/run runs it"]
fn no_history_with_restored_folders_and_absent_disks_costs_another_record_a_byte() -> Result<()> {
    let seed: u64 = std::env::var("SEED").map_or(Ok(1), |seed| seed.parse())?;
    let (archive, chance) = (Archive::new(&[])?, Hash::of("history", &seed));
    let (records, meant, withdrawn, purged, gone) = Default::default();
    let mut history = History { archive, chance, records, meant, withdrawn, purged, gone };
    (0..RECORDS).try_for_each(|at| history.archive.scan(&format!("shared-{at}"), 3000))?;
    (0..RECORDS).try_for_each(|at| history.save(at))?;
    history.archive.network.await_repair("every copy", || history.archive.shell.run("audit"))?;
    for step in 0..STEPS {
        history.step().with_context(|| format!("step {step}"))?;
        if step % 4 == 3 {
            history.check(&history.withdrawn)?;
        }
    }
    history.undo_all()?;
    history.check(&history.gone)?;
    assert!(!history.purged.is_subset(&history.gone), "this seed brings nothing back");
    Ok(())
}
