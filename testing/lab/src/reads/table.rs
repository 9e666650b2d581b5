//! Plays the rows of a table, for one build or several.
//!
//! Rows share a network, as setting one up takes longer than most rows. Each network is played by a
//! copy of this command in namespaces of its own, so that nothing of it outlasts its rows.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;
use std::{env, iter};

use anyhow::{Context, Result};
use serde_json::json;

use super::stage::{Paths, Stage};
use super::tally::Tally;
use crate::homes::HomeLink;
use crate::namespace::{ISOLATED, isolated};
use crate::process::output;

/// Tells a copy of this command the folder of the run. [`ISOLATED`] has the number of its network.
const FOLDER: &str = "SECTIONSTORE_LAB_FOLDER";

/// A row of a table.
pub trait Playable {
    /// The folder for the table's runs.
    const OUT: &str;
    const HEADER: &str;

    /// As it was typed.
    fn name(&self) -> &str;
    /// The longest name among its lines.
    fn width(&self) -> usize;
    fn paths(&self) -> Paths;
    /// Whether it leaves the network unfit for another row.
    fn is_last(&self) -> bool;
    fn play_on(&self, stage: &Stage, tally: &mut Tally) -> Result<()>;
    fn line(tally: &Tally) -> String;
}

/// The builds and the network.
#[derive(Clone, Debug, clap::Args)]
pub struct Table {
    /// A sectionstore binary, and after spaces any options for its `dev`. Several take turns [default: --binary]
    #[arg(long = "build", value_name = "BINARY")]
    builds: Vec<Build>,
    /// Run all nodes with the first build, and let the builds take turns as gateways, row by row
    #[arg(long)]
    same_nodes: bool,
    /// Do it all so many times
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    rounds: u8,
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u16).range(8..))]
    pub nodes: u16,
    /// The nodes for rows behind routers
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u8).range(8..250))]
    pub routed_nodes: u8,
    /// Records of 2 MiB. Each takes 25 MB of memory
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(1..))]
    pub records: u16,
    /// Files of 16 KiB. A crawl of them needs thousands
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(1..))]
    pub small: u16,
    /// The least seconds that the nodes get behind their links before the first row
    #[arg(long, default_value_t = 20)]
    pub rest: u64,
    #[command(flatten)]
    pub link: HomeLink,
    /// Each run gets a folder in here, with its table, its logs and every read [default: target/COMMAND]
    #[arg(long)]
    out: Option<PathBuf>,
}

#[derive(Clone, Debug)]
pub struct Build {
    pub binary: PathBuf,
    pub dev: String,
}

impl FromStr for Build {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (path, dev) = text.split_at(text.find(" --").unwrap_or(text.len()));
        let binary =
            fs::canonicalize(path).with_context(|| format!("there is no binary {path}"))?;
        Ok(Self { binary, dev: dev.into() })
    }
}

impl Table {
    /// Prints the table, and says whether it is sound: no line of it is void or has failed.
    pub fn run<R: Playable>(mut self, rows: &[R], binary: &Path) -> Result<bool> {
        if self.builds.is_empty() {
            self.builds.push(binary.to_string_lossy().parse()?);
        }
        if let (Ok(number), Some(folder)) = (env::var(ISOLATED), env::var_os(FOLDER)) {
            return self.play(rows, number.parse()?, folder.as_ref());
        }
        let out = self.out.as_deref().unwrap_or(R::OUT.as_ref());
        fs::create_dir_all(out)?;
        let out = fs::canonicalize(out)?;
        let folder = (1..)
            .map(|run: u32| out.join(run.to_string()))
            .find(|it| !it.exists())
            .context("too many runs")?;
        fs::create_dir(&folder)?;
        eprintln!("the logs and every read go to {}", folder.display());
        append(
            &folder.join("table.txt"),
            &format!("{}{}", self.label(rows, 0, "").replace('A', " "), R::HEADER),
        )?;
        let mut is_sound = true;
        for number in 0..self.networks(rows).len() {
            is_sound &= isolated()?
                .env(ISOLATED, number.to_string())
                .env(FOLDER, &folder)
                .status()?
                .success();
        }
        print!("{}", fs::read_to_string(folder.join("table.txt"))?);
        Ok(is_sound)
    }

