//! Adds small chunks to the answer to a [`FetchSpares`](crate::wire::custody::Request::FetchSpares).
//!
//! The first chunk is served like any copy, and only if it is sent do its *companions* follow. They are
//! a favour: whichever cannot be read or is not here is left out, and nothing is made of that. The asker
//! will want it as a first chunk, and then hears why. It checks the stamps too, so this node need not.

use std::collections::BTreeMap;

use super::catalog::Catalog;
use crate::Address;
use crate::chunk::Chunk;
use crate::disk::{DiskOp, DiskResult, Done};
use crate::io::{Context, DiskId, RequestId};
use crate::wire::custody::{Response, bundle_bytes};

/// Answers that wait for their companions: 4 MiB at most. Any more go without.
const MAX_OPEN: usize = 16;

/// Keeps those of the chunks `asked` for that may go with `first`. Gives the length of them all.
pub fn keep_allowed(
    cx: &Context,
    catalog: &Catalog,
    first: &Address,
    asked: &mut Vec<Address>,
) -> u32 {
    let len = |chunk: &Address| catalog.get(chunk).map_or(0, |known| known.len);
    let (mut bytes, most) = (len(first), bundle_bytes(cx.network.params()));
    asked.retain(|chunk| {
        let fits = may_send(catalog, chunk) && bytes.saturating_add(len(chunk)) <= most;
        bytes += if fits { len(chunk) } else { 0 };
        fits
    });
    bytes
}

/// A chunk that is taken down is left to the rules for a first one.
fn may_send(catalog: &Catalog, chunk: &Address) -> bool {
    catalog.holds(chunk) && catalog.takedowns.of(chunk).is_none()
}

#[derive(Clone, Debug, Default)]
pub struct Companions {
    open: BTreeMap<DiskId, (RequestId, Chunk, Vec<Address>)>,
}

impl Companions {
    /// Answers with `first`, and with those of `more` that can be read.
    pub fn send(&mut self, cx: &mut Context, id: RequestId, first: Chunk, more: Vec<Address>) {
        if self.open.len() >= MAX_OPEN {
            return cx.out.reply(id, Response::Chunk(first.into()).into());
        }
        self.open.insert(cx.out.disk(DiskOp::GetEach(more.clone())), (id, first, more));
    }

    pub fn awaits(&self, id: DiskId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn finish(&mut self, cx: &mut Context, catalog: &Catalog, id: DiskId, result: DiskResult) {
        let Some((request, first, asked)) = self.open.remove(&id) else { return };
        let read = if let Ok(Done::Chunks(read)) = result { read } else { Vec::new() };
        // One may have been deleted or taken down meanwhile.
        let kept = asked.into_iter().zip(read).filter(|(address, _)| may_send(catalog, address));
        let more = kept.filter_map(|(address, chunk)| Some((address, chunk?))).collect();
        cx.out.reply(request, Response::Chunks { first: first.into(), more }.into());
    }
}
