//! Who gets an elder's report and its "ready" while all goes well.
//!
//! Those are repeated every second, and only a proposer needs them. So they go to the slot's first proposer, the
//! *collector*. If nothing comes of that, the elder also tells the next proposer, and then everyone. Its
//! neighbours, to which its probes keep it connected, get them too, and
//! [tell of a report](crate::elder::accusations) that it has left behind.
//!
//! **Votes go to all at once.** An elder that comes back with an old disk must find its forgotten votes at any other
//! elder, and a collector and the neighbours could hide them (`testing/spec/src/collector.rs`, `journal/collector.md`).

use std::collections::BTreeSet;

use super::gossip::ring;
use super::inbox::proposers;
use crate::PublicKey;
use crate::history::Section;
use crate::io::Context;

/// Elders of earlier protocols know neither short forms nor withdrawals.
const COLLECTS_FROM: u32 = 6;
/// On each side. The failure detector watches as many.
const NEIGHBOURS: usize = 2;
/// The first proposer, and the one that stands in for it.
pub const COLLECTORS: usize = 2;

/// Whether `section` has collectors. In a small one, they and the neighbours would be everyone.
pub fn collects(section: &Section) -> bool {
    section.protocol >= COLLECTS_FROM
        && section.authority.seats.len() > 1 + COLLECTORS + 2 * NEIGHBOURS
}

/// The elders on either side of this one, passing over the `absent`.
fn neighbours(cx: &Context, absent: &BTreeSet<PublicKey>) -> BTreeSet<PublicKey> {
    let mut others = ring(cx);
    others.retain(|key| !absent.contains(key));
    let before = others.iter().rev().take(NEIGHBOURS);
    others.iter().take(NEIGHBOURS).chain(before).copied().collect()
}

/// The elders to tell after so many waits in vain, or none if that is all of them.
pub fn audience(
    cx: &Context,
    absent: &BTreeSet<PublicKey>,
    waits: usize,
) -> Option<BTreeSet<PublicKey>> {
    (collects(cx.section) && waits < COLLECTORS).then(|| {
        let present = proposers(cx.section).0.into_iter().filter(|key| !absent.contains(key));
        let mut few = neighbours(cx, absent);
        few.extend(present.take(1 + waits).filter(|key| *key != cx.key.public()));
        few
    })
}
