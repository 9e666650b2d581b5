//! The handle on a network: chunks, sections and tickets.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fmt::Display;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{BoxFuture, join_all, try_join_all};
use futures_util::{StreamExt, stream};
use sectionstore_net::{Answered, Config, Publishing, Reading, Scanning, Transport};
use sectionstore_protocol::chunk::{BadChunk, Chunk};
use sectionstore_protocol::client::{
    Client as Machine, OpId, OpOutcome, ReadError, WriteError, WriteOptions, WriteProof,
};
use sectionstore_protocol::contact::{Book, NodeInfo};
use sectionstore_protocol::history::{Section, Tip};
use sectionstore_protocol::lookup::{Directions, LookupError};
use sectionstore_protocol::map::{Correction, Fork, Map};
use sectionstore_protocol::names::{Head, StampedVersion};
use sectionstore_protocol::release::Outdated;
use sectionstore_protocol::wire::{Call, Reply, Request, Response, custody};
use sectionstore_protocol::{
    Address, Contact, Grant, Network, Notices, Peer, Prefix, PublicKey, SecretKey, Ticket, Time,
};
use tokio::sync::{OnceCell, Semaphore, mpsc, oneshot};
use tokio::time::timeout;

use crate::driver::{CancellableWork, Command, Driver, answer};
use crate::endpoints::Endpoints;
use crate::error::blocking;
use crate::lag::{Lag, Turns};
use crate::map_file::MapFile;
use crate::patience::Patience;
use crate::proofs::{ProofLog, Remembering};
use crate::reader::MANIFEST_RANGE;
use crate::traffic::Traffic;
use crate::{ChunkSource, Class, Error, Publisher, Reader, Sink, Stats, TrafficLeft};

/// Lookups under way at once, each of which may open a connection. This many cover 400 sections in
/// a few round trips.
const LOOKUPS_AT_ONCE: usize = 64;
/// Sections that are being confirmed at once. Each takes a connection to every elder, and too many
/// handshakes at once would all be late.
const CONFIRMATIONS_AT_ONCE: usize = 32;
/// A confirmation that takes longer is waiting for silent elders, and lets the next one begin.
const CONFIRMATION_TURN: Duration = Duration::from_secs(2);
/// One live peer is enough. With half of the nodes gone, one ticket in 256 has none.
const TICKET_PEERS: usize = 8;
/// So many are asked, to find those.
const TICKET_CANDIDATES: usize = 4 * TICKET_PEERS;
/// For a small call over a new connection.
const CANDIDATE_TIMEOUT: Duration = Duration::from_secs(5);
/// For a node that has just answered, to show how its history begins.
const BEGINNING_TIMEOUT: Duration = Duration::from_secs(2);
/// For the disk of the saved map, which may hang. Another process may hold its lock for half of this.
const SAVE_WITHIN: Duration = Duration::from_secs(10);

/// The network as far as it answers. The two parts together tile the address space.
#[derive(Debug)]
pub struct NetworkScan {
    /// The sections that were fetched, in the order of their prefixes.
    pub sections: Vec<Section>,
    /// The other prefixes, each of which may be several sections, and why they were not.
    pub unreached: BTreeMap<Prefix, Error>,
    /// The fetched sections that no quorum has confirmed, and that may be out of date.
    pub unconfirmed: BTreeSet<Prefix>,
}

impl NetworkScan {
    /// Fails if a part of the address space was not reached.
    pub fn complete(mut self) -> Result<Self, Error> {
        self.unreached.pop_first().map_or(Ok(self), |(_, cause)| Err(cause))
    }
}

/// A connection to a network. Clones share their sockets and one verified map.
#[derive(Clone)]
pub struct Client {
    network: Network,
    commands: mpsc::UnboundedSender<Command>,
    /// Whom a client without a map asks for a checkpoint, before its first operation.
    first_peers: Option<Arc<[Peer]>>,
    has_asked: Arc<OnceCell<()>>,
    had_roots_notice: bool,
    delay_micros: Arc<AtomicU64>,
    lag: Lag,
    traffic: Traffic,
    map_file: Option<Arc<MapFile>>,
    pub(crate) scanning: Scanning,
    publishing: Publishing,
    reading: Reading,
    /// What its readers ask, if not the client itself.
    source: Option<Arc<dyn ChunkSource>>,
    pub(crate) patience: Option<Arc<Patience>>,
    pub(crate) cleared: crate::takedown::Cleared,
}

impl Client {
    /// Starts a client of the ticket's network. It dials nobody until it is asked for something,
    /// and binds loopback only if all of the ticket's peers are there.
    ///
    /// With `map_dir`, the verified map is kept in that folder, in one file for each network. Then
    /// later runs start from what this one has learnt, and never go back behind it.
    pub async fn connect(ticket: &Ticket, map_dir: Option<&Path>) -> Result<Self, Error> {
        Self::connect_as(ticket, map_dir, None).await
    }

