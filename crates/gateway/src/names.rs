//! Following names in the background, so that no reader of what exists waits for a quorum.
//!
//! Every two seconds the gateway has the sections of its names confirmed. A version is *current* for
//! five seconds from the start of such a round, and only a current one is passed off as the newest.
//! That a name or a version does not exist is said only after a round that began after the request.
//!
//! What has been seen is ordered by its section's generation, so a name never goes backwards in the
//! history. Its number falls only if a re-founding has undone versions. The map is saved before a new
//! version is served, so that this holds across a crash too. While that fails, its name is not served.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use quick_cache::sync::Cache;
use sectionstore_client::{Client, CollectionVersion, Error, Link, Name, Reader, Reference, Root};
use sectionstore_protocol::history::{Generation, Section};
use sectionstore_protocol::map::Map;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::{Address, Prefix};
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, interval, sleep, timeout, timeout_at};
use tracing::warn;

use crate::place::Location;
use crate::problem::Problem;

/// The most that the newest version may lag. A command that publishes one waits so long before it ends.
const CURRENT_FOR: Duration = sectionstore_client::GATEWAY_LAG;
/// Leaves a round three seconds, which is enough for one that meets an entry.
const CONFIRM_EVERY: Duration = Duration::from_secs(2);
/// How soon a section is taken up once it is wanted.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The most sections whose names are followed. With 19 elders they cost 600 calls a second. Names
/// in other sections are never current.
const MOST_SECTIONS: usize = 64;
/// A network with no more is followed whole, so that even a name's absence is known at once.
const FEW_SECTIONS: usize = 8;
/// A section without names is followed for so long after a reader has asked for a name in it.
const WANTED_FOR: Duration = Duration::from_secs(600);
/// Requests are remembered by so many bits of the name's address, which bounds their memory.
const ASKED_BITS: u8 = 14;
/// For one lookup, or for the records of one section's new versions.
const FETCH_WITHIN: Duration = Duration::from_secs(2);
/// For the first sight of a section, if most of its nodes are dark. It leaves half of a request's time for the rest.
const FIND_WITHIN: Duration = Duration::from_secs(10);
const RECORDS_AT_ONCE: usize = 32;
/// Anyone can ask for a name that does not exist, so only so many such requests ask the network.
const LOOKUPS_AT_ONCE: usize = 8;
/// Earlier versions that are kept at hand, of under 1 KiB each.
const EARLIER_VERSIONS: usize = 4096;
/// The names whose last round for a request is remembered.
const NAMES: usize = 1024;

/// When a round began, and what it has found.
type Round = (Instant, Result<Option<CollectionVersion>, Error>);

pub(crate) struct Names {
    client: Client,
    /// Through the cache, for earlier versions.
    reader: Reader,
    collection: Option<Root>,
    state: Mutex<NamesState>,
    /// The collection's link. It is sent again whenever any name has moved.
    moved: watch::Sender<Option<Link>>,
    /// By the record of the version from which they were found, as a re-founding may start a new chain.
    earlier: Cache<(Address, u64), CollectionVersion>,
    lookups: Semaphore,
    /// Tells of each confirmation.
    rounds: watch::Sender<()>,
    /// Lets all requests that wait for one name share the next round.
    last_rounds: Cache<Name, Arc<tokio::sync::Mutex<Option<Round>>>>,
}

#[derive(Default)]
struct NamesState {
    seen: HashMap<Name, LastSeen>,
    /// The newest number of each name in the map that the gateway has started from.
    saved: HashMap<Name, u64>,
    confirmed: HashMap<Prefix, FreshNames>,
    asked: BTreeMap<Address, Instant>,
}

/// The last version that was seen of a name, at which generation, and when.
struct LastSeen {
    version: CollectionVersion,
    generation: Generation,
    at: Instant,
    /// Whether there is another, which the disk does not have yet.
    is_overtaken: bool,
}

impl LastSeen {
    /// Whether this may be newer than a state of `generation`, which the client was asked for at
    /// `asked`. If this was known before that question, the client's answer wins even if it is
    /// older: the client's map goes back only when it finds that it was misled, and then we must
    /// too.
    fn may_be_after(&self, generation: Generation, asked: Instant) -> bool {
        self.generation >= generation && self.at >= asked
    }
}

