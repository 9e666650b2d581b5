//! The figures of an old network: what a reader, a gateway, a node and an audit pay for its years.
//!
//! One section lives for years, and then grows into many that live for a month: see [`past`]. A
//! [`veteran`] follows the years. The real commands then meet the many sections in their
//! [`stand_ins`], which are behind home links.

mod past;
mod stand_ins;
mod veteran;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use sectionstore_client::audit::{Records, check_histories};
use sectionstore_client::testing::Memory;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::lookup::ProofChain;
use sectionstore_protocol::map::Map;
use sectionstore_protocol::notice::Checkpoint;
use sectionstore_protocol::testing::{Cast, key};
use sectionstore_protocol::{Network, Notices, Params, Peer, Reach, Ticket};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use self::past::{Author, Invites, Life};
use self::stand_ins::{Knowledge, StandIns};
use self::veteran::Veteran;
use super::{rounded, seconds, spread};
use crate::gateway::GatewayProcess;
use crate::homes::{self, Emulator, HomeLink};
use crate::process::{Child, number_after, output};

/// The size of the record that a new reader opens.
const RECORD_BYTES: usize = 2 << 20;
/// The days after which the veteran is measured, besides the last.
const MEASURED_DAYS: [u32; 4] = [30, 60, 365, 730];

#[derive(clap::Args)]
pub struct Aged {
    /// For how many days the first section lives
    #[arg(long, default_value_t = 5 * 365, value_parser = clap::value_parser!(u32).range(1..))]
    age: u32,
    /// How many times it then splits. Nine times make 512 sections
    #[arg(long, default_value_t = 9)]
    splits: u8,
    /// For how many days those sections live
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(2..))]
    days: u32,
    /// How many days ago the last checkpoint was signed
    #[arg(long, default_value_t = 1)]
    checkpoint_age: u32,
    /// How many elders a section has
    #[arg(long, default_value_t = Params::default().elders)]
    elders: u8,
    /// How many new readers to time
    #[arg(long, default_value_t = 20)]
    readers: usize,
    /// How many threads make the histories
    #[arg(long, default_value_t = 6)]
    threads: usize,
    #[command(flatten)]
    link: HomeLink,
}

/// One of the many sections, as it was at the checkpoint, as it was yesterday, and as it is.
type Lived = (Section, Section, Knowledge);

