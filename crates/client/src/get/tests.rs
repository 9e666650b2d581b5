//! `get` into a folder in which somebody works.

use std::fs;
use std::sync::Arc;

use fastrand::Rng;
use sectionstore_protocol::names::Head;
use tempfile::{TempDir, tempdir};

use crate::testing::{Memory, Mishap, fail_each_call};
use crate::tests::contents;
use crate::{CollectionVersion, Edit, Error, Link};

async fn save(memory: &Arc<Memory>, bytes: &[u8]) -> Link {
    memory.publisher().put_stream(bytes).await.unwrap()
}

/// Saves a version whose folder `box/in` has these files, and gives the link of `box`.
async fn publish(
    memory: &Arc<Memory>,
    versions: &mut Vec<CollectionVersion>,
    files: &[(&str, &[u8])],
) -> Link {
    let mut edit = Edit::new(&memory.reader(), None);
    for (name, bytes) in files {
        edit.set(&format!("box/in/{name}"), Some(save(memory, bytes).await)).await.unwrap();
    }
    versions.push(memory.publish("maps", versions.last(), &edit));
    memory.reader().resolve(versions.last().unwrap().link(), "box").await.unwrap()
}

#[tokio::test]
async fn get_replaces_a_file_only_if_its_path_has_had_its_bytes_and_the_network_has_them() {
    const NAMES: [&str; 3] = ["a", "b", "c"];
    for seed in 0..60 {
        let (mut rng, memory, dir) = (Rng::with_seed(seed), Memory::new(1024), tempdir().unwrap());
        let mut draw =
            || Vec::from_iter((0..[9, 3000, 50_000][rng.usize(..3)]).map(|_| rng.u8(..)));
        let states = [(); 3].map(|()| NAMES.map(|_| draw()));
        let (mut versions, mut links) = (Vec::new(), Vec::new());
        for state in &states {
            let files = Vec::from_iter(NAMES.into_iter().zip(state.iter().map(Vec::as_slice)));
            links.push(publish(&memory, &mut versions, &files).await);
        }
        let (wanted, is_named) = (rng.usize(..3), rng.u8(..5) > 0);
        let (folder, mut expected) = (dir.path().join("in"), Vec::new());
        fs::create_dir(&folder).unwrap();
        for (at, name) in NAMES.into_iter().enumerate() {
            let other = &states[(wanted + rng.usize(1..3)) % 3];
            let mut local = other[at].clone();
            let old = save(&memory, &local).await;
            let chunk = rng.choice(memory.reader().chunks(&old).await.unwrap()).unwrap();
            let case = rng.u8(..8);
            match case {
                0 => *rng.choice(&mut local).unwrap() ^= 1,
                1 => drop(memory.state().unavailable.insert(chunk)),
                2 => drop(memory.state().taken_down.insert(chunk)),
                3 => local.clear(),
                4 => local.clone_from(&other[(at + 1) % 3]),
                _ => {}
            }
            fs::write(folder.join(name), &local).unwrap();
            let is_kept = case < 5 || !is_named;
            expected.push((
                name,
                is_kept,
                if is_kept { local } else { states[wanted][at].clone() },
            ));
        }
        let (reader, link, past) = (memory.reader(), &links[wanted], (versions[2].head(), "box"));
        let got = match is_named {
            true => reader.get_over_versions(link, past, dir.path(), |_| {}).await,
            false => reader.get(link, dir.path(), |_| {}).await,
        };
        let named = match got {
            Err(Error::Incomplete(paths)) => Vec::from_iter(paths.into_iter().map(|it| it.0)),
            other => other.map(|()| Vec::new()).unwrap(),
        };
        for (name, is_kept, bytes) in expected {
            let path = folder.join(name);
            assert!(
                fs::read(&path).unwrap() == bytes && named.contains(&path) == is_kept,
                "{seed}"
            );
        }
    }
}

#[tokio::test]
async fn get_keeps_a_file_that_is_written_while_it_fetches() {
    let (memory, dir) = (Memory::new(1024), tempdir().unwrap());
    let (link, target) = (save(&memory, b"published").await, dir.path().join("table"));
    let path = target.clone();
    let write = Mishap::Change(Box::new(move |_| fs::write(path, "edited").unwrap()));
    memory.state().mishap = Some((0, write));
    memory.reader().get(&link, &target, |_| {}).await.unwrap_err();
    assert_eq!(fs::read(target).unwrap(), b"edited");
}

#[tokio::test]
async fn no_failed_call_makes_get_skip_a_file_or_leave_a_wrong_one() {
    type World = (Arc<Memory>, Link, Head, TempDir);
    let build = async || {
        let (memory, dir, mut versions) = (Memory::new(1024), tempdir().unwrap(), Vec::new());
        let old = publish(&memory, &mut versions, &[("changed", &[1; 1500]), ("same", b"3")]).await;
        memory.reader().get(&old, dir.path(), |_| {}).await.unwrap();
        let new = publish(&memory, &mut versions, &[("changed", &[2; 1500]), ("same", b"3")]).await;
        (memory.clone(), (memory, new, versions[1].head(), dir))
    };
    let get = async |(memory, link, head, dir): &World| {
        let got = memory.reader().get_over_versions(link, (*head, "box"), dir.path(), |_| {}).await;
        got.map(|()| contents(dir.path()))
    };
    let check = async |(.., dir): &World| {
        let found = fs::read(dir.path().join("in/changed")).unwrap();
        assert!(found == [1; 1500] || found == [2; 1500]);
    };
    fail_each_call(build, get, check).await;
}