/// A section's names, which were its newest at some moment after `began`.
struct FreshNames {
    began: Instant,
    /// The same by the wall clock, as the steady one stands still while the machine is suspended.
    began_by_wall: SystemTime,
    generation: Generation,
    heads: BTreeMap<Name, Head>,
}

impl FreshNames {
    fn is_current(&self) -> bool {
        self.began.elapsed().max(self.began_by_wall.elapsed().unwrap_or_default()) < CURRENT_FOR
    }
}

/// What the gateway knows of a name.
pub(crate) struct Latest {
    /// The last version that it has seen.
    pub version: Option<CollectionVersion>,
    /// If a quorum has lately said that there is none after that: when it was asked.
    pub confirmed: Option<Instant>,
}

/// Where a request's path starts.
pub(crate) enum Start {
    /// At a link, which is that of `version` if the request has a name.
    At { place: Location, version: Option<CollectionVersion> },
    /// The newest version was asked for, and this is the last that was seen.
    Unconfirmed(Reference),
}

impl Names {
    pub fn new(client: Client, reader: Reader, collection: Option<Root>) -> Self {
        let link = if let Some(Root::Link(link)) = &collection { Some(link.clone()) } else { None };
        Self {
            client,
            reader,
            collection,
            state: Mutex::default(),
            moved: watch::Sender::new(link),
            earlier: Cache::new(EARLIER_VERSIONS),
            lookups: Semaphore::new(LOOKUPS_AT_ONCE),
            rounds: watch::Sender::default(),
            last_rounds: Cache::new(NAMES),
        }
    }

    /// Takes the `map` that the client has loaded, before it has learnt anything more.
    pub fn start_from(&self, map: &Map) {
        let sections = map.anchors().values().filter_map(|anchor| anchor.last_seen.as_ref());
        let heads = sections.flat_map(|section| section.collections());
        self.state().saved = heads.map(|(name, head)| (name.clone(), head.number)).collect();
    }

    /// Gives the collection's link, once that is known, and tells when any name has moved.
    pub fn watch(&self) -> watch::Receiver<Option<Link>> {
        self.moved.subscribe()
    }

    /// This asks nobody, but has the name's section followed from now on.
    pub fn latest(&self, name: &Name) -> Latest {
        let (address, mut state) = (name.address(self.client.network()), self.state());
        state.asked.insert(Prefix::of(&address, ASKED_BITS).first(), Instant::now());
        let seen = state.seen.get(name);
        let confirms = |(prefix, confirmed): (&Prefix, &FreshNames)| {
            prefix.covers(&address)
                && confirmed.is_current()
                && (confirmed.heads.get(name).map(|head| head.record)
                    == seen.map(|seen| seen.version.address())
                    || seen.is_some_and(|seen| {
                        seen.may_be_after(confirmed.generation.saturating_add(1), confirmed.began)
                    }))
        };
        let confirmed =
            state.confirmed.iter().filter(|it| confirms(*it)).map(|(_, it)| it.began).max();
        Latest { version: seen.map(|seen| seen.version.clone()), confirmed }
    }

    /// Finds the link that `asked` starts at. It may wait for records, and for one node's map.
    pub async fn start(&self, asked: &Reference) -> Result<Start, Problem> {
        let at = |root: &Link, version| Start::At {
            place: Location { root: root.clone(), path: asked.path.clone() },
            version,
        };
        let (name, number) = match &asked.root {
            Root::Link(link) => return Ok(at(link, None)),
            Root::Name(name, number) => (name, *number),
        };
        let reached = self.reaching_within(name, number.unwrap_or(1), FIND_WITHIN).await;
        let (latest, is_current) = match (reached, number) {
            (Err(Error::MapNotSaved), Some(number))
                if self.state().saved.get(name) >= Some(&number) =>
            {
                (Box::pin(self.unsaved(name, number)).await?, false)
            }
            (reached, _) => reached?,
        };
        let version = match number {
            Some(number) => self.before(&latest, number).await?,
            None if is_current => latest,
            // The last that was seen is known not to be the newest. This waits for the disk, or says why not.
            None if self.state().seen.get(name).is_some_and(|seen| seen.is_overtaken) => {
                let newest = Box::pin(self.newest_shared(name)).await?;
                newest.ok_or_else(|| Error::NoSuchName(name.clone()))?
            }
            None => return Ok(Start::Unconfirmed(Reference::new(latest.root(), &asked.path))),
        };
        Ok(at(&version.link().clone(), Some(version)))
    }

