//! The checker's commands. See `testing/checker/README.md`.

use std::fs;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use sectionstore_checker::judge;
use sectionstore_checker::record::{self, Event};

/// Judges what the lab has recorded of a Sectionstore network by the promises
#[derive(Parser)]
enum Command {
    /// Judge the records of one run. Fails on a violation, and on a run that shows nothing
    Judge {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        /// How far apart the clocks of the machines that made them may be
        #[arg(long, default_value_t = 0)]
        skew_ms: u64,
        /// Write the figures of each phase of a fleet's run to this file, as JSON
        #[arg(long)]
        figures: Option<PathBuf>,
        /// The shares of a fleet whose machines were lost. Give what you have of their records
        #[arg(long, value_delimiter = ',')]
        lost: Vec<usize>,
    },
    /// Print a record, an event on each line
    Show { record: PathBuf },
}

fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Judge { records, skew_ms, figures, lost } => {
            verdict(&records, &lost, skew_ms, figures)
        }
        Command::Show { record } => {
            record::read(&record)?.iter().try_for_each(show)?;
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn verdict(
    records: &[PathBuf],
    lost: &[usize],
    skew_ms: u64,
    figures: Option<PathBuf>,
) -> Result<ExitCode> {
    let mut events = Vec::from_iter(lost.iter().copied().map(Event::Lost));
    for path in records {
        events.extend(record::read(path)?);
    }
    if let Some(path) = figures {
        let figures = judge::measure(&events)?;
        fs::write(path, format!("{figures:#}"))?;
        for (name, figure) in figures["repair"].as_object().into_iter().flatten() {
            println!("from the first fault on, {name}: {figure}");
        }
    }
    let verdict = judge::judge(&events, skew_ms)?;
    print!("{verdict}");
    Ok(if verdict.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn show(event: &Event) -> std::io::Result<()> {
    writeln!(stdout(), "{event:?}")
}
