//! Who has come, gone and published in a section's latest entries.
//!
//! The past branches. A merge also follows the sealed side's last entry, and a re-founding the last entry of
//! each node that has consented.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use sectionstore_protocol::admission::Invitation;
use sectionstore_protocol::history::{
    Change, Entry, Generation, Header, Intent, Member, Observation, Section, State,
};
use sectionstore_protocol::node::KEEP_ENTRIES;
use sectionstore_protocol::{Address, Hash, Name, Network, PublicKey, Stamp};

use super::entries::{ENTRY_WEIGHT, weight};

/// About ten days of a real section.
const LATEST_ENTRIES: usize = 1024;
/// As many as nodes keep. The join of one that has gone lately is sought so far back.
const MOST_ENTRIES: usize = KEEP_ENTRIES as usize;
/// In all branches together, as retired elders could give entries for ever.
const MOST_READ: usize = 4 * MOST_ENTRIES;

#[derive(Default)]
pub struct Past {
    /// Today's, and those of the states that entries bring.
    pub members: BTreeMap<Address, Member>,
    pub invites: BTreeMap<Address, Invitation>,
    /// Those who have gone, and are in neither of the above. A removal shows only the address.
    pub gone: BTreeSet<Address>,
    /// When each has last gone, and whether it was removed as unreachable then.
    departures: BTreeMap<Address, (Generation, bool)>,
    /// Those who were removed as revoked.
    pub expelled: BTreeSet<Address>,
    pub publishers: BTreeMap<(PublicKey, Name), Stamp>,
    /// Whether some of the latest entries could not be read.
    pub has_gap: bool,
    /// Whether a re-founding may have dropped entries that none of its nodes had.
    pub may_have_dropped: bool,
}

impl Past {
    /// Reads back from `section`. `page` gives the entry with a hash, and some before it.
    pub async fn read(
        network: &Network,
        section: &Section,
        mut page: impl AsyncFnMut(Hash) -> Vec<Entry>,
    ) -> Self {
        let mut past = Self { members: section.members.clone(), ..Self::default() };
        let (mut entries, mut seen) = (BTreeMap::new(), BTreeSet::from([network.id()]));
        let (mut wanted, mut refoundings) =
            (BinaryHeap::from([Reverse((0, section.head()))]), vec![]);
        let (mut reaches_genesis, mut read) = (false, 0);
        while let Some(Reverse((age, hash))) = wanted.pop() {
            let is_late = age < LATEST_ENTRIES * ENTRY_WEIGHT;
            if !is_late && (past.gone.is_empty() || age >= MOST_ENTRIES * ENTRY_WEIGHT) {
                break;
            } else if !seen.insert(hash) {
                continue;
            } else if !entries.contains_key(&hash) && read < MOST_READ * ENTRY_WEIGHT {
                entries.extend(page(hash).await.into_iter().map(|it| (it.header().hash(), it)));
            }
            let Some(entry) = entries.get(&hash) else {
                past.has_gap |= is_late;
                continue;
            };
            past.note(network, entry, is_late);
            read += weight(entry);
            reaches_genesis |= is_late && entry.header().generation == 1;
            refoundings.extend((is_late && entry.certified.approval.is_some()).then_some(hash));
            // A re-founding leaves members out with no removal, so only their joins show them, however old.
            let age =
                age + if is_behind(entry, &refoundings, &entries) { 0 } else { weight(entry) };
            wanted.extend(parents(entry).map(|parent| Reverse((age, parent))));
        }
        // The founder has never joined.
        past.note_members(&Section::genesis(network), reaches_genesis);
        past.may_have_dropped = refoundings.iter().any(|it| !follows_all(&entries[it], &entries));
        past
    }

    /// Those who were removed as unreachable when they last went, and so have handed nothing over. They may have
    /// come back.
    pub fn silent(&self) -> BTreeSet<Address> {
        self.departures.iter().filter(|(_, (_, is_silent))| *is_silent).map(|it| *it.0).collect()
    }

    fn note_members(&mut self, state: &State, is_late: bool) {
        for (address, member) in &state.members {
            if self.gone.remove(address) || is_late {
                self.members.entry(*address).or_insert(*member);
            }
        }
    }

