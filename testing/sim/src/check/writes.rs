//! A write is acknowledged only after 4 holders, of a generation that was current during the
//! write, have each given the writer a receipt. The client's own proof plays no part here.

use std::collections::BTreeMap;

use sectionstore_protocol::history::Section;
use sectionstore_protocol::{Address, PublicKey, Time};

use super::promised::{RECEIPTS, holders};
use super::{History, Verdict, Violation, ensure};
use crate::HostId;

/// For each writer and chunk, who has sent a receipt, and when last.
#[derive(Default)]
pub struct Writes(BTreeMap<(HostId, Address), BTreeMap<PublicKey, Time>>);

impl Writes {
    pub fn receipt(&mut self, now: Time, writer: HostId, chunk: Address, holder: PublicKey) {
        self.0.entry((writer, chunk)).or_default().insert(holder, now);
    }

    /// `writer` says that the write which it began at `began` is saved.
    pub fn acknowledged(
        &self,
        history: &History,
        writer: HostId,
        chunk: Address,
        began: Time,
    ) -> Verdict {
        let receipts = self.0.get(&(writer, chunk));
        let gave = |key| receipts.and_then(|r| r.get(&key)).is_some_and(|at| *at >= began);
        let saves = |section: &Section| {
            let holders = holders(section, &chunk).into_iter();
            section.takes_writes() && holders.filter(|(_, key)| gave(*key)).count() >= RECEIPTS
        };
        ensure(history.current_since(&chunk, began).any(saves), Violation::BadAcknowledgment(chunk))
    }
}
