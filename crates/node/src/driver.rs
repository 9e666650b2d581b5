//! The loop between the state machine and the world.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use sectionstore_net::{Incoming, Meter, Transport, is_before_1970};
use sectionstore_protocol::allowance::Level;
use sectionstore_protocol::chunk::footprint;
use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::disk::Journal;
use sectionstore_protocol::history::Section;
use sectionstore_protocol::io::{NetOp, Origin, RequestId};
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::node::{Boot, Event, Health, Node, Stall, Standing};
use sectionstore_protocol::release::Outdated;
use sectionstore_protocol::wire::{Call, Refusal, Reply, Request, Response};
use sectionstore_protocol::{Address, Notices, Release, Time, codec};
use sectionstore_store::{Condition, Store, StoreError};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};
use tracing::{error, info, warn};

use crate::capacity::Ceiling;
use crate::config::Signpost;
use crate::controls::Controls;
use crate::disk::{Disk, blocking};
use crate::errands::Runner;
use crate::knocks::{Knocker, hidden_socket};
use crate::port_check::PortCheck;
use crate::sockets::{bind, listen, reach};
use crate::status::{self, Rest, Status, Traffic};
use crate::tap::Tap;
use crate::{Config, Error, memory};

/// How often the counters and the interfaces are looked at.
const REFRESH: Duration = Duration::from_secs(2);
/// Every so many of those, free memory is given back, and the status is written even if nothing
/// but the traffic has changed.
const TICKS_PER_SWEEP: u64 = 5;
/// A new node that has heard nothing for this long tells its owner.
const FIRST_ANSWER: Duration = Duration::from_secs(10);
/// A leaver whose machine has slept for this long starts afresh, as its clock has not aged its proofs.
const LONG_SLEEP: Duration = Duration::from_secs(60);

/// How a time on the network, or off it, has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// The process goes on.
    ForNow,
    /// The node has been stopped, or has left at its owner's wish.
    ForGood,
}

pub struct Driver<T> {
    node: Node,
    address: Address,
    tap: T,
    transport: Transport,
    notices: watch::Receiver<Notices>,
    /// The questions to stable contacts that are under way.
    asking: JoinSet<Directions>,
    directions: Option<(String, watch::Sender<Option<Signpost>>)>,
    disk: Disk,
    ceiling: Ceiling,
    errands: Runner,
    status: watch::Sender<Status>,
    controls: watch::Receiver<Controls>,
    meter: Meter,
    /// Whether the state machine has been told to leave, for whichever reason.
    is_leaving: bool,
    advertise: Vec<SocketAddr>,
    /// Its ticket's, which show by which of the machine's addresses the network is reached.
    first_peers: Vec<sectionstore_protocol::Peer>,
    /// Whether it listens on loopback, and so sends nothing elsewhere.
    is_local: bool,
    port_check: PortCheck,
    knocker: Knocker,
    /// The zero of the machine's clock.
    epoch: Instant,
}