    /// The same, but nodes see `key` if there is one. They give withdrawn chunks to the steward's.
    pub async fn connect_as(
        ticket: &Ticket,
        map_dir: Option<&Path>,
        key: Option<SecretKey>,
    ) -> Result<Self, Error> {
        Self::start(ticket, map_dir, key, true).await
    }

    /// Like [`Self::connect`], but the ticket's notices go no further: it gives them to no node, and does
    /// not save its map.
    pub async fn connect_quietly(ticket: &Ticket, map_dir: Option<&Path>) -> Result<Self, Error> {
        Self::start(ticket, map_dir, None, false).await
    }

    async fn start(
        ticket: &Ticket,
        map_dir: Option<&Path>,
        key: Option<SecretKey>,
        spreads_notices: bool,
    ) -> Result<Self, Error> {
        let endpoints = if key.is_some() { 1 } else { Endpoints::wanted() };
        let network =
            Network::with_scheme(ticket.genesis.clone(), &Remembering).map_err(Error::Ticket)?;
        let map_file = map_dir.map(|dir| MapFile::new(dir, &network));
        let loaded = map_file.clone();
        let load = |file: MapFile| Ok((file.load()?, file.load_speeds()));
        let (saved, speeds) = blocking(move || loaded.map_or(Ok((None, None)), load)).await?;
        let mut machine = Machine::new(Time::default(), network.clone(), ticket, saved, entropy()?);
        machine.restore_speeds(speeds.unwrap_or_default());
        let mut config =
            Config::client(network.clone(), key.unwrap_or(entropy()?.into()), &ticket.peers);
        (config.notices, config.spreads_notices) = (machine.notices().clone(), spreads_notices);
        let map_file = map_file.filter(|_| spreads_notices);
        let (scanning, publishing) = (config.scanning.clone(), config.publishing.clone());
        let reading = config.reading.clone();
        let mut transports = vec![Transport::bind(config).await.map_err(cannot_start)?];
        for _ in 1..endpoints {
            transports.push(transports[0].sibling(entropy()?.into()).await.map_err(cannot_start)?);
        }
        let first_peers = machine.map().is_blank().then(|| ticket.peers[..].into());
        let had_roots_notice = machine.notices().versions().root != Default::default();
        let (commands, queue) = mpsc::unbounded_channel();
        let (endpoints, proofs) = (Endpoints::new(transports), ProofLog::new(network.clone()));
        let driver = Driver::new(machine, endpoints, proofs, map_file.clone());
        let delay_micros = driver.delay_micros.clone();
        let (lag, traffic) = (driver.gauge.lag.clone(), driver.traffic.clone());
        tokio::spawn(driver.run(queue));
        Ok(Self {
            cleared: Arc::default(),
            network,
            commands,
            first_peers,
            has_asked: Arc::default(),
            had_roots_notice,
            delay_micros,
            lag,
            traffic,
            map_file: map_file.map(Arc::new),
            scanning,
            publishing,
            reading,
            source: None,
            patience: None,
        })
    }

    /// Gives the last copies of saved chunks a moment to arrive, saves the map and ends the
    /// connections. Whatever clones still do ends in [`Error::Closed`].
    pub async fn close(self) {
        let close = async {
            if self.save_speeds().await.and_then(|()| self.send(Driver::close)).is_ok() {
                self.commands.closed().await;
            }
        };
        if timeout(SAVE_WITHIN, close).await.is_err() {
            tracing::warn!(
                "the disk of the saved map does not answer, so the map may not be saved"
            );
            // A driver that has stopped needs no word.
            self.send(Driver::close).ok();
        }
    }

    /// Keeps what this client has learnt of the nodes' links beside its map, for the next run. Closing does so too.
    pub async fn save_speeds(&self) -> Result<(), Error> {
        let Some(file) = self.map_file.clone() else { return Ok(()) };
        let speeds = self.look(|driver| driver.machine.saved_speeds()).await?;
        if speeds == Default::default() {
            return Ok(());
        }
        blocking(move || {
            file.save_speeds(&speeds);
            Ok(())
        })
        .await
    }

    /// Begins to connect to the homes on the map that have no connection, and keeps all of their connections open
    /// from now on. Reads then wait for no handshake, and for no node that was already dead. A long-lived reader
    /// calls this every few seconds. It gives how many homes are connected, and how many there are.
    pub async fn greet(&self) -> Result<(usize, usize), Error> {
        self.look(|driver| {
            let homes = driver.machine.homes();
            let connected = driver.endpoints.keep(&homes);
            driver.machine.greet(driver.now(), &connected);
            driver.machine.check_trips(driver.now(), |home| driver.endpoints.round_trip(home));
            (connected.len(), homes.len())
        })
        .await
    }

