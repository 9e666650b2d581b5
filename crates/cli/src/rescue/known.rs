//! What the folders know together: the newest version of each name, and what is taken down.
//!
//! Only a journal whose state is proved says which version has won. Without one, the highest signed version stands
//! for its name, unless it has a rival.
//!
//! The output keeps that for later runs, as one more journal. So an old disk that comes last lifts no withdrawal.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use sectionstore_client::rescue::{read_note, write_note};
use sectionstore_protocol::history::{Authority, Generation};
use sectionstore_protocol::names::{Head, StampedVersion, Version};
use sectionstore_protocol::network::Genesis;
use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::{Address, Hash, Name, Network, Notices, Prefix, codec};
use sectionstore_store::{Recollection, Remains, StoreError};

use super::heap::Heap;
use crate::console::quoted;

const NOTE: &str = "known";
/// The network's id and genesis, the decided versions, and the notices with their lists.
type Note = (Option<Hash>, Option<Genesis>, BTreeMap<Name, Head>, Vec<Notices>);

/// A signed version that has the number of another.
pub struct Rival {
    pub version: Version,
    /// Whether as many proved journals have it as have the other, which may be none.
    pub is_tied: bool,
}

/// The signed versions in some folders that matter.
#[derive(Default)]
pub struct Found {
    /// What is written for each name.
    pub heads: BTreeMap<Name, Head>,
    /// Those that no journal bears out.
    pub unconfirmed: Vec<Version>,
    pub rivals: Vec<Rival>,
}

/// The proved journals of one section under the same elders.
#[derive(Default)]
struct Term {
    journals: usize,
    /// So many include one that knows of each version which those elders have decided.
    enough: usize,
    is_refounded: bool,
}

#[derive(Default)]
pub struct Known {
    pub network: Option<Network>,
    /// The network's id, and the first folder that has named it.
    id: Option<(Hash, PathBuf)>,
    /// For each name, the records that proved journals give for its latest number, each with how many journals give it.
    claims: BTreeMap<Name, Vec<(Head, usize)>>,
    /// The highest number that any other journal gives for each name. It can only show that something is missing.
    unproved: BTreeMap<Name, u64>,
    /// By the generations at which they began.
    terms: BTreeMap<(Generation, Prefix), Term>,
    /// For each folder in turn, the section that its journal proves.
    sections: Vec<Option<Prefix>>,
    /// The lists that no other folder has a later and whole one for.
    takedowns: Vec<(Notices, Takedowns)>,
    /// The journals that could not be read.
    pub unread: Vec<StoreError>,
}

impl Known {
    /// Fails unless the `folders` and the earlier runs into `output` are all of one network.
    pub fn of(folders: &[Remains], output: &Path) -> Result<Self> {
        let mut known = Self::default();
        for folder in folders {
            known.ensure_same_network(folder.network(), folder.dir())?;
            let journal = folder.recollect().map_err(|error| known.unread.push(error)).ok();
            known.sections.push(journal.as_ref().and_then(|it| Some(it.proved.as_ref()?.prefix())));
            for recollection in journal.into_iter().chain(folder.takedowns()) {
                let id = recollection.network.as_ref().map(Network::id);
                known.ensure_same_network(id, folder.dir())?;
                known.add(recollection);
            }
        }
        let (id, genesis, names, all): Note = read_note(output, NOTE)?.unwrap_or_default();
        known.ensure_same_network(id, output)?;
        let network = genesis.map(Network::new).transpose()?;
        known.add(Recollection { network, ..Default::default() });
        names.into_iter().for_each(|(name, head)| known.recall(name, head));
        all.into_iter()
            .for_each(|notices| known.add(Recollection { notices, ..Default::default() }));
        Ok(known)
    }

    /// Leaves it in `output` for later runs.
    pub fn keep(&self, output: &Path) -> Result<()> {
        let note: Note = (
            self.id.as_ref().map(|(id, _)| *id),
            self.network.as_ref().map(|network| network.genesis().clone()),
            self.decided(),
            self.takedowns.iter().map(|(notices, _)| notices.clone()).collect(),
        );
        Ok(write_note(output, NOTE, &note)?)
    }