impl<T: Tap> Driver<T> {
    pub async fn start(
        config: &Config,
        mut store: Store,
        is_vouched: bool,
        controls: watch::Receiver<Controls>,
        meter: Meter,
        tap: impl FnOnce(&Boot) -> T,
    ) -> Result<Self, Error> {
        let (store, port, journal, chunks, set_aside, lost) = blocking(move || {
            let (port, journal, chunks) =
                (store.port()?, store.journal.load()?, store.chunks.list()?);
            let set_aside = store.chunks.list_set_aside()?;
            let lost = store.chunks.list_lost([&chunks, &set_aside]);
            Ok::<_, StoreError>((store, port, journal, chunks, set_aside, lost))
        })
        .await?;
        let Controls { space, rates: rates @ [upload, download], .. } = *controls.borrow();
        let used = chunks.iter().chain(&set_aside).map(|(_, len)| footprint(*len)).sum();
        let limits = Limits { capacity: Some(space.capacity(used)), upload, download };
        let transport = bind(config, &store, port, &journal.notices, (rates, &meter)).await?;
        let (mut store, port) = (store, transport.port());
        let store = blocking(move || store.remember_port(port).map(|()| store)).await?;

        let is_local = listen(config, &store).ip().is_loopback();
        let Store { network, identity, .. } = store;
        let first_peers = identity.invite.ticket.peers.clone();
        let is_first_start =
            journal.head.is_none() && identity.key.public() != network.genesis().founder;
        // A key from `node key` counts as a copy until the node has joined, which is no news.
        if journal.is_copy && !is_first_start {
            warn!(
                "this folder seems to be a copy, so the node votes only once its section has borne \
                 it out. If it was only moved, and is no backup, `node vouch` ends the wait"
            );
        }
        if is_first_start {
            transport.seek_checkpoint(identity.invite.ticket.peers.clone()).await;
        }
        let directions = config.directions.clone().map(|it| (Directions::path(&network), it));
        let address = identity.invite.invitation().address(&network);
        let reach = reach(&transport, &config.advertise, &first_peers);
        info!(%address, sockets = ?reach.sockets, chunks = chunks.len(), "starting");
        let status = Status {
            pid: std::process::id(),
            address: address.to_string(),
            key: identity.key.public().to_string(),
            sockets: reach.sockets.clone(),
            relay: reach.relay,
            capacity: space.allowed(),
            rates,
            traffic: Traffic::of(&meter),
            net: transport.stats(),
            ..Status::default()
        };
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the system has entropy");
        let release = Release::OWN;
        let boot = Boot {
            network,
            identity,
            journal: Journal { is_vouched, ..journal },
            chunks,
            set_aside,
            lost,
            limits,
            reach,
            release,
            seed,
        };
        let mut driver = Self {
            tap: tap(&boot),
            errands: Runner::new(config.errands.clone(), boot.network.params().chunk_bytes()),
            node: Node::new(Time::default(), boot),
            address,
            notices: transport.notices(),
            asking: JoinSet::new(),
            directions,
            transport,
            disk: Disk::new(store.journal, store.chunks),
            ceiling: Ceiling::default(),
            status: watch::Sender::new(status),
            controls,
            meter,
            is_leaving: false,
            advertise: config.advertise.clone(),
            first_peers,
            is_local,
            port_check: PortCheck::default(),
            knocker: Knocker::default(),
            epoch: Instant::now(),
        };
        if config.ticket.is_some() {
            driver.node.heed_ticket();
        }
        if let Some(count) = config.keep_entries {
            driver.node.keep_entries(count);
        }
        if let Some(patience) = config.refound_after {
            driver.node.refound_after(patience);
        }
        driver.follow_notices();
        if let Some(section) = driver.node.section().cloned() {
            driver.follow(&section);
        }
        Ok(driver)
    }

    /// Keeps the node on the network for as long as it may be there. Also gives its last status.
    pub async fn run(
        mut self,
        dir: PathBuf,
        port_check: &mut PortCheck,
    ) -> Result<(Exit, Status), Error> {
        self.port_check = std::mem::take(port_check);
        let publisher = tokio::spawn(status::publish(dir, self.status.subscribe()));
        let outcome = self.drive().await;
        self.directions.iter().for_each(|(_, directions)| _ = directions.send_replace(None));
        self.transport.read_meter();
        self.follow_stall();
        let has_left =
            matches!(outcome, Ok(Exit::ForGood)) && self.node.standing() == Standing::Left;
        self.report(|status| status.leaving |= has_left);
        let Self { transport, disk, status, .. } = self;
        *port_check = self.port_check.resume();
        let last = status.borrow().clone();
        drop(status);
        let (published, ()) = tokio::join!(publisher, transport.close());
        published.expect("the status is written without a panic");
        disk.close().await;
        Ok((outcome?, last))
    }

    async fn drive(&mut self) -> Result<Exit, Error> {
        self.controls.mark_changed();
        let mut timer = pin!(sleep_until(self.epoch));
        let mut refresh = interval(REFRESH);
        refresh.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut ticks = 0u64;
        let mut asleep = sectionstore_os::time_asleep();
        loop {
            let before = std::mem::replace(&mut asleep, sectionstore_os::time_asleep());
            if self.is_leaving && asleep >= before + LONG_SLEEP {
                return Ok(Exit::ForNow);
            }
            self.drain()?;
            match self.node.standing() {
                Standing::Left if self.controls.borrow().leave => return Ok(Exit::ForGood),
                Standing::Left => return Ok(Exit::ForNow),
                Standing::Banned => return Err(Error::Banned),
                _ => {}
            }
            self.node.set_time_asleep(asleep);
            let deadline = self.node.poll_timeout().and_then(|at| self.epoch.checked_add(at.0));
            if let Some(deadline) = deadline.filter(|deadline| *deadline != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                incoming = self.tap.next(&mut self.transport, &self.node) => self.receive(incoming),
                finished = self.disk.next() => {
                    let (id, result) = finished?;
                    self.node.handle_disk(self.now(), id, result);
                }
                () = &mut timer, if deadline.is_some() => self.node.handle_timeout(self.now()),
                Ok(()) = self.notices.changed() => self.follow_notices(),
                Some(answer) = self.asking.join_next() => {
                    self.node.handle_directions(self.now(), answer.expect("asking does not panic"));
                }
                Some(errand) = self.errands.queue.recv() => {
                    let node = (self.now(), &self.node, self.is_leaving);
                    self.errands.start(errand, node, &mut self.transport);
                }
                Some(knocked) = self.knocker.running.join_next() => {
                    let (id, response) = knocked.expect("a knock does not panic");
                    self.reply(id, response);
                }
                _ = refresh.tick() => {
                    self.refresh(ticks.is_multiple_of(TICKS_PER_SWEEP));
                    ticks += 1;
                }
                Ok(()) = self.controls.changed() => {
                    if let Some(end) = self.obey() {
                        return Ok(end);
                    }
                }
            }
        }
    }

