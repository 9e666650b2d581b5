//! How notices spread.
//!
//! A client, or a node that has any, compares versions with each node that it dials, and with all that it is
//! connected to when it learns a later one. So one use of a new ticket brings its notices to the whole
//! network. Lists are pulled afterwards, one piece at a time, from members and from other sections' nodes. Only a
//! client that announces them pushes them, as the steward's is gone before anyone could ask it. If each reader
//! did, they would all send a node the same piece at once, and on a slow link none would get through.
//!
//! That client may be killed at any moment, and gateways close while nodes have a notice without its lists.
//! So it first [offers](Swap::is_offer) the lists, and gives the notice only to a node that has them whole.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use sectionstore_protocol::lookup::Directions;
use sectionstore_protocol::notice::{Swap, Versions};
use sectionstore_protocol::wire::{Call, Reply, Request, Response};
use sectionstore_protocol::{Notices, Peer, PublicKey};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::debug;

use super::outbound;
use crate::config::PartyRole;
use crate::contacts;
use crate::peers::conn::Conn;
use crate::shared::Shared;

/// A lost swap is made up for by the next connection's.
const TIMEOUT: Duration = Duration::from_secs(10);
/// On a slow link, to begin a piece again would never end. So its call is kept for this long ...
const PIECE_TIMEOUT: Duration = Duration::from_secs(60);
/// ... if so many bytes come from that peer in each [`TIMEOUT`].
const LEAST_PROGRESS: u64 = 10_000;
/// It may be the peer that is slow, so after each of those another has this long to give the piece.
/// If it is the link, the two would only halve each other's speed.
const RIVAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause after a peer had no piece grows to the second of these, as a thief may name a list
/// that nobody has.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(30));

/// A peer that takes longer than this, and than that pause, to compare versions is passed over.
const SIGN_OF_LIFE: Duration = Duration::from_millis(500);
/// So many are asked at once whether they have a piece. That is about 2 KB.
const GREETED_AT_ONCE: usize = 8;

/// So many are told of a later notice, and then there is this pause. A gateway is connected to every home.
const TOLD_AT_ONCE: (usize, Duration) = (256, Duration::from_millis(200));

/// The least time between two rounds that peers bring forward. Anyone can claim to have a piece.
const SUGGESTIONS_APART: Duration = Duration::from_secs(1);
/// By then a list has crossed the network. A node whose peers all still lack it may be cut off with them.
const ASK_STRANGERS_AFTER: Duration = Duration::from_secs(8);

/// A party without a map waits no longer than this for a checkpoint.
const FIRST_WAIT: Duration = Duration::from_secs(5);
/// Nor does it wait longer than this for the other peers once one has answered, or then for the stable
/// contacts.
const GRACE: Duration = Duration::from_secs(1);

/// Who has answered a party that seeks a checkpoint.
#[derive(Debug)]
pub enum Answered {
    /// A stable contact, with this.
    Contact(Directions),
    /// None of those, and these peers.
    Peers(Vec<Peer>),
}

/// Our side of a swap that `peer` has begun.
pub fn answer(shared: &Shared, peer: PublicKey, theirs: &Swap) -> Swap {
    if theirs.is_offer() {
        let lacks = shared.relays.gather(&theirs.gives);
        return Swap { lacks, ..shared.relays.latest().swap(None) };
    }
    shared.relays.learn(&theirs.gives);
    note_source(shared, peer, theirs);
    let ours = shared.relays.latest();
    // A member that waits for a list which its section has adopted must hear if this one lacks it too.
    let lacks = ours.lacks(&shared.relays.adopted());
    Swap { lacks, ..ours.swap((theirs.pulls && spreads(shared)).then_some(theirs)) }
}

fn spreads(shared: &Shared) -> bool {
    shared.config.spreads_notices && !shared.relays.holds_back()
}

