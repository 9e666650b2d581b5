//! Answers the requests that need the disk: reads, writes, proofs and fetches.

use std::ops::Range;

use super::catalog::Known;
use super::companions;
use super::neighbours::{Neighbour, Neighbours};
use super::room::Watermark;
use super::storage::{Job, Purpose, Question, RequestKind, Shown, Storage, Work};
use super::uplink::{SCARCE_COPIES, Uplink, Waiting};
use super::vouchers;
use crate::chunk::{self, Chunk, Slice, footprint};
use crate::disk::{DiskError, DiskResult, Done};
use crate::history::{Join, Role};
use crate::io::{Context, Origin, Party, earliest};
use crate::names::Version;
use crate::network::{HOLDERS, RECEIPTS};
use crate::notice::Takedown;
use crate::wire::custody::{self, MAX_PROOF_BYTES};
use crate::wire::{Receipt, Refusal, Response};
use crate::{Address, Time, codec};

/// Requests that wait for the disk. More would only wait longer, and the asker has other copies.
const MAX_JOBS: usize = 128;
/// Bytes of chunks that wait to be written.
const MAX_STORING_BYTES: usize = 16 << 20;
/// What each member may have waiting beyond those bounds. Members judge each other by their
/// answers, so a flood from strangers must not make a node look as if it refused. One is for the
/// member itself, and one for a write that it passes on.
const JOBS_FOR_A_MEMBER: usize = 2;
/// Its reads of ranges count apart. One is its challenge, and one that it has given up on may still wait.
const RANGES_FOR_A_MEMBER: usize = 2;
/// What each source of strangers may, up to as many jobs again: a flood must leave readers some.
const JOBS_FOR_A_SOURCE: usize = 4;

#[derive(Clone, Debug)]
pub struct Server {
    /// For members, and for strangers, who can claim any need and need not take what they have asked for.
    uplinks: [Uplink; 2],
    /// Whether readers would wait in vain for a list of takedowns.
    pub list_is_nowhere: bool,
}

impl Server {
    pub fn new(upload: Option<u64>) -> Self {
        Self { uplinks: [upload; 2].map(Uplink::new), list_is_nowhere: false }
    }

    /// Answers at once, or gives the disk work. `place` is none while the node is no member.
    pub fn ask(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        place: Option<&Neighbours>,
        mut question: Question,
    ) {
        let work = self.work_for(cx, storage, place, &question);
        let (Ok(Some(_)), RequestKind::Copy(need, more)) = (&work, &mut question.asks) else {
            return begin(cx, storage, question, work);
        };
        let asker = cx.section.member_with(&question.from.key);
        let newcomer = asker.filter(|(_, member)| member.role == Role::Newcomer);
        let rank = (*need, newcomer.map(|(address, member)| (member.since, *address)));
        let len = companions::keep_allowed(cx, &storage.catalog, &question.address, more);
        let (id, party) = (question.id, Party::of(cx.section, question.from));
        let others = place.zip(storage.catalog.get(&question.address)).map(|(place, known)| {
            known.claims.among(&place.flags(Neighbour::copies_count)).count()
        });
        let is_scarce =
            rank.0 < custody::Need::Spare && others.is_some_and(|it| it < SCARCE_COPIES);
        let uplink = &mut self.uplinks[usize::from(matches!(party, Party::Stranger(_)))];
        if !uplink.push(Waiting { question, party, rank, is_scarce, len, since: cx.now }) {
            cx.out.reply(id, Response::Refused(Refusal::Busy));
        }
    }

    /// Sends the copies that the link has room for, and says when to come back.
    pub fn send_copies(&mut self, cx: &mut Context, storage: &mut Storage) -> Option<Time> {
        let now = cx.now;
        while let Some(question) = self.uplinks.iter_mut().find_map(|uplink| uplink.pop(now)) {
            // The chunk may have been deleted or withdrawn meanwhile.
            let work = self.work_for(cx, storage, None, &question);
            begin(cx, storage, question, work);
        }
        for question in self.uplinks.iter_mut().flat_map(|uplink| uplink.take_overdue(now)) {
            cx.out.reply(question.id, Response::Refused(Refusal::Busy));
        }
        earliest(self.uplinks.iter().map(|uplink| uplink.poll_timeout(now)))
    }