impl Aged {
    pub fn measure(&self, binary: &Path) -> Result<Value> {
        ensure!(self.checkpoint_age <= self.days, "the checkpoint is older than the sections");
        output(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        let dir = tempfile::tempdir()?;
        let params = Params { elders: self.elders, ..Params::default() };
        let (cast, mut author) = (Cast::new(params), Author::new(params));
        let invites = Invites::new(&cast.network, self.splits);
        let mut veteran = Veteran::new(&author.cast, dir.path().join("veteran"))?;
        let (node, sections) = thread::scope(|scope| {
            let (days, lived) = mpsc::channel();
            let node = scope.spawn(move || -> Result<_> {
                let mut figures = Vec::new();
                for (day, entries, notices) in lived {
                    veteran.follow(entries, &notices)?;
                    if day == self.age || MEASURED_DAYS.contains(&day) {
                        figures.push(veteran.measure(binary, day)?);
                        eprintln!("{}", figures[figures.len() - 1]);
                    }
                }
                Ok(figures)
            });
            let (mut first, mut notices) = (Section::genesis(&cast.network), Notices::default());
            let mut entries = author.fill(&invites, &mut first, Default::default());
            let mut life = Life::new(first, Some(cast.address(veteran::NUMBER)));
            author.set_signs(false);
            for day in 1..=self.age {
                entries.extend(life.live(&mut author, &invites, day));
                sign_checkpoint(&cast, &mut notices, [&life.section]);
                // If the veteran has failed, its own error says why.
                days.send((day, std::mem::take(&mut entries), notices.clone())).ok();
            }
            drop(days);
            eprintln!("the first section has lived; now the many");
            let sections = author.split(&invites, life.section);
            let sections = self.live_all(&author, &invites, &sections);
            (node.join().expect("it does not panic"), sections)
        });
        Ok(
            json!({ "elders": self.elders, "node": node?, "network": self.meet(binary, dir.path(), &cast, sections)? }),
        )
    }

    fn live_all(&self, author: &Author, invites: &Invites, sections: &[Section]) -> Vec<Lived> {
        let live = |share: &[Section]| {
            let mut author = author.clone();
            Vec::from_iter(share.iter().map(|section| self.live(&mut author, invites, section)))
        };
        thread::scope(|scope| {
            let shares = sections.chunks(sections.len().div_ceil(self.threads));
            let threads = Vec::from_iter(shares.map(|share| scope.spawn(|| live(share))));
            threads.into_iter().flat_map(|it| it.join().expect("it does not panic")).collect()
        })
    }

    fn live(&self, author: &mut Author, invites: &Invites, first: &Section) -> Lived {
        let (mut life, mut heads) = (Life::new(first.clone(), None), vec![first.clone()]);
        let (mut proof_chain, mut entries) =
            (ProofChain::default(), std::collections::HashMap::new());
        for day in 1..=self.days {
            let is_recent = day + 2 > self.days;
            author.set_signs(is_recent);
            for entry in life.live(author, invites, day) {
                if entry.header().is_step() {
                    proof_chain.insert(&entry.certified);
                }
                entries.extend(is_recent.then(|| (entry.header().hash(), entry)));
            }
            heads.push(life.section.clone());
        }
        let section = life.section;
        let keys = section.members.iter().map(|(at, m)| (*at, author.cast.secret(&m.key).clone()));
        let (keys, ago) = (keys.collect(), |days| heads[(self.days - days) as usize].clone());
        (ago(self.checkpoint_age), ago(1), Knowledge { section, proof_chain, entries, keys })
    }

    /// Starts the stand-ins, and runs the commands.
    fn meet(&self, binary: &Path, dir: &Path, cast: &Cast, lived: Vec<Lived>) -> Result<Value> {
        let (runtime, network) = (Runtime::new()?, &cast.network);
        let contact = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let (mut notices, name) = (Notices::default(), contact.local_addr()?.to_string());
        notices.amend_root(network, cast.root(), |root| root.contacts = vec![name])?;
        let ticket = Ticket { peers: departed(), notices: notices.brief(), ..cast.ticket() };
        sign_checkpoint(cast, &mut notices, lived.iter().map(|(then, ..)| then));

        let (memory, mut record) =
            (Memory::new(network.params().chunk_bytes()), vec![0; RECORD_BYTES]);
        let mut records = Vec::new();
        for _ in 0..self.readers {
            fastrand::fill(&mut record);
            let link = runtime.block_on(memory.publisher().put_stream(&record[..]))?;
            records.push((link.to_string(), record.clone()));
        }
        let chunks = memory.state().chunks.clone();
        let (yesterday, today): (Vec<_>, _) = lived.into_iter().map(|(_, y, t)| (y, t)).unzip();
        // First, as a change of routes makes each transport look at its interfaces again.
        let detour = homes::detour(self.link)?;
        let all = runtime.block_on(StandIns::start(network.clone(), &notices, today, chunks))?;
        eprintln!("{} stand-ins are running", all.live.len());
        let (directing, trip) = (all.clone(), self.link.round_trip());
        thread::spawn(move || directing.direct(&contact, &notices, trip));

        let stage = Stage { binary, dir, ticket, all: &all, detour };
        let figures = json!({
            "sections": all.sections.len(),
            "members": stage.members(),
            "members_that_answer": all.live.len(),
            "reader": stage.readers(&records)?,
            "gateway": stage.gateway(&runtime, cast)?,
            "audit": stage.audit(&runtime, network, &yesterday)?,
        });
        runtime.shutdown_background();
        Ok(figures)
    }
}

/// The commands, and what they meet.
struct Stage<'a> {
    binary: &'a Path,
    dir: &'a Path,
    /// From the first day.
    ticket: Ticket,
    all: &'a StandIns,
    detour: Emulator,
}

