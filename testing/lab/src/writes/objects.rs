//! The rows of small objects through S3. `lab objects` plays them at any store.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use serde_json::Value;

use crate::gateway::{GatewayProcess, RUNTIME};
use crate::load::percentile;
use crate::process::output;
use crate::reads::stage::Stage;
use crate::reads::tally::Tally;
use crate::s3::S3;
use crate::{Content, Failure, Gateway, Record, Routes};

/// Writers that each send their next object once they have an answer.
#[derive(Clone, Debug, clap::Args)]
pub struct Objects {
    /// At the first gateway
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    writers: u16,
    /// Further writers, each at a gateway of its own. They all write at the first one beforehand, for comparison
    #[arg(long, default_value_t = 0)]
    rivals: u8,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    #[arg(long, default_value_t = 4096)]
    bytes: u64,
    /// First make so many versions. After 500 in a burst, a name takes one a second
    #[arg(long, default_value_t = 0)]
    aged: u16,
}

/// The same at a store that is running.
#[derive(Clone, Debug, clap::Args)]
pub struct ObjectsAt {
    /// Its gateways: one, and one for each rival
    #[arg(required = true)]
    urls: Vec<String>,
    /// REGION:BUCKET:KEY:SECRET
    #[arg(long)]
    s3: S3,
    #[command(flatten)]
    objects: Objects,
}

/// Each write's milliseconds, and its end.
type Writes = Vec<(f64, Result<Record, Failure>)>;

impl ObjectsAt {
    /// Prints the figures on one line.
    pub fn run(self) -> Result<()> {
        let mut tally = Tally::default();
        self.objects.measure(&self.urls, &self.s3, &mut tally)?;
        let notes = tally.notes.iter().map(|(name, value)| format!("{name}={value:.1}"));
        println!("{}", Vec::from_iter(notes).join(" "));
        Ok(())
    }
}

impl Objects {
    pub fn play(&self, stage: &Stage, tally: &mut Tally) -> Result<()> {
        let ((ticket, grant), file) = (stage.words()?, stage.new_map()? + "/keys");
        let mut command = Command::new(&stage.reader);
        output(command.args(["s3-keys", "--grant", &grant.to_string(), "-o", &file]))?;
        let keys: Value = serde_json::from_slice(&std::fs::read(&file)?)?;
        let (access, secret) =
            (keys["s3"]["access_key"].as_str().zip(keys["s3"]["secret_key"].as_str()))
                .context("`s3-keys` has written no keys")?;
        let s3 = format!("us-east-1:sample:{access}:{secret}").parse()?;
        let start = |_| {
            let mut command = Command::new("sh");
            command.args(["-c", r#"exec "$@" --s3 "$0""#, &file]).arg(&stage.reader);
            GatewayProcess::with_cache(command, &stage.out, &stage.new_map()?, &ticket, &grant, 256)
        };
        // One more, at which all is read back.
        let gateways = (0..self.rivals as usize + 2).map(start).collect::<Result<Vec<_>>>()?;
        let urls = Vec::from_iter(gateways.iter().map(|it| it.http.url.to_string()));
        let mut figures = Tally::default();
        tally.count(stage, || {
            for gateway in &gateways {
                let is_ready = || Ok(RUNTIME.block_on(gateway.fetch("/readyz"))?.0 == 200);
                crate::wait_until("a gateway", is_ready)?;
            }
            self.measure(&urls, &s3, &mut figures)
        })?;
        tally.notes = figures.notes;
        gateways.into_iter().try_for_each(GatewayProcess::stop)
    }

    fn measure(&self, urls: &[String], s3: &S3, tally: &mut Tally) -> Result<()> {
        let (rivals, writers) = (usize::from(self.rivals), usize::from(self.writers));
        ensure!(urls.len() > rivals, "each rival needs a gateway of its own");
        let all = Vec::from_iter(urls.iter().map(|url| Gateway::new(url, None, Routes::default())));
        // A write costs more in a fuller folder, so each part of the row has its own.
        let in_new_folder = || {
            let routes = Routes { s3: Some(s3.in_new_folder()), ..Routes::default() };
            Vec::from_iter(all.iter().map(|gateway| gateway.by(routes.clone())))
        };
        // A gateway's first writes wait for its connections.
        let first = in_new_folder();
        for gateway in first.iter().chain(vec![&first[0]; 3 + usize::from(self.aged)]) {
            gateway.save(self.content())?;
        }
        let play = |are_apart: bool| {
            let all = in_new_folder();
            let rivals =
                Vec::from_iter((1..=rivals).map(|at| &all[if are_apart { at } else { 0 }]));
            self.write(&vec![&all[0]; writers], &rivals, &all[all.len() - 1])
        };
        let alone = (rivals > 0).then(|| play(false)).transpose()?.map(|(rate, _)| rate);
        let (rate, [own, theirs]) = play(true)?;
        let rank = |writes: &Writes, rank| {
            let mut times = Vec::from_iter(writes.iter().map(|(ms, _)| *ms));
            times.sort_unstable_by(f64::total_cmp);
            percentile(&times, times.len(), rank).unwrap_or(f64::INFINITY)
        };
        tally.worst("per_s", rate);
        tally.worst("p50", rank(&own, 500));
        tally.worst("max", rank(&own, 1000));
        tally.worst("refused", own.iter().chain(&theirs).filter(|it| it.1.is_err()).count() as f64);
        if let Some(alone) = alone {
            tally.worst("percent", 100.0 * rate / alone);
            tally.worst("rivals_saved", theirs.iter().filter(|it| it.1.is_ok()).count() as f64);
            tally.worst("rivals_max", rank(&theirs, 1000));
        }
        Ok(())
    }

    /// Gives what the `crowd` has saved in a second, and the writes of both kinds. All is read back at `other`.
    fn write(
        &self,
        crowd: &[&Gateway],
        rivals: &[&Gateway],
        other: &Gateway,
    ) -> Result<(f64, [Writes; 2])> {
        let began = Instant::now();
        let writer = async |gateway: &&Gateway| {
            let mut writes = Writes::new();
            while began.elapsed().as_secs() < self.seconds {
                let sent = Instant::now();
                let outcome = gateway.write(self.content()).await;
                let is_refused = outcome.is_err();
                writes.push((1000.0 * sent.elapsed().as_secs_f64(), outcome));
                if is_refused {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            }
            writes
        };
        let own = async { (join_all(crowd.iter().map(writer)).await.concat(), began.elapsed()) };
        let ((own, took), theirs) =
            RUNTIME.block_on(async { tokio::join!(own, join_all(rivals.iter().map(writer))) });
        let writes = [own, theirs.concat()];
        let saved =
            |writes: &Writes| Vec::from_iter(writes.iter().filter_map(|it| it.1.clone().ok()));
        let failures = other.check(&[saved(&writes[0]), saved(&writes[1])].concat());
        ensure!(failures.is_empty(), "cannot read it back: {}", failures[0]);
        Ok((saved(&writes[0]).len() as f64 / took.as_secs_f64(), writes))
    }

    fn content(&self) -> Content {
        Content { seed: fastrand::u64(..), len: self.bytes }
    }
}
