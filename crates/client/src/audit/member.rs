//! What a count asks of one member.
//!
//! For each copy the member checks all of it, shows the stamp, and proves a range that it could not
//! foresee. The check finds any damage at an honest member, and the proof is for one that lies. Nodes
//! prove no withdrawn chunk to a stranger, so for those their check counts.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};

use futures_util::stream::{self, StreamExt};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::wire::{Refusal, Request, Response, custody};
use sectionstore_protocol::{Address, Network, Prefix, PublicKey};

use super::Nodes;

/// Up to this many chunks are asked after one by one, rather than in a node's whole list.
const FEW: usize = 16;
/// Ends a liar's list. It is 4 TiB of full chunks.
const MAX_LISTED: usize = 1 << 22;
/// Hides the round trips, and leaves the node's disk to its readers.
const PROOFS_AT_ONCE: usize = 4;
/// The chunks of a long list that are tried. An honest member's may be rotten, or just deleted.
const SAMPLES: usize = 4;

/// Asks a member for one `page` of a list after another, and hands `take` their chunks under `prefix`,
/// with their lengths, until it returns false. None if the member stops answering first.
pub(crate) async fn read_list(
    nodes: &impl Nodes,
    (section, key): (&Section, PublicKey),
    (prefix, page): (Prefix, impl Fn(Option<Address>) -> custody::Request),
    mut take: impl FnMut(&[(Address, u32)]) -> bool,
) -> Option<()> {
    let mut after = None;
    for _ in 0..MAX_LISTED / custody::PAGE {
        let Response::Custody(custody::Response::List { mut chunks, more }) =
            nodes.ask(section, key, page(after).into()).await?
        else {
            return None;
        };
        let last = chunks.last().map(|(chunk, _)| *chunk);
        if more && last <= after {
            return None;
        }
        after = last;
        chunks.truncate(custody::PAGE);
        chunks.retain(|(chunk, _)| prefix.covers(chunk));
        if !take(&chunks) || !more || after >= Some(prefix.last()) {
            return Some(());
        }
    }
    None
}

/// Each method gives None if the member stops answering.
pub(super) struct Member<'a, N> {
    pub nodes: &'a N,
    pub network: &'a Network,
    pub takedowns: &'a Takedowns,
    pub section: &'a Section,
    pub key: PublicKey,
}

impl<N> Copy for Member<'_, N> {}

impl<N> Clone for Member<'_, N> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<N: Nodes> Member<'_, N> {
    /// What it says that it has under `prefix`, unless that is purged. It stops once there are over `most`.
    pub async fn list(self, prefix: Prefix, most: usize) -> Option<BTreeSet<Address>> {
        let page = |after| custody::Request::List { prefix, after };
        self.pages(page, (prefix, most), |_| true).await
    }

    /// The same, but a list of over `most` counts only if a random chunk of it is real. So no member can
    /// make an address range look fuller than it is.
    pub async fn credible_list(self, prefix: Prefix, most: usize) -> Option<BTreeSet<Address>> {
        let listed = self.list(prefix, most).await?;
        if listed.len() <= most {
            return Some(listed);
        }
        for sample in 0..SAMPLES {
            let index = RandomState::new().hash_one(sample) as usize % listed.len();
            if self.shows_stamp(*listed.iter().nth(index)?).await? {
                return Some(listed);
            }
        }
        None
    }

    /// Which of the `named` chunks, all under `prefix`, it says that it has.
    pub async fn list_among(
        self,
        prefix: Prefix,
        named: &BTreeSet<Address>,
    ) -> Option<BTreeSet<Address>> {
        let each = named.iter().map(|chunk| Prefix::of(chunk, Prefix::MAX_DEPTH));
        let mut listed = BTreeSet::new();
        for prefix in if named.len() <= FEW { each.collect() } else { vec![prefix] } {
            let page = |after| custody::Request::List { prefix, after };
            listed.extend(self.pages(page, (prefix, usize::MAX), |it| named.contains(it)).await?);
        }
        Some(listed)
    }

    /// What it says that it has had under `prefix`, and lacks now.
    pub async fn list_lost(
        self,
        (prefix, most): (Prefix, usize),
        is_wanted: impl Fn(&Address) -> bool,
    ) -> Option<BTreeSet<Address>> {
        // No chunk's hash ends in so many zeros that it is the first address of a prefix.
        let page =
            |after: Option<_>| custody::Request::Lost { after: after.or(Some(prefix.first())) };
        self.pages(page, (prefix, most), is_wanted).await
    }

