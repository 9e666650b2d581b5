//! The table of writes, for one build or several: see `README.md`. Each kind of row has a file.

mod beside;
mod bulk;
mod full;
mod objects;
mod small;

use std::path::Path;
use std::str::FromStr;

use anyhow::Result;
use clap::{Parser, Subcommand};

pub use self::objects::ObjectsAt;
use crate::reads::stage::{Paths, Stage};
use crate::reads::table::{Playable, Table};
use crate::reads::tally::Tally;

/// The builds, the network and the rows.
#[derive(Clone, Debug, clap::Args)]
pub struct Writes {
    /// Each as KIND[,OPTION[=VALUE]]..., such as bulk,way=via,pace=23. The row `help` lists the kinds, and KIND,help their options
    #[arg(required = true)]
    rows: Vec<Row>,
    #[command(flatten)]
    table: Table,
}

impl Writes {
    /// Prints the table, and says whether it is sound: no line of it is void or has failed.
    pub fn run(self, binary: &Path) -> Result<bool> {
        self.table.run(&self.rows, binary)
    }
}

#[derive(Clone, Debug, Parser)]
#[command(no_binary_name = true, override_usage = "KIND[,OPTION[=VALUE]]...")]
struct Row {
    #[arg(skip)]
    name: String,
    #[command(subcommand)]
    kind: Kind,
    /// Run on so many nodes with no links and no records
    #[arg(long, global = true, value_parser = clap::value_parser!(u16).range(5..))]
    loopback: Option<u16>,
}

#[derive(Clone, Debug, Subcommand)]
enum Kind {
    /// One large file: its speed, and what it costs the nodes
    Bulk(bulk::Bulk),
    /// A folder of small files: how many `put` saves a second, and what each costs
    Small(small::Small),
    /// Reads in calm, and beside writes at a set pace
    Beside(beside::Beside),
    /// Small objects through S3: one at a time, or a crowd beside rivals at other gateways
    Objects(objects::Objects),
    /// Small writes to nodes that have very many chunks
    Full(full::Full),
}

impl FromStr for Row {
    type Err = clap::Error;

    fn from_str(text: &str) -> Result<Self, clap::Error> {
        let row = Self::try_parse_from(text.replace(',', ",--").split(','))?;
        Ok(Self { name: text.into(), ..row })
    }
}

impl Playable for Row {
    const OUT: &str = "target/writes";
    const HEADER: &str = " busy late";

    fn name(&self) -> &str {
        &self.name
    }

    fn width(&self) -> usize {
        self.name.len()
    }

    fn paths(&self) -> Paths {
        self.loopback.map_or(Paths::Homes, Paths::Loopback)
    }

    fn is_last(&self) -> bool {
        matches!(self.kind, Kind::Full(_))
    }

    fn play_on(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        match &self.kind {
            Kind::Bulk(row) => row.play(stage, tally),
            Kind::Small(row) => row.play(stage, tally),
            Kind::Beside(row) => row.play(stage, tally),
            Kind::Objects(row) => row.play(stage, tally),
            Kind::Full(row) => row.play(stage, tally),
        }
    }

    fn line(tally: &Tally) -> String {
        tally.ending()
    }
}
