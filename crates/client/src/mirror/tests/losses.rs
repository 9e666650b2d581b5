//! What a mirror keeps and moves out when the network loses, undoes or withdraws something.

use super::*;
use crate::testing::{Mishap, fail_each_call};

impl Archive {
    /// One version with these files, each of which has its own path as its text.
    async fn of(paths: &[&str]) -> Self {
        let (mut archive, mut changes) = (Self::new(), Vec::new());
        for path in paths {
            changes.push((path.to_string(), Some(archive.save(path.as_bytes()).await)));
        }
        archive.edit(changes).await;
        archive
    }

    async fn link(&self, path: &str) -> Link {
        self.memory.reader().resolve(self.versions.last().unwrap().link(), path).await.unwrap()
    }

    async fn lose(&self, path: &str) {
        let link = self.link(path).await;
        self.memory.state().unavailable.extend(link.top());
    }

    async fn withdraw(&self, path: &str) {
        let link = self.link(path).await;
        self.memory.state().taken_down.extend(link.top());
    }

    async fn rename(&mut self, from: &str, to: &str) {
        let link = self.link(from).await;
        self.edit([(from.into(), None), (to.into(), Some(link))]).await;
    }

    fn keys(&self) -> Vec<String> {
        self.summed().into_keys().filter(|key| key.contains('/')).collect()
    }
}

#[tokio::test]
async fn a_folder_that_the_network_has_lost_stays_when_it_is_renamed() {
    for forgets in [false, true] {
        let mut archive = Archive::of(&["box/in/1", "other"]).await;
        archive.run(PLAIN).await;
        let lost = archive.memory.reader().chunks(&archive.link("box").await).await.unwrap();
        archive.put("other", "changed").await;
        archive.rename("box", "crate").await;
        archive.memory.state().unavailable = lost;
        if forgets {
            archive.forget();
        }
        assert_eq!(archive.run(PLAIN).await.0.missing, 0);
        assert_eq!(
            archive.keys(),
            ["maps/crate/in/1", "maps/other", "maps@1/other", "maps@2/box/in/1"]
        );
    }
}

#[tokio::test]
async fn a_lost_folder_whose_pages_cannot_be_made_again_keeps_its_files() {
    let mut archive = Archive::of(&["box/closed/1", "box/open", "other"]).await;
    archive.withdraw("box/closed").await;
    archive.run(PLAIN).await;
    archive.lose("box").await;
    archive.edit([("box".into(), None)]).await;
    for _ in 0..2 {
        assert_eq!(archive.run(PLAIN).await.0.missing, 1);
        assert_eq!(archive.keys(), ["maps/other", "maps@1/box/open"]);
    }
}

#[tokio::test]
async fn an_unread_page_affects_only_its_own_folder_and_gives_no_old_file_for_a_new_one() {
    let mut archive = Archive::of(&["a/1", "b/1", "c/1"]).await;
    archive.run(PLAIN).await;
    let new = archive.save(b"new").await;
    archive.edit(["a/1", "a/2", "b/1"].map(|path| (path.into(), Some(new.clone())))).await;
    archive.lose("a").await;
    assert_eq!(archive.run(PLAIN).await.0.missing, 1);
    let found = archive.summed();
    let keys =
        [(1, "a/1"), (1, "c/1"), (2, "b/1")].map(|(number, it)| cited(&found, number, it).unwrap());
    assert_eq!(keys, ["maps@1/a/1", "maps/c/1", "maps/b/1"]);
    assert_eq!(cited(&found, 2, "a/1"), Err(true));
}

#[tokio::test]
async fn a_withdrawn_version_is_passed_over_however_large_it_is() {
    let mut archive = Archive::of(&["box/1"]).await;
    let (first, vast) = (archive.link("").await, archive.memory.save_repetitive(&[15; 8]));
    for link in [&vast, &first] {
        archive.versions.push(archive.memory.save_version("maps", archive.versions.last(), link));
    }
    archive.memory.state().taken_down.extend(vast.top());
    assert_eq!(archive.run(PLAIN).await.0, Summary { placed: 1, missing: 0, withdrawn: 1 });
    let found = archive.summed();
    assert_eq!([1, 2].map(|it| cited(&found, it, "box/1")), [Ok("maps/box/1".into()), Err(true)]);
}

