//! Reading a section's entries backwards, from its members.

use std::time::Duration;

use sectionstore_client::Client;
use sectionstore_protocol::history::{Entry, Section, Tip};
use sectionstore_protocol::wire::{Call, Reply, Request, Response};
use sectionstore_protocol::{Hash, PublicKey};

const PAGE_BYTES: u32 = 256 << 10;
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// What an entry weighs. One that only publishes weighs its bytes, as a busy name makes one each second.
pub const ENTRY_WEIGHT: usize = 64 << 10;

pub fn weight(entry: &Entry) -> usize {
    if entry.change.only_publishes() {
        sectionstore_protocol::codec::encoded_len(entry)
    } else {
        ENTRY_WEIGHT
    }
}

/// How many `entries` count as.
pub fn weighed(entries: &[Entry]) -> usize {
    entries.iter().map(weight).sum::<usize>() / ENTRY_WEIGHT
}

/// Asks the members of some sections for entries.
pub struct Pages<'a> {
    client: &'a Client,
    /// The last that has given any comes first, and those that do not answer are dropped.
    members: Vec<PublicKey>,
}

impl<'a> Pages<'a> {
    pub fn new(client: &'a Client, sections: &[Section]) -> Self {
        let mut members = Vec::from_iter(sections.iter().flat_map(|it| it.members.values()));
        members.sort_by_key(|member| member.since);
        Self { client, members: members.iter().map(|member| member.key).collect() }
    }

    /// The entry `last` and some before it, verified. There are none if no member gives it.
    pub async fn until(&mut self, last: Hash) -> Vec<Entry> {
        for member in self.members.clone() {
            let request = Request::Entries { last, max_bytes: PAGE_BYTES };
            let call = Call { known: Tip::default(), request };
            let reply = self.client.call(member, call, PAGE_TIMEOUT).await;
            self.members.retain(|it| *it != member || reply.is_ok());
            let Ok(Reply { response: Response::Entries(mut page), .. }) = reply else { continue };
            let mut wanted = last;
            page.retain(|entry| {
                let is_next =
                    entry.header().hash() == wanted && entry.verify(self.client.network()).is_ok();
                wanted = if is_next { entry.header().parent } else { wanted };
                is_next
            });
            if !page.is_empty() {
                self.members.sort_by_key(|it| *it != member);
                return page;
            }
        }
        Vec::new()
    }
}

/// The entry `last` and those before it, until they count as `enough`, or no member of `sections` gives more.
pub async fn entries_until(
    client: &Client,
    sections: &[Section],
    last: Hash,
    enough: usize,
) -> Vec<Entry> {
    let (mut pages, mut entries) = (Pages::new(client, sections), Vec::new());
    let (mut wanted, mut total) = (last, 0);
    while wanted != client.network().id() && total / ENTRY_WEIGHT < enough {
        let page = pages.until(wanted).await;
        let Some(first) = page.last() else { break };
        wanted = first.header().parent;
        total += page.iter().map(weight).sum::<usize>();
        entries.extend(page);
    }
    entries
}