    /// Until when the owner's limit is taken by copies for the section's holders.
    pub fn pressed_until(&self) -> Time {
        self.uplinks[0].pressed_until
    }

    /// None if the chunk is needed and not here.
    fn work_for(
        &self,
        cx: &Context,
        storage: &mut Storage,
        place: Option<&Neighbours>,
        question @ Question { from, address, asks, .. }: &Question,
    ) -> Result<Option<Work>, Refusal> {
        let writes = matches!(asks, RequestKind::Receipt { .. } | RequestKind::Keep(..));
        match storage.catalog.takedowns.of(address) {
            Some(Takedown::Purged) if writes => return Err(Refusal::Purged),
            // An audit may have a withdrawn copy checked, as a stamp gives no byte away.
            Some(Takedown::Withdrawn) if matches!(asks, RequestKind::Stamp) => {}
            // It may be a version's record, which `answer` can tell from its bytes.
            Some(Takedown::Withdrawn)
                if matches!(asks, RequestKind::Read(_))
                    && !may_read_withdrawn(cx, from)
                    && storage.catalog.copy(address).is_some_and(is_as_small_as_a_version) =>
            {
                let is_empty = matches!(asks, RequestKind::Read(Some(range)) if range.is_empty());
                ensure(!is_empty, Refusal::Nonsense)?;
                ensure(has_time(cx, storage, question, false), Refusal::Busy)?;
                return Ok(Some(Work::Load));
            }
            // A withdrawn chunk is refused for proofs and fetches too, as those also give away its
            // bytes. Members still get all three, to challenge and to repair. A reader hears only
            // "not here": it could not take one node's word for the reason.
            Some(_) if !writes && !may_read_withdrawn(cx, from) => return Ok(None),
            None if !writes && !may_read_withdrawn(cx, from) => {
                let may_have = cx.notices.lets_readers_have(address, &cx.section.notices);
                if !may_have.or(self.list_is_nowhere.then_some(true)).ok_or(Refusal::Busy)? {
                    return Ok(None);
                }
            }
            _ => {}
        }
        if writes {
            // Stamps can be replayed, so a stamp alone must not be enough to fill a disk.
            let place = place.ok_or(Refusal::Starting)?;
            ensure(is_responsible(cx, storage, place, question), Refusal::NotResponsible)?;
        }
        let expected = storage.expects(address);
        let recalls = matches!(asks, RequestKind::LostStamp) && storage.catalog.has_lost(address);
        if let RequestKind::Read(range) = asks
            && !expected
            && storage.is_legible_aside(address)
        {
            ensure(!range.as_ref().is_some_and(Range::is_empty), Refusal::Nonsense)?;
            ensure(has_time(cx, storage, question, false), Refusal::Busy)?;
            return Ok(Some(Work::LoadAside));
        } else if !writes && !expected && !recalls {
            // If this node takes no copies, the next in the order stands in for it. This refusal
            // tells the reader to look one place further.
            let is_replaced = (storage.is_full() || place.is_some_and(Neighbours::is_leaving))
                && !storage.knows(address);
            ensure(!is_replaced || !matches!(asks, RequestKind::Read(_)), Refusal::TakesNoCopies)?;
            return Ok(may_be_full_unawares(cx, storage, question).then_some(Work::Measure));
        }
        // A writer that asks first hears "busy" before it has sent the bytes in vain.
        let brings = writes && !expected
            || matches!(asks, RequestKind::Receipt { chunk: Some(_), .. } | RequestKind::Keep(..));
        ensure(has_time(cx, storage, question, brings), Refusal::Busy)?;
        Ok(Some(match asks {
            RequestKind::Read(None) => Work::Load,
            RequestKind::Read(Some(range)) if !range.is_empty() => Work::Cut(range.clone()),
            // The asker may give up the last sound copy for it, and one leaf says nothing of the others.
            RequestKind::Proof(range) if (1..=MAX_PROOF_BYTES as usize).contains(&range.len()) => {
                Work::Check
            }
            RequestKind::Read(_) | RequestKind::Proof(_) => return Err(Refusal::Nonsense),
            RequestKind::Receipt { chunk: None, .. } if expected => Work::Check,
            RequestKind::Receipt { chunk: None, .. } => Work::Measure,
            RequestKind::Receipt { chunk: Some(chunk), .. } => {
                chunk.verify(cx.network, *address).map_err(Refusal::Chunk)?;
                cx.check_grant(&chunk.stamp)?;
                // A good copy keeps the stamp that it has. If a thief could stamp it anew with a
                // stolen grant, it might be purged along with all else under that grant.
                if storage.catalog.holds(address) {
                    return Ok(Some(Work::Check));
                }
                admit_new(cx, storage, place, from, (address, chunk))?;
                Work::Store(Chunk::clone(chunk))
            }
            RequestKind::Stamp | RequestKind::Copy(..) => Work::Check,
            RequestKind::LostStamp => Work::Recall,
            RequestKind::Keep(..) if expected => Work::Check,
            RequestKind::Keep(chunk, shown) => {
                chunk.verify(cx.network, *address).map_err(Refusal::Chunk)?;
                // Anyone can call a new chunk a hand-over.
                match sender(cx, from, shown) {
                    _ if is_missed(storage, place, address) => {}
                    _ if is_vouched_and_gone(cx, storage, place, (address, shown)) => {}
                    Sender::Node => {}
                    Sender::RevokedNode => cx.check_grant(&chunk.stamp)?,
                    Sender::Stranger => {
                        cx.check_grant(&chunk.stamp)?;
                        admit_new(cx, storage, place, from, (address, chunk))?;
                    }
                }
                if !storage.fits(address, chunk) {
                    storage.turned_away();
                    return Err(Refusal::Full);
                }
                if let Some(member) = invite_of(cx, from, shown) {
                    storage.bringers.note(cx, &storage.catalog, (*address, chunk), member);
                }
                Work::Store(Chunk::clone(chunk))
            }
        }))
    }
}