    /// The newest version that the client's map has, which is not saved. It only leads to the earlier `number`, which is.
    async fn unsaved(&self, name: &Name, number: u64) -> Result<CollectionVersion, Error> {
        let (map, address) = (self.client.map().await?, name.address(self.client.network()));
        let head = map.section(&address).and_then(|section| section.names.get(name));
        let head = head.filter(|head| head.number > number).ok_or(Error::MapNotSaved)?;
        self.reader.version(head.record).await
    }

    /// The last version that has been seen, if that is at least `number`, and whether it is current.
    pub async fn reaching(
        &self,
        name: &Name,
        number: u64,
    ) -> Result<(CollectionVersion, bool), Error> {
        self.reaching_within(name, number, Duration::ZERO).await
    }

    /// The same, with so much `patience` for the first sight of the name's section. Only readers have any.
    async fn reaching_within(
        &self,
        name: &Name,
        number: u64,
        patience: Duration,
    ) -> Result<(CollectionVersion, bool), Error> {
        let reaches =
            |latest: &Latest| latest.version.as_ref().is_some_and(|v| v.number() >= number);
        let (asked, mut rounds) = (Instant::now(), self.rounds.subscribe());
        let mut latest = self.latest(name);
        // Its publisher may be looking at it a moment after it was decided.
        if !reaches(&latest)
            && let Ok(_turn) = self.lookups.try_acquire()
        {
            let locate = self.client.locate(name.address(self.client.network()));
            if let Ok(Ok(section)) = timeout(FETCH_WITHIN, locate).await {
                self.take(&section, asked).await;
            }
            latest = self.latest(name);
        }
        if !reaches(&latest) && latest.confirmed.is_none() {
            self.take_unconfirmed(name, number, asked, patience).await?;
            latest = self.latest(name);
        }
        // Without a quorum it ceases to be current, so this ends within CURRENT_FOR.
        while let Some(began) = latest.confirmed.filter(|began| *began < asked && !reaches(&latest))
        {
            timeout_at(began + CURRENT_FOR, rounds.changed()).await.ok();
            latest = self.latest(name);
        }
        let (name, seen) = (name.clone(), latest.version.as_ref().map(CollectionVersion::number));
        match (reaches(&latest), latest.confirmed.is_some(), latest.version) {
            (true, is_current, Some(version)) => Ok((version, is_current)),
            (_, false, _) => Err(Error::Unconfirmed { name, seen }),
            (_, true, Some(version)) => {
                Err(Error::NoSuchVersion { name, newest: version.number() })
            }
            (_, true, None) => Err(Error::NoSuchName(name)),
        }
    }

    /// Reads the newest version that the map has of `name`, if that is at least `number`. In a blackout that
    /// can take longer than the rounds allow, so it gets the time of any other read.
    async fn take_unconfirmed(
        &self,
        name: &Name,
        number: u64,
        asked: Instant,
        patience: Duration,
    ) -> Result<(), Error> {
        let address = name.address(self.client.network());
        let section = loop {
            match self.client.map().await?.section(&address).filter(|it| it.generation > 0) {
                Some(section) => break section.clone(),
                None if asked.elapsed() >= patience => return Ok(()),
                // `follow` is looking it up.
                None => sleep(LOOK_EVERY).await,
            }
        };
        let head = section.collections().find(|(it, head)| *it == name && head.number >= number);
        if let Some((_, head)) = head {
            let version = self.reader.version(head.record).await?;
            self.save_and_note(version, section.generation, asked).await?;
        }
        Ok(())
    }

    /// The version that a quorum confirms to be the newest, in a round that begins now.
    pub async fn newest(&self, name: &Name) -> Result<Option<CollectionVersion>, Error> {
        let (address, asked) = (name.address(self.client.network()), Instant::now());
        if self.client.map().await?.section(&address).is_none_or(|it| it.generation == 0) {
            self.client.locate(address).await?;
        }
        let (section, is_confirmed) = self.client.confirmed(address).await?;
        let head = section.names.get(name);
        if !is_confirmed {
            // Its elders may all have changed.
            self.client.locate(address).await?;
            return Err(Error::Unconfirmed { name: name.clone(), seen: head.map(|it| it.number) });
        }
        let Some(head) = head else { return Ok(None) };
        let version = match self.latest(name).version.filter(|seen| seen.address() == head.record) {
            Some(seen) => seen,
            None => self.reader.version(head.record).await?,
        };
        self.save_and_note(version.clone(), section.generation, asked).await?;
        Ok(Some(version))
    }

