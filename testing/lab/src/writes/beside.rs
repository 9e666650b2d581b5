//! The row that compares reads beside writes with calm ones. Both are rows of the table of reads.

use anyhow::{Result, ensure};

use super::bulk::with_spares;
use crate::reads::row::Row;
use crate::reads::stage::Stage;
use crate::reads::tally::Tally;

#[derive(Clone, Debug, clap::Args)]
pub struct Beside {
    /// In MB/s
    #[arg(long, default_value_t = 23)]
    pace: u32,
    /// Reads a second
    #[arg(long, default_value_t = 24)]
    rate: u32,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
}

impl Beside {
    pub fn play(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        ensure!(!stage.records.is_empty(), "nodes on loopback have no records to read");
        let Self { pace, rate, seconds } = self;
        let row = |kind: &str| format!("{kind},rate={rate},seconds={seconds}").parse::<Row>();
        let (mut calm, mut beside) = (Tally::default(), Tally::default());
        row("calm")?.play(stage, &mut calm)?;
        with_spares(stage, || {
            row(&format!("publish,way=via,pace={pace}"))?.play(stage, &mut beside)
        })?;
        let [before, during] = [&calm, &beside].map(|it| it.p99().unwrap_or(f64::INFINITY));
        tally.worst("calm_p99", before);
        tally.worst("p99", during);
        tally.worst("ratio", during / before);
        tally.worst("misses", (beside.reads() - beside.served()) as f64);
        tally.worst("MB_per_s", 1000.0 / beside.notes["put_s_per_GB"]);
        tally.traces = std::mem::take(&mut beside.traces);
        tally.add_costs(beside);
        Ok(())
    }
}
