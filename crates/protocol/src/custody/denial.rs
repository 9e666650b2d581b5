//! **A saved chunk is never "not found".**
//!
//! A reader believes that only if every keeper of a confirmed generation *denies* the chunk. A
//! keeper denies a chunk only if it has never heard of it, and has *reconciled* since it last
//! started, was promoted, saw its share grow or lost track of a chunk: every *witness* has told it
//! all that it has in the share, at a generation no earlier than that event. The witnesses are all
//! adults that can ever have been keepers there. An adult can have been one unless enough adults
//! are closer that have been adults at least as long, and the state says since when each is.
//!
//! Call a chunk *anchored* at X in generation g if X is a holder of g, and had the chunk before it
//! knew of any later generation. A holder is so by membership alone: whom a node finds usable may
//! decide what it copies, but never what it is sure of. **The invariant: a saved chunk has four
//! anchors, and each of them still has its copy or is an open vacancy.**
//!
//! 1. Saving anchors a chunk at four holders, since their receipts come before the confirmation.
//! 2. A node deletes its copy only on proofs that all five holders gave in one generation, and
//!    a vacancy closes only when four holders have the chunk. Both anchor it anew.
//! 3. Let X be an anchor that is left. If it is a keeper when the reader asks, it does not deny.
//!    If not, closer adults have pushed it out, and one of them, A, was promoted after g. Before A
//!    denies, it has heard X at a generation after g. By then X had the chunk, so A has heard of it.
//! 4. If none is left, the state [knows](crate::history::Losses) that this may be so. If one of them
//!    left by its own wish and an heir of its must remain, every adult is a witness, and again
//!    after each such leave. Otherwise the range is a blind spot, and nobody denies a chunk there.
//!
//! None of this reads a clock or asks that A has fetched anything, and it holds however often the
//! holders change. A copy that is found damaged stays known until a restart. A merge only adds adults.
//!
//! A split takes witnesses away, so no chunk may depend on an anchor or heir in the other half:
//!
//! 5. A split needs a quorum's word, and so an honest elder's, that each chunk on a possible anchor
//!    or heir in the other half has been anchored anew at four holders in its own.
//! 6. One that keeps the split waiting too long is demoted, and so is a vacancy.
//!
//! An anchor or heir that lies, or loses its copy and stays a member, has failed unseen. So a wrong
//! denial takes four failures within one repair window, at least one of them unseen.

use super::catalog::Catalog;
use super::neighbours::Neighbours;
use crate::Address;
use crate::io::Context;

/// Whether a member says that `chunk` does not exist.
pub fn denies(cx: &Context, catalog: &Catalog, neighbours: &Neighbours, chunk: &Address) -> bool {
    catalog.get(chunk).is_none()
        && neighbours.is_reconciled()
        && neighbours.is_keeper(chunk)
        && !cx.section.losses.may_hide(chunk)
}
