//! A client that no fault is aimed at. It keeps the map, and fetches each entry while some node
//! still has it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};
use sectionstore_checker::record::{Event, Given, Millis, now};
use sectionstore_client::Client;
use sectionstore_protocol::history::{Change, Entry, Section, Tip};
use sectionstore_protocol::wire::{Call, Request, Response};
use sectionstore_protocol::{Address, Hash, Prefix, PublicKey, Ticket};
use tokio::time::{sleep, timeout};

use crate::lock;
use crate::recorder::Recorder;

const POLL: Duration = Duration::from_millis(500);
/// How long one silent node may hold up a look at all the others.
const PATIENCE: Duration = Duration::from_secs(3);
/// Members that are asked for an entry at once.
const ASKED: usize = 4;
/// More at once would spend the patience of each in our own queue.
const PAGES_AT_ONCE: usize = 32;
/// Enough to have asked every member, nearly for certain.
const LAST_TRIES: usize = 40;
/// Enough that some survive any fault.
const TICKET_PEERS: usize = 16;

#[derive(Clone)]
pub struct Observer {
    client: Client,
    recorder: Recorder,
    seen: Arc<Mutex<Seen>>,
}

struct Seen {
    sections: Vec<Section>,
    ticket: Ticket,
    fetched: BTreeSet<Hash>,
    wanted: BTreeMap<Hash, Prefix>,
    /// The first node that was seen to accept each entry.
    first: BTreeMap<Hash, Address>,
    /// How far the record has been searched for accepted entries.
    events: usize,
}

impl Observer {
    /// One that looks only when it is told to.
    pub fn new(client: Client, ticket: Ticket, recorder: Recorder) -> Self {
        let (fetched, wanted) = (BTreeSet::from([client.network().id()]), BTreeMap::new());
        let (sections, first) = (Vec::new(), BTreeMap::new());
        let seen = Seen { sections, ticket, fetched, wanted, first, events: 0 };
        Self { client, recorder, seen: Arc::new(Mutex::new(seen)) }
    }

    /// One that keeps looking at the whole network.
    pub fn start(client: Client, ticket: Ticket, recorder: Recorder) -> Self {
        let observer = Self::new(client, ticket, recorder);
        let (mapper, fetcher) = (observer.clone(), observer.clone());
        tokio::spawn(async move {
            while mapper.look().await.is_ok() {
                sleep(POLL).await;
            }
        });
        tokio::spawn(async move {
            loop {
                fetcher.fetch().await;
                sleep(POLL).await;
            }
        });
        observer
    }

    /// The latest that was seen of each section.
    pub fn sections(&self) -> Vec<Section> {
        lock(&self.seen).sections.clone()
    }

    /// How many adults those have.
    pub fn adults(&self) -> usize {
        let sections = self.sections();
        sections.iter().flat_map(|section| section.adults()).collect::<BTreeMap<_, _>>().len()
    }

    /// A ticket that names adults of today.
    pub fn ticket(&self) -> Ticket {
        lock(&self.seen).ticket.clone()
    }

    /// Fails only once the client is closed.
    async fn look(&self) -> Result<()> {
        let map = self.client.map().await?;
        // A section that does not answer now is asked again in a moment.
        join_all(map.anchors().keys().map(|p| timeout(PATIENCE, self.client.locate(p.first()))))
            .await;
        let (map, book) = (self.client.map().await?, self.client.book().await?);
        let sections = map.anchors().values().filter_map(|anchor| anchor.last_seen.clone());
        let seen = &mut *lock(&self.seen);
        seen.sections = sections.collect();
        let adults = seen.sections.iter().flat_map(|section| section.adults());
        let peers = adults.filter_map(|(_, adult)| Some(book.get(&adult.key)?.peer.clone()));
        let mut peers: Vec<_> = peers.collect();
        fastrand::shuffle(&mut peers);
        peers.truncate(TICKET_PEERS);
        if !peers.is_empty() {
            seen.ticket.peers = peers;
        }
        Ok(())
    }

    /// Fetches what is still missing, and records up to when the history is complete.
    pub async fn finish(&self) {
        let time = now();
        sleep(POLL).await;
        self.complete().await;
        self.recorder.add(Event::End(time));
    }

    /// Fetches the whole history of `addresses`, and leaves the rest to other observers.
    pub async fn collect(&self, addresses: RangeInclusive<Address>) {
        let (mut sections, mut next, mut tries) = (Vec::new(), Some(*addresses.start()), 0);
        while let Some(address) = next.filter(|next| addresses.contains(next) && tries < LAST_TRIES)
        {
            match self.client.locate(address).await {
                Ok(section) => {
                    next = after(section.prefix());
                    sections.push(section);
                }
                Err(error) => {
                    eprintln!("cannot find the section of {address}: {error}");
                    tries += 1;
                }
            }
        }
        {
            let seen = &mut *lock(&self.seen);
            (seen.sections, seen.events) = (sections, usize::MAX);
        }
        self.complete().await;
    }

