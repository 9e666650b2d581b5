//! Seeded histories of two folders with real notices, which are ranked by the code that nodes run.

use std::collections::BTreeSet;

use sectionstore_protocol::notice::{RoleKey, Serial};
use sectionstore_protocol::testing::{Cast, key, steward_notice};

use super::*;

/// Each command leaves its number in the text of a setting, so that an undone one shows.
#[derive(Clone, Copy, PartialEq)]
enum Signer {
    Steward,
    Root,
}

impl Signer {
    fn marks(self, notices: &Notices) -> BTreeSet<String> {
        let text = match self {
            Self::Steward => notices.steward().put_via.clone(),
            Self::Root => notices.root().contacts.concat(),
        };
        text.split_whitespace().map(String::from).collect()
    }

    fn serial(self, notices: &Notices) -> Serial {
        if self == Self::Root { notices.versions().root } else { notices.versions().steward }
    }
}

struct History<'a> {
    cast: &'a Cast,
    signer: Signer,
    seals: &'a [Step],
    random: fastrand::Rng,
    folders: [Notices; 2],
    /// What the quorum has adopted last.
    head: Notices,
    /// All that it has adopted.
    adopted: Vec<Notices>,
    /// All that was ever signed. A node that is behind may show any of it, and anyone may hand it over.
    signed: Vec<Notices>,
    /// The marks of the commands that have succeeded.
    finished: BTreeSet<String>,
}

impl History<'_> {
    /// Whether every command that has succeeded stays in force.
    fn holds(cast: &Cast, signer: Signer, seals: &[Step], seed: u64) -> bool {
        let (random, signed) = (fastrand::Rng::with_seed(seed), vec![Notices::default()]);
        let (folders, head, adopted, finished) = Default::default();
        let mut history =
            History { cast, signer, seals, random, folders, head, adopted, signed, finished };
        (0..12).all(|mark| {
            history.command(mark.to_string());
            // Whichever would win if all that is mislaid turned up now.
            let highest = history.signed.iter().max_by_key(|it| signer.serial(it)).unwrap();
            signer.marks(highest).is_superset(&history.finished)
        })
    }

    fn any(&mut self) -> Notices {
        self.signed[self.random.usize(..self.signed.len())].clone()
    }

    /// Stores and sends `notices`. Says whether the command lives to see them adopted.
    fn deliver(&mut self, folder: usize, notices: &Notices) -> bool {
        self.folders[folder] = notices.clone();
        self.signed.push(notices.clone());
        let is_killed = self.random.u8(..4) == 0;
        if !is_killed || self.random.bool() {
            self.head.merge(&self.cast.network, notices);
        }
        self.adopted.push(self.head.clone());
        if self.random.u8(..8) == 0 {
            let late = self.any();
            self.head.merge(&self.cast.network, &late);
        }
        !is_killed && self.head.versions() == notices.versions()
    }

    fn command(&mut self, mark: String) {
        let (network, folder) = (&self.cast.network, self.random.usize(..2));
        let seen = match self.random.u8(..4) {
            0 => None,
            1 => Some(self.any()),
            _ => Some(self.head.clone()),
        };
        let (mut own, before) = (self.folders[folder].clone(), self.head.versions());
        let mut marks = self.signer.marks(&own);
        marks.extend(seen.iter().flat_map(|it| self.signer.marks(it)).chain([mark.clone()]));
        own.merge(network, &seen.clone().unwrap_or_default());
        self.sign(&mut own, Vec::from_iter(marks).join(" "), seen.is_some());
        if seen.is_none() && self.random.bool() {
            self.folders[folder] = own.clone();
            return self.signed.push(own);
        }
        let (root, steward) = (self.cast.root().clone(), self.cast.steward().secret.clone());
        let keys = Keys { root: Some(root), steward: Some(steward) }.due(network, &own, before);
        if !self.deliver(folder, &own) {
            return;
        }
        for seal in self.seals {
            keys.seal(network, &mut own, *seal).unwrap();
            if !self.deliver(folder, &own) {
                return;
            }
        }
        self.finished.insert(mark);
    }

    fn sign(&mut self, own: &mut Notices, text: String, has_looked: bool) {
        let (cast, kind) = (self.cast, self.random.usize(..3));
        let signed = if self.signer == Signer::Steward {
            let step = [Change::Relays, Change::Setting, Change::Takedown][kind].step(has_looked);
            own.amend_steward_by(&cast.network, &cast.steward().secret, step, |it| {
                it.put_via = text
            })
        } else {
            // No notice gets further above the last adopted one that it follows than `ROOTS_SEAL` allows.
            let marks = Signer::Root.marks(own);
            let followed =
                self.adopted.iter().filter(|it| Signer::Root.marks(it).is_subset(&marks));
            let base = followed.map(|it| it.root().purges).max().unwrap_or(0);
            let may_purge = own.root().purges + 1 < base + 2 * ROOTS_SEAL;
            let epoch = own.service_key(&cast.network).epoch + 1;
            own.amend_root_by(&cast.network, cast.root(), [1, 1000][self.random.usize(..2)], |it| {
                it.contacts = vec![text];
                match kind {
                    0 => it.service = Some(RoleKey { epoch, key: key("service", 1).public() }),
                    1 if may_purge => it.purges += 1,
                    _ => {}
                }
            })
        };
        signed.unwrap();
    }
}

