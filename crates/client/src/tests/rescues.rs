//! Rescues that share an output. With `TMPDIR` on a disk that ignores case, they try that too.

use std::collections::BTreeSet;
use std::sync::Mutex;

use sectionstore_protocol::Address;
use tempfile::tempdir;

use super::*;
use crate::rescue::{Cause, Event, NOTES, Rescue};
use crate::{CollectionVersion, Edit};

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn files(top: &Path) -> Files {
    let all = if top.is_dir() { contents(top) } else { BTreeMap::new() };
    all.into_iter()
        .filter(|(path, _)| !path.starts_with(NOTES))
        .filter_map(|(path, bytes)| Some((path, bytes?)))
        .collect()
}

async fn save_files(memory: &Arc<Memory>, files: &Files) -> Link {
    let mut edit = Edit::new(&memory.reader(), None);
    for (path, bytes) in files {
        edit.set(path.to_str().unwrap(), Some(Link::File(save(memory, bytes).await)))
            .await
            .unwrap();
    }
    memory.publisher().put_chunks(edit.unsaved()).await.unwrap();
    edit.link().clone()
}

/// The disk lists the `rotten` chunks too.
async fn rescue(
    (disk, rotten): (&Arc<Memory>, &[Address]),
    head: Option<&CollectionVersion>,
    withdrawn: &[Address],
    out: &Path,
) -> Vec<Event> {
    let withdrawn = withdrawn.to_vec();
    let rescue = Rescue {
        source: disk.clone(),
        heads: head.iter().map(|it| (it.name().clone(), it.head())).collect(),
        links: Vec::new(),
        is_withdrawn: Arc::new(move |chunk| withdrawn.contains(chunk)),
    };
    let sound = Vec::from_iter(disk.state().chunks.iter().map(|(at, it)| (*at, it.len() as u32)));
    let (chunks, events) =
        (rotten.iter().map(|at| (*at, 100)).chain(sound), Mutex::new(Vec::new()));
    rescue.run(chunks, out, &|event| events.lock().unwrap().push(event)).await.unwrap();
    events.into_inner().unwrap()
}

fn has_failed(events: &[Event]) -> bool {
    events
        .iter()
        .any(|it| matches!(it, Event::LeftOut(_, cause) if !matches!(cause, Cause::Withdrawn)))
}

/// Files come, go and change, folders become files, and names change their case. None differ only in that.
fn next_version(rng: &mut fastrand::Rng, mut files: Files) -> Files {
    let lower = |path: &Path| PathBuf::from(path.to_str().unwrap().to_lowercase());
    files = files.into_iter().map(|(path, bytes)| (lower(&path), bytes)).collect();
    for _ in 0..rng.usize(1..5) {
        let path =
            PathBuf::from_iter((0..rng.usize(1..4)).map(|_| ["a", "b", "c"][rng.usize(..3)]));
        files.retain(|other, _| !other.starts_with(&path) && !path.starts_with(other));
        if rng.u8(..4) > 0 {
            files.insert(path, Vec::from_iter((0..rng.usize(16..1500)).map(|_| rng.u8(..))));
        }
    }
    let is_upper = rng.u8(..4) == 0;
    let spelt = |path: PathBuf| {
        if is_upper { path.to_str().unwrap().replace('a', "A").into() } else { path }
    };
    files.into_iter().map(|(path, bytes)| (spelt(path), bytes)).collect()
}

