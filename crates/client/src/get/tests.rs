//! `get` into a folder in which somebody works.

use std::fs;
use std::sync::Arc;

use fastrand::Rng;
use tempfile::{TempDir, tempdir};

use crate::testing::{Memory, Mishap, fail_each_call};
use crate::tests::contents;
use crate::{Error, FolderEntry, Link};

async fn save(memory: &Arc<Memory>, bytes: &[u8]) -> Link {
    memory.publisher().put_stream(bytes).await.unwrap()
}

#[tokio::test]
async fn get_replaces_a_file_only_if_the_network_has_all_of_its_bytes() {
    for seed in 0..60 {
        let (mut rng, memory, dir) = (Rng::with_seed(seed), Memory::new(1024), tempdir().unwrap());
        let (mut entries, mut expected) = (Vec::new(), Vec::new());
        for name in ["a", "b", "c"] {
            let mut draw =
                || Vec::from_iter((0..[9, 3000, 50_000][rng.usize(..3)]).map(|_| rng.u8(..)));
            let (new, mut local) = (draw(), draw());
            entries.push(FolderEntry { name: name.into(), link: save(&memory, &new).await });
            let old = save(&memory, &local).await;
            let chunk = rng.choice(memory.reader().chunks(&old).await.unwrap()).unwrap();
            let case = rng.u8(..6);
            match case {
                0 => *rng.choice(&mut local).unwrap() ^= 1,
                1 => drop(memory.state().chunks.remove(&chunk)),
                2 => drop(memory.state().taken_down.insert(chunk)),
                3 => local.clear(),
                _ => {}
            }
            fs::write(dir.path().join(name), &local).unwrap();
            expected.push((name, case < 3, if case < 3 { local } else { new }));
        }
        let got = memory.reader().get(&memory.save_folder(entries), dir.path(), |_| {}).await;
        let named = match got {
            Err(Error::Incomplete(paths)) => Vec::from_iter(paths.into_iter().map(|it| it.0)),
            other => other.map(|()| Vec::new()).unwrap(),
        };
        for (name, is_kept, bytes) in expected {
            let path = dir.path().join(name);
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
    type World = (Arc<Memory>, Link, TempDir);
    let build = async || {
        let (memory, dir) = (Memory::new(1024), tempdir().unwrap());
        let mut entries = Vec::new();
        for (name, old, new) in [("changed", 1, 2), ("same", 3, 3)] {
            fs::write(dir.path().join(name), [old; 1500]).unwrap();
            save(&memory, &[old; 1500]).await;
            entries
                .push(FolderEntry { name: name.into(), link: save(&memory, &[new; 1500]).await });
        }
        (memory.clone(), (memory.clone(), memory.save_folder(entries), dir))
    };
    let get = async |(memory, link, dir): &World| {
        memory.reader().get(link, dir.path(), |_| {}).await.map(|()| contents(dir.path()))
    };
    let check = async |(.., dir): &World| {
        let found = fs::read(dir.path().join("changed")).unwrap();
        assert!(found == [1; 1500] || found == [2; 1500]);
    };
    fail_each_call(build, get, check).await;
}