    fn note(&mut self, network: &Network, entry: &Entry, is_late: bool) {
        let batch = match &*entry.change {
            Change::CommitMerge { sealed, .. } => return self.note_members(sealed, is_late),
            Change::Refound(state) => return self.note_members(state, is_late),
            Change::Batch(batch) => batch,
            _ => return,
        };
        for invite in batch.joins.iter().map(|join| join.invitation) {
            if self.gone.remove(&invite.address(network)) || is_late {
                self.invites.entry(invite.address(network)).or_insert(invite);
            }
        }
        if !is_late {
            return;
        }
        let leavers = batch.member_requests.iter().filter(|it| it.intent == Intent::Leave);
        let silent = batch.observations.iter().filter_map(|observation| match observation {
            Observation::Unreachable(address) | Observation::Revoked(address) => Some(*address),
            _ => None,
        });
        let is_new =
            |it: &Address| !self.members.contains_key(it) && !self.invites.contains_key(it);
        self.gone.extend(leavers.clone().map(|it| it.address).chain(silent).filter(is_new));
        let unreachable = batch.observations.iter().filter_map(|it| match it {
            Observation::Unreachable(address) => Some((*address, true)),
            _ => None,
        });
        for (address, is_silent) in leavers.map(|it| (it.address, false)).chain(unreachable) {
            let last = self.departures.entry(address).or_default();
            *last = (entry.header().generation, is_silent).max(*last);
        }
        self.expelled.extend(batch.revoked());
        for it in &batch.versions {
            self.publishers
                .entry((it.stamp.publisher, it.version.name.clone()))
                .or_insert(it.stamp);
        }
    }
}

fn is_behind(entry: &Entry, refoundings: &[Hash], entries: &BTreeMap<Hash, Entry>) -> bool {
    let Header { generation, authority, .. } = entry.header();
    let mut headers = refoundings.iter().map(|hash| entries[hash].header());
    headers.any(|it| it.generation >= *generation && it.authority.prefix.overlaps(authority.prefix))
}

fn parents(entry: &Entry) -> impl Iterator<Item = Hash> {
    let sealed = match &*entry.change {
        Change::CommitMerge { sealed, .. } => Some(sealed.head()),
        _ => None,
    };
    consented_after(entry).chain(sealed).chain([entry.header().parent])
}

/// For each seat of a re-founding, the last entry that its node had.
fn consented_after(entry: &Entry) -> impl Iterator<Item = Hash> {
    entry.certified.approval.iter().flat_map(|it| &it.consents).map(|it| it.slot.parent)
}