fn begin(
    cx: &mut Context,
    storage: &mut Storage,
    question: Question,
    work: Result<Option<Work>, Refusal>,
) {
    match work {
        Ok(Some(work)) => storage.submit(cx, question.address, work, Purpose::Answer(question)),
        Ok(None) => cx.out.reply(question.id, absent(cx, storage, &question)),
        Err(refusal) => cx.out.reply(question.id, Response::Refused(refusal)),
    }
}

/// Answers a question from what the disk has done for it.
pub fn answer(cx: &mut Context, storage: &Storage, question: &Question, result: DiskResult) {
    let is_withheld = storage.catalog.takedowns.of(&question.address).is_some()
        && !may_read_withdrawn(cx, &question.from);
    let response = match (&question.asks, result) {
        // A version's record is never withheld, as all earlier versions are found through it. The
        // steward cannot leave out one that is saved only after he has looked.
        (RequestKind::Read(_), Ok(Done::Chunk(Chunk { bytes, .. })))
            if is_withheld && codec::decode::<Version>(&bytes).is_err() =>
        {
            Response::Absent
        }
        // It is withdrawn. Or it is set aside, and the tree in its file is not to be relied on.
        (RequestKind::Read(Some(range)), Ok(Done::Chunk(Chunk { bytes, .. }))) => {
            cut(question.address, &bytes, range).map_or(Response::Absent, Response::Slice)
        }
        (RequestKind::Read(_), Ok(Done::Chunk(chunk))) => Response::Whole(chunk.bytes),
        (RequestKind::Read(_), Ok(Done::Slice(slice))) => Response::Slice(slice),
        (RequestKind::Proof(range), Ok(Done::Chunk(Chunk { bytes, .. }))) => {
            let slice = cut(question.address, &bytes, range);
            slice.map_or(custody::Response::Missing, custody::Response::Proof).into()
        }
        (RequestKind::Copy(..), Ok(Done::Chunk(chunk))) => {
            custody::Response::Chunk(chunk.into()).into()
        }
        (RequestKind::Stamp, Ok(Done::Chunk(chunk))) => {
            custody::Response::Stamp(chunk.stamp.into()).into()
        }
        (RequestKind::LostStamp, Ok(Done::Stamp(stamp))) => {
            custody::Response::Stamp(stamp.into()).into()
        }
        (&RequestKind::Receipt { nonce, .. }, Ok(Done::Durable | Done::Chunk(_))) => {
            Response::Receipt(
                cx.network.sign(cx.key, &Receipt { address: question.address, nonce }),
            )
        }
        (RequestKind::Keep(..), Ok(_)) => noted(storage).into(),
        (RequestKind::Receipt { .. }, Ok(Done::Free(free))) => lacks(cx, storage, free),
        (RequestKind::Read(_), Ok(Done::Free(_))) if storage.disk_has_room => {
            absent(cx, storage, question)
        }
        (RequestKind::Read(_), Ok(Done::Free(_))) => Response::Refused(Refusal::TakesNoCopies),
        (_, Err(DiskError::Missing | DiskError::Corrupt)) => absent(cx, storage, question),
        (_, Err(DiskError::Full)) => Response::Refused(Refusal::Full),
        (_, Err(DiskError::Failed | DiskError::Blocked | DiskError::Unsynced)) => {
            Response::Refused(Refusal::DiskFailed)
        }
        (asks, Ok(done)) => panic!("the disk answered {asks:?} with {done:?}"),
    };
    cx.out.reply(question.id, response);
}

