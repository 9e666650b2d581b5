//! A node's process: it is on the network or it rests, as its owner and its allowance say.
//!
//! To the network, a node that rests is one that has been switched off, and it comes back like one.
//! So pausing needs no rule of its own, and neither does a change of rate, which is a very short rest.
//! Nor does a disk that is unplugged, or a `chunks/` that is deleted: the node lets go of its folder, and
//! starts afresh from whatever is there once it can be opened again.

use std::future::pending;
use std::io;
use std::pin::pin;
use std::time::Duration;

use sectionstore_net::{BindError, Meter, is_before_1970};
use sectionstore_protocol::allowance::Level;
use sectionstore_protocol::node::{Boot, Standing};
use sectionstore_store::{Condition, Store, StoreError, Tally, Whereabouts};
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use crate::controls::{self, Controls};
use crate::disk::blocking;
use crate::driver::{Driver, Exit};
use crate::ledger::TrafficLedger;
use crate::port_check::PortCheck;
use crate::status::{self, Rest, Status, Traffic};
use crate::tap::{Honest, Tap};
use crate::{Config, memory};

/// Time for the last transport's tasks to end, and so to free its port.
const BETWEEN_RUNS: Duration = Duration::from_millis(500);

/// A disk that fails one write may well fail the next, and each start costs the neighbours a reconciliation.
const AFTER_A_FAILURE: Duration = Duration::from_secs(10);

/// Why a node cannot run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Bind(#[from] BindError),
    #[error("cannot read or write a limit in the node's folder ({0}): give it again as a flag")]
    Limit(io::Error),
    #[error("cannot read traffic.json in the node's folder ({0}): delete it to count from nothing")]
    Ledger(io::Error),
    #[error("this node's address is banned for voting both ways: ask the steward for a new invite")]
    Banned,
    #[error(
        "this node had followed a false checkpoint or founding, whose key is now retired: start it again"
    )]
    Misled,
}

/// Runs a node until `stop` ends, or until it has left its section after `leave` has ended or
/// after [`ask_to_leave`](crate::ask_to_leave).
///
/// A node that is only stopped stays a member for a while, and can come back as it was.
pub async fn run(
    config: Config,
    leave: impl Future<Output = ()>,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    run_tapped(config, |_| Honest, leave, stop).await
}

/// Like [`run`], with the node's traffic passing through what `tap` makes.
pub async fn run_tapped<T: Tap>(
    config: Config,
    tap: impl Fn(&Boot) -> T,
    leave: impl Future<Output = ()>,
    stop: impl Future<Output = ()>,
) -> Result<(), Error> {
    memory::use_one_arena();
    memory::keep_some_free();
    let mut stop = pin!(stop);
    let store = tokio::select! {
        biased;
        store = open_first(&config) => store?,
        () = &mut stop => return Ok(()),
    };
    status::amend(&config.dir, |last| last.is_superseded = true).await;
    let given = config.clone();
    let first = blocking(move || Controls::at_start(&given)).await.map_err(Error::Limit)?;
    let ledger = TrafficLedger::open(config.dir.clone(), first.monthly_traffic);
    let ledger = ledger.await.map_err(Error::Ledger)?;
    let (controls, (finish, done)) = (watch::Sender::new(first), oneshot::channel());
    let (meter, is_vouched) = (ledger.meter.clone(), store.journal.is_vouched());
    let tally = store.journal.tally();
    let life = Life { config: &config, controls: controls.subscribe(), meter, is_vouched, tally };
    let bookkeeper = tokio::spawn(ledger.keep(controls.subscribe(), done));
    let leave = async {
        leave.await;
        let dir = config.dir.clone();
        if let Err(error) = blocking(move || controls::set_paused(&dir, false)).await {
            warn!("cannot end a pause in order to leave: {error}");
        }
    };
    let outcome = tokio::select! {
        outcome = life.live(store, tap) => outcome,
        never = controls::follow(config.dir.clone(), &controls) => never,
        never = set_control(leave, &controls, |controls| controls.leave = true) => never,
        never = set_control(stop, &controls, |controls| controls.stop = true) => never,
    };
    drop(finish);
    bookkeeper.await.expect("the ledger is kept without a panic");
    info!("stopped");
    outcome
}

async fn set_control(
    when: impl Future<Output = ()>,
    controls: &watch::Sender<Controls>,
    change: fn(&mut Controls),
) -> ! {
    when.await;
    controls.send_modify(change);
    pending().await
}

/// A node that was set up before waits for room, as it would if it were running.
async fn open_first(config: &Config) -> Result<Store, StoreError> {
    loop {
        match open(config).await {
            Err(why @ StoreError::Full(_)) if Store::is_set_up(&config.dir) => {
                warn!("the node waits for its disk: {why}");
                sleep(AFTER_A_FAILURE).await;
            }
            opened => return opened,
        }
    }
}

