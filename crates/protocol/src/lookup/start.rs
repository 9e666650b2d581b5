//! Where a lookup starts.

use crate::contact::Book;
use crate::history::Section;
use crate::map::Map;
use crate::{Address, Peer, Prefix};

/// Members asked before the lookup tries other sections too. Three are seldom all gone.
const FIRST_MEMBERS: usize = 3;
/// Sections whose members may be asked the way, and how many members of each in a row.
const NEIGHBOURS: usize = 4;

/// Whom to ask for `target`: a few members of its section as last seen, and then in turn members
/// of the closest other sections, the stable contacts' `bootstrap`, the `fallback` peers and the section's other members. The order
/// within each group is drawn afresh, so that no stale or lying node is always asked first.
pub fn starting_points(
    map: &Map,
    book: &Book,
    [bootstrap, fallback]: [&[Peer]; 2],
    target: &Address,
    rng: &mut fastrand::Rng,
) -> Vec<Peer> {
    let mut shuffled = |mut peers: Vec<Peer>| {
        rng.shuffle(&mut peers);
        peers
    };
    let (prefix, anchor) = map.anchor(target);
    // If the section has split since, the half with the target still has it.
    let half = Prefix::of(target, prefix.depth() + 1);
    let halves = [Some(half), half.sibling().filter(|_| half != prefix)].into_iter().flatten();
    let mut peers: Vec<_> =
        halves.flat_map(|half| shuffled(members(anchor.last_seen.as_ref(), half, book))).collect();
    let others = peers.split_off(FIRST_MEMBERS.min(peers.len()));

    let siblings = (1..=prefix.depth()).rev().filter_map(|depth| prefix.truncate(depth).sibling());
    let mut sections: Vec<_> = (siblings.flat_map(|sibling| map.overlapping(sibling)))
        .map(|(prefix, anchor)| members(anchor.last_seen.as_ref(), *prefix, book))
        .filter(|members| !members.is_empty())
        .take(NEIGHBOURS)
        .map(|members| shuffled(members).into_iter())
        .collect();
    // The section's own members may all have gone, so these must not run out long before them.
    let mut near = Vec::new();
    while sections.iter().any(|members| members.len() > 0) {
        near.extend(sections.iter_mut().flat_map(|members| members.take(NEIGHBOURS)));
    }

    let mut groups = [near, shuffled(bootstrap.to_vec()), shuffled(fallback.to_vec()), others]
        .map(Vec::into_iter);
    while groups.iter().any(|group| group.len() > 0) {
        peers.extend(groups.iter_mut().filter_map(Iterator::next));
    }
    peers
}

/// The members under `prefix` that can be dialled.
pub fn members(section: Option<&Section>, prefix: Prefix, book: &Book) -> Vec<Peer> {
    let members = section.into_iter().flat_map(|s| s.members.range(prefix.range()));
    members.filter_map(|(_, member)| Some(book.get(&member.key)?.peer.clone())).collect()
}