/// Wakes [`fetch_lists`] if `peer` has a piece of the newest lists that is missing here.
fn note_source(shared: &Shared, peer: PublicKey, theirs: &Swap) {
    let ours = shared.relays.latest().swap(None);
    if ours.has == theirs.has && ours.lacks.iter().any(|hash| !theirs.lacks.contains(hash)) {
        shared.relays.suggest_source(peer);
    }
}

/// Swaps with `key` in the background, on an open connection.
pub fn begin(shared: &Arc<Shared>, key: PublicKey) {
    let swapped = swap(shared.clone(), Peer { key, reach: Arc::default() }, false);
    shared.scope.spawn(shared.notes.track_future(swapped));
}

/// Brings both parties to the newest notices, and says whether `peer` then has all that we have.
pub async fn swap(shared: Arc<Shared>, peer: Peer, pushes_lists: bool) -> Option<bool> {
    let ours = || shared.relays.latest();
    let mut theirs = call(&shared, &peer, ours().swap(None)).await?;
    if theirs.has.is_ahead_of(ours().versions()) {
        let _turn = shared.pulls.acquire().await;
        if theirs.has.is_ahead_of(ours().versions()) {
            theirs = call(&shared, &peer, pull(&shared, &ours())).await?;
        }
    }
    note_source(&shared, peer.key, &theirs);
    // Each call gives the notices or a piece, so an honest peer needs no more calls than this.
    let most_calls = 1 + ours().since(Default::default()).missing().count();
    let pushes_lists = pushes_lists && shared.config.spreads_notices;
    if pushes_lists {
        offer_lists(&shared, &peer, theirs.has, most_calls).await?;
    }
    for _ in 0..most_calls {
        let gift = ours().swap(Some(&theirs));
        let pushes = pushes_lists || spreads(&shared) && gift.has.is_ahead_of(theirs.has);
        if !pushes || gift.gives == Notices::default() {
            break;
        }
        theirs = call(&shared, &peer, gift).await?;
    }
    // What it lacks beside those may be a thief's list, which nobody has.
    Some(ours().swap(Some(&theirs)).gives == Notices::default())
}

/// Gives `peer`, which `has` these versions, all that we have of the lists of our later notices.
async fn offer_lists(
    shared: &Arc<Shared>,
    peer: &Peer,
    has: Versions,
    most_calls: usize,
) -> Option<()> {
    let ours = shared.relays.latest();
    let Some(mut offer) = ours.first_offer(has) else { return Some(()) };
    for _ in 0..most_calls {
        let mut lacks = call(shared, peer, offer).await?.lacks.into_iter();
        let Some(next) = lacks.find(|hash| ours.piece(hash).is_some()) else { return Some(()) };
        offer = ours.offer(&[next]);
    }
    // Others' offers have displaced ours. They may be a thief's, who must not hold up the cure.
    Some(())
}

/// Asks the stable contacts and `peers` for the newest checkpoint, and gives the first contact's answer,
/// or else the peers that have answered.
///
/// A party that took a proof from the genesis first could be shown any past by the founder alone,
/// whom old tickets name. No checkpoint would move it afterwards. So the peers' word is enough only
/// if the contacts are slow or down.
pub async fn seek_checkpoint(shared: Arc<Shared>, peers: Vec<Peer>) -> Answered {
    let (network, is_local) = (&shared.config.network, shared.config.listen.ip().is_loopback());
    let ask = |contact| contacts::ask(network.clone(), contact, is_local, None);
    let named = shared.relays.latest().root().contacts.clone();
    let mut answers = FuturesUnordered::from_iter(named.into_iter().map(ask));
    let mut first = pin!(async {
        while let Some(answer) = answers.next().await {
            if !answer.peers.is_empty() {
                shared.relays.learn(&answer.notices);
                return Some(answer);
            }
        }
        None
    });
    let mut from_peers = pin!(ask_for_checkpoint(&shared, peers));
    tokio::select! {
        answer = &mut first => match answer {
            Some(answer) => Answered::Contact(answer),
            None => Answered::Peers(from_peers.await),
        },
        peers = &mut from_peers => {
            timeout(GRACE, first).await.ok().flatten().map_or(Answered::Peers(peers), Answered::Contact)
        }
    }
}

