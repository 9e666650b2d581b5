//! A folder that is denied by its own link and has changed, where no version tells its path.

use super::deny::site_of_box;
use super::*;

const GAPS: [&str; 2] = ["no history", "a lost version"];
const BAG: (&str, &str) = ("bagit.txt", "1.0");
const LETTER: (&str, &str) = ("letter", "Harbour Lane 4");

/// Denies a folder with these `files`, and says whether the collection ever serves the letter in its folder `a`.
async fn is_served(gap: &str, files: &[(&str, &str)]) -> bool {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let maker = Site::with(Config::default(), memory.clone()).await;
    let folder = maker.folder(files).await;
    let line = folder.to_string();
    let others = [("b/bagit.txt", BAG.1), ("b/letter", "Dear Sir"), ("a/note", "note")];
    let first = Vec::from_iter(files.iter().map(|(name, text)| (format!("a/{name}"), text)));
    let first = maker.folder(&first).await;
    let now = [&[("a/bagit.txt", BAG.1), ("a/letter", LETTER.1)], &others[..]].concat();
    let now = maker.folder(&now).await;
    let (site, top) = if gap == "no history" {
        fs::write(dir.path().join("denied"), &line).unwrap();
        let deny = DenyList::open(dir.path().join("denied"), Some(now.clone())).unwrap().into();
        (
            Site::with(Config { deny, ..Config::default() }, memory.clone()).await,
            format!("/a/{now}"),
        )
    } else {
        let site = site_of_box(&memory, dir.path(), &line).await;
        site.publish("box", &first);
        site.publish("box", &now);
        match gap {
            "a withdrawn version" => site.withdraw([first.top()[0], folder.top()[0]]),
            _ => memory.state().unavailable.extend(first.top()),
        }
        (site, "/c/box@2".into())
    };
    memory.state().delay = Duration::from_millis(50);
    let (_following, mut is_served) = (site.follow_deny_list(), false);
    for _ in 0..300 {
        is_served |= site.get(&format!("{top}/a/letter"), &[]).await.status() == 200;
        sleep(Duration::from_millis(50)).await;
    }
    for other in ["a/note", "b/letter", "b/bagit.txt"] {
        assert_eq!(site.get(&format!("{top}/{other}"), &[]).await.status(), 200, "{other}, {gap}");
    }
    is_served
}

#[tokio::test(start_paused = true)]
async fn a_denied_folder_that_has_got_a_file_stays_denied_although_no_version_shows_it() {
    for gap in GAPS {
        assert!(!is_served(gap, &[BAG, LETTER]).await, "with {gap}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_strangers_folder_with_a_file_of_his_own_is_no_earlier_state() {
    for gap in GAPS {
        assert!(is_served(gap, &[BAG, LETTER, ("libel", "x")]).await, "with {gap}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_denied_bag_whose_data_has_got_a_file_stays_denied_and_no_other_bag_is() {
    let files = [
        ("a/bagit.txt", BAG.1),
        ("a/data/in/letter", LETTER.1),
        ("a/data/in/note", "note"),
        ("b/bagit.txt", BAG.1),
        ("b/data/in/letter", "Dear Sir, I remain"),
    ];
    let bag = [BAG, ("data/in/letter", LETTER.1)];
    for (strangers, status) in [(None, 451), (Some("libel"), 200), (Some("data/libel"), 200)] {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
        let maker = Site::with(Config::default(), memory.clone()).await;
        let line = Vec::from_iter(bag.into_iter().chain(strangers.map(|it| (it, "x"))));
        let (line, top) = (maker.folder(&line).await, maker.folder(&files).await);
        fs::write(dir.path().join("denied"), line.to_string()).unwrap();
        let deny = DenyList::open(dir.path().join("denied"), Some(top.clone())).unwrap().into();
        let site = Site::with(Config { deny, ..Config::default() }, memory).await;
        let _following = site.follow_deny_list();
        sleep(Duration::from_secs(10)).await;
        for ((path, _), status) in files.iter().zip([status, status, 200, 200, 200]).skip(1) {
            let found = site.get(&format!("/a/{top}/{path}"), &[]).await.status();
            assert_eq!(found, status, "{path}, {strangers:?}");
        }
    }
}

/// The gateway sees the same as for the stranger's folder.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is served")]
async fn a_denied_folder_that_has_lost_a_file_stays_denied_although_no_version_shows_it() {
    assert!(!is_served(GAPS[0], &[BAG, LETTER, ("draft", "x")]).await, "it is served");
}

/// The folder's own page goes with the only version that had it, so nobody can learn what was in it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is served")]
async fn a_denied_folder_that_has_changed_stays_denied_once_its_earlier_state_is_withdrawn() {
    assert!(!is_served("a withdrawn version", &[BAG, LETTER]).await, "it is served");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has no listing")]
async fn a_large_denied_folder_lists_the_file_that_has_been_corrected() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let site = site_of_box(&memory, dir.path(), "box@1/a").await;
    let mut files = Vec::from_iter((0..1500).map(|it| (format!("a/{it:04}"), it.to_string())));
    site.publish("box", &site.folder(&files).await);
    files[0].1 = "corrected".into();
    site.publish("box", &site.folder(&files).await);
    let _following = site.follow_deny_list();
    super::deny::until(&site, "/c/box@2/a/0000", 200).await;
    super::deny::until(&site, "/c/box@2/a/1499", 451).await;
    assert_eq!(site.get("/c/box@2/a/?view", &[]).await.status(), 200, "it has no listing");
}