#[tokio::test]
async fn a_version_whose_own_chunk_is_given_up_fails_no_run() {
    let mut archive = Archive::of(&["page"]).await;
    for text in ["second", "third", "fourth"] {
        archive.put("page", text).await;
    }
    archive.memory.state().taken_down.insert(archive.versions[2].address());
    assert_eq!(archive.run(PLAIN).await.0.missing, 0);
    assert_eq!(cited(&archive.summed(), 3, "page"), Err(true));
}

#[tokio::test]
async fn a_lower_limit_takes_no_version_away() {
    let mut archive = Archive::of(&["box/1", "box/2"]).await;
    archive.put("box/1", "new").await;
    archive.run(PLAIN).await;
    let before = archive.summed();
    archive.run(Options { most_entries: 1, ..VERIFY }).await;
    assert_eq!(archive.summed(), before);
}

#[tokio::test]
async fn a_file_that_is_withdrawn_during_a_run_leaves_every_path() {
    let mut races = 0;
    for call in 0..32 {
        let (mut archive, start) = (Archive::new(), "x".repeat(1024));
        let chunk = archive.put("letter", &format!("{start} a letter")).await.top()[0];
        archive.put("draft", &format!("{start} a draft")).await;
        archive.rename("letter", "private").await;
        let calls = archive.memory.state().calls;
        let withdraw = Mishap::Change(Box::new(move |state| _ = state.taken_down.insert(chunk)));
        archive.memory.state().mishap = Some((calls + call, withdraw));
        let (summary, _) = archive.run(PLAIN).await;
        races += u32::from(summary.placed > 0 && summary.withdrawn > 0);
        archive.memory.state().taken_down.insert(chunk);
        archive.run(PLAIN).await;
        assert_eq!(archive.keys(), [""; 0]);
    }
    assert!(races > 0, "no withdrawal has come between the two fetches");
}

#[tokio::test]
async fn a_withdrawn_file_that_cannot_be_moved_keeps_no_other_in_the_mirror() {
    for [stuck, other] in [["1", "2"], ["2", "1"]] {
        let archive = Archive::of(&["1", "2"]).await;
        archive.run(PLAIN).await;
        let (top, Link::File(link)) = (archive.dir().join("maps"), archive.link(stuck).await)
        else {
            unreachable!()
        };
        let mirror = Mirror::open(&archive.dir(), Hash([1; 32])).unwrap();
        let disk = &mirror.0.disk;
        let slot = disk.slot_for(&disk.path(&format!("maps/{stuck}")), Some(&link));
        fs::write(disk.shelf.join(slot), "in the way").unwrap();
        drop(mirror);
        archive.withdraw(stuck).await;
        archive.withdraw(other).await;
        archive.run_with(archive.newest(), Faults::default(), PLAIN).await.0.unwrap_err();
        assert!(!top.join(other).exists());
    }
}

#[tokio::test]
async fn a_name_that_the_network_has_lost_still_follows_withdrawals_also_with_a_new_index() {
    let mut archive = Archive::of(&["closed", "open"]).await;
    archive.put("second", "second").await;
    archive.run(PLAIN).await;
    archive.withdraw("closed").await;
    let all = Vec::from_iter(archive.memory.state().chunks.keys().copied());
    archive.memory.state().unavailable.extend(all);
    let name = archive.versions[0].name();
    for _ in 0..2 {
        let subject = Subject::Unread(name.clone(), Error::NoSuchName(name.clone()));
        let (_, events) = archive.run_with(subject, Faults::default(), PLAIN).await;
        assert!(format!("{events:?}").contains("has version 2"), "{events:?}");
        assert_eq!(archive.keys(), ["maps/open", "maps/second"]);
        archive.forget();
    }
}

#[tokio::test]
async fn a_new_index_keeps_an_undone_version_and_the_other_links_of_the_mirror() {
    let mut archive = Archive::of(&["first"]).await;
    let link = archive.put("second", "second").await;
    archive.run(PLAIN).await;
    archive.run_with(Subject::Link(link.clone()), Faults::default(), PLAIN).await.0.unwrap();
    let before = archive.summed();
    archive.lose("").await;
    archive.versions.pop();
    archive.forget();
    assert_eq!((archive.run(PLAIN).await.0.missing, archive.summed()), (1, before));
    archive.memory.state().taken_down.extend(link.top());
    archive.run(PLAIN).await;
    assert_eq!(archive.shelf().len(), 2);
}

