//! The row in which nothing is short: one address reads as fast as it can, first as a mirror and then a ZIP.

use std::io::{Cursor, Read};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::row::{Row, reads};
use super::stage::{RECORD_BYTES, Stage};
use super::tally::Tally;
use crate::Record;
use crate::gateway::GatewayProcess;
use crate::process::output;

/// As many as rclone's checkers and transfers together.
const CLIENTS: usize = 12;
const ZIPPED: usize = 100;

pub fn play(row: &Row, stage: &Stage, gateway: &GatewayProcess, tally: &mut Tally) -> Result<()> {
    let megabytes = |records: usize| (records as u64 * RECORD_BYTES) as f64 / 1e6;
    let (options, before) = (format!("--clients {CLIENTS} --skew 0 --ranges 0"), tally.served());
    tally.watch(
        stage,
        gateway,
        || reads(&gateway.http, &stage.records, &options),
        || row.wait(),
    )?;
    tally.worst("MB_per_s", megabytes(tally.served() - before) / row.length().as_secs_f64());

    let named = |(number, record): (usize, &Record)| Record { link: number.to_string(), ..*record };
    let files = Vec::from_iter(stage.records.iter().enumerate().take(ZIPPED).map(named));
    let saved = output(stage.publisher("put --json")?.arg(stage.folder(&files)?.path()))?;
    let saved: Value = serde_json::from_str(&saved)?;
    let (link, began) = (saved["link"].as_str().context("`put` gives no link")?, Instant::now());
    let bytes = gateway.http.download(&format!("/a/{link}/?zip"))?;
    tally.worst("zip_MB_per_s", megabytes(files.len()) / began.elapsed().as_secs_f64());
    let mut zip = zip::ZipArchive::new(Cursor::new(bytes))?;
    for Record { link, content } in files {
        let mut bytes = Vec::new();
        zip.by_name(&link)?.read_to_end(&mut bytes)?;
        ensure!(bytes == content.bytes(), "a promise is broken: the ZIP has wrong bytes");
    }
    Ok(())
}