#[tokio::test]
async fn no_order_of_runs_and_disks_loses_a_file_mixes_versions_or_hides_a_withdrawn_one() {
    for seed in 0..40 {
        let (mut rng, all, out) =
            (fastrand::Rng::with_seed(seed), Memory::new(KIB), tempdir().unwrap());
        let (out, mut versions) = (out.path(), Vec::<(Files, CollectionVersion)>::new());
        for _ in 0..5 {
            let files =
                next_version(&mut rng, versions.last().map(|it| it.0.clone()).unwrap_or_default());
            let link = save_files(&all, &files).await;
            versions
                .push((files, all.save_version("maps", versions.last().map(|it| &it.1), &link)));
        }
        let ever = Vec::from_iter(versions.iter().flat_map(|(files, _)| files.values().cloned()));
        let secret = rng.choice(&ever).unwrap();
        let (mut withdrawn, mut newest, mut rescued) = (Vec::new(), 0, BTreeSet::new());
        for run in 0..6 {
            let (is_last, disk) = (run == 5, Memory::new(KIB));
            let (at, loss) = if is_last { (4, 0) } else { (rng.usize(..5), rng.u8(..3)) };
            let (head, mut chunks) = (&versions[at].1, all.state().chunks.clone());
            chunks.retain(|chunk, _| *chunk == head.address() || rng.u8(..6) >= loss);
            versions[at + 1..].iter().for_each(|(_, later)| drop(chunks.remove(&later.address())));
            disk.state().chunks = chunks;
            if is_last || rng.u8(..4) == 0 {
                withdrawn = secret.chunks(KIB).map(Address::of_chunk).collect();
            }
            let events = rescue((&disk, &[]), Some(head), &withdrawn, out).await;
            let case = format!("seed {seed}, run {run}: {events:?}");
            newest = newest.max(at);

            let top = files(&out.join("maps"));
            assert!(
                top == versions[newest]
                    .0
                    .clone()
                    .into_iter()
                    .filter(|(path, bytes)| {
                        top.contains_key(path)
                            || !has_failed(&events) && (withdrawn.is_empty() || bytes != secret)
                    })
                    .collect(),
                "{case}"
            );
            for (number, (its, _)) in (1..).zip(&versions) {
                let earlier = files(&out.join(format!("maps@{number}")));
                let wrong = earlier.iter().find(|(path, bytes)| its.get(*path) != Some(bytes));
                assert_eq!(wrong.map(|(path, _)| path), None, "in maps@{number}, {case}");
            }
            let now = files(out);
            rescued.extend(now.values().cloned());
            if !withdrawn.is_empty() {
                rescued.retain(|it| it != secret && !withdrawn.contains(&Address::of_chunk(it)));
                for (path, _) in now.iter().filter(|(_, bytes)| *bytes == secret) {
                    let names_it = |it: &Event| matches!(it, Event::LeftOut(at, Cause::StillThere) if *at == out.join(path));
                    assert!(events.iter().any(names_it), "{path:?}, {case}");
                }
            }
            assert!(rescued.iter().all(|bytes| now.values().any(|it| it == bytes)), "{case}");
            if is_last {
                assert!(!has_failed(&events), "{case}");
                assert!(ever.iter().all(|it| it == secret || rescued.contains(it)), "{case}");
                assert!(!events.iter().any(|it| matches!(it, Event::SetAside(_))), "{case}");
            }
        }
    }
}

fn named(paths: &[&str]) -> Files {
    (0..).zip(paths).map(|(number, path)| (path.into(), vec![number; 10])).collect()
}

#[tokio::test]
async fn a_withdrawn_folder_of_an_earlier_version_gives_no_name_away() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let old = save_files(&memory, &named(&["patients/Doe"])).await;
    let new = save_files(&memory, &named(&["patients/1"])).await;
    let second = memory.save_version("maps", Some(&memory.save_version("maps", None, &old)), &new);
    let folder = memory.reader().resolve(&old, "patients").await.unwrap();
    assert!(!has_failed(&rescue((&memory, &[]), Some(&second), folder.top(), out.path()).await));
    assert_eq!(files(out.path()), named(&["maps/patients/1"]));
}

#[tokio::test]
async fn a_file_is_written_although_the_next_version_has_it_only_in_a_withdrawn_folder() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let old = save_files(&memory, &named(&["box/deed"])).await;
    let new = save_files(&memory, &named(&["box/deed", "box/junk"])).await;
    let second = memory.save_version("maps", Some(&memory.save_version("maps", None, &old)), &new);
    let folder = memory.reader().resolve(&new, "box").await.unwrap();
    assert!(!has_failed(&rescue((&memory, &[]), Some(&second), folder.top(), out.path()).await));
    assert_eq!(files(out.path()), named(&["maps@1/box/deed"]));
}

#[tokio::test]
async fn an_output_without_its_log_is_taken_up_and_a_withdrawn_last_copy_stays_where_it_is_named() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let first =
        memory.save_version("maps", None, &save_files(&memory, &named(&["letter", "draft"])).await);
    rescue((&memory, &[]), Some(&first), &[], out.path()).await;
    fs::remove_dir_all(out.path().join(NOTES)).unwrap();
    let link = save_files(&memory, &named(&["letter", "deed"])).await;
    let (second, letter) =
        (memory.save_version("maps", Some(&first), &link), Address::of_chunk(&[0; 10]));
    memory.state().chunks.remove(&letter);
    let events = rescue((&memory, &[]), Some(&second), &[letter], out.path()).await;
    assert!(
        events
            .iter()
            .any(|it| matches!(it, Event::LeftOut(path, Cause::StillThere) if path.exists()))
    );
    assert_eq!(Vec::from_iter(files(&out.path().join("maps")).into_keys()), [Path::new("deed")]);
}