/// Gives those that have answered. It waits for all, as the quickest may keep the newest checkpoint back.
async fn ask_for_checkpoint(shared: &Arc<Shared>, peers: Vec<Peer>) -> Vec<Peer> {
    let ask = async |peer| {
        let ours = pull(shared, &shared.relays.latest());
        call(shared, &peer, ours).await.map(|_| peer)
    };
    let mut answers = FuturesUnordered::from_iter(peers.into_iter().map(ask));
    let (mut deadline, mut answered) = (Instant::now() + FIRST_WAIT, Vec::new());
    while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
        if let Some(peer) = answer {
            deadline = deadline.min(Instant::now() + GRACE);
            answered.push(peer);
        }
    }
    answered
}

/// Tells all who are connected of each later notice, and of each list that is now whole, until the transport ends.
pub async fn spread(shared: Arc<Shared>) {
    let mut changes = shared.relays.changes();
    let mut told = changes.borrow_and_update().swap(None);
    while changes.changed().await.is_ok() {
        let before = std::mem::replace(&mut told, changes.borrow_and_update().swap(None));
        if told.has != before.has || told.lacks.len() < before.lacks.len() {
            for (told, key) in (1..).zip(shared.peers.connected()) {
                begin(&shared, key);
                if told % TOLD_AT_ONCE.0 == 0 {
                    sleep(TOLD_AT_ONCE.1).await;
                }
            }
        }
    }
}

/// Fetches the pieces that are missing, until the transport ends.
///
/// The peers that have them take turns, also while all goes well. So one that is slow, or only says that
/// it has them, holds up no more than its share.
pub async fn fetch_lists(shared: Arc<Shared>) {
    // All nodes go through their peers in the same order, so each starts at another.
    let (mut changes, mut pause, mut turn) = (shared.relays.changes(), RETRY.0, shared.key);
    let (mut last_giver, mut suggestions) = (None, shared.relays.suggested_sources());
    let mut missing_since = Instant::now();
    loop {
        let ours = changes.borrow_and_update().clone();
        let lacks = pull(&shared, &ours).lacks;
        if lacks.is_empty() {
            last_giver = None;
            _ = changes.changed().await;
            missing_since = Instant::now();
            continue;
        }
        // A piece may take long, and a revoked grant goes on writing until it is here. So that
        // time is not spent on a peer that has died, and whose connection has yet to time out.
        let patience = pause.clamp(SIGN_OF_LIFE, TIMEOUT);
        let greet = async |peer| {
            let theirs = call_within(patience, &shared, &peer, ours.swap(None)).await;
            (peer, theirs.map(|it| lacks.iter().any(|hash| !it.lacks.contains(hash))))
        };
        let (suggested, mut peers) =
            (*suggestions.borrow_and_update(), Vec::from_iter(sources(&shared, turn)));
        let place = peers.iter().position(|peer| Some(peer.key) == suggested);
        // It comes last and takes no turn, so that a liar gains nothing by suggesting itself.
        let extra =
            place.filter(|place| *place >= GREETED_AT_ONCE).map(|place| peers[place].clone());
        peers.truncate(GREETED_AT_ONCE);
        let greeted = join_all(peers.into_iter().map(greet)).await;
        let any_says = |may_have| greeted.iter().any(|(_, it)| *it == Some(may_have));
        let all_lack_it = any_says(false) && !any_says(true);
        let stranger = suggested.filter(|_| {
            place.is_none() && all_lack_it && missing_since.elapsed() >= ASK_STRANGERS_AFTER
        });
        // On a slow link no greeting may be in time.
        let fallback = last_giver.take().map(|peer| (peer, Some(true)));
        for (peer, may_have) in greeted.into_iter().chain(fallback) {
            turn = peer.key;
            if may_have == Some(true) && fetch_piece(&shared, &peer).await {
                last_giver = Some(peer);
                break;
            }
        }
        let stranger = stranger.map(|key| Peer { key, reach: Arc::default() });
        if let Some(peer) = extra.or(stranger).filter(|_| last_giver.is_none()) {
            call_within(RIVAL_TIMEOUT, &shared, &peer, pull(&shared, &ours)).await;
        }
        let suggestion = async {
            sleep(SUGGESTIONS_APART).await;
            suggestions.changed().await
        };
        pause = tokio::select! {
            _ = changes.changed() => RETRY.0,
            _ = suggestion => pause,
            () = sleep(pause) => (pause + pause / 4).min(RETRY.1),
        };
    }
}

