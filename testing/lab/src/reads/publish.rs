//! The row in which one large file is saved beside the readers.

use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::Value;

use super::stage::Stage;
use super::tally::Tally;
use crate::wait::sleep_until;
use crate::{Content, Record, Routes};

/// Two terabytes a day, in megabytes a second.
const INGEST: u64 = 23;
const MB: u64 = 1_000_000;

#[derive(Clone, Debug, clap::Args)]
pub struct Publishing {
    #[arg(long, default_value = "direct")]
    way: Way,
    /// In MB/s [default: as fast as it goes]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pace: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Way {
    Direct,
    Via,
    Upload,
}

/// A save's link, the bytes that were sent for it, and its time.
pub type Saved = ((String, u64), Duration);

impl Publishing {
    /// The bytes of a row of this `length`. Without a pace, they are what the target takes in meanwhile.
    pub fn bytes(&self, length: Duration) -> u64 {
        self.pace.map_or(INGEST, u64::from) * MB * length.as_secs()
    }

    /// Has `watch` make the save, and reads all of it back afterwards.
    pub fn play(
        &self,
        stage: &Stage,
        length: Duration,
        tally: &mut Tally,
        watch: impl FnOnce(&mut Tally, &mut (dyn FnMut() -> Result<Saved> + Send)) -> Result<Saved>,
    ) -> Result<()> {
        ensure!(self.way != Way::Upload || self.pace.is_none(), "an upload takes no pace");
        let content = Content { seed: fastrand::u64(..), len: self.bytes(length) };
        let (writer, _) = stage.gateway(&stage.new_map()?, 0, None)?;
        let http = writer.http.by(Routes { timeout: 3600.0, ..Routes::default() });
        let folder = stage.folder(&[Record { link: "scans".into(), content }])?;
        let mut put = stage.publisher("put --json")?;
        put.args(["--via", &http.url].iter().filter(|_| self.way == Way::Via));
        put.arg(if self.pace.is_some() { "-".into() } else { folder.path().join("scans") });
        let mut save = || -> Result<(String, u64)> {
            if self.way == Way::Upload {
                return Ok((http.save(content)?.link, content.len));
            }
            let mut child = put.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
            self.feed(child.stdin.take().context("no pipe")?, content)?;
            let report: Value = serde_json::from_slice(&child.wait_with_output()?.stdout)?;
            let said = report["link"].as_str().zip(report["sent_bytes"].as_u64());
            said.map(|(link, sent)| (link.to_owned(), sent)).context("`put` has failed")
        };
        let (cpu, mut timed) = (writer.process.process().cpu()?, || {
            let began = Instant::now();
            Ok((save()?, began.elapsed()))
        });
        let ((link, sent), took) = watch(tally, &mut timed)?;
        let (cpu, len) = (writer.process.process().cpu()? - cpu, content.len as f64);
        tally.worst("put_s_per_GB", took.as_secs_f64() * 1e9 / len);
        tally.worst("sent_percent", 100.0 * sent as f64 / len);
        tally.worst("writer_s_per_GB", cpu.as_secs_f64() * 1e9 / len);
        tally.worst("writer_MiB", writer.process.process().peak_rss_mib()?);
        let failures = http.check(&[Record { link, content }]);
        ensure!(failures.is_empty(), "cannot read it back: {}", failures[0]);
        writer.stop()
    }

    fn feed(&self, mut pipe: impl Write, Content { seed, len }: Content) -> Result<()> {
        let (Some(pace), began) = (self.pace, Instant::now()) else { return Ok(()) };
        for at in 0..len / MB {
            sleep_until(began + Duration::from_secs(at) / pace);
            pipe.write_all(&sectionstore_checker::content::slice(seed, at * MB..(at + 1) * MB))?;
        }
        Ok(())
    }
}