    /// The same, in any round that begins after this call.
    pub async fn newest_shared(&self, name: &Name) -> Result<Option<CollectionVersion>, Error> {
        let (asked, new) = (Instant::now(), || Ok::<_, Infallible>(Arc::default()));
        let Ok(last) = self.last_rounds.get_or_insert_with(name, new);
        let mut last = last.lock().await;
        match &*last {
            Some((began, found)) if *began > asked => found.clone(),
            _ => last.insert((Instant::now(), self.newest(name).await)).1.clone(),
        }
    }

    /// As [`Self::start`], but the newest version is no older than any that another gateway has served before this call.
    pub async fn start_without_lag(&self, asked: &Reference) -> Result<Start, Problem> {
        let began = Instant::now();
        let start = self.start(asked).await?;
        let Root::Name(name, None) = &asked.root else { return Ok(start) };
        let version = match self.latest(name) {
            Latest { version, confirmed } if confirmed >= Some(began) => version,
            _ => Box::pin(self.newest_shared(name)).await?,
        };
        let version = version.ok_or_else(|| Error::NoSuchName(name.clone()))?;
        let place = Location { root: version.link().clone(), path: asked.path.clone() };
        Ok(Start::At { place, version: Some(version) })
    }

    /// Takes a version that this gateway has just had decided, so that its own readers get that at once.
    pub async fn note_decided(&self, version: CollectionVersion) {
        let (address, asked) = (version.name().address(self.client.network()), Instant::now());
        if let Ok(map) = self.client.map().await
            && let Some(section) = map.section(&address)
            && section.names.get(version.name()) == Some(&version.head())
        {
            // The version is decided all the same. Its readers are told why they cannot have it yet.
            self.save_and_note(version, section.generation, asked).await.ok();
        }
    }

    /// The version with `number`, which is `later` or one before it.
    pub async fn before(
        &self,
        later: &CollectionVersion,
        number: u64,
    ) -> Result<CollectionVersion, Error> {
        if later.number() == number {
            return Ok(later.clone());
        }
        let find = self.reader.version_before(later, number);
        self.earlier.get_or_insert_async(&(later.address(), number), find).await
    }

    /// Has sections confirmed, each at its own pace, so that one without a quorum holds up no other.
    pub async fn follow(&self) -> Result<Infallible, Error> {
        let (mut looks, mut running) = (interval(LOOK_EVERY), FuturesUnordered::new());
        looks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        // When each section's next round is due. None while one is under way.
        let mut due = HashMap::<Prefix, Option<Instant>>::new();
        loop {
            tokio::select! {
                Some((prefix, next)) = running.next() => drop(due.insert(prefix, Some(next))),
                _ = looks.tick() => {
                    let (map, now) = (self.client.map().await?, Instant::now());
                    due.retain(|_, at| at.is_none_or(|at| at > now));
                    for prefix in self.wanted(&map) {
                        let is_known = map.section(&prefix.first()).is_some();
                        due.entry(prefix).or_insert_with(|| {
                            running.push(async move {
                                self.confirm(prefix.first(), is_known).await.ok();
                                (prefix, now + CONFIRM_EVERY - LOOK_EVERY / 2)
                            });
                            None
                        });
                    }
                }
            }
        }
    }

    /// The sections to follow: the collection's, then those with names, and the latest asked for first.
    fn wanted(&self, map: &Map) -> Vec<Prefix> {
        let mut state = self.state();
        state.asked.retain(|_, at| at.elapsed() < WANTED_FOR);
        state.confirmed.retain(|_, confirmed| confirmed.is_current());
        let collection = self.collection_name().map(|name| name.address(self.client.network()));
        let ranked = map.anchors().iter().map(|(prefix, anchor)| {
            let asked =
                state.asked.range(prefix.truncate(ASKED_BITS).range()).map(|(_, at)| *at).max();
            let has_names =
                anchor.last_seen.as_ref().is_some_and(|seen| seen.collections().next().is_some());
            (Reverse((collection.is_some_and(|at| prefix.covers(&at)), has_names, asked)), *prefix)
        });
        let is_few = map.anchors().len() <= FEW_SECTIONS;
        let mut ranked =
            Vec::from_iter(ranked.filter(|(rank, _)| is_few || rank.0 != (false, false, None)));
        ranked.sort_unstable();
        ranked.into_iter().take(MOST_SECTIONS).map(|(_, prefix)| prefix).collect()
    }

