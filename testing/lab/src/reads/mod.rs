//! The table of reads from many homes, for one build or several: see `README.md`.

mod allowances;
mod blackout;
mod cores;
mod first;
mod mirror;
mod people;
pub(crate) mod publish;
pub(crate) mod row;
pub(crate) mod stage;
pub(crate) mod table;
pub(crate) mod tally;
mod titles;

use std::path::Path;

use anyhow::{Result, ensure};

pub(crate) use self::people::{PEOPLE, address};
use self::row::{ALL, Kind, Row};
use self::stage::{Paths, Stage};
use self::table::{Playable, Table};
use self::tally::Tally;

/// The builds, the network and the rows.
#[derive(Clone, Debug, clap::Args)]
pub struct Reads {
    /// Each as KIND[,OPTION[=VALUE]]..., such as faults,rate=48,seconds=220,skew=0.9. The kinds are calm, ranges,
    /// faults, storm, publish, new, restarted, idle, first, capacity, people, mirror, titles, small, crawler, crowd and blackout.
    /// The options are rate, seconds, skew, warm, cores, hour, times and routers; way and pace for publish; pause for idle and first;
    /// gateways for first; offer, crawl, addresses, small and die for people; and dark, over and after for blackout
    #[arg(default_values = ALL)]
    rows: Vec<Row>,
    #[command(flatten)]
    table: Table,
}

impl Reads {
    /// Prints the table, and says whether it is sound: no line of it is void or has failed.
    pub fn run(self, binary: &Path) -> Result<bool> {
        let has_faults =
            |row: &Row| matches!(row.kind, Kind::Faults | Kind::Storm) || row.is_a_networks_last();
        ensure!(
            !self.rows.iter().any(|row| row.routers && has_faults(row)),
            "nodes behind routers cannot be given faults"
        );
        self.table.run(&self.rows, binary)
    }
}

impl Playable for Row {
    const OUT: &str = "target/reads";
    const HEADER: &str = tally::HEADER;

    fn name(&self) -> &str {
        &self.name
    }

    fn width(&self) -> usize {
        self.name.len().max(if self.kind == Kind::Blackout { 22 } else { 12 })
    }

    fn paths(&self) -> Paths {
        if self.routers { Paths::Routers } else { Paths::Homes }
    }

    fn is_last(&self) -> bool {
        self.is_a_networks_last()
    }

    fn play_on(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        self.play(stage, tally)
    }

    fn line(tally: &Tally) -> String {
        tally.line()
    }
}