    fn ensure_same_network(&mut self, its: Option<Hash>, dir: &Path) -> Result<()> {
        let Some(its) = its else { return Ok(()) };
        let (id, first) = self.id.get_or_insert_with(|| (its, dir.into()));
        ensure!(
            *id == its,
            "{} and {} are of different networks: rescue each by itself",
            quoted(first),
            quoted(dir)
        );
        Ok(())
    }

    fn add(&mut self, Recollection { network, names, proved, notices }: Recollection) {
        if self.network.is_none() && network.is_some() {
            self.network = network;
            // A forged journal may name no network, and so its notices have not been checked yet.
            for (notices, _) in std::mem::take(&mut self.takedowns) {
                self.add(Recollection { notices, ..Default::default() });
            }
        }
        for (name, head) in names {
            if proved.is_none() {
                let highest = self.unproved.entry(name).or_default();
                *highest = head.number.max(*highest);
                continue;
            }
            let claims = self.claims.entry(name).or_default();
            match claims.iter_mut().find(|(other, _)| *other == head) {
                Some((_, journals)) => *journals += 1,
                None => claims.push((head, 1)),
            }
            rank(claims);
        }
        if let Some(section) = proved {
            let Authority { prefix, since, .. } = *section.authority;
            let term = self.terms.entry((since, prefix)).or_default();
            term.journals += 1;
            // A quorum of the elders has each version that was acknowledged, unless a re-founding has dropped it.
            let unheard = section.authority.quorum() - 1;
            term.enough = term.enough.max(section.members.len().saturating_sub(unheard));
            term.is_refounded |= !section.refoundings.is_empty();
        }
        let notices = match &self.network {
            Some(network) => signed_part(network, notices),
            None => notices,
        };
        let mut takedowns = Takedowns::default();
        takedowns.follow(&notices);
        // A withdrawal that was undone is in an old folder's list, and in no later one. Only the network's
        // own keys can undo one.
        let replaces = |later: &Notices, old: &Notices| {
            let (its, olds) = (later.versions(), old.versions());
            later.has_takedown_lists()
                && its.root >= olds.root
                && its.steward >= olds.steward
                && self.network.is_some()
        };
        if !self.takedowns.iter().any(|(other, _)| replaces(other, &notices) || *other == notices) {
            self.takedowns.retain(|(other, _)| !replaces(&notices, other));
            self.takedowns.push((notices, takedowns));
        }
    }

    /// Adds an earlier run's choice. That wins a tie, but counts no journal a second time.
    fn recall(&mut self, name: Name, head: Head) {
        let claims = self.claims.entry(name).or_default();
        let same = claims.extract_if(.., |(other, _)| *other == head).next();
        claims.insert(0, same.unwrap_or((head, 1)));
        rank(claims);
    }

    /// The latest version of each name, as most journals give it.
    fn decided(&self) -> BTreeMap<Name, Head> {
        self.claims.iter().map(|(name, claims)| (name.clone(), claims[0].0)).collect()
    }

    /// Proved journals differ on one number only across a re-founding or a fork.
    fn rivals(&self, heap: &Heap) -> Vec<Rival> {
        let mut rivals = Vec::new();
        for (name, claims) in &self.claims {
            for (head, journals) in &claims[1..] {
                let is_tied = *journals == claims[0].1;
                rivals.extend(
                    self.signed(heap, name, head).map(|version| Rival { version, is_tied }),
                );
            }
        }
        rivals
    }