/// Whether so many old elders have consented to `refounding` that the others cannot have gone on alone.
fn follows_all(refounding: &Entry, entries: &BTreeMap<Hash, Entry>) -> bool {
    let new = &refounding.header().authority;
    let heads = new.seats.iter().zip(consented_after(refounding));
    let heads =
        BTreeMap::from_iter(heads.filter_map(|(seat, it)| Some((seat.address, entries.get(&it)?))));
    heads.values().max_by_key(|it| it.header().generation).is_some_and(|last| {
        let elders = match &*last.change {
            Change::Handover { ready } | Change::Split { ready } => {
                Vec::from_iter(ready.keys().filter(|it| new.prefix.covers(it)))
            }
            _ => Vec::from_iter(last.header().authority.seats.iter().map(|seat| &seat.address)),
        };
        let present = elders.iter().filter(|it| heads.contains_key(**it)).count();
        // Every quorum has one of any third.
        last.header().outcomes.iter().any(|it| it.prefix == new.prefix)
            && 3 * present >= elders.len()
    })
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use sectionstore_protocol::Params;
    use sectionstore_protocol::history::Batch;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    struct Story {
        cast: Cast,
        entries: BTreeMap<Hash, Entry>,
    }

    impl Story {
        /// With the nodes up to `last`, and the sections in which four of them sit.
        fn new(last: u32) -> (Self, Vec<Section>) {
            let params =
                Params { elders: 4, split_at: 9, merge_at: 7, spares: 0, ..<_>::default() };
            let mut cast = Cast::new(params);
            let (entries, section) = cast.grow(&Section::genesis(&cast.network), 1..=last);
            let entries = entries.into_iter().map(|it| (it.header().hash(), it)).collect();
            let mut story = Self { cast, entries };
            let sections = story.decide(&section, story.cast.succession(&section).unwrap());
            (story, sections)
        }

        fn decide(&mut self, section: &Section, change: Change) -> Vec<Section> {
            let (entry, next) = self.cast.decide(section, change);
            self.entries.insert(entry.header().hash(), entry);
            next
        }

        fn idle(&mut self, section: &mut Section, entries: usize) {
            (0..entries).for_each(|_| *section = self.decide(section, Change::empty()).remove(0));
        }

        /// Removes a member that has joined, and is no elder.
        fn switch_off(&mut self, section: &mut Section) -> Address {
            let is_plain =
                |it: &(&Address, &Member)| it.1.since > 0 && !section.authority.has(&it.1.key);
            let address = *section.members.iter().find(is_plain).unwrap().0;
            let removal = self.cast.find(section, &[Observation::Unreachable(address)]);
            *section = self.decide(section, removal).remove(0);
            address
        }

        fn read(&self, section: &Section) -> Past {
            let page = async |hash| Vec::from_iter(self.entries.get(&hash).cloned());
            Past::read(&self.cast.network, section, page).now_or_never().unwrap()
        }
    }

    #[test]
    fn a_member_that_has_run_for_weeks_and_is_off_for_a_night_is_found() {
        let (mut story, mut sections) = Story::new(7);
        story.idle(&mut sections[0], LATEST_ENTRIES);
        let sleeper = story.switch_off(&mut sections[0]);
        story.idle(&mut sections[0], 40);
        let past = story.read(&sections[0]);
        assert_eq!((Vec::from_iter(past.invites.into_keys()), past.gone.len()), (vec![sleeper], 0));

        story.entries.retain(|_, entry| entry.header().generation > 2);
        let past = story.read(&sections[0]);
        assert_eq!((past.gone, past.has_gap), ([sleeper].into(), false));
    }

    #[test]
    fn a_node_counts_as_silent_only_if_it_was_so_when_it_last_went() {
        let (mut story, mut sections) = Story::new(7);
        let section = &mut sections[0];
        let address = story.switch_off(section);
        let number = (1..=7).find(|it| story.cast.address(*it) == address).unwrap();
        assert_eq!(story.read(section).silent(), [address].into());
        for leaves in [true, false] {
            let (entries, back) = story.cast.grow(section, [number]);
            story.entries.extend(entries.into_iter().map(|it| (it.header().hash(), it)));
            let member_requests = vec![story.cast.member_request(&back, address, Intent::Leave)];
            let change = match leaves {
                true => Change::Batch(Batch { member_requests, ..Batch::default() }),
                false => story.cast.find(&back, &[Observation::Unreachable(address)]),
            };
            *section = story.decide(&back, change).remove(0);
            assert!(!section.members.contains_key(&address));
            assert_eq!(story.read(section).silent().contains(&address), !leaves);
        }
    }

    #[test]
    fn a_sleeper_of_the_side_that_a_merge_has_absorbed_is_found() {
        let (mut story, sections) = Story::new(30);
        let [mut zero, one] = sections.try_into().unwrap();
        let (entries, mut one) = story.cast.grow(&one, 31..40);
        story.entries.extend(entries.iter().map(|it| (it.header().hash(), it.clone())));
        let mut all = BTreeSet::from_iter(one.members.keys().copied());
        all.remove(&story.cast.network.founder());
        for side in [&mut zero, &mut one] {
            while side.members.len() >= 7 {
                story.switch_off(side);
            }
            let prepare = Change::PrepareMerge { depth: 0, reports: BTreeMap::new() };
            *side = story.decide(side, prepare).remove(0);
        }
        let reports = story.cast.reports(&one, &[Observation::SiblingWaits]);
        let sealed = story.decide(&one, Change::Seal { reports }).remove(0);
        let reports = story.cast.reports(&zero, &[Observation::SiblingSealed(sealed.head())]);
        let merged = story.decide(&zero, Change::CommitMerge { sealed, reports }).remove(0);
        let past = story.read(&merged);
        assert!(all.iter().all(|it| past.invites.contains_key(it)) && !past.has_gap);

        story.entries.remove(&entries[0].header().hash());
        assert!(story.read(&merged).has_gap);
    }

    #[test]
    fn those_whom_a_refounding_has_left_out_are_found_unless_the_old_elders_may_have_gone_on() {
        for old_elders in [1, 2] {
            let (mut story, mut sections) = Story::new(9);
            story.idle(&mut sections[0], if old_elders == 1 { 0 } else { LATEST_ENTRIES });
            let sits = |it: &u32| {
                sections[0]
                    .authority
                    .seats
                    .iter()
                    .any(|seat| seat.address == story.cast.address(*it))
            };
            let (elders, others): (Vec<_>, Vec<_>) = (1..=9).partition(sits);
            let nodes = elders.into_iter().take(old_elders).chain(others).take(4);
            let proposal = story.cast.proposal(&sections[0], nodes);
            let entry = proposal.approve(&story.cast.network, story.cast.root(), 1).unwrap();
            story.entries.insert(entry.header().hash(), entry.clone());
            let past = story.read(&entry.refounded().unwrap());
            assert_eq!((past.invites.len(), past.may_have_dropped), (9, old_elders == 1));
            assert!(past.members.contains_key(&story.cast.network.founder()));
        }
    }
}