    /// A failure needs no word of its own: the section's names cease to be current.
    async fn confirm(&self, address: Address, is_known: bool) -> Result<(), Error> {
        if !is_known {
            self.client.locate(address).await?;
        }
        let began = (Instant::now(), SystemTime::now());
        let (section, is_confirmed) = self.client.confirmed(address).await?;
        // First, or each new version would make its name unconfirmed for a moment.
        let heads = self.take(&section, began.0).await;
        if is_confirmed {
            self.note_confirmed(section.prefix(), section.generation, heads, began);
        }
        Ok(())
    }

    /// Reads the records of the section's newest versions. One that cannot be read or saved is tried next time.
    /// Gives the heads of its collections: registers are not followed.
    async fn take(&self, section: &Section, asked: Instant) -> BTreeMap<Name, Head> {
        let heads: BTreeMap<_, _> =
            section.collections().map(|(name, head)| (name.clone(), *head)).collect();
        let (reader, network) = (&self.client.reader(), self.client.network());
        let covers = |name: &Name| section.prefix().covers(&name.address(network));
        let moved = {
            let mut state = self.state();
            state.seen.retain(|name, seen| {
                heads.contains_key(name)
                    || seen.may_be_after(section.generation, asked)
                    || !covers(name)
            });
            let is_seen = |name, head: &Head| {
                state.seen.get(name).is_some_and(|seen| seen.version.address() == head.record)
            };
            let moved = heads.iter().filter(|(name, head)| !is_seen(*name, head));
            Vec::from_iter(moved.map(|(_, head)| head.record))
        };
        let all = stream::iter(moved).for_each_concurrent(RECORDS_AT_ONCE, |record| async move {
            match reader.version(record).await {
                // The client logs why a save has failed.
                Ok(version) => drop(self.save_and_note(version, section.generation, asked).await),
                Err(cause) => warn!("cannot read the newest version of a name: {cause}"),
            }
        });
        timeout(FETCH_WITHIN, all).await.ok();
        heads
    }

    async fn save_and_note(
        &self,
        version: CollectionVersion,
        generation: Generation,
        asked: Instant,
    ) -> Result<(), Error> {
        match self.state().seen.get_mut(version.name()) {
            Some(seen) if seen.version == version || seen.may_be_after(generation, asked) => {
                return Ok(());
            }
            Some(seen) => seen.is_overtaken = true,
            None => {}
        }
        self.client.save_head(version.address()).await?;
        self.note(version, generation, asked);
        Ok(())
    }

    /// Takes the version that a certified state of this generation has, unless a later one has been seen.
    pub fn note(&self, version: CollectionVersion, generation: Generation, asked: Instant) {
        let (mut state, name) = (self.state(), version.name().clone());
        match state.seen.get(&name) {
            Some(seen) if seen.version == version || seen.may_be_after(generation, asked) => return,
            Some(LastSeen { version: seen, .. }) if seen.number() >= version.number() => warn!(
                "a re-founding has undone {}: `sectionstore bring-back {}` brings it back",
                seen.root(),
                seen.address()
            ),
            _ => {}
        }
        let link = (self.collection_name() == Some(&name)).then(|| version.link().clone());
        state.seen.insert(
            name,
            LastSeen { version, generation, at: Instant::now(), is_overtaken: false },
        );
        self.moved.send_modify(|collection| *collection = link.or(collection.take()));
    }

    /// A quorum has confirmed these `heads`, in a round that `began` then.
    pub fn note_confirmed(
        &self,
        prefix: Prefix,
        generation: Generation,
        heads: BTreeMap<Name, Head>,
        (began, began_by_wall): (Instant, SystemTime),
    ) {
        let fresh = FreshNames { began, began_by_wall, generation, heads };
        self.state().confirmed.insert(prefix, fresh);
        self.rounds.send_replace(());
    }

    pub fn collection_name(&self) -> Option<&Name> {
        if let Some(Root::Name(name, _)) = &self.collection { Some(name) } else { None }
    }

    fn state(&self) -> MutexGuard<'_, NamesState> {
        self.state.lock().expect("nothing panics under this lock")
    }
}