    /// Does what the owner and the allowance ask. Says so if that takes the node off the network.
    fn obey(&mut self) -> Option<Exit> {
        let (controls, level) = (*self.controls.borrow(), Traffic::of(&self.meter).level);
        let must_leave = controls.leave || level >= Level::SteppingAside;
        if controls.stop {
            return Some(Exit::ForGood);
        }
        // Only a fresh start takes back a wish to leave, or changes a transport's rates.
        let starts_afresh =
            self.is_leaving && !must_leave || controls.rates != self.status.borrow().rates;
        let is_broken = controls.folder != Condition::Whole || is_before_1970();
        if starts_afresh || is_broken || Rest::due(&controls, level, false).is_some() {
            return Some(Exit::ForNow);
        }
        if must_leave && !std::mem::replace(&mut self.is_leaving, true) {
            info!(for_good = controls.leave, "asking to leave");
            self.node.leave(self.now());
        }
        if controls.leave != self.status.borrow().leaving {
            self.report(|status| status.leaving = controls.leave);
        }
        None
    }

    fn now(&self) -> Time {
        Time(self.epoch.elapsed())
    }

    fn receive(&mut self, incoming: Incoming) {
        let now = self.now();
        let sifted = self.errands.sift(incoming, (now, &self.node), &mut self.transport);
        let Some(incoming) = sifted else { return };
        match incoming {
            Incoming::Result(id, result) => self.node.handle_reply(now, id, result),
            Incoming::Request(id, from, Call { request: Request::Knock, .. }) => {
                self.knock(id, &from)
            }
            Incoming::Request(id, from, call) => {
                self.node.set_date(std::time::UNIX_EPOCH.elapsed().unwrap_or_default());
                self.node.handle_request(now, id, from, call)
            }
            Incoming::Note(from, note) => self.node.handle_note(now, from, note),
        }
    }

    fn knock(&mut self, id: RequestId, asker: &Origin) {
        let socket = self.node.socket_to_knock_at(asker);
        if socket == Err(Refusal::Nonsense)
            && let Some(socket) = hidden_socket(asker, &self.node.knockers())
        {
            return self.reply(id, Response::Knocked { socket, is_answered: false });
        }
        if let Err(refusal) = socket.and_then(|socket| self.knocker.start(id, asker.key, socket)) {
            self.reply(id, Response::Refused(refusal));
        }
    }

    fn reply(&mut self, id: RequestId, response: Response) {
        let tip = self.node.section().map(|section| section.tip()).unwrap_or_default();
        self.transport.execute(NetOp::Reply { id, reply: Reply { tip, response } });
    }

    fn drain(&mut self) -> Result<(), Error> {
        while let Some((id, op)) = self.node.poll_disk() {
            self.disk.execute(id, op);
        }
        while let Some(op) = self.node.poll_net() {
            self.tap.execute(&mut self.transport, &self.node, op);
        }
        while let Some(contact) = self.node.poll_contact() {
            self.asking
                .spawn(self.transport.ask_contact(contact, self.node.own_contact().cloned()));
        }
        // The node also learns notices from its section's state, and from the stable contacts.
        if self.node.notices().versions().is_ahead_of(self.notices.borrow().versions()) {
            self.transport.learn(self.node.notices());
        }
        while let Some(event) = self.node.poll_event() {
            self.observe(event)?;
        }
        Ok(())
    }