    /// Whether some who are being greeted have yet to answer or fail, and that takes only seconds more.
    pub async fn is_greeting(&self) -> Result<bool, Error> {
        self.look(|driver| driver.machine.is_greeting()).await
    }

    /// The network.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Why this program must be upgraded, if it must. A node's refusal is only its word, so that
    /// counts only if the caller's work `has_failed`.
    pub async fn outdated(&self, has_failed: bool) -> Result<Option<Outdated>, Error> {
        self.look(move |driver| {
            let notices = driver.notices().clone();
            let Driver { machine, endpoints, .. } = driver;
            let seen = machine.map().anchors().values().filter_map(|it| it.last_seen.as_ref());
            let rules = seen.map(|section| section.protocol);
            Outdated::find(&notices, rules, has_failed && endpoints.were_refused())
        })
        .await
    }

    /// Reads files and folders.
    pub fn reader(&self) -> Reader {
        Reader::new(self.source.clone().unwrap_or_else(|| Arc::new(self.clone())))
    }

    /// A clone whose readers ask `source`, which is a cache in front of this client.
    #[must_use]
    pub fn reading_from(&self, source: Arc<dyn ChunkSource>) -> Self {
        Self { source: Some(source), ..self.clone() }
    }

    /// Saves files and folders, if `grant` is from this network's steward. Once this client has heard
    /// that it is revoked, as by [`Self::fetch_notices`], nothing is acknowledged.
    ///
    /// Each link that it gives has a bookmark, so takedowns of other records spare it. Use [`Publisher::draft`] for
    /// what is to go into a version.
    pub fn record_publisher(&self, grant: Grant) -> Result<Publisher, Error> {
        ensure_writes(&self.network, &grant)?;
        self.publishing.set(grant.clone());
        let sink = StampingClient { client: self.clone(), grant, survey: Default::default() };
        let mut publisher = Publisher::new(Arc::new(sink));
        publisher.saves_records = true;
        Ok(publisher)
    }

    /// Shows the nodes `grant` with its [classed reads](ChunkSource::read_as), so that those for people may borrow from
    /// their allowances. It may be one that writes nothing. A connection keeps the first that it has shown.
    ///
    /// Its reads without a class then borrow too. They are for versions, registers and takedowns, without which
    /// the archive cannot be run.
    pub fn show_grant(&self, grant: Grant) -> Result<(), Error> {
        if !grant.is_genuine(&self.network) {
            return Err(Error::ForeignGrant);
        }
        self.reading.set(grant);
        Ok(())
    }