/// The connected peers that may be asked for a piece, beginning with the next `after` that key.
///
/// Those are the members, and the nodes that we have dialled, as lists have no other way from one section
/// to the next. Others are mostly readers, which have no lists, and anyone could be many of those.
fn sources(shared: &Shared, after: PublicKey) -> impl Iterator<Item = Peer> + use<> {
    let mut conns = shared.peers.conns();
    let is_member = |conn: &Arc<Conn>| shared.peers.is_member(&conn.origin.key);
    if conns.iter().any(is_member) {
        conns.retain(|conn| is_member(conn) || conn.connection.side().is_client());
    }
    let keys = conns.iter().map(|conn| (conn.origin.key <= after, conn.origin.key));
    BTreeSet::from_iter(keys).into_iter().map(|(_, key)| Peer { key, reach: Arc::default() })
}

/// Asks `peer` for a piece, and says whether one that was missing then is so no more.
async fn fetch_piece(shared: &Arc<Shared>, peer: &Peer) -> bool {
    let ask = || pull(shared, &shared.relays.latest());
    let received = || {
        let conns = shared.peers.session(peer.key).conns();
        conns.iter().map(|conn| conn.connection.stats().udp_rx.bytes).sum::<u64>()
    };
    let asked = ask().lacks;
    let is_overtaken = || {
        let (ours, lacks) = (shared.relays.latest(), ask().lacks);
        asked.iter().any(|hash| ours.piece(hash).is_some())
            || !asked.iter().any(|hash| lacks.contains(hash))
    };
    let watch = async {
        let mut turn = peer.key;
        loop {
            let before = received();
            sleep(TIMEOUT).await;
            if received() < before + LEAST_PROGRESS || is_overtaken() {
                break;
            }
            if let Some(rival) = sources(shared, turn).find(|rival| rival.key != peer.key) {
                turn = rival.key;
                call_within(RIVAL_TIMEOUT, shared, &rival, ask()).await;
            }
            if is_overtaken() {
                break;
            }
        }
    };
    tokio::select! {
        _ = call_within(PIECE_TIMEOUT, shared, peer, ask()) => {}
        () = watch => {}
    }
    is_overtaken()
}

/// Asks for later notices than `ours`, or else for a piece that this party needs.
fn pull(shared: &Shared, ours: &Notices) -> Swap {
    let lacks = match shared.config.role {
        PartyRole::Node => ours.lacks(&shared.relays.adopted()),
        PartyRole::Client => ours.client_lacks(),
    };
    Swap { pulls: true, lacks, ..ours.swap(None) }
}

async fn call(shared: &Arc<Shared>, peer: &Peer, ours: Swap) -> Option<Swap> {
    call_within(TIMEOUT, shared, peer, ours).await
}

async fn call_within(
    limit: Duration,
    shared: &Arc<Shared>,
    peer: &Peer,
    ours: Swap,
) -> Option<Swap> {
    let call = Call { known: Default::default(), request: Request::Notices(ours.into()) };
    match outbound::call(shared.clone(), peer.clone(), call, limit, None).await {
        Ok(Reply { response: Response::Notices(theirs), .. }) => {
            if shared.relays.learn(&theirs.gives) {
                shared.config.meter.excuse_news();
            }
            Some(*theirs)
        }
        other => {
            debug!(peer = ?peer.key, "no notices came back: {other:?}");
            None
        }
    }
}