async fn open(config: &Config) -> Result<Store, StoreError> {
    let (dir, invite, ticket) = (config.dir.clone(), config.invite.clone(), config.ticket.clone());
    let notes = config.notes.clone();
    blocking(move || {
        // Only an invite can set a second node up. One that is started without leaves nothing behind.
        let whereabouts = notes.as_ref().zip(invite.as_ref());
        let whereabouts = whereabouts.map(|(notes, invite)| Whereabouts::new(notes, &dir, invite));
        whereabouts.iter().try_for_each(Whereabouts::ensure_disk_is_there)?;
        let mut store = Store::open(&dir, invite.as_ref())?;
        // A service often has no home to write in.
        if let Some(Err(error)) = whereabouts.map(|it| it.remember()) {
            debug!("cannot note where the node's folder is: {error}");
        }
        let lacks_numbers =
            sectionstore_os::file_id(&dir).is_ok_and(|(number, _)| number.is_none());
        if let Some(notes) = notes.filter(|_| lacks_numbers) {
            store.journal.count_in(notes, store.identity.key.public())?;
        }
        ticket.map_or(Ok(()), |ticket| store.take_ticket(&dir, ticket))?;
        Ok(store)
    })
    .await
}

struct Life<'a> {
    config: &'a Config,
    controls: watch::Receiver<Controls>,
    meter: Meter,
    /// Whether the owner's word holds for the next time on the network.
    is_vouched: bool,
    /// That of the last opening of the folder.
    tally: Tally,
}