    async fn read_chunk(
        &self,
        class: Option<Class>,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> Result<Bytes, Error> {
        match self.op(move |machine, now| machine.read_as(now, class, address, range, len)).await? {
            OpOutcome::Read(Ok(bytes)) => Ok(bytes),
            OpOutcome::Read(Err(ReadError::Unavailable)) => match self.silence(address).await? {
                cause @ LookupError::ShutOut => Err(Error::Lookup(cause)),
                _ => Err(Error::Unavailable(address)),
            },
            OpOutcome::Read(Err(ReadError::Allowance { wait })) => Err(Error::Allowance { wait }),
            other => unreachable!("a read ended in {other:?}"),
        }
    }

    async fn silence(&self, address: Address) -> Result<LookupError, Error> {
        self.look(move |driver| driver.silence(&address)).await
    }

    /// Saves one chunk, and gives the proof of it. See [`WriteOptions`] for `ask_first`.
    pub async fn write(
        &self,
        address: Address,
        chunk: Chunk,
        ask_first: bool,
    ) -> Result<WriteProof, Error> {
        self.write_with(address, chunk, WriteOptions { ask_first, patient: false }).await
    }

    async fn has_roots_notice(&self) -> Result<bool, Error> {
        self.look(|driver| driver.notices().versions().root != Default::default()).await
    }

    pub(crate) async fn ensure_roots_notice(&self, address: Address) -> Result<(), Error> {
        // Every network is founded with a root's notice, which says whether writes must wait. The thief
        // of the founder's key would leave that out of a ticket.
        if !self.had_roots_notice && !self.has_roots_notice().await? {
            self.locate(address).await?;
            if !self.has_roots_notice().await? {
                return Err(Error::NotSaved(WriteError::FounderNotRetired));
            }
        }
        Ok(())
    }

    async fn write_with(
        &self,
        address: Address,
        chunk: Chunk,
        options: WriteOptions,
    ) -> Result<WriteProof, Error> {
        self.ensure_roots_notice(address).await?;
        match self.op(move |machine, now| machine.write(now, address, chunk, options)).await? {
            OpOutcome::Written(Err(WriteError::Lookup(LookupError::NoAnswer))) => {
                Err(Error::NotSaved(WriteError::Lookup(self.silence(address).await?)))
            }
            OpOutcome::Written(result) => result.map_err(Error::NotSaved),
            other => unreachable!("a write ended in {other:?}"),
        }
    }

    /// The section of `address`, fetched afresh.
    pub async fn locate(&self, address: Address) -> Result<Section, Error> {
        let mut wait = self.begin_wait();
        loop {
            match self.locate_once(address).await {
                Err(cause) if wait.outlasts(address, &cause).await => {}
                located => return located,
            }
        }
    }

    pub(crate) async fn locate_once(&self, address: Address) -> Result<Section, Error> {
        match self.op(move |machine, now| machine.locate(now, address)).await? {
            OpOutcome::Located(Err(LookupError::NoAnswer)) => {
                Err(Error::Lookup(self.silence(address).await?))
            }
            OpOutcome::Located(result) => result.map_err(Error::Lookup),
            other => unreachable!("a lookup ended in {other:?}"),
        }
    }

    /// The section of `address`, which must have been located, and whether a quorum has confirmed that
    /// it is no older than this call. One with two certified histories is never confirmed.
    pub async fn confirmed(&self, address: Address) -> Result<(Section, bool), Error> {
        let outcome = self.op(move |machine, now| machine.confirm(now, address)).await?;
        let known = self.look(move |Driver { machine, .. }| {
            (machine.map().section(&address).cloned(), machine.map().is_forked(&address))
        });
        let (section, is_forked) = known.await?;
        let section = section.ok_or(Error::Lookup(LookupError::Behind))?;
        Ok((section, !is_forked && matches!(outcome, OpOutcome::Confirmed(Some(_)))))
    }

    /// Gives the head with which the version's name has reached its number.
    pub(crate) async fn member_request(
        &self,
        stamped: StampedVersion,
        is_undone: bool,
    ) -> Result<Head, Error> {
        let outcome = self.op(move |machine, now| match is_undone {
            true => machine.bring_back(now, stamped),
            false => machine.publish(now, stamped),
        });
        match outcome.await? {
            OpOutcome::Published(result) => result.map_err(Error::NotPublished),
            other => unreachable!("publishing a version ended in {other:?}"),
        }
    }

    /// Every section, each fetched afresh, in the order of their prefixes. They tile the address
    /// space.
    pub async fn sections(&self) -> Result<Vec<Section>, Error> {
        Ok(self.scan_network().await?.complete()?.sections)
    }

    /// Fetches every section afresh, and makes do with those that can be reached. Each comes from
    /// one node, which may be behind, so all are unconfirmed.
    pub async fn scan_network(&self) -> Result<NetworkScan, Error> {
        self.scan_rest(&mut BTreeSet::new(), BTreeMap::new()).await
    }

    /// A scan in which each section's elders are asked to confirm it, as for a write. A section
    /// that they confirm is no older than this call, here and in whatever this client gives later.
    /// One that has no quorum costs five seconds.
    pub async fn scan_and_confirm(&self) -> Result<NetworkScan, Error> {
        let _scan = self.scanning.begin();
        let (mut fresh, mut failed) = Default::default();
        let (mut asked, mut confirmed) = (BTreeSet::new(), BTreeSet::new());
        // Elders may tell of splits and merges, and then there are more sections to fetch.
        for _ in 0..=Prefix::MAX_DEPTH {
            let mut scanned = self.scan_rest(&mut fresh, failed).await?;
            scanned.unconfirmed.retain(|prefix| !confirmed.contains(prefix));
            let new = Vec::from_iter(scanned.unconfirmed.difference(&asked).copied());
            if new.is_empty() {
                return Ok(scanned);
            }
            let turns = Semaphore::new(CONFIRMATIONS_AT_ONCE);
            let tips = try_join_all(new.iter().map(|prefix| self.confirm(*prefix, &turns))).await?;
            confirmed.extend(tips.into_iter().flatten().map(|tip| tip.prefix));
            asked.extend(new);
            failed = scanned.unreached;
        }
        Err(Error::Lookup(LookupError::Behind))
    }

    /// What a quorum confirms for the first address of `prefix`, which may be another prefix by now.
    async fn confirm(&self, prefix: Prefix, turns: &Semaphore) -> Result<Option<Tip>, Error> {
        let turn = turns.acquire().await;
        let mut op = pin!(self.op(move |machine, now| machine.confirm(now, prefix.first())));
        let early = timeout(CONFIRMATION_TURN, &mut op).await;
        drop(turn);
        let outcome = if let Ok(outcome) = early { outcome } else { op.await };
        match outcome? {
            OpOutcome::Confirmed(tip) => Ok(tip),
            other => unreachable!("a confirmation ended in {other:?}"),
        }
    }

    /// Fetches the sections that are neither `fresh` nor have `failed`.
    async fn scan_rest(
        &self,
        fresh: &mut BTreeSet<Prefix>,
        mut failed: BTreeMap<Prefix, Error>,
    ) -> Result<NetworkScan, Error> {
        // Each round learns of the siblings of the sections that it finds, a level further down.
        for _ in 0..=Prefix::MAX_DEPTH {
            let map = self.map().await?;
            let (mut sections, mut stale) = (Vec::new(), BTreeSet::new());
            for (prefix, anchor) in map.anchors() {
                match anchor.section().filter(|_| fresh.contains(prefix)) {
                    Some(section) => sections.push(section.clone()),
                    None => drop(stale.insert(*prefix)),
                }
            }
            // Another lookup may have got further, and then the failure is moot.
            failed.retain(|prefix, _| stale.remove(prefix));
            if stale.is_empty() {
                let unconfirmed = sections.iter().map(|section| section.prefix()).collect();
                return Ok(NetworkScan { sections, unreached: failed, unconfirmed });
            }
            let turns = &Turns::new(self.lag.clone());
            let mut found = stream::iter(stale)
                .map(
                    |prefix| async move { (prefix, turns.take(self.locate(prefix.first())).await) },
                )
                .buffer_unordered(LOOKUPS_AT_ONCE);
            while let Some((prefix, result)) = found.next().await {
                match result {
                    Ok(section) => drop(fresh.insert(section.prefix())),
                    Err(cause) => drop(failed.insert(prefix, cause)),
                }
            }
        }
        Err(Error::Lookup(LookupError::Behind))
    }

    /// What has been verified so far. This asks nobody.
    pub async fn map(&self) -> Result<Map, Error> {
        self.look(|driver| driver.machine.map().clone()).await
    }

    /// Ends once the next run would start from the version with this `record`, or from a later one. That map must have
    /// had it as a name's newest. A client that saves no map has nothing to wait for.
    pub async fn save_head(&self, record: Address) -> Result<(), Error> {
        let (done, is_saved) = oneshot::channel();
        self.send(move |driver| driver.save_head(record, done))?;
        match timeout(SAVE_WITHIN, is_saved).await {
            Ok(Ok(true)) => Ok(()),
            Ok(Ok(false)) | Err(_) => Err(Error::MapNotSaved),
            Ok(Err(_)) => Err(Error::Closed),
        }
    }

    /// How to reach the nodes of that map.
    pub async fn book(&self) -> Result<Book, Error> {
        self.look(|driver| driver.machine.book().clone()).await
    }

    /// The newest notices that this client has seen. This asks nobody.
    pub async fn notices(&self) -> Result<Notices, Error> {
        self.look(|driver| driver.notices().clone()).await
    }

    /// Takes the `contact` that a node has left with this stable contact, if it is a known node's and authentic.
    pub async fn note_caller(&self, contact: Contact) -> Result<(), Error> {
        self.look(|driver| driver.machine.handle_caller(contact)).await
    }

    /// What to answer as a stable contact. This asks nobody.
    pub async fn directions(&self) -> Result<Directions, Error> {
        self.look(|driver| driver.machine.directions()).await
    }

    /// Hands `notices` to a few adults all over the network, who pass them on. Gives how many have
    /// taken them, or have later ones, and fails if none has.
    ///
    /// Until an announcement has succeeded, this client passes them on in no other way, also not by its saved map.
    pub async fn announce(&self, notices: Notices) -> Result<usize, Error> {
        self.announce_to(notices, None).await
    }

    /// The same, but to these `nodes` if any are named.
    pub async fn announce_to(
        &self,
        notices: Notices,
        nodes: Option<Vec<Peer>>,
    ) -> Result<usize, Error> {
        self.look(move |driver| {
            let known = driver.notices().brief();
            driver.endpoints.any().hold_notices_back(true);
            driver.endpoints.any().learn(&notices);
            driver.has_undelivered_notice |= driver.notices().brief() != known;
        })
        .await?;
        let (peers, cause) = match nodes {
            Some(nodes) => (nodes, Error::Lookup(LookupError::NoAnswer)),
            None => self.some_adults().await?,
        };
        let swaps = self.look(|driver| {
            Vec::from_iter(peers.into_iter().map(|peer| driver.endpoints.any().swap_notices(peer)))
        });
        let taken = join_all(swaps.await?).await.into_iter().filter(|taken| *taken).count();
        if taken == 0 {
            return Err(cause);
        }
        self.look(|driver| {
            driver.has_undelivered_notice = false;
            driver.endpoints.any().hold_notices_back(false);
        })
        .await?;
        Ok(taken)
    }

    /// A few adults from all over the network, and what to blame if none of them answers.
    pub(crate) async fn some_adults(&self) -> Result<(Vec<Peer>, Error), Error> {
        // A section that does not answer must not keep a notice from the rest.
        let mut scanned = self.scan_network().await?;
        let mut peers = self.spread_of(&scanned.sections, TICKET_PEERS).await?;
        if peers.is_empty() {
            // Under a false or voided checkpoint a new client gets no map, and a notice may be the cure.
            peers = self.directions().await?.peers;
        }
        let cause = scanned.unreached.pop_first().map(|(_, cause)| cause);
        Ok((peers, cause.unwrap_or(Error::Lookup(LookupError::NoAnswer))))
    }

    /// The certified contradictions seen so far. Each is an alarm for the network's steward.
    pub async fn forks(&self) -> Result<Vec<Fork>, Error> {
        self.look(|driver| driver.machine.map().forks().cloned().collect()).await
    }

    /// What this client has sent and received.
    pub async fn stats(&self) -> Result<Stats, Error> {
        self.look(|driver| driver.machine.stats()).await
    }

    /// A ticket that names adults who have just answered, from all over the address space. Half of them are
    /// abroad if so many are, so that it works while the home region is dark.
    pub async fn ticket(&self) -> Result<Ticket, Error> {
        // A section that has no quorum keeps its dead members.
        let (sections, notices) = (self.sections().await?, self.notices().await?);
        let mut keys_abroad = BTreeSet::new();
        for section in &sections {
            let abroad = section.abroad(&notices);
            keys_abroad.extend(section.adults().filter(|it| abroad.has(it.0)).map(|it| it.1.key));
        }
        let (book, is_abroad) = (self.book().await?, |peer: &Peer| keys_abroad.contains(&peer.key));
        let mut candidates = self.spread_of(&sections, TICKET_CANDIDATES).await?;
        candidates.retain(|peer| !is_abroad(peer));
        candidates.extend(keys_abroad.iter().take(TICKET_CANDIDATES).map(|key| book.peer(*key)));
        let answers = join_all(candidates.into_iter().map(|peer| async move {
            let call = Call { known: Tip::default(), request: custody::Request::Stock.into() };
            self.call_peer(peer.clone(), call, CANDIDATE_TIMEOUT).await.ok().map(|_| peer)
        }));
        let (abroad, home): (Vec<_>, Vec<_>) =
            answers.await.into_iter().flatten().partition(is_abroad);
        let mut peers = spread(&home, TICKET_PEERS - abroad.len().min(TICKET_PEERS / 2));
        peers.extend(spread(&abroad, TICKET_PEERS - peers.len()));
        if peers.is_empty() {
            return Err(Error::Lookup(LookupError::NoAnswer));
        }
        Ok(Ticket { genesis: self.network.genesis().clone(), peers, notices: notices.brief() })
    }

    /// At most so many adults of `sections`, evenly spread.
    async fn spread_of(&self, sections: &[Section], most: usize) -> Result<Vec<Peer>, Error> {
        let book = self.book().await?;
        let adults: Vec<Peer> = (sections.iter().flat_map(|section| section.adults()))
            .filter_map(|(_, member)| Some(book.get(&member.key)?.peer.clone()))
            .collect();
        Ok(spread(&adults, most))
    }

    /// Calls one node of the map. Nothing in the reply is verified but who sent it.
    pub async fn call(&self, to: PublicKey, call: Call, timeout: Duration) -> Result<Reply, Error> {
        let start = move |driver: &mut Driver, done| {
            driver.call(driver.machine.book().peer(to), call, timeout, done)
        };
        self.work(start).await?.map_err(Error::Call)
    }

    /// The same for a node that need not be on the map.
    pub async fn call_peer(&self, to: Peer, call: Call, timeout: Duration) -> Result<Reply, Error> {
        let result = self.work(move |driver, done| driver.call(to, call, timeout, done)).await?;
        result.map_err(Error::Call)
    }

    pub(crate) async fn op(
        &self,
        op: impl FnOnce(&mut Machine, Time) -> OpId + Send + 'static,
    ) -> Result<OpOutcome, Error> {
        self.has_asked.get_or_try_init(|| self.seek_checkpoint()).await?;
        self.work(|driver, done| driver.start(op, done)).await
    }

    async fn seek_checkpoint(&self) -> Result<(), Error> {
        let Some(peers) = self.first_peers.as_deref().map(Vec::from) else { return Ok(()) };
        // A ticket's only node is then dialled once, and not from two endpoints.
        let first = peers.first().map_or(PublicKey([0; 32]), |peer| peer.key);
        let seek =
            move |driver: &mut Driver| driver.endpoints.towards(&first).seek_checkpoint(peers);
        let answer = self.look(seek).await?.await;
        let ticket_peers =
            self.first_peers.as_deref().filter(|_| matches!(answer, Answered::Peers(_)));
        let (directions, peers, enough) = match answer {
            // It names members, some of whom may be dead. The founder's key is at most one of them.
            Answered::Contact(answer) => (answer.clone(), answer.peers, 2),
            Answered::Peers(peers) => (Directions::default(), peers, usize::MAX),
        };
        self.look(|driver| driver.follow_directions(directions)).await?;
        if self.look(|driver| driver.machine.map().checkpoint().is_some()).await? {
            return Ok(());
        }
        // The founder's key alone can sign another past, so no one node's is taken.
        let proofs = stream::iter(peers.into_iter().map(|peer| self.beginning(peer)))
            .buffer_unordered(TICKET_CANDIDATES)
            .filter_map(std::future::ready)
            .take(enough)
            .take_until(tokio::time::sleep(BEGINNING_TIMEOUT));
        let (prefixes, proofs): (Vec<_>, _) = proofs.unzip().await;
        self.look(|driver| driver.begin_with(proofs)).await?;
        if let (Some([only]), [prefix]) = (ticket_peers, &prefixes[..]) {
            let deputies = self.members_beside(only, *prefix).await.unwrap_or_default();
            self.look(|driver| driver.machine.set_deputies(deputies)).await?;
        }
        Ok(())
    }

    /// The section that `peer` says it is in, and the first page of the proof that leads there from the genesis.
    async fn beginning(&self, peer: Peer) -> Option<(Prefix, Correction)> {
        let mut address = Prefix::ROOT.first();
        // Its first answer says which section that is.
        for _ in 0..2 {
            let Reply { tip, response } = self.ask_from_genesis(&peer, address).await?;
            match response {
                Response::Map(proof) | Response::Forked { correction: proof, .. } => {
                    return Some((tip.prefix, proof));
                }
                _ => address = tip.prefix.first(),
            }
        }
        None
    }

    /// A few members of the section of `peer`, by its word, unless that is the only one. They differ from
    /// one call to the next, whereas it would name the same few nodes of other sections to everyone.
    async fn members_beside(&self, peer: &Peer, prefix: Prefix) -> Option<Vec<NodeInfo>> {
        // For an address just outside its section, a node names mostly its own members.
        let outside = prefix.sibling()?;
        let mut address = Address(entropy().ok()?);
        for bit in 0..outside.depth() {
            if address.bit(bit) != outside.first().bit(bit) {
                address = address.flip(bit);
            }
        }
        let Response::Nodes(mut nodes) = self.ask_from_genesis(peer, address).await?.response
        else {
            return None;
        };
        nodes.retain(|node| prefix.covers(&node.address));
        Some(nodes)
    }

    async fn ask_from_genesis(&self, peer: &Peer, address: Address) -> Option<Reply> {
        let call = Call { known: Tip::default(), request: Request::Map { address, since: 0 } };
        self.call_peer(peer.clone(), call, BEGINNING_TIMEOUT).await.ok()
    }

    /// Starts work on the driver, and cancels it if this future is dropped.
    async fn work<T: Send + 'static>(
        &self,
        start: impl FnOnce(&mut Driver, oneshot::Sender<T>) -> CancellableWork + Send + 'static,
    ) -> Result<T, Error> {
        let (done, result) = oneshot::channel();
        let work = Arc::new(OnceLock::new());
        let mut guard = CancelOnDrop { client: self, work: Some(work.clone()) };
        self.send(move |driver| {
            work.get_or_init(|| start(driver, done));
        })?;
        let result = result.await;
        guard.work = None;
        result.map_err(|_| Error::Closed)
    }