impl Stage<'_> {
    fn members(&self) -> usize {
        self.all.sections.values().map(|it| it.section.members.len()).sum()
    }

    /// A command with the old ticket, whose map is in the folder `map`.
    fn command(&self, args: &[&str], map: &str) -> Command {
        let mut command = Command::new(self.binary);
        command.args(args).args(["--ticket", &self.ticket.to_string(), "--map-dir"]);
        command.arg(self.dir.join(map));
        command
    }

    /// What `work` gives, with what the home links have carried meanwhile.
    fn behind_links(&self, work: impl FnOnce() -> Result<Value> + Send) -> Result<Value> {
        let homes = self.all.live.values().map(|it| it.peer.reach.sockets[0].port());
        homes.zip(0..).for_each(|(port, index)| self.detour.links.add_home(port, index));
        let (mut figures, carried) = self.detour.links.during(|_| Ok(()), work)?;
        figures["links"] = json!(carried);
        eprintln!("{figures}");
        Ok(figures)
    }

    /// Times `get` from its start to its end, each time without a map.
    fn readers(&self, records: &[(String, Vec<u8>)]) -> Result<Value> {
        self.behind_links(|| {
            let (mut times, mut proofs) = (Vec::new(), Vec::new());
            for (number, (link, record)) in records.iter().enumerate() {
                self.all.proof_bytes.store(0, Relaxed);
                let mut get = self.command(&["get", link, "-o", "-"], &format!("reader{number}"));
                let (start, mut bytes) = (Instant::now(), vec![0; record.len()]);
                let mut get = Child::spawn(get.stdout(Stdio::piped()))?;
                std::io::Read::read_exact(
                    get.0.stdout.as_mut().context("it is piped")?,
                    &mut bytes,
                )?;
                times.push(seconds(start.elapsed()));
                ensure!(bytes == *record && get.0.wait()?.success(), "`get` has failed");
                proofs.push(self.all.proof_bytes.load(Relaxed) as f64 / 1e6);
            }
            Ok(json!({ "each_s": times.clone(), "last_byte_s": spread(times), "proofs_mb": spread(proofs) }))
        })
    }

    /// Times a gateway until its metrics count every member. They lag by up to a second.
    fn gateway(&self, runtime: &Runtime, cast: &Cast) -> Result<Value> {
        self.behind_links(|| {
            self.all.proof_bytes.store(0, Relaxed);
            let (start, grant) = (Instant::now(), cast.grant());
            let gateway =
                GatewayProcess::start(self.binary, self.dir, "gateway", &self.ticket, &grant)?;
            crate::wait_until("the whole map", || {
                let metrics = runtime.block_on(gateway.metrics())?;
                Ok(number_after(&metrics, "sectionstore_members ") == Some(self.members() as f64))
            })?;
            Ok(json!({
                "whole_map_s": seconds(start.elapsed()),
                "proofs_mb": rounded(self.all.proof_bytes.load(Relaxed) as f64 / 1e6),
                "cpu_s": seconds(gateway.process.process().cpu()?),
                "peak_rss_mib": rounded(gateway.process.process().peak_rss_mib()?),
            }))
        })
    }

    /// Times an audit that goes on from yesterday's.
    fn audit(&self, runtime: &Runtime, network: &Network, yesterday: &[Section]) -> Result<Value> {
        let dir = Some(self.dir.join("audit"));
        let records = Records { dir, nodes_keep: Some(2), ..Records::default() };
        let heads = (&Map::new(network), yesterday);
        runtime.block_on(check_histories(self.all, network, heads, &records))?;
        self.behind_links(|| {
            let (start, report) = (Instant::now(), self.dir.join("audit.json"));
            let mut command = self.command(&["audit", "--histories-only", "--json"], "audit");
            let mut audit = Child::spawn(command.stdout(fs::File::create(&report)?))?;
            let mut usage = (0.0, Duration::ZERO);
            while let (Ok(peak), Ok(cpu)) = (audit.process().peak_rss_mib(), audit.process().cpu())
            {
                usage = (peak, cpu);
                thread::sleep(Duration::from_millis(20));
            }
            let has_passed = audit.0.wait()?.success();
            let report: Value = serde_json::from_slice(&fs::read(report)?)?;
            // The stand-ins of a large section are fewer than its quorum, which alone fails an audit.
            let is_unconfirmed = report["unconfirmed"] != json!([]);
            ensure!(has_passed || is_unconfirmed, "the audit has failed");
            ensure!(
                report["histories"]["fault"].is_null(),
                "the audit has found a fault: {report}"
            );
            ensure!(report["histories"]["gaps"] == json!([]), "the audit has left gaps: {report}");
            Ok(json!({
                "audit_s": seconds(start.elapsed()),
                "cpu_s": seconds(usage.1),
                "peak_rss_mib": rounded(usage.0),
                "entries": report["histories"]["entries"],
                "unconfirmed": report["unconfirmed"].as_array().map(Vec::len),
            }))
        })
    }
}

fn sign_checkpoint<'a>(
    cast: &Cast,
    notices: &mut Notices,
    sections: impl IntoIterator<Item = &'a Section>,
) {
    let points = BTreeMap::from_iter(sections.into_iter().map(|it| (it.prefix(), it.into())));
    let checkpoint = Checkpoint::new(points).expect("the sections tile the space");
    let signed = cast.sign_checkpoint(notices, cast.service(), checkpoint);
    signed.expect("it is the service's key");
}

/// The nodes that the first ticket names. All have gone.
fn departed() -> Vec<Peer> {
    let peer = |number: u16| {
        let reach = Reach { sockets: vec![(Ipv4Addr::LOCALHOST, number).into()], relay: None };
        Peer { key: key("departed", number.into()).public(), reach: Arc::new(reach) }
    };
    (1..=8).map(peer).collect()
}
