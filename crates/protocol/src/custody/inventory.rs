//! Answers "which of these chunks do you have?" from the disk.
//!
//! A publisher skips the chunks that four holders say they have, and then reports them as saved.
//! The catalog alone is not good enough for that: it goes on listing a file that someone has
//! deleted under the running node. So each file must be there, with the right length.

use std::collections::BTreeMap;

use super::storage::{Purpose, Storage, Work};
use crate::Address;
use crate::disk::{DiskOp, DiskResult, Done};
use crate::io::{Context, DiskId, Origin, RequestId};
use crate::wire::custody::Response;
use crate::wire::{self, Refusal};

/// Questions that wait for the disk. Each is up to 64 KiB, and 2,048 looks at a file.
const MAX_OPEN: usize = 64;
/// How many of those one source may have.
const MAX_OPEN_FOR_A_SOURCE: usize = 16;
/// What each member may have beyond those bounds, as handing over and leaving wait for the answers.
const OPEN_FOR_A_MEMBER: usize = 2;

#[derive(Clone, Debug, Default)]
pub struct HaveQueries {
    open: BTreeMap<DiskId, (RequestId, Origin, Vec<Address>)>,
}

impl HaveQueries {
    pub fn ask(
        &mut self,
        cx: &mut Context,
        storage: &Storage,
        (id, from): (RequestId, Origin),
        chunks: Vec<Address>,
    ) {
        // A publisher asks so about all of its new files, and no file could change the answer.
        if !chunks.iter().any(|chunk| storage.catalog.holds(chunk)) {
            return cx.out.reply(id, Response::Held(vec![false; chunks.len()]).into());
        }
        let theirs = self.open.values().filter(|(_, asker, _)| asker.source() == from.source());
        let is_full = self.open.len() >= MAX_OPEN || theirs.count() >= MAX_OPEN_FOR_A_SOURCE;
        let own = self.open.values().filter(|(_, asker, _)| asker.key == from.key);
        if is_full && !(cx.section.knows(&from.key) && own.count() < OPEN_FOR_A_MEMBER) {
            return cx.out.reply(id, wire::Response::Refused(Refusal::Busy));
        }
        self.open.insert(cx.out.disk(DiskOp::Stat(chunks.clone())), (id, from, chunks));
    }

    pub fn awaits(&self, id: DiskId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn finish(
        &mut self,
        cx: &mut Context,
        storage: &mut Storage,
        id: DiskId,
        result: DiskResult,
    ) {
        let Some((request, _, chunks)) = self.open.remove(&id) else { return };
        let Ok(Done::Lengths(lengths)) = result else {
            return cx.out.reply(request, wire::Response::Refused(Refusal::DiskFailed));
        };
        let (mut held, mut suspect) = (Vec::new(), None);
        for (chunk, found) in chunks.into_iter().zip(lengths) {
            // A file that is not in the catalog may not be durable yet, or may be on its way out.
            let listed = storage.catalog.copy(&chunk).map(|known| known.len);
            held.push(listed.is_some() && listed == found);
            suspect = suspect.or((listed.is_some() && listed != found).then_some(chunk));
        }
        cx.out.reply(request, Response::Held(held).into());
        // One bad copy is enough to start the scrub, which finds the rest.
        if let Some(chunk) = suspect {
            storage.submit(cx, chunk, Work::Check, Purpose::Nobody);
        }
    }
}
