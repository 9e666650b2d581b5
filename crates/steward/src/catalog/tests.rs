//! Random histories of purges, with restored steward's folders and disks that are away or moved, against a model.

use std::collections::BTreeMap;

use sectionstore_protocol::Hash;

use super::*;

const PLACES: [&str; 4] = ["usual", "disk", "safe", "stick"];

/// A steward's folder, and what the model knows of it. A backup has both.
#[derive(Clone, Default)]
struct Folder {
    catalog: Catalog,
    withdrawals: Vec<Withdrawal>,
    numbered: u64,
    /// What each number has meant to the people who use it.
    meant: BTreeMap<u64, String>,
    /// The ids of the copies that it has made, and not forgotten.
    made: BTreeSet<u64>,
}

#[derive(Default)]
struct World {
    folder: Folder,
    backup: Folder,
    indices: BTreeMap<&'static str, Index>,
    away: BTreeSet<&'static str>,
}

impl World {
    /// What each command does first.
    fn look(&mut self, named: Option<&str>) {
        let Folder { catalog, withdrawals, numbered, .. } = &mut self.folder;
        let is_known = |place| catalog.entries().iter().any(|it| it.folder == place);
        let at_hand = self.indices.iter().filter(|(place, _)| {
            !self.away.contains(**place)
                && (**place == PLACES[0] || named == Some(place) || is_known(**place))
        });
        let at_hand = Vec::from_iter(at_hand.map(|(place, it)| (place.into(), it.clone())));
        catalog.learn(&at_hand, &Vec::from_iter(&*withdrawals), numbered);
        for (place, index) in &at_hand {
            for purge in &index.purges {
                let entry =
                    catalog.0.iter().find(|it| it.is(purge) && it.at_hand.as_ref() == Some(place));
                let number = entry.expect("a copy has no number").withdrawal.number;
                let (_, found) = catalog.find(&[number], Some(place), true).unwrap();
                assert!(found.iter().all(|it| it.withdrawal.is_same(&purge.withdrawal)));
            }
        }
    }

    fn purge(&mut self, withdrawal: Withdrawal, place: &'static str, id: u64) {
        self.look(Some(place));
        let empty = Index { network: Hash([0; 32]), purges: Vec::new() };
        let (index, number) = (self.indices.entry(place).or_insert(empty), withdrawal.number);
        if index.add(Purge { id, withdrawal, ..Purge::default() }).is_ok() {
            let kept = index.purges.iter().find(|it| it.withdrawal.number == number).unwrap();
            self.folder.made.insert(kept.id);
            self.look(Some(place));
        }
    }

    /// Gives whether it has deleted anything.
    fn forget(&mut self, number: u64, named: Option<&str>) -> bool {
        self.look(named);
        let Folder { catalog, meant, made, .. } = &mut self.folder;
        let Ok((place, entries)) = catalog.find(&[number], named.map(Path::new), true) else {
            return false;
        };
        let index = self.indices.get_mut(place.to_str().unwrap()).unwrap();
        let filed = Vec::from_iter(entries.iter().map(|it| it.filed_as));
        let is_vouched = named.is_some() && entries.iter().all(|it| it.is_doubtful);
        for gone in index.purges.iter().filter(|it| filed.contains(&it.withdrawal.number)) {
            assert!(is_vouched || gone.withdrawal.what == meant[&number], "another's copy goes");
            made.remove(&gone.id);
        }
        *index = index.without(&filed);
        *catalog = catalog.without(&[number], Some(place));
        true
    }
}

#[test]
fn no_history_deletes_another_records_copy_or_loses_track_of_one() {
    let mut forgotten = 0;
    for seed in 0..2000 {
        let (mut rng, mut world) = (fastrand::Rng::with_seed(seed), World::default());
        for step in 1..60 {
            let (place, other) = (rng.choice(PLACES).unwrap(), rng.choice(PLACES).unwrap());
            let live = rng.choice(&world.folder.withdrawals).cloned();
            let number = rng.choice(world.folder.meant.keys()).copied();
            let is_here = |place| !world.away.contains(place);
            match (rng.u8(..13), live, number) {
                (0..3, Some(it), _) if is_here(place) => world.purge(it, place, step),
                (3, Some(it), _) => world.folder.withdrawals.retain(|live| !live.is_same(&it)),
                (4..7, _, Some(number)) => {
                    let named = Some(place).filter(|_| rng.bool());
                    forgotten += usize::from(world.forget(number, named));
                }
                (7, ..) => world.backup = world.folder.clone(),
                (8, ..) => world.folder = world.backup.clone(),
                (9, ..) => _ = world.away.remove(place) || world.away.insert(place),
                (10, ..) if !world.indices.contains_key(other) => {
                    let moved = world.indices.remove(place);
                    world.indices.extend(moved.map(|index| (other, index)));
                }
                _ => {
                    world.look(None);
                    let Folder { withdrawals, numbered, meant, .. } = &mut world.folder;
                    let what = format!("box-{}", rng.u8(..6));
                    if withdrawals.iter().all(|it| it.what != what) {
                        *numbered += 1;
                        meant.insert(*numbered, what.clone());
                        withdrawals.push(Withdrawal { number: *numbered, what, ..<_>::default() });
                    }
                }
            }
            let Folder { catalog, made, .. } = &world.folder;
            let known = BTreeSet::from_iter(catalog.0.iter().map(|it| it.id));
            assert!(made.is_subset(&known), "seed {seed}: a copy is no longer known");
        }
    }
    assert!(forgotten > 1000, "only {forgotten} copies were deleted");
}

#[test]
fn a_copy_that_an_earlier_release_has_noted_is_known_while_it_is_away() {
    let chunks = |it| BTreeSet::from([Address([it; 32])]);
    let mut old = Withdrawal {
        number: 4,
        copy: Some("disk".into()),
        purged: chunks(1),
        relies_on: chunks(2),
        ..Withdrawal::default()
    };
    let (mut catalog, copied) = (Catalog::default(), old.clone());
    catalog.take_over(&mut old);
    catalog.take_over(&mut old);
    assert_eq!(catalog.find(&[4], None, true).err(), Some(NoCopy::Away(4, "disk".into())));
    assert_eq!(catalog.broken_by(&chunks(2), &chunks(1)).count(), 1);

    let purges = vec![Purge { withdrawal: copied, chunks: chunks(1), ..Purge::default() }];
    catalog.learn(&[("safe".into(), Index { network: Hash([0; 32]), purges })], &[], &mut 4);
    assert_eq!(catalog.entries().len(), 1);
    assert_eq!(catalog.find(&[4], None, true).unwrap().0, Path::new("safe"));
}