impl Life<'_> {
    /// The store is open throughout a rest, which keeps other processes out of the folder.
    async fn live<T: Tap>(
        mut self,
        mut store: Store,
        tap: impl Fn(&Boot) -> T,
    ) -> Result<(), Error> {
        let dir = self.config.dir.clone();
        // If that has been lost, a node that had stepped aside joins and does so again.
        let mut last = blocking(move || Status::read(&dir)).await.unwrap_or_default();
        let mut port_check = PortCheck::default();
        while let (Exit::ForNow, has_rested) = self.rest(&last, &mut store).await {
            let has_rested = has_rested || self.await_date(&mut store).await;
            // During a rest the folder may have been moved, or a backup written over it.
            if has_rested || self.controls.borrow().folder != Condition::Whole {
                drop(store);
                let Some(reopened) = self.reopen().await? else { break };
                store = reopened;
                continue;
            }
            let (controls, meter) = (self.controls.clone(), self.meter.clone());
            let is_vouched = std::mem::take(&mut self.is_vouched);
            let run = async {
                let driver = Driver::start(self.config, store, is_vouched, controls, meter, &tap);
                driver.await?.run(self.config.dir.clone(), &mut port_check).await
            };
            last = match run.await {
                Ok((Exit::ForNow, status)) => status,
                Ok((Exit::ForGood, _)) => break,
                Err(Error::Store(error @ (StoreError::Io(..) | StoreError::Full(_)))) => {
                    warn!("the node's disk has failed, and will be tried again: {error}");
                    tell_trouble(self.config, &error).await;
                    let is_stopped = self.controls.wait_for(|controls| controls.stop);
                    timeout(AFTER_A_FAILURE, is_stopped).await.ok();
                    Status::default()
                }
                Err(error) => return Err(error),
            };
            // Nothing else would clear a sole elder after a pause or a change of rate. The next opening
            // takes that back, unless it finds all that this one has written.
            self.is_vouched =
                (last.standing, last.elders, last.stall) == (Standing::Elder, 1, None);
            let Some(reopened) = self.reopen().await? else { break };
            store = reopened;
            sleep(BETWEEN_RUNS).await;
        }
        Ok(())
    }

    /// Waits for a date at which handshakes can be made, or for a stop. Says whether it had to.
    async fn await_date(&mut self, store: &mut Store) -> bool {
        if !is_before_1970() {
            return false;
        }
        warn!("the node keeps off the network while this machine's date is before 1970");
        store.journal.close();
        status::amend(&self.config.dir, |status| {
            (status.pid, status.is_before_1970) = (std::process::id(), true);
            status.health.is_cut_off = true;
        })
        .await;
        let is_over = self.controls.wait_for(|controls| controls.stop || !is_before_1970());
        is_over.await.is_ok()
    }

    /// Waits until the folder can be opened, and has been seen whole. None if the node is stopped first.
    async fn reopen(&mut self) -> Result<Option<Store>, StoreError> {
        // With the invite, an empty mount point would become a second node at the same address.
        let config = Config { invite: None, ..self.config.clone() };
        let (dir, mut said) = (config.dir.display(), None);
        let mut say = |trouble: String| {
            if said.replace(trouble.clone()).as_ref() != Some(&trouble) {
                warn!("{trouble}");
            }
        };
        let mut was_gone = false;
        loop {
            let Controls { folder, stop, .. } = *self.controls.borrow_and_update();
            // A word that turns up under a running node is fresh, whichever user has given it. But a disk
            // that has been away may have come back as an image.
            was_gone |= folder == Condition::Gone;
            self.is_vouched &= folder != Condition::Gone;
            self.is_vouched |= folder == Condition::Vouched && !was_gone;
            if stop {
                return Ok(None);
            } else if folder == Condition::Gone {
                say(format!(
                    "the node waits for its folder {dir}, which is gone: plug its disk in, and it \
                     carries on by itself. If the folder is deleted, start the node with its invite"
                ));
            } else {
                if let Condition::Lacks(name) = folder {
                    say(format!(
                        "{name}/ is missing from {dir}: the node makes it anew, and fetches what it \
                         needs again. To take disk back, use `node capacity`"
                    ));
                }
                let opened = open(&config).await;
                if let Ok(Store { journal, .. }) = &opened {
                    let earlier = std::mem::replace(&mut self.tally, journal.tally());
                    self.is_vouched &= self.tally.continues(&earlier);
                    self.is_vouched |= journal.is_vouched();
                }
                match opened {
                    Ok(store) if folder == Condition::Whole => return Ok(Some(store)),
                    // Until the next look, the node would take it for broken still.
                    Ok(_) => {}
                    Err(
                        why @ (StoreError::Io(..)
                        | StoreError::Full(_)
                        | StoreError::NoInvite(_)
                        | StoreError::LostJournal(_)),
                    ) => {
                        say(format!("the node waits for its disk: {why}"));
                        tell_trouble(&config, &why).await;
                    }
                    Err(error) => return Err(error),
                }
            }
            self.controls.changed().await.expect("the sender outlives us");
        }
    }

    /// Waits for as long as the node must keep off the network, or until its folder needs opening again.
    /// Also says whether it had to wait at all.
    async fn rest(&mut self, last: &Status, store: &mut Store) -> (Exit, bool) {
        let has_left = last.standing == Standing::Left;
        let (status, mut publisher) = (watch::Sender::new(last.clone()), None);
        let end = loop {
            let (controls, traffic) =
                (*self.controls.borrow_and_update(), Traffic::of(&self.meter));
            let due = Rest::due(&controls, traffic.level, has_left);
            let Some(rest) = due.filter(|_| controls.folder == Condition::Whole) else {
                break Exit::ForNow;
            };
            // An open database would write its own state into a backup that has taken its place.
            store.journal.close();
            if status.borrow().rest != Some(rest) || publisher.is_none() {
                warn!("the node keeps off the network: {rest}");
            }
            status.send_if_modified(|status| {
                let before = status.clone();
                (status.pid, status.rest) = (std::process::id(), Some(rest));
                (status.capacity, status.traffic) = (controls.space.allowed(), traffic);
                (status.leaving, status.trouble, status.is_superseded) =
                    (controls.leave, None, false);
                status.is_before_1970 = false;
                // It has only stepped aside. To leave for good takes fresh proofs.
                if controls.leave && has_left {
                    status.standing = Standing::Starting;
                }
                *status != before
            });
            let publish = || status::publish(self.config.dir.clone(), status.subscribe());
            publisher.get_or_insert_with(|| tokio::spawn(publish()));
            if controls.stop {
                break Exit::ForGood;
            }
            self.controls.changed().await.expect("the sender outlives us");
        };
        drop(status);
        let has_rested = publisher.is_some();
        if let Some(publisher) = publisher {
            publisher.await.expect("the status is written without a panic");
        }
        (end, has_rested)
    }
}

async fn tell_trouble(config: &Config, error: &StoreError) {
    let trouble = format!("The node keeps off the network until its disk works: {error}.");
    status::amend(&config.dir, |status| {
        (status.pid, status.trouble) = (std::process::id(), Some(trouble));
        status.health.is_cut_off = true;
    })
    .await;
}

impl Rest {
    /// Why a node must keep off the network, if it must. One that `has_left` until next month comes back
    /// in order to leave for good, while it has any traffic for that.
    pub(crate) fn due(controls: &Controls, level: Level, has_left: bool) -> Option<Self> {
        if level == Level::Spent || level == Level::SteppingAside && has_left && !controls.leave {
            Some(Self::NoTraffic)
        } else {
            controls.paused.then_some(Self::Paused)
        }
    }
}