    pub(crate) async fn look<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let (done, result) = oneshot::channel();
        self.send(|driver| answer(done, look(driver)))?;
        result.await.map_err(|_| Error::Closed)
    }

    fn send(&self, command: impl FnOnce(&mut Driver) + Send + 'static) -> Result<(), Error> {
        self.commands.send(Box::new(command)).map_err(|_| Error::Closed)
    }
}

struct CancelOnDrop<'a> {
    client: &'a Client,
    /// The driver fills this in when it starts the work, which is before it can see the cancel.
    work: Option<Arc<OnceLock<CancellableWork>>>,
}

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        if let Some(work) = self.work.take() {
            // A driver that has stopped has nothing left to cancel.
            self.client.send(move |driver| driver.cancel(*work.wait())).ok();
        }
    }
}

impl ChunkSource for Client {
    fn chunk_bytes(&self) -> usize {
        self.network.params().chunk_bytes()
    }

    fn taken_down(&self) -> BoxFuture<'_, Result<crate::IsTakenDown, Error>> {
        Box::pin(async {
            let now = self.fresh_takedowns().await?;
            Ok(Arc::new(move |chunk: &Address| now.of(chunk).is_some()) as crate::IsTakenDown)
        })
    }

    fn delay(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.delay_micros.load(Relaxed)))
    }

    fn lag(&self) -> Duration {
        self.lag.get()
    }

    fn read(
        &self,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(self.read_chunk(
            self.reading.is_set().then_some(Class::Person),
            address,
            range,
            len,
        ))
    }

    fn read_as(
        &self,
        class: Class,
        address: Address,
        range: Option<Range<u32>>,
        len: u32,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        Box::pin(self.read_chunk(Some(class), address, range, len))
    }

    fn read_manifest_as(
        &self,
        class: Class,
        address: Address,
    ) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.read_as(class, address, Some(MANIFEST_RANGE), 0)
    }

    fn traffic_left(&self) -> TrafficLeft {
        self.traffic.left()
    }
}

