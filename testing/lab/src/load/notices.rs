//! A fourth load, of what the steward orders: withdrawals, undoings, purges and revocations.
//!
//! It saves a chunk, withdraws it, and reads it for a while. Then it gives it back, purges it or leaves
//! it so. The other loads read and write those chunks too, as they do any.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use sectionstore_checker::content;
use sectionstore_checker::record::{Event, Millis, Notice, Order, Span, Written, now};
use sectionstore_protocol::Grant;
use serde_json::Value;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::kit::Kit;
use crate::load::recorded::{RecordedLoad, prove};
use crate::observer::Observer;
use crate::recorder::Recorder;
use crate::{lock, wait_for};

/// What the documents' "within seconds" is taken to mean.
const SPREAD: Duration = Duration::from_secs(20);
const READ_EVERY: Duration = Duration::from_millis(100);
/// Each withdrawn chunk is read so many times before the next order.
const READS: usize = 40;

pub struct Notices {
    pub kit: Arc<Kit>,
    pub load: Arc<RecordedLoad>,
    pub observer: Observer,
    pub recorder: Recorder,
    /// The seeds that have been withdrawn.
    pub withdrawn: Mutex<Vec<u64>>,
    /// The grants that have been revoked, each with a seed to try it on.
    pub revoked: Mutex<Vec<(Grant, u64)>>,
}

impl Notices {
    /// Gives orders `until` then, and waits for the last to spread.
    pub async fn run(self: Arc<Self>, until: Millis, mut rng: fastrand::Rng) -> Result<()> {
        // The turns go on from the last storm, as one may have time for only a single order.
        let turns = [Order::Purge, Order::Undo, Order::Revoke].into_iter().cycle();
        let (load, mut turns) = (&self.load, turns.skip(lock(&self.withdrawn).len()));
        while now() < until {
            let seed = load.new_seed(&mut rng);
            if !load.write(Some(load.client()), seed, false, false).await {
                continue;
            }
            *lock(&load.undecided) = Some(seed);
            let link = load.gateway().link(&content::bytes(seed)).await?;
            let said = self.order(seed, Order::Withdraw, &format!("withdraw {link} --json"))?;
            let said: Value = serde_json::from_str(&said)?;
            let number = said["withdrawals"][0]["number"].as_u64().context("it has no number")?;
            lock(&self.withdrawn).push(seed);
            for _ in 0..READS {
                let earlier =
                    *rng.choice(lock(&self.withdrawn).iter()).expect("one was just added");
                for (client, seed) in
                    [(None, seed), (None, earlier), (Some(load.client()), earlier)]
                {
                    let (load, client) = (load.clone(), client.cloned());
                    tokio::spawn(
                        async move { load.read(client.as_ref(), seed, None, false).await },
                    );
                }
                sleep(READ_EVERY).await;
            }
            match turns.next().expect("they never end") {
                Order::Purge => self.purge(seed, number)?,
                Order::Undo => {
                    self.order(seed, Order::Undo, &format!("withdraw --undo {number}"))?
                }
                _ => {
                    let (grant, seed) = (self.kit.steward("grant")?, load.new_seed(&mut rng));
                    let said = self.order(seed, Order::Revoke, &format!("revoke {grant}"))?;
                    lock(&self.revoked).push((grant.trim().parse()?, seed));
                    said
                }
            };
        }
        sleep(SPREAD).await;
        *lock(&load.undecided) = None;
        Ok(())
    }

    /// Once the faults have stopped, every order must be in force.
    pub async fn sweep(&self) {
        let (withdrawn, revoked) = (lock(&self.withdrawn).clone(), lock(&self.revoked).clone());
        let readers = |seed| [Some(self.load.client()), None].map(|client| (client, seed));
        let reads = withdrawn.into_iter().flat_map(readers);
        join_all(reads.map(|(client, seed)| self.load.read(client, seed, None, true))).await;
        let writes = revoked.into_iter().map(async |(grant, seed)| {
            let start = now();
            let outcome = prove(self.load.client(), &grant, seed, false).await;
            let outcome = outcome.map_err(|error| format!("with a revoked grant: {error:#}"));
            let span = Span::since(start);
            self.recorder.add(Event::Write(Written { seed, span, due: false, outcome }));
        });
        join_all(writes).await;
    }

    /// At once, so that it falls into the storm, and although nodes have gone. No record here shares a chunk.
    fn purge(&self, seed: u64, number: u64) -> Result<String> {
        let file = self.kit.dir.join("steward/withdrawals.json");
        std::fs::write(
            &file,
            std::fs::read_to_string(&file)?.replace("\"signed_at", "\"was_signed_at"),
        )?;
        self.order(seed, Order::Purge, &format!("purge {number} --without-absent-nodes"))
    }

    /// Repeats a command until its notice is delivered, as the staff would. It is in force then, even if no
    /// quorum has confirmed it.
    fn order(&self, seed: u64, order: Order, line: &str) -> Result<String> {
        let start = now();
        let attempt =
            || self.kit.deliver(&format!("{line} --yes --ticket {}", self.observer.ticket()));
        // One wait can go by in a storm and a calm that has no quorum.
        let said = block_in_place(|| wait_for(line, attempt).or_else(|_| wait_for(line, attempt)))?;
        self.recorder.add(Event::Notice(Notice { seed, order, span: Span::since(start) }));
        Ok(said)
    }
}
