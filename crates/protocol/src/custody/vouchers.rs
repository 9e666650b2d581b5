//! A member keeps the [`Voucher`]s of two other holders for each of its copies.
//!
//! It needs one only if its copy turns out to be the last, after its own invite and the chunk's grant
//! have been revoked. Nobody who could vouch is left by then, so it asks soon after it has stored the
//! chunk, and again if a signer's invite is revoked. No write, repair or deletion waits for that.
//!
//! The vouchers stay in the journal. In memory is only which of them name a chunk, and who has signed each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use super::neighbours::{Neighbour, Neighbours};
use super::storage::Storage;
use crate::disk::{DiskOp, Record, VoucherId};
use crate::history::Join;
use crate::io::{CallId, CallResult, Context, Part, back_off, earliest, said};
use crate::voucher::{MAX_VOUCHED, Voucher};
use crate::wire::custody::{Request, Response, TIME_TO_LIST};
use crate::{Address, Hash, PublicKey, Time, wire};

/// So that one who is revoked along with this node is not enough. Each costs memory for every copy.
const SIGNERS: usize = 2;
/// The chunks that are asked about at once. With one voucher's worth, 30,000 took 16 s of round trips.
const PAGE: usize = 8 * MAX_VOUCHED;
/// How long new copies are gathered, so that they share a voucher and a write to the journal.
const GATHER: Duration = Duration::from_secs(4);
/// The first wait and the longest before asking again for what too few have vouched for. Most
/// failures are holders that are still starting.
const RETRY: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(600));
/// After a page that needed no call. A million such chunks at once would stall the node for seconds.
const BETWEEN_PAGES: Duration = Duration::from_millis(10);
/// For any call, besides the time for its addresses.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Stands for an address in a quarter of the memory. A node's chunks share their first bits.
type Tag = (u32, u32);
/// A [`VoucherId`] in half of it.
type Id = u32;

#[derive(Clone, Debug, Default)]
pub struct Vouchers {
    /// Each with whether it is revoked. Its vouchers are kept even so, as the root can undo what a
    /// thief of the steward's key has revoked.
    signers: Vec<(Join, bool)>,
    /// Each voucher's signer, and how many of the node's chunks it names.
    kept: BTreeMap<Id, (u32, u32)>,
    /// The vouchers that name a chunk.
    index: BTreeSet<(Tag, Id)>,
    /// The chunks for the next pass, and when that begins.
    due: (BTreeSet<Address>, Option<Time>),
    /// The same for those that a pass has failed for.
    failed: (BTreeSet<Address>, Option<Time>),
    /// Retries since one left nothing over.
    retries: u32,
    /// The chunks that this pass has not come to.
    pass: BTreeSet<Address>,
    /// Those that it is at, each with the holders that it has yet to ask.
    page: Vec<(Address, Vec<PublicKey>)>,
    /// Who has not answered in this pass, and must not hold up every page.
    silent: BTreeSet<PublicKey>,
    calls: BTreeMap<CallId, (PublicKey, Vec<Address>)>,
}

impl Vouchers {
    /// Takes over those of the journal. The copies that lack some are asked about at once.
    pub fn new(stored: BTreeMap<VoucherId, Arc<Voucher>>, storage: &Storage) -> Self {
        let (mut vouchers, mut index) = (Self::default(), Vec::new());
        for (id, voucher) in stored {
            index.extend(vouchers.keep(storage, id.try_into().expect("it was an `Id`"), &voucher));
        }
        vouchers.index = index.into_iter().collect();
        vouchers.pass = vouchers.lacking(storage);
        vouchers
    }

    /// Gives what must be added to the index.
    fn keep(&mut self, storage: &Storage, id: Id, voucher: &Voucher) -> BTreeSet<(Tag, Id)> {
        let signer =
            self.signers.iter().rposition(|it| it.0 == voucher.join).unwrap_or_else(|| {
                self.signers.push((voucher.join.clone(), false));
                self.signers.len() - 1
            });
        let needed = voucher.chunks.iter().filter(|chunk| is_needed(storage, chunk));
        let named = BTreeSet::from_iter(needed.map(|chunk| (tag(chunk), id)));
        self.kept.insert(id, (signer as u32, named.len() as u32));
        named
    }

