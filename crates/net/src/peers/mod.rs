//! Whom we are connected to, and what each may cost us.
//!
//! The members of a node's section are kept apart from everyone else: they have their own room
//! and their own queue to the machine, and their connections are never evicted. So strangers,
//! however many, can only crowd out strangers; and among those, the greediest source goes first.
//! Where sources have equally many connections, the one longest unused goes. So a gateway that only stays
//! connected yields its place to anyone who has something to ask.
//!
//! Each peer has a [`session`], which holds its connections ([`conn`]). Our handshakes take turns in
//! the [`dialler`], and others' must pass the [`handshake_limiter`]. A peer's messages count against
//! the [`quota`] of its [`group`]: members or strangers.

pub mod conn;
pub mod dialler;
pub mod group;
pub mod handshake_limiter;
pub mod quota;
pub mod session;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Mutex, Weak};

use sectionstore_protocol::PublicKey;
use sectionstore_protocol::io::Source;
use tokio::sync::mpsc;

use self::conn::Conn;
use self::group::{Delivery, PeerGroup};
use self::quota::Reserve;
use self::session::Session;
use crate::fault::Fault;
use crate::sync::lock;

/// Connections that strangers may have dialled. At 100 KiB each, this is 50 MiB.
const MAX_STRANGERS: usize = 512;
/// Those of them that may have a wide window, which only writers need. Full, these are 32 MiB.
const MAX_WIDE_STRANGERS: usize = 16;

/// Room in messages of the largest size. Together they keep a node under 64 MiB.
const MEMBERS_QUOTA: usize = 16;
const STRANGERS_QUOTA: usize = 32;
const PUBLISHERS_QUOTA: usize = 4;

/// The other ends of the groups' queues.
pub struct Queues {
    pub members: mpsc::Receiver<Delivery>,
    pub strangers: mpsc::Receiver<Delivery>,
}

pub struct Peers {
    member_keys: Mutex<BTreeSet<PublicKey>>,
    newcomer_keys: Mutex<BTreeSet<PublicKey>>,
    /// Those to whom a client stays connected.
    kept_keys: Mutex<BTreeSet<PublicKey>>,
    members: PeerGroup,
    strangers: PeerGroup,
    /// For the uploads of strangers who have shown a [pass](crate::pass).
    pub publishers: Reserve,
    sessions: Mutex<HashMap<PublicKey, Weak<Session>>>,
}

impl Peers {
    pub fn new(max_message_bytes: usize) -> (Self, Queues) {
        let (members, from_members) = PeerGroup::new(MEMBERS_QUOTA, max_message_bytes);
        let (strangers, from_strangers) = PeerGroup::new(STRANGERS_QUOTA, max_message_bytes);
        let (member_keys, newcomer_keys, kept_keys, sessions) = Default::default();
        let queues = Queues { members: from_members, strangers: from_strangers };
        let publishers = Reserve::new(PUBLISHERS_QUOTA * max_message_bytes);
        let peers = Self {
            member_keys,
            newcomer_keys,
            kept_keys,
            members,
            strangers,
            publishers,
            sessions,
        };
        (peers, queues)
    }

    pub fn session(&self, key: PublicKey) -> Arc<Session> {
        let mut sessions = lock(&self.sessions);
        if let Some(session) = sessions.get(&key).and_then(Weak::upgrade) {
            return session;
        }
        if sessions.len() == sessions.capacity() {
            sessions.retain(|_, session| session.strong_count() > 0);
        }
        let session = Arc::new(Session::new(key));
        sessions.insert(key, Arc::downgrade(&session));
        session
    }

    pub fn set_members(&self, keys: BTreeSet<PublicKey>) {
        let sessions = keys.iter().filter_map(|key| lock(&self.sessions).get(key)?.upgrade());
        sessions.flat_map(|session| session.conns()).for_each(|conn| conn.widen());
        *lock(&self.member_keys) = keys;
    }

    pub fn set_newcomers(&self, keys: BTreeSet<PublicKey>) {
        *lock(&self.newcomer_keys) = keys;
    }

    /// See [`Transport::keep`](crate::Transport::keep).
    pub fn keep(&self, keys: BTreeSet<PublicKey>) -> BTreeSet<PublicKey> {
        let session = |key: &PublicKey| lock(&self.sessions).get(key)?.upgrade();
        let connected = keys.iter().filter_map(session).filter(|it| it.is_connected());
        let connected = connected.map(|session| session.key).collect();
        *lock(&self.kept_keys) = keys;
        connected
    }

    /// Whether `conn` stays open although it is unused. Of several to one peer, only the one that calls take does.
    pub fn is_kept(&self, session: &Session, conn: &Arc<Conn>) -> bool {
        lock(&self.kept_keys).contains(&session.key) && session.prefers(conn)
    }

    /// Gives a stranger's `conn` a wide window, if need be in place of one that is idle, or whose
    /// source has more. An honest peer that is cut off dials again.
    pub fn widen(&self, conn: &Conn) -> Result<(), Fault> {
        if conn.is_wide() {
            return Ok(());
        }
        let mut wide = self.strangers_conns();
        wide.retain(|other| other.is_wide());
        if wide.len() >= MAX_WIDE_STRANGERS {
            let own = wide.iter().filter(|o| o.origin.source() == conn.origin.source()).count();
            let idle = wide.iter().filter(|other| other.is_idle()).min_by_key(|o| o.used_at());
            let greedy = most_expendable(&wide).filter(|(_, count)| *count > own + 1);
            idle.or(greedy.map(|(other, _)| other)).ok_or(Fault::Busy)?.close("crowded");
        }
        conn.widen();
        Ok(())
    }

    /// If strangers have all the connections that they may, closes one.
    pub fn make_way(&self) {
        let conns = self.strangers_conns();
        if conns.len() >= MAX_STRANGERS
            && let Some((conn, _)) = most_expendable(&conns)
        {
            conn.close("crowded");
        }
    }

    /// The open ones that strangers have dialled.
    fn strangers_conns(&self) -> Vec<Arc<Conn>> {
        let mut conns = self.conns();
        conns.retain(|conn| !self.is_member(&conn.origin.key));
        conns.retain(|conn| conn.connection.side().is_server() && conn.is_open());
        conns
    }

    /// The peers that we have a connection with.
    pub fn connected(&self) -> BTreeSet<PublicKey> {
        self.conns().iter().map(|conn| conn.origin.key).collect()
    }

    pub fn conns(&self) -> Vec<Arc<Conn>> {
        let sessions: Vec<_> = lock(&self.sessions).values().filter_map(Weak::upgrade).collect();
        sessions.iter().flat_map(|session| session.conns()).collect()
    }

    pub fn is_member(&self, key: &PublicKey) -> bool {
        lock(&self.member_keys).contains(key)
    }

    pub fn is_newcomer(&self, key: &PublicKey) -> bool {
        lock(&self.newcomer_keys).contains(key)
    }

    pub fn group(&self, key: &PublicKey) -> &PeerGroup {
        if self.is_member(key) { &self.members } else { &self.strangers }
    }
}

/// Of the source with the most `conns`, the one longest unused; and how many that source has.
fn most_expendable(conns: &[Arc<Conn>]) -> Option<(&Arc<Conn>, usize)> {
    let mut counts = BTreeMap::<Source, usize>::new();
    conns.iter().for_each(|conn| *counts.entry(conn.origin.source()).or_default() += 1);
    let counted = conns.iter().map(|conn| (conn, counts[&conn.origin.source()]));
    counted.max_by_key(|(conn, count)| (*count, std::cmp::Reverse(conn.used_at())))
}
