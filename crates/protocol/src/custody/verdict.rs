//! What a node knows of one neighbour, and the one verdict that follows from it.
//!
//! A verdict decides only whom the node asks, and whom it stands in for. It removes nobody and
//! deletes nothing, so a wrong one costs at most some copies too many. Nothing waits for a verdict.

use std::time::Duration;

use super::flags::Flag;
use crate::io::{CallId, Context, Part};
use crate::wire::Request;
use crate::{Address, Peer, Radius, Time};

/// So many missed challenges make a neighbour failing. If an honest one is that swamped, it does no
/// harm to stand in for it.
pub const MISSES: u8 = 3;
/// Each call gets so many of the neighbour's round trips on top of its own time.
const ROUND_TRIPS: u32 = 4;
/// A liar can be as slow as it likes, and must not gain more time than this by it.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(3);

/// The first of these that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// It answers no ping.
    Silent,
    /// It does not serve what it claims.
    Failing,
    /// By its own word. It is a good source, but its copies are about to go.
    Leaving,
    /// By its own word. It counts only for the chunks that it claims.
    Full,
    /// It has room, and still seems not to get its chunks. It too counts only for those that it
    /// claims. It may only be slow, so what is fetched in its place is as little pressing as a spare.
    Doubted,
    /// It is taken to have all its chunks.
    Sound,
}

/// An adult whose chunks and health this node tracks.
#[derive(Clone, Debug)]
pub struct Neighbour {
    pub peer: Peer,
    pub radius: Radius,
    /// Its bit in the catalog.
    pub flag: Flag,
    /// Whether it may want some of the chunks that this node wants.
    pub close: bool,
    /// Until when it stays in view even if it is not close.
    pub watched_until: Time,
    /// Whether it has told all that it has in the share, since that last grew.
    pub heard: bool,
    /// How long its small answers take, smoothed.
    pub round_trip: Duration,
    /// What they may take under the owner's limit. A queue grows faster than answers can show it.
    pub least_round_trip: Duration,
    pub silent_since: Option<Time>,
    /// The challenges that it has missed since it last served two in a row.
    pub misses: u8,
    /// The chunk of the last of those, unless it has since given up its claim.
    pub unproved: Option<Address>,
    /// When it last passed a challenge, or came into view.
    pub proved_at: Time,
    /// Until when it stays failing for having sent wrong bytes.
    pub penalised_until: Time,
    /// A chunk that it should hold and has long lacked.
    pub shirked: Option<Address>,
    /// Whether several members say that it does not produce its chunks.
    pub is_named: bool,
    pub full: bool,
    pub leaving: bool,
    /// The room for publishers that it has last told of, less what they have brought here since.
    pub room: u64,
}

impl Neighbour {
    /// An adult that has just come into view is sound.
    pub fn new(now: Time, peer: Peer, radius: Radius, flag: Flag) -> Self {
        Self {
            peer,
            radius,
            flag,
            close: false,
            watched_until: now,
            heard: false,
            round_trip: Duration::ZERO,
            least_round_trip: Duration::ZERO,
            silent_since: None,
            misses: 0,
            unproved: None,
            proved_at: now,
            penalised_until: now,
            shirked: None,
            is_named: false,
            full: false,
            leaving: false,
            room: u64::MAX,
        }
    }

    pub fn verdict(&self) -> Verdict {
        match self {
            Self { silent_since: Some(_), .. } => Verdict::Silent,
            Self { misses: MISSES.., .. } => Verdict::Failing,
            Self { leaving: true, .. } => Verdict::Leaving,
            Self { full: true, .. } => Verdict::Full,
            Self { shirked: Some(_), .. } | Self { is_named: true, .. } => Verdict::Doubted,
            _ => Verdict::Sound,
        }
    }

    pub fn answers(&self) -> bool {
        self.verdict() > Verdict::Silent
    }

    pub fn serves(&self) -> bool {
        self.verdict() > Verdict::Failing
    }

    pub fn copies_count(&self) -> bool {
        self.verdict() > Verdict::Leaving
    }

    pub fn takes_copies(&self) -> bool {
        self.verdict() > Verdict::Full
    }

    pub fn is_doubted(&self) -> bool {
        self.verdict() == Verdict::Doubted
    }

    /// The call gets `timeout`, and more the slower the neighbour has lately been. A ping waits in no
    /// queue, and so gets no more.
    pub fn call(&self, cx: &mut Context, request: impl Into<Request>, timeout: Duration) -> CallId {
        let known = cx.book.get(&self.peer.key).map(|contact| &contact.peer);
        let peer = known.unwrap_or(&self.peer).clone();
        let request = request.into();
        let round_trips = if matches!(request, Request::Ping) { 0 } else { ROUND_TRIPS };
        let round_trip = self.round_trip.max(self.least_round_trip);
        let timeout = timeout + round_trip * round_trips;
        cx.out.call(Part::Custody, peer, cx.section.tip(), request, timeout)
    }

    /// A small answer has come after so long.
    pub fn time(&mut self, took: Duration) {
        self.round_trip = LONGEST_ROUND_TRIP.min((self.round_trip + took) / 2);
    }
}