    fn lacking(&self, storage: &Storage) -> BTreeSet<Address> {
        storage.files().filter(|chunk| self.live(chunk).count() < SIGNERS).copied().collect()
    }

    /// The vouchers for `chunk` that count, as far as this node knows, and their signers.
    pub fn live(&self, chunk: &Address) -> impl Iterator<Item = (VoucherId, PublicKey)> {
        self.index.range(naming(chunk)).filter_map(|(_, id)| {
            let (join, is_revoked) = &self.signers[self.kept[id].0 as usize];
            (!is_revoked).then_some(((*id).into(), join.key))
        })
    }

    /// The node has stored a copy.
    pub fn handle_stored(&mut self, now: Time, chunk: Address) {
        self.due.0.insert(chunk);
        self.due.1.get_or_insert(now + GATHER);
    }

    /// The node has deleted a copy. A voucher goes with the last of its chunks.
    pub fn handle_deleted(&mut self, cx: &mut Context, storage: &Storage, chunk: &Address) {
        for (_, id) in self.index.extract_if(naming(chunk), |_| !is_needed(storage, chunk)) {
            let (_, named) = self.kept.get_mut(&id).expect("the index names only those");
            *named -= 1;
            if *named == 0 {
                self.kept.remove(&id);
                cx.out.disk(DiskOp::Append(vec![Record::DropVoucher(id.into())]));
            }
        }
    }

    /// Has the vouchers replaced whose signers have been revoked, and says whether there are new ones.
    pub fn handle_notices(&mut self, cx: &Context, storage: &Storage) -> bool {
        let mut has_news = false;
        for (join, was_revoked) in &mut self.signers {
            let is_revoked = cx.notices.has_revoked(join.invitation.credential(cx.network));
            has_news |= !std::mem::replace(was_revoked, is_revoked) && is_revoked;
        }
        if has_news {
            self.due = (self.lacking(storage), self.due.1.or(Some(cx.now + GATHER)));
        }
        has_news
    }

    /// There may be other holders to ask.
    pub fn handle_section(&mut self, now: Time) {
        self.failed.1 = self.failed.1.map(|at| at.min(now + GATHER));
    }