#[tokio::test]
async fn a_folder_that_no_rescue_has_written_is_left_alone_and_named() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let version = memory.save_version("maps", None, &save_files(&memory, &named(&["a"])).await);
    fs::create_dir(out.path().join("maps")).unwrap();
    fs::write(out.path().join("maps/a"), "the original").unwrap();
    assert!(has_failed(&rescue((&memory, &[]), Some(&version), &[], out.path()).await));
    assert_eq!(fs::read(out.path().join("maps/a")).unwrap(), b"the original");
}

#[tokio::test]
async fn no_number_of_rotten_chunks_hides_a_sound_folder_however_deep() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let link = memory.save_repetitive(&[1; 128]);
    let rotten = Vec::from_iter((0..1000u32).map(|it| Address::of_chunk(&it.to_le_bytes())));
    assert!(has_failed(&rescue((&memory, &rotten), None, &[], out.path()).await));
    assert_eq!(files(&out.path().join(link.to_string())).len(), 1);
}

#[tokio::test]
async fn what_there_is_of_a_collection_is_written_although_all_of_it_would_not_fit() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let mut edit = Edit::new(&memory.reader(), None);
    edit.set("a", Some(Link::File(save(&memory, &[0; 10]).await))).await.unwrap();
    let vast = FileLink { bytes: 1 << 60, top: vec![Address([1; 32])] };
    edit.set("vast", Some(Link::File(vast))).await.unwrap();
    let version = memory.publish("maps", None, &edit);
    assert!(has_failed(&rescue((&memory, &[]), Some(&version), &[], out.path()).await));
    assert_eq!(files(out.path()), named(&["maps/a"]));
}

#[tokio::test]
async fn a_register_with_pieces_or_without_its_list_is_named() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let pieces =
        [Link::File(save(&memory, &random(KIB)).await), Link::File(save(&memory, b"end").await)];
    let page = memory.save_page(None, &pieces);
    let events = rescue((&memory, &[]), Some(&page), &[], out.path()).await;
    assert_eq!(events.iter().filter(|it| matches!(it, Event::MayBeAPiece(_))).count(), 2);
    assert!(!has_failed(&events));
    memory.state().chunks.remove(&page.link().top()[0]);
    assert!(has_failed(&rescue((&memory, &[]), Some(&page), &[], out.path()).await));
}

#[tokio::test]
async fn an_output_without_its_log_is_taken_up_despite_a_purged_folder_and_a_desktops_litter() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let link = save_files(&memory, &named(&["deed", "index", "box/letter"])).await;
    let version = memory.save_version("maps", None, &link);
    rescue((&memory, &[]), Some(&version), &[], out.path()).await;
    fs::remove_dir_all(out.path().join(NOTES)).unwrap();
    fs::rename(out.path().join("maps/deed"), out.path().join("maps/.DS_Store")).unwrap();
    let purged = memory.reader().resolve(&link, "box").await.unwrap();
    memory.state().chunks.remove(&purged.top()[0]);
    let events = rescue((&memory, &[]), Some(&version), purged.top(), out.path()).await;
    let is_named = |it: &_| matches!(it, Event::LeftOut(path, Cause::StillThere) if path.ends_with("box/letter"));
    assert!(events.iter().any(is_named) && out.path().join("maps/deed").exists(), "{events:?}");
}

#[tokio::test]
async fn of_a_version_that_has_lost_a_race_only_its_own_files_are_written() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let first = memory.save_version("maps", None, &save_files(&memory, &named(&["scan"])).await);
    let lost = save_files(&memory, &named(&["scan", "lost"])).await;
    memory.save_version("maps", Some(&first), &lost);
    let won = save_files(&memory, &named(&["scan", "won"])).await;
    let second = memory.save_version("maps", Some(&first), &won);
    assert!(!has_failed(&rescue((&memory, &[]), Some(&second), &[], out.path()).await));
    let expected = [&format!("{lost}/lost"), "maps/scan", "maps/won"].map(PathBuf::from);
    assert_eq!(Vec::from_iter(files(out.path()).into_keys()), expected);
}

