//! Whom we are connected to, and what each may cost us.
//!
//! The members of a node's section are kept apart from everyone else: they have their own room
//! and their own queue to the machine, and their connections are never evicted. So strangers,
//! however many, can only crowd out strangers; and among those, the greediest source goes first.
//!
//! A peer has one [`link`], with a [`line`](mod@line) for each connection. Our handshakes take
//! turns in the [`dialler`], and others' pass the [`door`]. A peer's messages take [`room`] in its
//! [`crowd`].

pub mod crowd;
pub mod dialler;
pub mod door;
pub mod line;
pub mod link;
pub mod room;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, Weak};

use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::Source;
use tokio::sync::mpsc;

use self::crowd::{Crowd, Delivery};
use self::line::Line;
use self::link::Link;
use crate::fault::Fault;
use crate::sync::lock;

/// Connections that strangers may have dialled. At 100 KiB each, this is 50 MiB.
const MAX_STRANGERS: usize = 512;
/// Those of them that may have a wide window, which only writers need. Full, these are 32 MiB.
const MAX_WIDE_STRANGERS: usize = 16;

/// Room in messages of the largest size. Together they keep a node under 64 MiB.
const MEMBERS_ROOM: usize = 16;
const STRANGERS_ROOM: usize = 32;

/// The other ends of the crowds' queues.
pub struct Queues {
    pub members: mpsc::Receiver<Delivery>,
    pub strangers: mpsc::Receiver<Delivery>,
}

pub struct Peers {
    member_keys: Mutex<BTreeSet<PublicKey>>,
    members: Crowd,
    strangers: Crowd,
    links: Mutex<HashMap<PublicKey, Weak<Link>>>,
}

impl Peers {
    pub fn new(max_message_bytes: usize) -> (Self, Queues) {
        let (members, from_members) = Crowd::new(MEMBERS_ROOM, max_message_bytes);
        let (strangers, from_strangers) = Crowd::new(STRANGERS_ROOM, max_message_bytes);
        let (member_keys, links) = Default::default();
        let queues = Queues { members: from_members, strangers: from_strangers };
        (Self { member_keys, members, strangers, links }, queues)
    }

    pub fn link(&self, key: PublicKey) -> Arc<Link> {
        let mut links = lock(&self.links);
        if let Some(link) = links.get(&key).and_then(Weak::upgrade) {
            return link;
        }
        if links.len() == links.capacity() {
            links.retain(|_, link| link.strong_count() > 0);
        }
        let link = Arc::new(Link::new(key));
        links.insert(key, Arc::downgrade(&link));
        link
    }

    pub fn set_members(&self, keys: BTreeSet<PublicKey>) {
        let links = keys.iter().filter_map(|key| lock(&self.links).get(key)?.upgrade());
        links.flat_map(|link| link.lines()).for_each(|line| line.widen());
        *lock(&self.member_keys) = keys;
    }

    /// Gives a stranger's `line` a wide window, if need be in place of one that is idle, or whose
    /// source has more. An honest peer that is cut off dials again.
    pub fn widen(&self, line: &Line) -> Result<(), Fault> {
        if line.is_wide() {
            return Ok(());
        }
        let mut wide = self.strangers_lines();
        wide.retain(|other| other.is_wide());
        if wide.len() >= MAX_WIDE_STRANGERS {
            let own = wide.iter().filter(|o| o.origin.source() == line.origin.source()).count();
            let idle = wide.iter().filter(|other| other.is_idle()).min_by_key(|o| o.used_at());
            let greedy = most_expendable(&wide).filter(|(_, count)| *count > own + 1);
            idle.or(greedy.map(|(other, _)| other)).ok_or(Fault::Busy)?.close("crowded");
        }
        line.widen();
        Ok(())
    }

    /// If strangers have all the connections that they may, closes one.
    pub fn make_way(&self) {
        let lines = self.strangers_lines();
        if lines.len() >= MAX_STRANGERS
            && let Some((line, _)) = most_expendable(&lines)
        {
            line.close("crowded");
        }
    }

    /// The open ones that strangers have dialled.
    fn strangers_lines(&self) -> Vec<Arc<Line>> {
        let mut lines = self.lines();
        lines.retain(|line| !self.is_member(&line.origin.key));
        lines.retain(|line| line.connection.side().is_server() && line.is_open());
        lines
    }

    /// The peers that we have a connection with.
    pub fn connected(&self) -> BTreeSet<PublicKey> {
        self.lines().iter().map(|line| line.origin.key).collect()
    }

    pub fn lines(&self) -> Vec<Arc<Line>> {
        let links: Vec<_> = lock(&self.links).values().filter_map(Weak::upgrade).collect();
        links.iter().flat_map(|link| link.lines()).collect()
    }

    pub fn is_member(&self, key: &PublicKey) -> bool {
        lock(&self.member_keys).contains(key)
    }

    pub fn crowd(&self, key: &PublicKey) -> &Crowd {
        if self.is_member(key) { &self.members } else { &self.strangers }
    }
}

/// Of the source with the most `lines`, the one longest unused; and how many that source has.
fn most_expendable(lines: &[Arc<Line>]) -> Option<(&Arc<Line>, usize)> {
    let mut counts = BTreeMap::<Source, usize>::new();
    lines.iter().for_each(|line| *counts.entry(line.origin.source()).or_default() += 1);
    let counted = lines.iter().map(|line| (line, counts[&line.origin.source()]));
    counted.max_by_key(|(line, count)| (*count, std::cmp::Reverse(line.used_at())))
}