    pub fn awaits(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// Does what is due, and says when to come back.
    pub fn drive(
        &mut self,
        cx: &mut Context,
        storage: &Storage,
        place: &Neighbours,
    ) -> Option<Time> {
        for (chunks, at) in [&mut self.due, &mut self.failed] {
            if at.take_if(|at| *at <= cx.now).is_some() {
                self.pass.extend(std::mem::take(chunks));
            }
        }
        let mut has_turned = false;
        while self.calls.is_empty() {
            if !self.page.is_empty() {
                self.ask(cx);
            } else if !self.pass.is_empty() {
                if std::mem::replace(&mut has_turned, true) {
                    return Some(cx.now + BETWEEN_PAGES);
                }
                self.turn_page(cx, storage, place);
            } else {
                self.silent.clear();
                if self.failed.0.is_empty() {
                    self.retries = 0;
                }
                break;
            }
        }
        earliest([self.due.1, self.failed.1])
    }

    fn turn_page(&mut self, cx: &Context, storage: &Storage, place: &Neighbours) {
        // The chunks of a page prefer the same holders, so that few vouchers are needed.
        let favourite = Address(Hash::of("signers", &(cx.address, self.pass.first())).0);
        let answers = |adult: &Address| place.get(adult).is_none_or(Neighbour::answers);
        while self.page.len() < PAGE
            && let Some(chunk) = self.pass.pop_first()
        {
            if !storage.catalog.holds(&chunk) {
                continue;
            }
            let is_ours = cx.section.prefix().covers(&chunk);
            let mut holders = if is_ours { cx.section.holders(&chunk) } else { Vec::new() };
            holders.retain(|(holder, _)| *holder != cx.address && answers(holder));
            holders.sort_by_key(|(holder, _)| holder.distance(&favourite));
            self.page.push((chunk, holders.into_iter().map(|(_, key)| key).collect()));
        }
    }

    /// Asks as many more holders about each chunk of the page as it lacks vouchers.
    fn ask(&mut self, cx: &mut Context) {
        let mut questions = BTreeMap::<PublicKey, Vec<Address>>::new();
        for (chunk, mut holders) in std::mem::take(&mut self.page) {
            let signers = Vec::from_iter(self.live(&chunk).map(|(_, signer)| signer));
            if signers.len() >= SIGNERS {
                continue;
            }
            holders.retain(|key| !signers.contains(key) && !self.silent.contains(key));
            if holders.is_empty() {
                self.failed.0.insert(chunk);
                if self.failed.1.is_none() {
                    self.failed.1 = Some(cx.now + back_off(RETRY, self.retries));
                    self.retries = self.retries.saturating_add(1);
                }
                continue;
            }
            for key in holders.drain(..holders.len().min(SIGNERS - signers.len())) {
                questions.entry(key).or_default().push(chunk);
            }
            self.page.push((chunk, holders));
        }
        for (key, chunks) in questions {
            let timeout = TIMEOUT + TIME_TO_LIST * 2 * chunks.len() as u32;
            for chunks in chunks.chunks(MAX_VOUCHED) {
                let call = cx.call(
                    Part::Custody,
                    key,
                    Request::Vouch { chunks: chunks.to_vec() }.into(),
                    timeout,
                );
                self.calls.insert(call, (key, chunks.to_vec()));
            }
        }
    }

    pub fn handle_reply(
        &mut self,
        cx: &mut Context,
        storage: &Storage,
        id: CallId,
        result: CallResult,
    ) {
        let Some((key, asked)) = self.calls.remove(&id) else { return };
        match said(result) {
            Ok(wire::Response::Custody(Response::Voucher(voucher)))
                if voucher.join.key == key
                    && voucher.chunks.len() <= asked.len()
                    && voucher.chunks.iter().all(|chunk| asked.contains(chunk))
                    // If all have been deleted meanwhile, nothing would ever drop it.
                    && voucher.chunks.iter().any(|chunk| storage.has_file(chunk))
                    && counts(cx, &voucher) =>
            {
                let id = self.kept.last_key_value().map_or(0, |(last, _)| last + 1);
                let named = self.keep(storage, id, &voucher);
                self.index.extend(named);
                cx.out.disk(DiskOp::Append(vec![Record::Voucher(id.into(), voucher.into())]));
            }
            Ok(wire::Response::Custody(Response::Missing)) => {}
            _ => _ = self.silent.insert(key),
        }
    }
}

/// Answers [`Request::Vouch`].
///
/// Only a holder vouches. Other copies are deleted to make room, so a thief could have one disk
/// vouch for ever more chunks.
pub fn vouch(cx: &Context, storage: &Storage, join: &Join, mut chunks: Vec<Address>) -> Response {
    chunks.retain(|chunk| {
        storage.catalog.holds(chunk)
            && cx.section.prefix().covers(chunk)
            && cx.section.holders(chunk).iter().any(|(holder, _)| *holder == cx.address)
    });
    if chunks.is_empty() {
        return Response::Missing;
    }
    Response::Voucher(Voucher::new(cx.network, cx.key, join.clone(), chunks).into())
}

/// Whether `voucher` is genuine, and its signer's invite is live.
pub fn counts(cx: &Context, voucher: &Voucher) -> bool {
    let invite = voucher.credential(cx.network);
    cx.is_live(invite) == Some(true)
        && !cx.notices.has_revoked(invite)
        && voucher.verify(cx.network)
}

/// A file that has vanished may be back after a restart.
fn is_needed(storage: &Storage, chunk: &Address) -> bool {
    storage.has_file(chunk) || storage.catalog.has_lost(chunk)
}

fn tag(chunk: &Address) -> Tag {
    [6, 7].map(|at| u32::from_le_bytes(chunk.0.as_chunks().0[at])).into()
}

fn naming(chunk: &Address) -> RangeInclusive<(Tag, Id)> {
    (tag(chunk), 0)..=(tag(chunk), Id::MAX)
}