/// A client that stamps what it writes.
struct StampingClient {
    client: Client,
    grant: Grant,
    survey: crate::survey::Survey,
}

impl Client {
    /// Holders see a stamp only with the bytes, and so give anyone a receipt for a chunk that they have.
    pub(crate) async fn ensure_live(&self, grant: &Grant) -> Result<(), Error> {
        let grant = grant.credential();
        match self.look(move |driver| driver.notices().has_revoked(grant)).await? {
            true => Err(Error::NotSaved(WriteError::Chunk(BadChunk::Revoked))),
            false => Ok(()),
        }
    }
}

impl Sink for StampingClient {
    fn chunk_bytes(&self) -> usize {
        self.client.chunk_bytes()
    }

    fn write(
        &self,
        address: Address,
        bytes: Bytes,
        options: WriteOptions,
    ) -> BoxFuture<'_, Result<(), Error>> {
        let chunk = Chunk { stamp: self.grant.stamp(&self.client.network, address), bytes };
        Box::pin(async move {
            let _under_way = self.survey.begin_write();
            let is_new = self.survey.is_new(&self.client, address, chunk.bytes.len());
            let options = WriteOptions { ask_first: options.ask_first && !is_new.await, ..options };
            self.client.ensure_live(&self.grant).await?;
            self.client.write_with(address, chunk, options).await?;
            self.client.ensure_live(&self.grant).await
        })
    }

    fn held_up_by(
        &self,
        address: Address,
    ) -> BoxFuture<'_, Result<(Prefix, Option<WriteError>), Error>> {
        Box::pin(self.client.look(move |driver| {
            let cause = driver.machine.held_up_by(&address).map(|cause| match cause {
                WriteError::Lookup(LookupError::NoAnswer) => {
                    WriteError::Lookup(driver.silence(&address))
                }
                other => other,
            });
            (driver.machine.map().anchor(&address).0, cause)
        }))
    }

    fn has_been_answered(&self) -> BoxFuture<'_, bool> {
        Box::pin(self.client.has_been_answered())
    }

    fn until_held(&self, chunks: HashSet<Address>) -> BoxFuture<'_, ()> {
        let (done, held) = oneshot::channel();
        self.client.send(|driver| driver.awaiting_receipts.push((chunks, done))).ok();
        Box::pin(async {
            if held.await.is_err() {
                std::future::pending().await
            }
        })
    }
}

/// Fails unless a steward of `network` has issued `grant` for writing.
pub fn ensure_writes(network: &Network, grant: &Grant) -> Result<(), Error> {
    match grant.verify(network) {
        true => Ok(()),
        false if grant.is_genuine(network) => Err(Error::ReadingGrant),
        false => Err(Error::ForeignGrant),
    }
}

/// At most so many of `peers`, at even steps.
fn spread(peers: &[Peer], most: usize) -> Vec<Peer> {
    let count = peers.len().min(most);
    (0..count).map(|i| peers[i * peers.len() / count].clone()).collect()
}

pub(crate) fn entropy() -> Result<[u8; 32], Error> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).map_err(cannot_start)?;
    Ok(bytes)
}

fn cannot_start(cause: impl Display) -> Error {
    Error::Start(cause.to_string())
}