fn cut(address: Address, bytes: &[u8], range: &Range<u32>) -> Option<Slice> {
    Slice::cut(address, bytes, bytes.len() as u32, &chunk::tree(bytes), range).ok()
}

/// Says that a request has been taken, and how much room the node has.
pub fn noted(storage: &Storage) -> custody::Response {
    custody::Response::Noted { full: storage.is_full(), room: storage.room().below_refusal() }
}

/// Whether there is room for a publisher's chunk, here and with its other holders.
fn admit_new(
    cx: &Context,
    storage: &mut Storage,
    place: Option<&Neighbours>,
    from: &Origin,
    (address, chunk): (&Address, &Chunk),
) -> Result<(), Refusal> {
    if storage.has_file(address) {
        return Ok(());
    }
    let bytes = footprint(chunk.bytes.len() as u32);
    // Such a chunk could never be saved. But repair would copy it from here into the room that the
    // others keep for saved ones.
    let cramped = place.map(|it| it.holders_without_room(cx, &storage.catalog, (address, bytes)));
    ensure(cramped.unwrap_or_default().len() <= HOLDERS - RECEIPTS, Refusal::Full)?;
    let admitted = storage.room().admit(bytes);
    if admitted == Err(Refusal::Busy) && !storage.fits(address, chunk) {
        ensure(can_make_room(cx, storage), Refusal::Full)?;
        storage.turned_away();
    }
    admitted?;
    // Elders demote a holder that refuses them, and a publisher could bring that about with its own quota.
    let is_elder = cx.section.authority.has(&from.key);
    ensure(storage.take_quota(cx, (address, chunk)) || is_elder, Refusal::Busy)
}

fn absent(cx: &Context, storage: &Storage, Question { address, asks, .. }: &Question) -> Response {
    let is_saved = storage.knows(address)
        && storage.catalog.takedowns.of(address).is_none()
        && cx.notices.lets_readers_have(address, &cx.section.notices) != Some(false);
    match asks {
        RequestKind::Read(_) if is_saved => Response::Refused(Refusal::LookFurther),
        RequestKind::Read(_) => Response::Absent,
        RequestKind::Receipt { .. } => lacks(cx, storage, u64::MAX),
        RequestKind::Proof(_)
        | RequestKind::Copy(..)
        | RequestKind::Keep(..)
        | RequestKind::Stamp
        | RequestKind::LostStamp => custody::Response::Missing.into(),
    }
}

