//! A network on the small [`Internet`]: relays, a founder, homes, and a gateway that is in a home too.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use sectionstore_lab::{Content, wait_for, wait_until};
use serde_json::Value;

use crate::internet::{Internet, Machine, Nat};
use crate::shell::Job;

const TOKEN: &str = "TheTokenOfTheVillagesOwnGateway0";

/// Two chunks and a manifest.
pub const FILE_BYTES: u64 = 1_500_000;

/// One village at a time is enough for a small machine.
static TURN: Mutex<()> = Mutex::new(());

/// A process, and the machine that it has to itself.
pub struct Host {
    pub job: Job,
    pub machine: Machine,
}

impl Host {
    /// What `node status` says, healthy or not.
    pub fn status(&self) -> Result<Value> {
        let output = self.machine.command("sectionstore node status --dir node --json").output()?;
        serde_json::from_slice(&output.stdout).context("there is no status")
    }

    /// Waits until its node is a healthy adult, and gives its status.
    pub fn await_adult(&self) -> Result<Value> {
        wait_for("a healthy adult", || {
            let status = self.status()?;
            let is_adult = status["standing"] == "Adult" || status["standing"] == "Elder";
            ensure!(is_adult && status["healthy"] == true, "{status}");
            Ok(status)
        })
    }

    pub fn metric(&self, name: &str) -> Result<u64> {
        let page = self.machine.run("curl -sf http://127.0.0.1:9100/metrics")?;
        let name = format!("sectionstore_{name} ");
        Ok(page.lines().find_map(|line| line.strip_prefix(&name)).context(page.clone())?.parse()?)
    }
}

pub struct Village {
    pub homes: Vec<Host>,
    pub relays: Vec<Host>,
    /// The steward works at its machine, and `ticket` there is kept fresh.
    pub founder: Host,
    pub internet: Internet,
    nat: Nat,
    _turn: MutexGuard<'static, ()>,
}

impl Village {
    /// With two relays, and six homes that have become adults.
    pub fn found(nat: Nat) -> Result<Self> {
        let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
        let internet = Internet::new()?;
        let machine = internet.server()?;
        machine.run(&format!(
            "sectionstore steward init --trial --address {}:4919 --elders 4 --spares 2 --founder-dir node > ticket",
            machine.ip
        ))?;
        let founder = Host { job: machine.spawn("sectionstore node --dir node", "log"), machine };
        let mut village = Self { homes: vec![], relays: vec![], founder, internet, nat, _turn };
        village.relays = vec![village.start_relay()?, village.start_relay()?];
        village.name_relays()?;
        village.homes = (0..6).map(|_| village.start_home("")).collect::<Result<_>>()?;
        village.await_adults()?;
        Ok(village)
    }

    pub fn start_relay(&self) -> Result<Host> {
        let machine = self.internet.server()?;
        let (ticket, ip) = (self.ticket()?, machine.ip);
        let line = format!(
            "sectionstore relay --ticket {ticket} --address {ip}:4920 --metrics 127.0.0.1:9100"
        );
        Ok(Host { job: machine.spawn(&line, "log"), machine })
    }

    /// The steward names `self.relays`, and uses the new ticket once.
    pub fn name_relays(&self) -> Result<()> {
        let words = self.relays.iter().map(|relay| relay.job.says("relay1"));
        let words = words.collect::<Result<Vec<_>>>()?.join(" ");
        self.founder.machine.run(&format!("sectionstore steward relays {words} > ticket"))?;
        self.refresh_ticket()
    }

    /// From now on, tickets and invites name today's adults.
    fn refresh_ticket(&self) -> Result<()> {
        let script = "fresh=$(sectionstore status --ticket ticket --fresh-ticket)
                      sectionstore steward invite --ticket $fresh && echo $fresh > ticket";
        wait_for("a fresh ticket", || self.founder.machine.run(script)).map(drop)
    }

    pub fn ticket(&self) -> Result<String> {
        Ok(fs::read_to_string(self.founder.machine.shell.path("ticket"))?.trim().to_owned())
    }

    pub fn invite(&self) -> Result<String> {
        self.founder.machine.run("sectionstore steward invite")
    }

    /// A volunteer's one command, with `variables` before it.
    pub fn start_home(&self, variables: &str) -> Result<Host> {
        let machine = self.internet.home(self.nat)?;
        let line = format!("{variables} sectionstore node --dir node --invite {}", self.invite()?);
        Ok(Host {
            job: machine.spawn(&format!("SECTIONSTORE_NODE_METRICS=127.0.0.1:9100 {line}"), "log"),
            machine,
        })
    }