    /// The places outside its section in which it has or has lost chunks, as after a split.
    pub async fn strays(self) -> Option<Vec<Prefix>> {
        let own = self.section.prefix();
        let mut places = Vec::new();
        for other in (1..=own.depth()).filter_map(|depth| own.truncate(depth).sibling()) {
            let mut found = self.list(other, FEW).await?;
            found.extend(self.list_lost((other, FEW), |_| true).await?);
            if found.len() > FEW {
                places.push(other);
            } else {
                places.extend(found.iter().map(|chunk| Prefix::of(chunk, Prefix::MAX_DEPTH)));
            }
        }
        Some(places)
    }

    async fn pages(
        self,
        page: impl Fn(Option<Address>) -> custody::Request,
        (prefix, most): (Prefix, usize),
        is_wanted: impl Fn(&Address) -> bool,
    ) -> Option<BTreeSet<Address>> {
        let mut listed = BTreeSet::new();
        let take = |page: &[(Address, u32)]| {
            let chunks = page.iter().map(|(chunk, _)| *chunk);
            listed.extend(chunks.filter(|it| !self.takedowns.is_purged(it) && is_wanted(it)));
            listed.len() <= most
        };
        read_list(self.nodes, (self.section, self.key), (prefix, page), take).await?;
        Some(listed)
    }

    /// This is only the member's word, and changes no verdict.
    pub async fn lacks_room(self) -> bool {
        let answer = self.nodes.call(self.section, self.key, custody::Request::Stock.into()).await;
        matches!(answer, Some(Response::Custody(custody::Response::Stock(stats))) if stats.lacks_room)
    }

    pub async fn sound_among(self, chunks: Vec<Address>) -> Option<Vec<Address>> {
        let mut checks = stream::iter(chunks)
            .map(async |chunk| Some(self.is_sound(chunk).await?.then_some(chunk)))
            .buffer_unordered(PROOFS_AT_ONCE);
        let mut sound = Vec::new();
        while let Some(checked) = checks.next().await {
            sound.extend(checked?);
        }
        Some(sound)
    }

    /// Those of the chunks that it has `lost` for which it still has a publisher's stamp.
    pub async fn stamped_among(self, lost: BTreeSet<Address>) -> Option<BTreeSet<Address>> {
        let mut answers = stream::iter(lost)
            .map(async |address| (address, self.ask(custody::Request::LostStamp { address }).await))
            .buffer_unordered(PROOFS_AT_ONCE);
        let mut stamped = BTreeSet::new();
        while let Some((address, answer)) = answers.next().await {
            if let Response::Custody(custody::Response::Stamp(stamp)) = answer?
                && stamp.verify(self.network, address)
            {
                stamped.insert(address);
            }
        }
        Some(stamped)
    }

    /// A node gives the stamp only once it has hashed all of its copy.
    async fn shows_stamp(&self, address: Address) -> Option<bool> {
        Some(matches!(self.ask(custody::Request::Stamp { address }).await?,
            Response::Custody(custody::Response::Stamp(stamp)) if stamp.verify(self.network, address)))
    }

    async fn is_sound(&self, address: Address) -> Option<bool> {
        let is_checked = self.shows_stamp(address).await?;
        if !is_checked || self.takedowns.of(&address).is_some() {
            return Some(is_checked);
        }
        // A byte beyond the end proves the length, and then one is drawn below that.
        let mut below = self.network.params().chunk_bytes() as u32;
        loop {
            let start = RandomState::new().hash_one(address) as u32 % below;
            let range = start..start + 1;
            let request = custody::Request::Prove { address, range: range.clone() };
            let mut answer = self.ask(request).await?;
            // A node that is leaving gives no proofs, but it has the copy until it has gone.
            if answer == Response::Refused(Refusal::NotResponsible) {
                let read = Request::Read { address, range: Some(range.clone()) };
                answer = self.nodes.ask(self.section, self.key, read).await?;
            }
            let (Response::Custody(custody::Response::Proof(slice)) | Response::Slice(slice)) =
                answer
            else {
                return Some(false);
            };
            match slice.verify(address, &range) {
                Ok(bytes) if bytes.is_empty() && (1..=start).contains(&slice.chunk_len) => {
                    below = slice.chunk_len
                }
                verdict => return Some(verdict.is_ok()),
            }
        }
    }

    async fn ask(&self, request: custody::Request) -> Option<Response> {
        self.nodes.ask(self.section, self.key, request.into()).await
    }
}
