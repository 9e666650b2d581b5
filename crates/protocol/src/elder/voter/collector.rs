//! Who is told what while all goes well, so that an entry costs few connections.
//!
//! If every elder told every other, 43 elders would dial 900 times for one entry. So an elder sends its report, its
//! "ready" and its votes for the first proposal to the slot's first proposer, the *collector*. That one puts the reports
//! into its proposal, and sends each quorum of votes to all. If nothing comes of it, the elder also tells the next
//! proposer, and then everyone. All other votes go to everyone at once.
//!
//! A collector only passes on what others have signed, so all that it can do is to hold that back. Three rules
//! make up for what the others no longer see:
//!
//! - **Whatever goes to a collector also goes to the sender's [`neighbours`],** to which its probes keep it connected. They
//!   show it a vote that it has forgotten, and [tell of a report](crate::elder::accusations) that it has left behind.
//! - **A starting elder is shown the first proposal and its polka,** and takes those before anything else. So it casts
//!   the very votes that it may have given the collector (`testing/spec/src/collector.rs`).
//! - **An elder whose vote the collector has not shown is [asked](super::missed_votes),** before it counts as silent.

use std::collections::BTreeSet;

use super::gossip::ring;
use super::inbox::proposers;
use crate::PublicKey;
use crate::history::Section;
use crate::io::Context;

/// Elders of earlier protocols take a vote that they have not been sent for silence.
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
pub fn neighbours(cx: &Context, absent: &BTreeSet<PublicKey>) -> BTreeSet<PublicKey> {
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