/// The answer to a publisher who asks before sending. It offers only the room that there is right
/// now. If this node said yes and then refused the chunk, the other holders would have stored it
/// already, and repair would bring it here all the same.
fn lacks(cx: &Context, storage: &Storage, disk_free: u64) -> Response {
    let (room, params) = (storage.room(), cx.network.params());
    let now = room.for_publishers_now();
    let soon = room.for_publishers(footprint(params.chunk_bytes() as u32)).min(disk_free);
    Response::Lacks {
        room: now.min(disk_free),
        makes_room: soon > now && can_make_room(cx, storage),
        in_outage: storage.absence.lasts(cx.now),
    }
}

/// Whether deleting can be expected to free room soon. If the whole section is short of room, too
/// few others may have the copies that this node would delete. The sign of that is a disk that has
/// stayed nearly full.
fn can_make_room(cx: &Context, storage: &Storage) -> bool {
    let is_behind = storage.is_full() || storage.used() > storage.room().at(Watermark::HoldersOnly);
    !(is_behind && cx.section.is_tight(cx.network.params()))
}

/// Whether this node knows of a chunk that it can get from no neighbour. No thief has made that one up,
/// and whoever brings it may have the last copy.
pub fn is_missed(storage: &Storage, place: Option<&Neighbours>, chunk: &Address) -> bool {
    // It also knows an extra copy that it has just deleted, and anyone could keep putting that back.
    let has_had = storage.has_file(chunk) || storage.catalog.has_lost(chunk);
    if !has_had && !place.is_some_and(|place| place.share().covers(chunk)) {
        return false;
    }
    let usable = || place.map(|place| place.flags(Neighbour::copies_count)).unwrap_or_default();
    let known = storage.catalog.get(chunk);
    known.map_or(has_had, |it| !it.held && it.claims.among(&usable()).is_empty())
}

/// Whether a holder has had this chunk, by its own word, and no neighbour has it now.
///
/// The voucher names no stamp. So while a neighbour has the chunk, or may not have told of it yet, the
/// node fetches it from there. Otherwise a thief could put its own stamp on another publisher's chunk.
fn is_vouched_and_gone(
    cx: &Context,
    storage: &Storage,
    place: Option<&Neighbours>,
    (chunk, shown): (&Address, &Shown),
) -> bool {
    let (Shown::Voucher(voucher), Some(place)) = (shown, place) else { return false };
    let (heard, unheard): (Vec<_>, Vec<_>) = place.within_reach().partition(|(_, it)| it.heard);
    let is_alone = !place.iter().any(|(_, neighbour)| neighbour.close);
    // Three liars may never tell.
    let has_heard = is_alone || !heard.is_empty() && unheard.len() < RECEIPTS;
    has_heard
        && storage.catalog.get(chunk).is_none()
        && voucher.chunks.contains(chunk)
        && vouchers::counts(cx, voucher)
}

/// Whether this node may take the chunk that it is asked to write.
fn is_responsible(
    cx: &Context,
    storage: &Storage,
    place: &Neighbours,
    question: &Question,
) -> bool {
    let Question { from, address, asks, .. } = question;
    match asks {
        RequestKind::Keep(chunk, shown) => {
            place.share().covers(address)
                || is_missed(storage, Some(place), address)
                || is_next_in_line(cx, place, address)
                    && footprint(chunk.bytes.len() as u32) <= storage.room().for_spares()
                    && matches!(sender(cx, from, shown), Sender::Node)
        }
        _ => place.assigned_share().covers(address),
    }
}

/// Whether this node would be a next holder of `chunk` for a leaver that has caught three holders lying.
/// Only that leaver can know, so the node takes an extra copy on its word. With more spares it
/// has the chunk anyway.
fn is_next_in_line(cx: &Context, place: &Neighbours, chunk: &Address) -> bool {
    const LIARS: usize = 3;
    let order = cx.section.closest(chunk, usize::MAX).into_iter().map(|(adult, _)| adult);
    // The sender is one more, as this node may not have heard that it is leaving.
    let mut first = order.filter(|adult| place.is_usable(adult)).take(HOLDERS + LIARS + 1);
    let stays = place.is_adult() && !place.is_leaving();
    stays && cx.section.prefix().covers(chunk) && first.any(|adult| adult == cx.address)
}

