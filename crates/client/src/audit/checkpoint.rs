//! What the second key may countersign.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::map::tiles;
use sectionstore_protocol::notice::{Checkpoint, Point, Proposal, ServiceNotice};
use sectionstore_protocol::{Network, Prefix};

use super::{Nodes, SECTIONS_AT_ONCE, fetch};

/// Two to four days' entries, not counting those that only publish. A proposal is checked within minutes.
const RECENT: usize = 512;
/// For the entries behind one point. A captured section could otherwise take hours over them.
const PATIENCE: Duration = Duration::from_secs(600);

/// The `proposal` in what the service has `said`, or else its fallback for the section that does not bear
/// that out. Fails with that section if neither is founded.
pub(crate) async fn founded(
    nodes: &impl Nodes,
    network: &Network,
    confirmed: &[Section],
    last: Option<&Checkpoint>,
    (said, proposal): (&ServiceNotice, &Proposal),
) -> Result<Proposal, Prefix> {
    let doubt = async |it: &Proposal| {
        first_unfounded(nodes, network, confirmed, last, &it.checkpoint).await
    };
    let Some(doubted) = doubt(proposal).await else { return Ok(proposal.clone()) };
    // One that renews nothing would only hide a theft.
    let fallback =
        said.fallback(doubted).filter(|it| Some(&it.checkpoint) != last).ok_or(doubted)?;
    doubt(&fallback).await.map_or(Ok(fallback), Err)
}

/// The first section of `proposed` that is not at a recent point, since the `last` checkpoint, in the history
/// of each `confirmed` section that has addresses of it. A point that is as in `last` need not be, unless its
/// [family](Checkpoint::family) has a new point too. The doubt then falls on the new one.
pub(super) async fn first_unfounded(
    nodes: &impl Nodes,
    network: &Network,
    confirmed: &[Section],
    last: Option<&Checkpoint>,
    proposed: &Checkpoint,
) -> Option<Prefix> {
    let heirs = |prefix: Prefix| confirmed.iter().filter(move |it| it.prefix().overlaps(prefix));
    let is_repeated = |prefix: &Prefix| {
        last.is_some_and(|last| last.points().get(prefix) == proposed.points().get(prefix))
    };
    let renewed = proposed.points().keys().filter(|prefix| !is_repeated(prefix));
    let families = Vec::from_iter(renewed.flat_map(|prefix| {
        heirs(*prefix).filter_map(move |heir| Some((*prefix, last?.family(heir))))
    }));
    let floor =
        &BTreeSet::from_iter(last.iter().flat_map(|it| it.points().values()).map(|it| it.head));
    let is_borne_out = async |prefix: Prefix, point: Point| {
        // Captured elders can invent their past, so each section speaks only for its own addresses.
        for heir in heirs(prefix) {
            let claim = (proposed, prefix, point);
            if !fetch::has_stood_at(nodes, network, heir, claim, (floor, RECENT)).await {
                return false;
            }
        }
        heirs(prefix).any(|heir| heir.prefix().contains(prefix))
            || tiles(prefix, heirs(prefix).map(|heir| heir.prefix()))
    };
    let doubt = async |prefix: Prefix, point: Point| {
        let doubted = match is_repeated(&prefix) {
            true => families.iter().find(|(_, family)| family.overlaps(prefix))?.0,
            false => prefix,
        };
        let verdict = tokio::time::timeout(PATIENCE, is_borne_out(prefix, point)).await;
        (verdict != Ok(true)).then_some(doubted)
    };
    let mut doubts = stream::iter(proposed.points())
        .map(async |(prefix, point)| doubt(*prefix, *point).await)
        .buffered(SECTIONS_AT_ONCE);
    while let Some(doubted) = doubts.next().await {
        if doubted.is_some() {
            return doubted;
        }
    }
    None
}