    fn observe(&mut self, event: Event) -> Result<(), Error> {
        match event {
            Event::Accepted(section) => self.follow(&section),
            Event::Standing(standing) => {
                info!(?standing, "the node's standing has changed");
                self.report(|status| (status.standing, status.refusal) = (standing, None));
            }
            Event::JoinRefused(refusal) => self.refused(&refusal.to_string()),
            Event::VotingFailed(error) => {
                error!("the node could not vote: {error}; please report this");
                self.report(|status| {
                    status.voting_errors += 1;
                    status.voting_error = Some(error);
                });
            }
            Event::Fork(fork) => {
                let (accepted, conflicting) = (fork.accepted, fork.conflicting.header.hash());
                let alarm = format!("the certified entries {accepted} and {conflicting} conflict");
                error!("ALARM: {alarm}; tell the steward");
                self.report(|status| status.rivals = Some(alarm));
            }
            Event::RetiredFork(fork) => {
                let (accepted, conflicting) = (fork.accepted, fork.conflicting.header.hash());
                warn!(
                    "retired elders have signed {conflicting} in the place of {accepted}; it is ignored"
                );
            }
            Event::VersionLost(name, Head { number, record, .. }) => warn!(
                "a re-founding has undone {name}@{number}, and the name has gone on without it; tell its \
                 publisher and the steward, as no purge spares its content: `sectionstore bring-back {record}` \
                 lists the links"
            ),
            Event::VersionHeldUp(name, Head { number, record, .. }) => warn!(
                "{name}@{number} has not been seen since a re-founding, perhaps as a grant is revoked or a \
                 record is missing; tell its publisher and the steward, as no purge may spare its content: \
                 `sectionstore bring-back {record}` tries again, and lists the links"
            ),
            Event::Misled => return Err(Error::Misled),
        }
        Ok(())
    }

    fn follow_notices(&mut self) {
        let notices = self.notices.borrow_and_update().clone();
        self.node.handle_notices(self.now(), &notices);
        if notices.versions() != self.status.borrow().notices {
            info!(versions = ?notices.versions(), "there is a later notice");
            self.report(|_| {});
        }
    }

    fn refused(&mut self, reason: &str) {
        if self.status.borrow().refusal.as_deref() != Some(reason) {
            warn!("not admitted yet, and still trying: {reason}");
            self.report(|status| status.refusal = Some(reason.to_owned()));
        }
    }

    fn follow(&mut self, section: &Section) {
        let (prefix, generation) = (section.prefix().to_string(), section.generation);
        let (members, elders) = (section.members.len(), section.authority.seats.len());
        info!(prefix, generation, hash = %section.head(), members, elders, "accepted");
        self.transport.set_members(section.keys());
        let newcomers = section.members.iter().filter(|(address, _)| !section.is_adult(address));
        self.transport.set_newcomers(newcomers.map(|(_, member)| member.key).collect());
        self.transport.set_adopted(&section.notices);
        // After a restart, only the node has the pieces of those.
        self.transport.learn(self.node.notices());
        let zone = section.members.get(&self.address).map(|member| member.zone.to_string());
        self.report(|status| {
            (status.prefix, status.generation, status.zone) = (prefix, generation, zone);
            (status.rules, status.elders) = (section.protocol, elders);
        });
    }

    fn refresh(&mut self, sweep: bool) {
        let lost =
            |s: &Status| (s.standing, s.generation, &s.refusal) == (Standing::Joining, 0, &None);
        if self.epoch.elapsed() >= FIRST_ANSWER && lost(&self.status.borrow()) {
            self.refused(
                "nobody answers: check the connection, or give a newer ticket with --ticket",
            );
        }
        self.follow_reach();
        self.follow_port();
        if let Some((path, directions)) = &self.directions {
            let (path, answer) = (path.clone(), codec::encode(&self.node.directions()));
            directions.send_replace(Some(Signpost { path, answer, meter: self.meter.clone() }));
        }
        let health = self.node.health();
        if health != self.status.borrow().health {
            let Health { is_cut_off, lacks_quorum } = health;
            warn!(is_cut_off, lacks_quorum, "the node's health has changed");
            self.report(|status| status.health = health);
        }
        self.follow_stall();
        self.follow_release();
        self.follow_space();
        self.follow_traffic();
        if sweep {
            memory::give_back();
        }
        let differs = |s: &Status| self.is_leaving || s.custody != self.node.custody();
        if sweep || differs(&self.status.borrow()) {
            self.report(|_| {});
        }
    }