    /// Admits one more home, which takes the elders' votes.
    pub fn grow(&mut self) -> Result<()> {
        self.homes.push(self.start_home("")?);
        self.await_adults()
    }

    pub fn await_adults(&self) -> Result<()> {
        self.homes.iter().try_for_each(|home| home.await_adult().map(drop))
    }

    /// Afterwards nobody but the relays can be dialled from outside.
    pub fn dismiss_founder(&self) -> Result<()> {
        self.refresh_ticket()?;
        self.founder.machine.run("sectionstore node leave --dir node")?;
        self.founder.job.says("stopped").map(drop)
    }

    /// All that the relays have passed on.
    pub fn relayed_bytes(&self) -> Result<u64> {
        self.relays.iter().map(|relay| relay.metric("relay_forwarded_bytes_total")).sum()
    }

    /// Runs `faults` while a gateway without a cache saves new files and reads them back.
    pub fn under_load(
        &mut self,
        faults: impl FnOnce(&mut Self, &Load) -> Result<()>,
    ) -> Result<()> {
        let machine = self.internet.home(self.nat)?;
        let (ticket, grant) =
            (self.ticket()?, self.founder.machine.run("sectionstore steward grant")?);
        let line = format!(
            "sectionstore gateway --ticket {ticket} --grant {grant} --token {TOKEN} --cache-mib 0"
        );
        let gateway = Host { job: machine.spawn(&line, "log"), machine };
        gateway.job.says("http://")?;
        let load = Load { gateway, rounds: 0.into(), stop: false.into(), saved: Mutex::default() };
        std::thread::scope(|scope| {
            let worker = scope.spawn(|| load.work());
            let outcome =
                std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| faults(self, &load)));
            load.stop.store(true, Relaxed);
            worker.join().unwrap().and(outcome.unwrap())
        })?;
        let saved = load.saved.lock().unwrap();
        saved.iter().try_for_each(|(link, content)| wait_for(link, || load.read(link, content))?)
    }
}

pub struct Load {
    gateway: Host,
    /// Files that were saved and read back.
    rounds: AtomicU64,
    stop: AtomicBool,
    saved: Mutex<Vec<(String, Content)>>,
}

impl Load {
    /// Waits until `count` files more have been saved and read back, none of them begun before.
    pub fn goes_on(&self, count: u64) -> Result<()> {
        let before = self.rounds.load(Relaxed);
        wait_until("reads and writes", || {
            Ok(self.rounds.load(Relaxed) > before + count || self.stop.load(Relaxed))
        })
    }

    /// A fault may cost time or an error, but a wrong answer ends the test.
    fn work(&self) -> Result<()> {
        for seed in (0..).take_while(|_| !self.stop.load(Relaxed)) {
            let (content, began) = (Content::series(seed, 1, FILE_BYTES).remove(0), Instant::now());
            match self.write(&content).and_then(|link| self.read(&link, &content)) {
                Ok(answer) => {
                    answer.inspect_err(|_| self.stop.store(true, Relaxed))?;
                    self.rounds.fetch_add(1, Relaxed);
                }
                Err(error) => println!("file {seed} has failed: {error}"),
            }
            if began.elapsed() > Duration::from_secs(1) {
                println!("file {seed} took {:.1?}", began.elapsed());
            }
            sectionstore_lab::sleep_until(began + Duration::from_millis(500));
        }
        Ok(())
    }

    fn write(&self, content: &Content) -> Result<String> {
        self.gateway.machine.shell.write("new", content.bytes());
        let line = &format!(
            "curl -sSf -H 'Authorization: Bearer {TOKEN}' --data-binary @new 127.0.0.1:8080/upload"
        );
        let answer: Value = serde_json::from_str(&self.gateway.machine.run(line)?)?;
        let link = answer["address"].as_str().unwrap().to_owned();
        self.saved.lock().unwrap().push((link.clone(), *content));
        Ok(link)
    }

    /// The outer error is the gateway's "not now", and the inner one a wrong answer.
    fn read(&self, link: &str, content: &Content) -> Result<Result<()>> {
        let machine = &self.gateway.machine;
        let code =
            machine.run(&format!("curl -sS -o read -w %{{http_code}} 127.0.0.1:8080/a/{link}"))?;
        ensure!(code != "503", "{link} is unavailable");
        let is_right = code == "200" && fs::read(machine.shell.path("read"))? == content.bytes();
        Ok(is_right.then_some(()).with_context(|| format!("a wrong answer for {link}: {code}")))
    }
}
