//! Adding a folder to a very large collection, beside saving such a folder alone.
//!
//! The collection is manifests alone: its files have made-up addresses, and nothing ever reads them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_checker::content;
use sectionstore_client::testing::Memory;
use sectionstore_client::{Client, Edit, FolderEntry, Grant, Link};
use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::{Address, codec};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::{on, rounded, seconds};
use crate::Network;
use crate::process::Child;

const WRITES_AT_ONCE: usize = 128;
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Options of `lab large`.
#[derive(clap::Args)]
pub struct Large {
    /// The files in the collection. Each takes about 55 bytes on every holder
    #[arg(long, default_value_t = 10_000_000)]
    files: u64,
    /// How many of them are in one folder. With all, the new folder goes in the middle of that one
    #[arg(long, default_value_t = 1000)]
    per_folder: u64,
    /// The files that are added
    #[arg(long, default_value_t = 1000)]
    added: u64,
    /// The bytes of each
    #[arg(long, default_value_t = 4096)]
    bytes: u64,
    /// How often both are timed, in turn
    #[arg(long, default_value_t = 3)]
    repeats: u64,
    /// Options of `sectionstore dev`
    #[arg(long, default_value = "--nodes 5 --elders 4 --gateways 0", allow_hyphen_values = true)]
    dev: String,
    /// Use the network that runs in this folder, and the collection that an earlier run has left there
    #[arg(long)]
    dir: Option<PathBuf>,
}

impl Large {
    pub(super) fn measure(&self, binary: &Path) -> Result<Value> {
        match &self.dir {
            Some(dir) => self.measure_on(&Network::attach(binary, dir.clone())),
            None => on(binary, &self.dev, |network| self.measure_on(network)),
        }
    }

    fn measure_on(&self, network: &Network) -> Result<Value> {
        let entries = Runtime::new()?.block_on(self.plant(network))?;
        let (home, mut runs) = (tempfile::tempdir()?, Vec::new());
        for _ in 0..self.repeats {
            let middle = self.files / 2 / if self.is_flat() { 1 } else { self.per_folder };
            let into = format!("sample/{middle:08} added {}", fastrand::u32(..));
            let alone = self.put(network, home.path(), &[])?;
            runs.push(json!({ "alone": alone, "into": self.put(network, home.path(), &["--into", &into])? }));
        }
        Ok(json!({ "entries": entries, "added": self.added, "runs": runs }))
    }

    fn is_flat(&self) -> bool {
        self.per_folder >= self.files
    }

    /// Makes the collection the newest version of `dev`'s name, and gives its files and folders.
    async fn plant(&self, network: &Network) -> Result<u64> {
        let dev = network.dev()?;
        let (client, grant) =
            (Client::connect(&dev.ticket.parse()?, None).await?, dev.grant.parse::<Grant>()?);
        let newest = client.newest(&"sample".parse()?).await?;
        if let Some(entries) =
            newest.as_ref().map(|v| v.link().entries()).filter(|n| *n >= self.files)
        {
            return Ok(entries);
        }
        let memory = Memory::new(client.network().params().chunk_bytes());
        let folder = |first: u64| {
            let file = |number: u64| {
                let made_up = (0_u8, 1000_u64, vec![Address::of_chunk(&number.to_le_bytes())]);
                let link =
                    codec::decode::<Link>(&codec::encode(&made_up)).expect("that is a file's link");
                FolderEntry { name: format!("{number:08}.tif"), link }
            };
            memory.save_folder((first..self.files.min(first + self.per_folder)).map(file))
        };
        let folders = (0..self.files.div_ceil(self.per_folder)).map(|number| FolderEntry {
            name: format!("{number:08}"),
            link: folder(number * self.per_folder),
        });
        let root =
            if self.is_flat() { folder(0) } else { memory.save_folder(Vec::from_iter(folders)) };

        let chunks = std::mem::take(&mut memory.state().chunks);
        eprintln!("saving {} manifests", chunks.len());
        let writes = stream::iter(chunks).map(|(address, bytes)| {
            client.write(
                address,
                Chunk { stamp: grant.stamp(client.network(), address), bytes },
                false,
            )
        });
        writes.buffer_unordered(WRITES_AT_ONCE).try_for_each(async |_| Ok(())).await?;
        let (edit, publisher) =
            (Edit::new(&client.reader(), Some(&root)), client.record_publisher(grant.clone())?);
        client.publish((&grant, &publisher), newest.as_ref(), &edit).await?;
        client.close().await;
        Ok(root.entries())
    }

    /// Times a `put` of new files by a publisher who has only the ticket, and watches its memory.
    fn put(&self, network: &Network, home: &Path, options: &[&str]) -> Result<Value> {
        let (folder, map) = (tempfile::tempdir_in(home)?, tempfile::tempdir_in(home)?);
        for number in 0..self.added {
            let bytes = content::slice(fastrand::u64(..), 0..self.bytes);
            fs::write(folder.path().join(format!("{number:04}.tif")), bytes)?;
        }
        let (mut command, words) = (network.command(), network.dir().join("dev.json"));
        command.arg("put").arg(folder.path()).args(options).arg("--map-dir").arg(map.path());
        command.arg("--ticket").arg(&words).arg("--grant").arg(&words);
        let (began, mut peak_mib) = (Instant::now(), 0.0);
        let mut put = Child::spawn(command.stdout(Stdio::null()).stderr(Stdio::null()))?;
        let status = loop {
            peak_mib = put.process().peak_rss_mib().unwrap_or(peak_mib);
            match put.0.try_wait()? {
                Some(status) => break status,
                None => sleep(LOOK_EVERY),
            }
        };
        ensure!(status.success(), "{command:?} has failed");
        Ok(json!({ "seconds": seconds(began.elapsed()), "peak_mib": rounded(peak_mib) }))
    }
}
