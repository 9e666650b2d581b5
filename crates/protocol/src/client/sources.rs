//! Whom a striped read may ask, and how much to ask of each.
//!
//! The sources are the first twelve members that answer: holders, spares, keepers abroad, and then others in the chunk's
//! order. A silent member takes
//! no place, so in a blackout a read reaches the survivors to whom repair has brought the chunk.

use std::time::Duration;

use super::cx::Cx;
use super::speeds::{Outlook, Rank};
use crate::PublicKey;
use crate::chunk::LEAF_BYTES;
use crate::network::HOLDERS;

/// The members beyond the spares that may be sources. They often have extra copies.
const BEYOND: usize = 3;
/// They are fewer where they and the keepers would be more than this. A made-up link asks each of them.
const NEAR: usize = 12;

/// A member that may have the chunk, and where it stands in its order.
pub(super) type Source = (PublicKey, Rank);

/// How many members, from the start of a chunk's order, a read may ask without a reason to look further.
pub(super) fn near_members(keepers: usize) -> usize {
    (keepers + BEYOND).min(NEAR).max(keepers + 1)
}

/// The sources by the map as it is now, with the silent keepers. It probes the silent members that it meets.
pub(super) fn find(cx: &mut Cx) -> Vec<Source> {
    let Some(section) = cx.map().anchor(&cx.op.address).1.last_seen.clone() else {
        return Vec::new();
    };
    let (keepers, members) = cx.members_in_order(&section);
    let far = cx.far_keepers(&section);
    let mut order =
        Vec::from_iter(members.iter().map(|it| it.key).filter(|key| !far.contains(key)));
    order.splice(keepers..keepers, far.iter().copied());
    let (mut sources, mut places) = (Vec::new(), near_members(keepers));
    for (index, key) in order.into_iter().enumerate() {
        let rank = match index {
            _ if places == 0 => break,
            _ if index >= keepers + far.len() => Rank::Beyond,
            0..HOLDERS => Rank::Holder,
            _ => Rank::Spare,
        };
        let is_silent = cx.shared.speeds.is_silent(&key);
        places -= usize::from(!is_silent);
        if cx.shared.resolver.book().get(&key).is_some() {
            cx.shared.probe(key);
            sources.extend((!is_silent || rank != Rank::Beyond).then_some((key, rank)));
        }
    }
    // Or all new clients would give the same sources the most.
    cx.shared.rng.shuffle(&mut sources);
    sources
}

/// How many leaves to ask of each source, and when all are expected to have come.
pub(super) struct Cut {
    pub shares: Vec<(Source, usize)>,
    pub takes: Duration,
}

/// Gives each of so many `leaves` in turn to the source that would deliver it first. A further source must save a
/// leaf's time, as it costs a call and may be late. None without a source.
pub(super) fn cut(leaves: usize, sources: &[(Source, Outlook)]) -> Option<Cut> {
    // For each: its leaves, when it would deliver one more, and the time for a leaf.
    let mut lanes = Vec::from_iter(sources.iter().map(|(_, outlook)| {
        let first = outlook.at_worst().time(LEAF_BYTES);
        (0, first, first - outlook.start)
    }));
    for _ in 0..leaves {
        let (count, next, each) = lanes
            .iter_mut()
            .min_by_key(|(count, next, each)| if *count == 0 { *next + *each } else { *next })?;
        (*count, *next) = (*count + 1, *next + *each);
    }
    let used = sources.iter().zip(lanes).filter(|(_, (count, ..))| *count > 0);
    let takes = used.clone().map(|((_, it), (count, ..))| it.time(count * LEAF_BYTES)).max()?;
    Some(Cut { shares: used.map(|((it, _), (count, ..))| (*it, count as usize)).collect(), takes })
}