    fn follow_stall(&mut self) {
        let stall = self.node.stall(self.now());
        if stall != self.status.borrow().stall {
            match stall {
                Some(why @ (Stall::CatchingUp | Stall::RecoveringVotes)) => {
                    info!("not voting yet: {why}")
                }
                Some(why) => warn!("the elder is held up: {why}"),
                None => info!("the elder is no longer held up"),
            }
            self.report(|status| status.stall = stall);
        }
    }

    fn follow_release(&mut self) {
        self.errands.follow_release(&self.node);
        let Status { rules, health, standing, outdated: before, .. } = *self.status.borrow();
        let is_alone =
            health.is_cut_off || matches!(standing, Standing::Starting | Standing::Joining);
        let is_shut_out = is_alone && self.transport.stats().newer_peers > 0;
        let outdated = Outdated::find(self.node.notices(), [rules], is_shut_out);
        if outdated != before {
            outdated.inspect(|why| warn!("this node is too old: {why}"));
            self.report(|status| status.outdated = outdated);
        }
    }

    fn follow_space(&mut self) {
        let (space, stats) = (self.controls.borrow().space, self.node.custody());
        if self.disk.failures.send_if_modified(|it| std::mem::take(&mut it.has_met_ceiling)) {
            self.ceiling.meet(Instant::now(), stats.bytes);
        }
        let trouble = self.disk.failures.borrow().trouble();
        if trouble != self.status.borrow().trouble {
            self.report(|status| status.trouble = trouble);
        }
        let capacity = space.capacity(stats.bytes).min(self.ceiling.bytes(Instant::now()));
        let before = stats.capacity.unwrap_or(0);
        let is_news = space.allowed() != self.status.borrow().capacity;
        // The disk's free space changes all the time.
        if is_news || capacity.abs_diff(before) > before / 100 {
            self.node.set_capacity(self.now(), Some(capacity));
        }
        if is_news {
            info!(capacity, "the node has another capacity");
            self.report(|status| status.capacity = space.allowed());
        }
    }

    fn follow_traffic(&mut self) {
        let is_in_outage = self.node.is_in_outage(self.now());
        self.meter.update(|books| books.allowance.is_in_outage = is_in_outage);
        self.transport.read_meter();
        let (Traffic { limit, level, month }, before) =
            (Traffic::of(&self.meter), self.status.borrow().traffic);
        if (limit, level) != (before.limit, before.level) {
            info!(?level, limit, used = month.used, "the month's allowance has changed");
            self.report(|_| {});
        }
    }

    fn follow_reach(&mut self) {
        let reach = reach(&self.transport, &self.advertise, &self.first_peers);
        let differs = |s: &Status| s.sockets != reach.sockets || s.relay != reach.relay;
        if !reach.is_empty() && differs(&self.status.borrow()) {
            info!(sockets = ?reach.sockets, relay = ?reach.relay, "the node has moved");
            self.node.handle_reach(self.now(), reach.clone());
            self.report(|status| (status.sockets, status.relay) = (reach.sockets, reach.relay));
        }
    }

    fn follow_port(&mut self) {
        let mut sockets = self.status.borrow().sockets.clone();
        let has_relays = !self.node.notices().steward().relays.is_empty();
        sockets.retain(|socket| !has_relays && (!self.is_local || socket.ip().is_loopback()));
        let check = &mut self.port_check;
        check.follow(sockets.clone(), self.transport.stats().strangers);
        check.members.follow(&sockets, || self.node.knockers(), &self.errands.errands);
        let is_closed = check.is_closed() || check.members.is_closed(&sockets);
        if check.members.has_got_through(&sockets) != self.status.borrow().has_answered_knock {
            self.report(|status| status.has_answered_knock ^= true);
        }
        if is_closed != self.status.borrow().is_port_closed {
            warn!(is_closed, "the node's port has closed to new callers, or opened again");
            self.report(|status| status.is_port_closed = is_closed);
        }
    }

    /// Has the status written out, with `change` and fresh counters.
    fn report(&mut self, change: impl FnOnce(&mut Status)) {
        self.status.send_modify(|status| {
            (status.custody, status.net) = (self.node.custody(), self.transport.stats());
            let notices = self.node.notices();
            (status.owed, status.notices) = (self.node.owed(), notices.versions());
            status.held_up = self.node.held_up();
            status.unreadable = self.node.unreadable().map(ToString::to_string).collect();
            status.relays = notices.steward().relays.iter().map(|relay| relay.socket).collect();
            status.traffic = Traffic::of(&self.meter);
            status.seconds_up = self.epoch.elapsed().as_secs();
            change(status);
        });
    }
}