    /// For each network, the build of its nodes and its rows.
    fn networks<'a, R: Playable>(&self, rows: &'a [R]) -> Vec<(usize, &'a [R])> {
        let groups = rows.chunk_by(|a, b| a.paths() == b.paths() && !a.is_last());
        let builds = if self.same_nodes { 1 } else { self.builds.len() };
        let round = groups.flat_map(|rows| (0..builds).map(move |build| (build, rows)));
        Vec::from_iter(round).repeat(self.rounds.into())
    }

    /// The start of a line. With several builds, A is the first.
    fn label<R: Playable>(&self, rows: &[R], build: usize, name: &str) -> String {
        let widths = rows.iter().map(R::width);
        let letter = ('A'..='Z').nth(build).filter(|_| self.builds.len() > 1);
        format!(
            "{}{name:1$}",
            letter.map_or(String::new(), |it| format!("{it} ")),
            widths.max().unwrap_or(0)
        )
    }

    /// Sets network `number` up, plays its rows, and says whether they are sound.
    fn play<R: Playable>(&self, all: &[R], number: usize, folder: &Path) -> Result<bool> {
        let ((build, rows), out) =
            (self.networks(all)[number], folder.join(format!("network-{number}")));
        let memory = out.join("memory");
        fs::create_dir_all(&memory)?;
        output(
            Command::new("mount").args(["-t", "tmpfs", "-o", "size=90%", "nodes"]).arg(&memory),
        )?;
        output(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        let dir = memory.join("net");
        let is_sound = match Stage::set(self, &self.builds[build], rows[0].paths(), &dir) {
            Ok(mut stage) => {
                let readers = if self.same_nodes { 0..self.builds.len() } else { build..build + 1 };
                let turns =
                    rows.iter().flat_map(|row| readers.clone().map(move |reader| (row, reader)));
                let mut is_sound = true;
                for (turn, (row, reader)) in turns.enumerate() {
                    stage.reader.clone_from(&self.builds[reader].binary);
                    stage.out = out.join(format!("{turn}-{}", row.name()));
                    let mut tally = Tally::default();
                    tally.error =
                        row.play_on(&stage, &mut tally).err().map(|error| format!("{error:#}"));
                    is_sound &= self.report(all, folder, &stage.out, reader, row.name(), &tally)?;
                }
                is_sound
            }
            Err(error) => {
                let mut tally = Tally::default();
                tally.error = Some(format!("{error:#}"));
                self.report(all, folder, &out, build, "set-up", &tally)?
            }
        };
        let copy = r#"cd "$0" && find . -name '*.log' -exec cp --parents -t "$1" {} +"#;
        output(Command::new("sh").args(["-c", copy]).args([&dir, &out]))?;
        Ok(is_sound)
    }

    /// Adds a row's lines to the table in `folder`, keeps its reads in `out`, and says whether it is sound.
    fn report<R: Playable>(
        &self,
        all: &[R],
        folder: &Path,
        out: &Path,
        build: usize,
        row: &str,
        tally: &Tally,
    ) -> Result<bool> {
        fs::create_dir_all(out)?;
        let parts = tally.parts.iter().map(|(name, part)| (*name, format!("  {name}"), part));
        let mut is_sound = true;
        for (part, name, tally) in iter::once(("reads", row.into(), tally)).chain(parts) {
            let line = self.label(all, build, &name) + &R::line(tally);
            eprintln!("{line}");
            append(&folder.join("table.txt"), &line)?;
            let sums = json!({ "build": self.builds[build].binary, "row": row, "part": part, "sums": tally });
            append(&folder.join("sums.jsonl"), &sums.to_string())?;
            let name = part.replace(',', "").replace(' ', "-") + ".jsonl";
            let mut file = BufWriter::new(File::create(out.join(name))?);
            tally.traces.iter().try_for_each(|trace| writeln!(file, "{}", json!(trace)))?;
            file.flush()?;
            is_sound &= tally.is_sound();
        }
        Ok(is_sound)
    }
}

fn append(path: &Path, line: &str) -> Result<()> {
    Ok(writeln!(File::options().create(true).append(true).open(path)?, "{line}")?)
}