#[tokio::test]
async fn an_output_without_its_log_is_taken_for_the_version_that_fits_best() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let first = memory.save_version(
        "maps",
        None,
        &save_files(&memory, &named(&["deed", "Thumbs.db"])).await,
    );
    rescue((&memory, &[]), Some(&first), &[], out.path()).await;
    fs::remove_dir_all(out.path().join(NOTES)).unwrap();
    let second =
        memory.save_version("maps", Some(&first), &save_files(&memory, &named(&["deed"])).await);
    rescue((&memory, &[]), Some(&second), &[Address::of_chunk(&[1; 10])], out.path()).await;
    assert_eq!(files(out.path()), named(&["maps/deed"]));
}

#[tokio::test]
async fn a_users_folder_is_not_taken_for_a_version_that_is_wholly_purged() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let link = save_files(&memory, &named(&["payroll"])).await;
    let version = memory.save_version("maps", None, &link);
    memory.state().chunks.remove(&link.top()[0]);
    fs::create_dir(out.path().join("maps")).unwrap();
    fs::write(out.path().join("maps/thesis"), "the original").unwrap();
    let events = rescue((&memory, &[]), Some(&version), link.top(), out.path()).await;
    assert!(!events.iter().any(|it| matches!(it, Event::LeftOut(_, Cause::StillThere))));
}

#[tokio::test]
async fn an_output_without_its_log_is_taken_up_although_all_of_it_is_purged() {
    let (memory, out) = (Memory::new(KIB), tempdir().unwrap());
    let link = save_files(&memory, &named(&["box/letter"])).await;
    let first = memory.save_version("maps", None, &link);
    rescue((&memory, &[]), Some(&first), &[], out.path()).await;
    fs::remove_dir_all(out.path().join(NOTES)).unwrap();
    let folder = memory.reader().resolve(&link, "box").await.unwrap();
    let purged = Vec::from_iter(memory.reader().chunks(&folder).await.unwrap());
    let deed = save_files(&memory, &[("deed".into(), b"a deed".to_vec())].into()).await;
    let second = memory.save_version("maps", Some(&first), &deed);
    memory.state().chunks.retain(|chunk, _| !purged.contains(chunk));
    let events = rescue((&memory, &[]), Some(&second), &purged, out.path()).await;
    let is_named = |it: &_| matches!(it, Event::LeftOut(path, Cause::StillThere) if path.ends_with("box/letter"));
    assert!(events.iter().any(is_named) && out.path().join("maps/deed").exists(), "{events:?}");
}

/// Two chunks fill the window. So the third fails when one of them is on the disk, and the other is being written.
#[tokio::test]
async fn no_half_file_stays_of_a_file_whose_later_chunk_is_withdrawn_or_missing() {
    let (memory, film) = (Memory::new(8 * MIB), random(16 * MIB + 1));
    let link = save_files(&memory, &[("film".into(), film.clone())].into()).await;
    let (version, end) =
        (memory.save_version("maps", None, &link), Address::of_chunk(&film[16 * MIB..]));
    memory.state().chunks.remove(&end);
    let reader = memory
        .reader()
        .with_window(16 * MIB)
        .with_filter(move |chunk| (chunk != end).then_some(()).ok_or(Error::TakenDown(chunk)));
    for _ in 0..5 {
        let out = tempdir().unwrap();
        rescue((&memory, &[]), Some(&version), &[], out.path()).await;
        assert_eq!(files(&out.path().join("maps")).into_keys().next(), None, "after a rescue");
        reader.get(&link, &out.path().join("got"), |_| {}).await.unwrap_err();
        assert_eq!(files(&out.path().join("got")).into_keys().next(), None, "after a get");
    }
}

#[tokio::test]
async fn blank_chunks_are_made_up_and_a_long_note_for_times_is_not_written() {
    let (memory, out) = (Memory::new(64 * KIB), tempdir().unwrap());
    let scan = [vec![0xFF; 64 * KIB], vec![0; 64 * KIB], random(100)].concat();
    let saved = Files::from([("scan".into(), scan)]);
    let version = memory.save_version("maps", None, &save_files(&memory, &saved).await);
    memory.state().chunks.retain(|_, chunk| chunk.len() < 64 * KIB);
    save(&memory, &crate::times_note::wrap(1, &random(40 * KIB))).await;
    assert!(!has_failed(&rescue((&memory, &[]), Some(&version), &[], out.path()).await));
    assert_eq!(files(&out.path().join("maps")), saved);
    assert_eq!(files(out.path()).len(), 1);
}
