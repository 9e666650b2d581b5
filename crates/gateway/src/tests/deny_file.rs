//! The deny list's file: how commands change it, and what a gateway makes of a damaged one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use super::*;

fn link(item: u8) -> Link {
    made_up(1, &[Address::of_chunk(&[item])])[3..].parse().unwrap()
}

/// Its target is the file of the one byte `record`, and it has those of `items` within.
fn denial(record: u8, items: &BTreeSet<u8>, is_complete: bool) -> Denial {
    Denial {
        record: format!("box/{record}\nend {}", "0".repeat(64)),
        is_complete,
        targets: [link(record)].into(),
        links: items.iter().copied().map(link).collect(),
        chunks: items.iter().map(|it| Address::of_chunk(&[*it])).collect(),
        ..Denial::default()
    }
}

fn add(file: &Path, record: u8) {
    Denials::change(file, |list| _ = list.add(denial(record, &[200].into(), true))).unwrap();
}

#[test]
fn adding_and_removing_denials_agrees_with_a_model() {
    for seed in 0..20 {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(seed));
        let file = dir.path().join("denied");
        let (mut model, mut last) = (BTreeMap::<u64, (u8, BTreeSet<u8>, bool)>::new(), 0);
        for _ in 0..25 {
            // A command that was killed has left its draft.
            fs::write(file.with_added_extension("new"), vec![b'x'; rng.usize(..9000)]).unwrap();
            if rng.u8(..4) == 0 {
                let number = rng.u64(..=last);
                let removed = Denials::change(&file, |list| list.remove(|it| it.number == number));
                assert_eq!(removed.unwrap().len(), model.remove(&number).iter().len());
            } else {
                let (record, is_complete) = (rng.u8(..3), rng.bool());
                let items = BTreeSet::from_iter((10..13).filter(|_| rng.bool()));
                let new = denial(record, &items, is_complete);
                let number = Denials::change(&file, |list| list.add(new).number).unwrap();
                match model.get_mut(&number) {
                    None => {
                        last += 1;
                        assert!(
                            !model.values().any(|it| it.0 == record && (!it.2 || it.1 == items))
                        );
                        model.insert(last, (record, items, is_complete));
                    }
                    // A complete denial never changes, and only a complete one takes another's place.
                    Some((old, all, true)) => assert!(*old == record && all.is_superset(&items)),
                    Some(old) if is_complete => (old.1, old.2) = (items, true),
                    Some(old) => old.1.extend(items),
                }
                assert_eq!(model[&number].0, record);
            }
            let expected = model.iter().map(|(number, (record, items, is_complete))| Denial {
                number: *number,
                ..denial(*record, items, *is_complete)
            });
            assert_eq!(
                Denials::read(&file).unwrap().all(),
                Vec::from_iter(expected),
                "seed {seed}"
            );
        }
    }
}

#[test]
fn commands_at_once_lose_no_denial_and_a_reader_sees_only_whole_lists() {
    let dir = tempfile::tempdir().unwrap();
    let file = &dir.path().join("denied");
    std::thread::scope(|scope| {
        let writers = [0, 10, 20].map(|first| {
            scope.spawn(move || (first..first + 10).for_each(|record| add(file, record)))
        });
        let mut seen = 0;
        while !writers.iter().all(|it| it.is_finished()) {
            let now = Denials::read(file).unwrap().all().len();
            assert!(now >= std::mem::replace(&mut seen, now));
        }
    });
    assert_eq!(Denials::read(file).unwrap().all().len(), 30);
}

#[test]
fn no_cut_or_changed_byte_makes_another_list_and_windows_line_ends_make_the_same() {
    let dir = tempfile::tempdir().unwrap();
    let (file, witness) = (dir.path().join("denied"), dir.path().join("map/witness"));
    let open = || DenyList::open(file.clone(), Some(witness.clone()));
    assert!(matches!(open(), Err(BadList::Io(..))));
    fs::write(&file, "").unwrap();
    assert!(open().unwrap().is_empty(), "a file that is only new");
    add(&file, 1);
    let sound = fs::read_to_string(&file).unwrap();
    fs::write(&file, format!("\u{feff}{}", sound.replace('\n', "\r\n"))).unwrap();
    assert!(open().unwrap().is_denied(&link(1)));
    for at in 0..sound.len() - 1 {
        let mut changed = sound.clone().into_bytes();
        changed[at] ^= 1;
        for bytes in [&changed, &sound.as_bytes()[..at]] {
            fs::write(&file, bytes).unwrap();
            assert!(open().is_err(), "byte {at}");
            if !bytes.is_empty() {
                assert!(
                    Denials::change(&file, |_| ()).is_err() && fs::read(&file).unwrap() == bytes
                );
            }
        }
    }
    for text in ["box/letter\n", "# nothing\n", &format!("{sound}box/letter\n")] {
        fs::write(&file, text).unwrap();
        assert!(matches!(open(), Err(BadList::Text(_))), "{text}");
    }
}

#[cfg(unix)]
#[test]
fn a_list_keeps_its_permissions_and_its_symbolic_link() {
    use std::os::unix::fs::{PermissionsExt, symlink};

    let dir = tempfile::tempdir().unwrap();
    let (file, alias) = (dir.path().join("denied"), dir.path().join("alias"));
    add(&file, 1);
    fs::set_permissions(&file, fs::Permissions::from_mode(0o640)).unwrap();
    symlink(&file, &alias).unwrap();
    add(&alias, 2);
    assert_eq!(Denials::read(&file).unwrap().all().len(), 2);
    assert_eq!(fs::metadata(&file).unwrap().permissions().mode() & 0o777, 0o640);
}

#[tokio::test]
async fn a_running_gateway_takes_each_sound_list_and_keeps_the_last_while_the_file_is_faulty() {
    let dir = tempfile::tempdir().unwrap();
    let (file, draft) = (dir.path().join("denied"), dir.path().join("draft"));
    add(&file, 1);
    let deny = DenyList::open(file.clone(), None).unwrap().into();
    let site = Site::with(Config { deny, ..Config::default() }, Memory::new(CHUNK)).await;
    let (one, two) = (site.save(&[1]).await, site.save(&[2]).await);
    let Shared { deny, metrics, .. } = &site.shared;
    let until = async |is_done: &dyn Fn() -> bool| {
        while !is_done() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let put = |bytes: &[u8]| {
        fs::write(&draft, bytes).unwrap();
        fs::File::open(&draft).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        fs::rename(&draft, &file).unwrap();
    };
    let checks = async {
        let sound = fs::read(&file).unwrap();
        for faulty in [Some(&sound[..99]), Some(b""), Some(two.as_bytes()), None] {
            faulty.map_or_else(|| fs::remove_file(&file).unwrap(), put);
            until(&|| metrics.deny_mistakes.get() == 1).await;
            assert_eq!(site.statuses("", [&one, &two]).await, [451, 200]);
            put(&sound);
            until(&|| metrics.deny_mistakes.get() == 0).await;
        }
        // It has the same length and time.
        add(&dir.path().join("other"), 2);
        put(&fs::read(dir.path().join("other")).unwrap());
        until(&|| deny.is_denied(&link(2))).await;
        assert_eq!(site.statuses("", [&one, &two]).await, [200, 451]);
    };
    tokio::select! {
        never = deny.keep_current(metrics) => match never {},
        ended = tokio::time::timeout(Duration::from_secs(60), checks) => ended.unwrap(),
    }
}