    /// The judge reports what this does not get.
    async fn complete(&self) {
        let mut fruitless = 0;
        while fruitless < LAST_TRIES {
            let before = lock(&self.seen).fetched.len();
            if self.fetch().await {
                break;
            }
            if lock(&self.seen).fetched.len() == before {
                fruitless += 1;
                sleep(POLL).await;
            }
        }
    }

    /// Asks once for each entry that is known only by its hash, and says if there was none.
    pub async fn fetch(&self) -> bool {
        let wanted = self.wanted();
        let pages = stream::iter(wanted.clone()).map(|(hash, prefix)| self.page(hash, prefix));
        let pages: Vec<_> = pages.buffer_unordered(PAGES_AT_ONCE).collect().await;
        let seen = &mut *lock(&self.seen);
        let entries = pages.iter().flatten().flat_map(|(page, by, at)| {
            page.iter().enumerate().map(|(depth, entry)| (depth, entry.clone(), *by, *at))
        });
        // An entry that was asked for by itself has come from its first node, if that has answered.
        let mut entries = Vec::from_iter(entries);
        entries.sort_by_key(|(depth, ..)| *depth);
        for (_, entry, by, at) in entries {
            if seen.fetched.insert(entry.header().hash()) {
                seen.wanted.insert(entry.header().parent, entry.header().authority.prefix);
                if let Change::CommitMerge { sealed, .. } = &*entry.change {
                    seen.wanted.insert(sealed.head(), sealed.prefix());
                }
                self.recorder.add(Event::Given(Given { entry: entry.header().hash(), by, at }));
                self.recorder.add(Event::Entry(entry));
            }
        }
        wanted.is_empty()
    }

    fn wanted(&self) -> BTreeMap<Hash, Prefix> {
        let seen = &mut *lock(&self.seen);
        self.recorder.look(|events| {
            for event in events.iter().skip(seen.events) {
                if let Event::Accepted(accepted) = event {
                    seen.wanted.insert(accepted.hash, accepted.prefix);
                    seen.first.entry(accepted.hash).or_insert(accepted.node);
                }
            }
            seen.events = seen.events.max(events.len());
        });
        seen.wanted.extend(seen.sections.iter().map(|section| (section.head(), section.prefix())));
        seen.wanted.retain(|hash, _| !seen.fetched.contains(hash));
        seen.wanted.clone()
    }

    /// The entry `last` and a few before it, with who gave them and when. That is the first node to
    /// have accepted it if possible, as the judge can then say best when its votes were cast.
    async fn page(&self, last: Hash, prefix: Prefix) -> Option<(Vec<Entry>, Address, Millis)> {
        let (mut members, first) = (Vec::new(), lock(&self.seen).first.get(&last).copied());
        for section in
            lock(&self.seen).sections.iter().filter(|section| section.prefix().overlaps(prefix))
        {
            members.extend(
                section.members.iter().map(|(at, member)| (*at, member.key, section.tip())),
            );
        }
        fastrand::shuffle(&mut members);
        let first = members.iter().filter(|(address, ..)| Some(*address) == first).take(1);
        let (first, any) = (first.copied().collect(), members.into_iter().take(ASKED).collect());
        let (first, any) = join(self.ask(last, first), self.ask(last, any)).await;
        first.or(any)
    }

    /// The page of the first of `members` to give one.
    async fn ask(
        &self,
        last: Hash,
        members: Vec<(Address, PublicKey, Tip)>,
    ) -> Option<(Vec<Entry>, Address, Millis)> {
        let answers = stream::iter(members).map(|(address, key, known)| async move {
            let request = Request::Entries { last, max_bytes: 32 << 10 };
            (address, self.client.call(key, Call { known, request }, PATIENCE).await)
        });
        let mut answers = answers.buffer_unordered(ASKED);
        while let Some((address, answer)) = answers.next().await {
            // A certificate is not part of the hash, so a liar could spoil a true entry's. Its
            // signers are counted by the judge.
            if let Ok(Response::Entries(page)) = answer.map(|reply| reply.response)
                && page.first().is_some_and(|entry| entry.header().hash() == last)
                && page.windows(2).all(|pair| pair[0].header().parent == pair[1].header().hash())
                && page.iter().all(|entry| entry.verify(self.client.network()).is_ok())
            {
                return Some((page, address, now()));
            }
        }
        None
    }
}

/// The first address after those of `prefix`.
fn after(prefix: Prefix) -> Option<Address> {
    let mut ancestors = (1..=prefix.depth()).rev().map(|depth| prefix.truncate(depth));
    ancestors.find(|prefix| !prefix.is_one_child())?.sibling().map(Prefix::first)
}