/// Who hands a chunk over.
enum Sender {
    /// A member, or one that could be a member of some section. One of another section, or one that
    /// has been removed, may have a chunk's only copy.
    Node,
    /// It may have one too. But revoking its invite must stop a thief who also has a revoked grant.
    RevokedNode,
    Stranger,
}

fn sender(cx: &Context, from: &Origin, shown: &Shown) -> Sender {
    if cx.section.knows(&from.key) {
        return Sender::Node;
    }
    match own_join(cx, from, shown).map(|join| cx.is_live(join.invitation.credential(cx.network))) {
        Some(Some(true)) => Sender::Node,
        Some(_) => Sender::RevokedNode,
        None => Sender::Stranger,
    }
}

fn own_join<'a>(cx: &Context, from: &Origin, shown: &'a Shown) -> Option<&'a Join> {
    let Shown::Join(join) = shown else { return None };
    (join.key == from.key && join.verify(cx.network)).then_some(join)
}

/// The address by which the steward could revoke the sender.
fn invite_of(cx: &Context, from: &Origin, shown: &Shown) -> Option<Address> {
    let shown = || Some(own_join(cx, from, shown)?.invitation.address(cx.network));
    cx.section.member_with(&from.key).map(|(address, _)| *address).or_else(shown)
}

fn is_as_small_as_a_version(copy: &Known) -> bool {
    copy.len as usize <= Version::MAX_BYTES
}

/// The steward must read withdrawn manifests to tell what lies under them, and could undo it anyway.
fn may_read_withdrawn(cx: &Context, from: &Origin) -> bool {
    cx.section.knows(&from.key) || from.key == cx.notices.steward_key(cx.network).key
}

/// Whether to measure the disk before telling a reader "not here". After a start, no failed store has shown
/// yet that it is full.
fn may_be_full_unawares(cx: &Context, storage: &Storage, question: &Question) -> bool {
    matches!(question.asks, RequestKind::Read(_))
        && !storage.disk_has_room
        && !storage.knows(&question.address)
        && has_time(cx, storage, question, false)
}

fn has_time(cx: &Context, storage: &Storage, question: &Question, brings_chunk: bool) -> bool {
    let from = question.from;
    let storing =
        |job: &Job| if let Work::Store(chunk) = &job.work { chunk.bytes.len() } else { 0 };
    let swamped = storage.jobs().count() >= MAX_JOBS
        || brings_chunk && storage.jobs().map(storing).sum::<usize>() >= MAX_STORING_BYTES;
    let waiting = storage.jobs().filter_map(|job| match &job.purpose {
        Purpose::Answer(question) => Some(question),
        _ => None,
    });
    if !swamped {
        true
    } else if cx.section.knows(&from.key) {
        let is_range = |it: &Question| matches!(it.asks, RequestKind::Read(Some(_)));
        let most = if is_range(question) { RANGES_FOR_A_MEMBER } else { JOBS_FOR_A_MEMBER };
        let alike = waiting.filter(|it| is_range(it) == is_range(question));
        alike.filter(|it| it.from.key == from.key).count() < most
    } else {
        storage.jobs().count() < 2 * MAX_JOBS
            && waiting.filter(|it| it.from.source() == from.source()).count() < JOBS_FOR_A_SOURCE
    }
}

fn ensure(condition: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(otherwise) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Section;
    use crate::testing::{Cast, key};
    use crate::{Address, Params};

    #[test]
    fn a_disk_that_deleting_has_not_relieved_promises_no_room_in_a_tight_section() {
        let cast = Cast::new(Params::default());
        let (network, key, address) = (&cast.network, &key("node", 0), cast.address(0));
        let (section, book) = (&Section::genesis(network), &Default::default());
        let (now, out) = (Time::default(), &mut Default::default());
        let notices = &Default::default();
        let cx = &Context { now, network, key, address, section, book, notices, out };
        let makes_room = |extra_copies: u8| {
            let chunks = (0..extra_copies).map(|n| (Address([n; 32]), 1024)).collect();
            let storage = Storage::new(Some(100 * footprint(1024)), chunks);
            matches!(lacks(cx, &storage, u64::MAX), Response::Lacks { makes_room: true, .. })
        };
        assert!(makes_room(96) && !makes_room(100));
    }
}