#[test]
fn no_killed_lagging_or_offline_command_of_another_folder_undoes_a_sealed_one() {
    let cast = Cast::new(<_>::default());
    for (signer, seed) in (0..500).flat_map(|it| [(Signer::Steward, it), (Signer::Root, it)]) {
        assert!(History::holds(&cast, signer, &SEALS, seed), "seed {seed}");
    }
}

#[test]
fn with_one_seal_or_none_some_history_undoes_a_finished_command() {
    let cast = Cast::new(<_>::default());
    for signer in [Signer::Steward, Signer::Root] {
        for seals in [&[][..], &[Step::LastSeal]] {
            assert!((0..500).any(|seed| !History::holds(&cast, signer, seals, seed)));
        }
    }
}

#[test]
fn offline_revocations_rise_for_ever_and_never_reach_a_seal() {
    let cast = Cast::new(<_>::default());
    let (network, key) = (&cast.network, &cast.steward().secret);
    let [mut offline, mut sealed] = [Notices::default(), Notices::default()];
    sealed.amend_steward_by(network, key, Step::FirstSeal, |_| {}).unwrap();
    for revision in 0..300 {
        let (last, step) = (offline.versions().steward, Change::Takedown.step(false));
        offline.amend_steward_by(network, key, step, |it| it.revision = revision).unwrap();
        assert!(last < offline.versions().steward);
    }
    assert!(offline.versions().steward < sealed.versions().steward);
}

#[test]
fn a_thiefs_highest_number_holds_up_no_seal_of_the_next_key() {
    let cast = Cast::new(<_>::default());
    let (network, old, new) = (&cast.network, &cast.steward().secret, key("next", 1));
    let thiefs = steward_notice(network, old, (0, u64::MAX), &<_>::default());
    let mut own = Notices::default();
    let named = Some(RoleKey { epoch: 1, key: new.public() });
    own.amend_root(network, cast.root(), |it| it.steward = named).unwrap();
    own.amend_steward(network, &new, |_| {}).unwrap();
    let due = |key: &SecretKey| {
        let at_hand = Keys { root: None, steward: Some(key.clone()) };
        at_hand.due(network, &own, thiefs.versions())
    };
    assert!(due(old).is_empty());
    let keys = due(&new);
    SEALS.into_iter().for_each(|seal| keys.seal(network, &mut own, seal).unwrap());
    assert!(own.versions().steward.is_sealed());
    assert_eq!(Notices::newest(network, [&thiefs, &own, &thiefs]).versions(), own.versions());
}

#[test]
fn a_notice_is_sealed_only_if_it_is_new_to_the_network_and_lacks_its_last_seal() {
    let cast = Cast::new(<_>::default());
    let (network, mut own) = (&cast.network, Notices::default());
    let at_hand = Keys { root: None, steward: Some(cast.steward().secret.clone()) };
    own.amend_steward(network, &cast.steward().secret, |_| {}).unwrap();
    for seal in SEALS {
        assert!(at_hand.clone().due(network, &own, own.versions()).is_empty());
        assert!(!at_hand.clone().due(network, &own, <_>::default()).is_empty());
        at_hand.seal(network, &mut own, seal).unwrap();
    }
    assert!(at_hand.due(network, &own, <_>::default()).is_empty());
}