    /// Whether the journals would know of this `version`, had it been decided.
    fn is_settled(&self, heap: &Heap, version: &Version) -> bool {
        let Some(name) = self.network.as_ref().map(|it| version.name.address(it)) else {
            return false;
        };
        let latest = self.terms.iter().rfind(|((_, prefix), _)| prefix.covers(&name));
        let is_passed =
            self.claims.get(&version.name).is_some_and(|it| it[0].0.number >= version.number);
        // Otherwise they may all be backups from before it.
        let is_beside_it = |(folder, section): (&Remains, &Option<Prefix>)| {
            section.is_some_and(|it| it.covers(&name)) && folder.has(version.address())
        };
        latest.is_some_and(|(_, term)| term.journals >= term.enough && !term.is_refounded)
            && (is_passed || heap.folders.iter().zip(&self.sections).any(is_beside_it))
    }

    /// The folders of the output that can only have a version which was never published: its publisher has signed it, and
    /// was then interrupted or has lost a race. A decided version is written under its name.
    pub fn unpublished(&self, heap: &Heap) -> BTreeSet<String> {
        let records = heap.chunks().filter(|(_, len)| *len as usize <= Version::MAX_BYTES);
        let versions = records.filter_map(|(address, _)| self.version(heap, address));
        let (mut settled, mut open) = (BTreeSet::new(), BTreeSet::new());
        for version in versions.filter(|it| !it.name.is_register()) {
            let Version { name, link, .. } = &version;
            let folders = if self.is_settled(heap, &version) { &mut settled } else { &mut open };
            folders
                .extend(sectionstore_client::unpack_links(link).map(|(link, _)| link.to_string()));
            folders.extend((!self.claims.contains_key(name)).then(|| name.to_string()));
        }
        &settled - &open
    }

    pub fn is_taken_down(&self, chunk: &Address) -> bool {
        self.takedowns.iter().any(|(.., takedowns)| takedowns.of(chunk).is_some())
    }

    /// The newest version of each name that is in `heap`.
    ///
    /// A version that has lost a race is signed and stored too. So a journal's word counts where there is one.
    /// A version beyond that word was never announced, or was undone, or else the journal is old.
    /// A register's later versions are all given, as each lists records of its own.
    pub fn find(&self, heap: &Heap) -> Found {
        let decided = self.decided();
        let mut heads = decided.clone();
        heads.retain(|name, head| self.signed(heap, name, head).is_some());
        // By name, and by whether they lie beyond a journal's word.
        let mut highest = BTreeMap::<(Name, bool), Vec<Version>>::new();
        let mut found = Found { rivals: self.rivals(heap), ..Found::default() };
        for (address, _) in heap.chunks().filter(|(_, len)| *len as usize <= Version::MAX_BYTES) {
            let Some(version) = self.version(heap, address) else { continue };
            let is_beyond = match decided.get(&version.name) {
                Some(decided) if version.number > decided.number => true,
                Some(decided) if version.number == decided.number => continue,
                _ if heads.contains_key(&version.name) => continue,
                _ => false,
            };
            if is_beyond && version.name.is_register() {
                found.unconfirmed.push(version);
                continue;
            }
            let equals = highest.entry((version.name.clone(), is_beyond)).or_default();
            equals.retain(|other| other.number >= version.number);
            if equals.iter().all(|other| other.number == version.number) {
                equals.push(version);
            }
        }
        for ((name, is_beyond), mut equals) in highest {
            // A publisher who tries again signs the same link anew.
            equals.sort_by_key(|version| (version.link.clone(), version.time));
            equals.dedup_by(|one, other| one.link == other.link);
            let own = match &equals[..] {
                _ if is_beyond => {
                    found.unconfirmed.append(&mut equals);
                    continue;
                }
                [only] => Some(only.clone()),
                rivals => {
                    let tied = |version| Rival { version, is_tied: true };
                    found.rivals.extend(rivals.iter().cloned().map(tied));
                    self.followed_by(heap, rivals)
                }
            };
            heads.extend(own.as_ref().map(|version| (name, version.head())));
            found.unconfirmed.extend(own.filter(|version| !version.name.is_register()));
        }
        Found { heads, ..found }
    }