#[tokio::test]
async fn only_what_an_earlier_run_has_named_for_a_takedown_that_stands_is_erased() {
    let archive = Archive::of(&["checked", "stolen"]).await;
    archive.run(PLAIN).await;
    archive.withdraw("checked").await;
    archive.run(PLAIN).await;
    archive.withdraw("stolen").await;
    archive.run(ERASE).await;
    assert_eq!(Vec::from_iter(archive.shelf().into_values()), [b"stolen"]);

    archive.memory.state().taken_down.clear();
    archive.run(PLAIN).await;
    archive.withdraw("stolen").await;
    archive.run(ERASE).await;
    assert_eq!(archive.shelf().len(), 1);
    archive.run(ERASE).await;
    assert_eq!(archive.shelf().len(), 0);
}

#[tokio::test]
async fn a_withdrawn_folder_keeps_the_files_that_a_new_one_shares() {
    let mut archive = Archive::of(&["closed/bagit", "other"]).await;
    archive.run(PLAIN).await;
    let shared = archive.link("closed/bagit").await;
    archive.withdraw("closed").await;
    archive.run(PLAIN).await;
    archive.edit([("new/shared".into(), Some(shared.clone()))]).await;
    archive.memory.state().unavailable.extend(shared.top());
    assert_eq!((archive.run(PLAIN).await.0.missing, archive.shelf().len()), (0, 1));
}

#[tokio::test]
async fn swapped_files_get_new_times_and_never_pass_the_shelf() {
    let mut archive = Archive::of(&["1", "2"]).await;
    archive.run(PLAIN).await;
    let long_ago = std::time::SystemTime::UNIX_EPOCH + std::time::Duration::from_secs(1 << 30);
    let paths = ["maps/1", "maps/2"].map(|key| archive.dir().join(key));
    for path in &paths {
        fs::File::options().write(true).open(path).unwrap().set_modified(long_ago).unwrap();
    }
    let links = [archive.link("2").await, archive.link("1").await].map(Some);
    archive.edit(["1", "2"].map(String::from).into_iter().zip(links)).await;
    // Any run may be stopped.
    for steps in 0.. {
        let faults = Faults { steps_left: Some(steps), ..Faults::default() };
        let (summary, _) = archive.run_with(archive.newest(), faults, PLAIN).await;
        assert!(archive.shelf().is_empty());
        if summary.is_ok() {
            break;
        }
    }
    assert!(paths.iter().all(|path| fs::metadata(path).unwrap().modified().unwrap() > long_ago));
}

#[tokio::test]
async fn a_plain_run_mends_what_has_been_edited_or_deleted() {
    let archive = Archive::of(&["box/deleted", "edited"]).await;
    archive.run(PLAIN).await;
    let (before, edited) = (archive.summed(), archive.dir().join("maps/edited"));
    let later =
        fs::metadata(&edited).unwrap().modified().unwrap() + std::time::Duration::from_secs(9);
    fs::write(&edited, "EDITED").unwrap();
    fs::File::options().write(true).open(edited).unwrap().set_modified(later).unwrap();
    fs::remove_file(archive.dir().join("maps/box/deleted")).unwrap();
    assert_eq!((archive.run(PLAIN).await.0.placed, archive.summed()), (2, before));
    assert_eq!(Vec::from_iter(archive.shelf().into_values()), [b"EDITED"]);
}

#[tokio::test]
async fn no_failed_call_costs_a_file_or_gives_a_wrong_one() {
    let build = async || {
        let mut archive = Archive::of(&["box/1", "box/2"]).await;
        archive.run(PLAIN).await;
        archive.put("box/1", "new").await;
        (archive.memory.clone(), archive)
    };
    let update = async |archive: &Archive| match archive
        .run_with(archive.newest(), Faults::default(), PLAIN)
        .await
    {
        (Ok(Summary { missing: 0, .. }), _) => Ok(archive.keys()),
        failure => Err(failure),
    };
    let check = async |archive: &Archive| {
        let found = archive.found();
        for path in ["box/1", "box/2"] {
            assert!(found.values().any(|it| it == path.as_bytes()), "{path}");
            assert!(
                cited(&found, 1, path).map_or_else(|it| it, |key| found[&key] == path.as_bytes())
            );
        }
        assert!(cited(&found, 2, "box/1").map_or_else(|it| it, |key| found[&key] == b"new"));
    };
    fail_each_call(build, update, check).await;
}