    /// The version that all `rivals` follow. A publisher follows only one that has been decided.
    fn followed_by(&self, heap: &Heap, rivals: &[Version]) -> Option<Version> {
        let previous = rivals[0].earlier.first()?;
        let is_common = rivals.iter().all(|rival| rival.earlier.first() == Some(previous));
        self.version(heap, *previous).filter(|it| is_common && it.name == rivals[0].name)
    }

    /// The names of which a journal has a last version that is in none of the folders, each with that version's number.
    pub fn lost(&self, Found { heads, rivals, .. }: &Found) -> Vec<(Name, u64)> {
        let decided = self.decided();
        let is_lost = |(name, head): &(&Name, &Head)| heads.get(name) != Some(head);
        let is_unseen = |(name, number): &(&Name, &u64)| {
            !decided.contains_key(name)
                && heads.get(name).is_none_or(|head| head.number < **number)
                && !rivals
                    .iter()
                    .any(|it| it.version.name == **name && it.version.number >= **number)
        };
        let lost = decided.iter().filter(is_lost).map(|(name, head)| (name, &head.number));
        let all = lost.chain(self.unproved.iter().filter(is_unseen));
        all.map(|(name, number)| (name.clone(), *number)).collect()
    }

    /// A journal can only choose among the versions that a publisher has signed.
    fn signed(&self, heap: &Heap, name: &Name, head: &Head) -> Option<Version> {
        self.version(heap, head.record).filter(|it| it.name == *name && it.head() == *head)
    }

    /// Any publisher can save a file that looks like a version. Only the network's keys tell them apart.
    fn version(&self, heap: &Heap, address: Address) -> Option<Version> {
        let version: Version = codec::decode(&heap.copies(address).next()?.0).ok()?;
        let Some(network) = &self.network else { return Some(version) };
        let mut stamps = heap.copies(address).filter_map(|(_, stamp)| stamp);
        let is_signed = |stamp| StampedVersion { version: version.clone(), stamp }.verify(network);
        stamps.any(is_signed).then_some(version)
    }
}

/// Keeps the claims to the highest number, with that of the most journals first.
fn rank(claims: &mut Vec<(Head, usize)>) {
    claims.sort_by_key(|(head, journals)| Reverse((head.number, *journals)));
    let latest = claims[0].0.number;
    claims.retain(|(head, _)| head.number == latest);
}

/// What the network's keys have signed of a journal's `notices`. A node also remembers its last whole lists, which
/// nobody has signed. Those count only while it waits for the newest.
fn signed_part(network: &Network, notices: Notices) -> Notices {
    let signed = Notices::newest(network, [&notices]);
    let is_waiting = signed.brief() == notices.brief() && !signed.has_takedown_lists();
    if is_waiting { notices } else { signed }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::Params;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    /// To another network, all that a true folder has is forged.
    #[test]
    fn a_journal_lifts_no_withdrawal_and_names_no_version_that_the_network_has_not_signed()
    -> Result<()> {
        let (dir, mut tar) = (tempfile::tempdir()?, std::process::Command::new("tar"));
        tar.arg("xf").arg(sectionstore_fixtures::path("rescue-bbedf5e5.tar.gz")).current_dir(&dir);
        ensure!(tar.status()?.success());
        let folder = Remains::open(&dir.path().join("node"))?;
        let (own, other) = (folder.recollect()?.network, Cast::new(Params::default()).network);
        for (network, is_believed) in [(own, true), (Some(other), false)] {
            let mut known = Known::default();
            known.add(Recollection { network: None, ..folder.recollect()? });
            known.add(Recollection { network, ..Default::default() });
            known.add(folder.recollect()?);
            let [(notices, takedowns)] = &known.takedowns[..] else { panic!("two lists count") };
            assert_eq!([*notices != Notices::default(), !takedowns.is_empty()], [is_believed; 2]);
            let Found { heads, .. } = known.find(&Heap::new(vec![folder.clone()], None));
            assert_eq!(heads.is_empty(), !is_believed);
        }
        Ok(())
    }
}
