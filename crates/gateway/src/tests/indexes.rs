//! The search's indexes while something is short: the network, quiet, or room for them all.

use std::path::Path;

use sectionstore_client::testing::{Failure, Mishap};

use super::search::files_under;
use super::*;

/// It is in no other word, and compresses into none.
const SECRET: &str = "Xqzvkjw";

impl Site {
    fn tend_indexes(&self) -> AbortOnDropHandle<Infallible> {
        let search = self.shared.search.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { search.keep_current(true).await }))
    }

    /// Takes up the network, so that the gateway is never quiet.
    fn crawl(&self) -> AbortOnDropHandle<Vec<()>> {
        let gate = self.shared.gate.clone();
        let connection = move |_| {
            let gate = gate.clone();
            async move {
                loop {
                    let read = sleep(Duration::from_millis(50)).map(Ok::<_, ()>);
                    gate.fetch(gate.ask(MIB as u32).await, read).await.unwrap();
                }
            }
        };
        let crawler = admission::Visit::of(&Request::new(()).into_parts().0);
        AbortOnDropHandle::new(tokio::spawn(crawler.scope(join_all((0..100).map(connection)))))
    }
}

fn has_secret(dir: &Path) -> bool {
    let has = |file| fs::read(file).is_ok_and(|it| it.windows(6).any(|it| it == b"qzvkjw"));
    // Files come and go meanwhile.
    (0..3).any(|_| files_under(dir).into_iter().any(has))
}

async fn until(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed().as_secs() < 120, "never: {what}");
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn withdrawn_names_leave_the_disk_while_reads_fail_or_hang() {
    let case = async |hangs: bool| {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
        let site = Site::indexing_in(dir.path(), memory.clone()).await;
        let secret = format!("shelf/box/{SECRET}.tif");
        let files =
            [("card.txt", "Aldous"), (&secret, "1"), ("shelf/box/2.tif", "2"), ("new", "3")];
        let mut link = site.folder(&files[..1]).await;
        // The folder's link is then not its first.
        for count in [2, 3] {
            link = site.folder(&files[..count]).await;
            assert_eq!(site.paths(&site.rolls(&link), "tif").await.len(), count - 1);
        }
        assert!(has_secret(dir.path()));
        let folder = memory.reader().resolve(&link, "shelf/box").await.unwrap();
        let next = site.folder(&files).await;
        memory.state().reads = 0;
        match hangs {
            true => memory.state().delay = Duration::from_secs(3600),
            false => memory.state().mishap = Some((0, Mishap::ForGood(Failure::Allowance))),
        }
        site.rolls(&next);
        let _tending = site.tend_indexes();
        until("it reads the new version", || memory.state().reads > 0).await;
        site.withdraw(folder.top().iter().copied());
        until("the name is erased", || !has_secret(dir.path())).await;
    };
    tokio::join!(case(false), case(true));
}

#[tokio::test]
async fn a_search_has_all_hits_or_says_that_it_may_not_whichever_read_fails() {
    let case = async |at: usize, failure| {
        let site = Site::new(8, 64).await;
        let files = [("a/1.txt", "Ada Aldous"), ("a/b/2.txt", "Mr Aldous"), ("c/3.txt", "Aldous")];
        assert_eq!(
            site.paths(&site.rolls(&site.folder(&files[..1]).await), "aldous").await.len(),
            1
        );
        let top = site.rolls(&site.folder(&files).await);
        site.memory.state().calls = 0;
        site.memory.state().mishap = Some((at, Mishap::Once(failure)));
        loop {
            let answer = site.get(&format!("{top}?search=aldous&json"), &[]).await;
            if answer.status() == 200 {
                let found: serde_json::Value = serde_json::from_str(&text(answer).await).unwrap();
                if found["complete"] == true {
                    assert_eq!(found["hits"].as_array().unwrap().len(), 3, "{at} {failure:?}");
                    break site.memory.state().mishap.is_none();
                }
            } else {
                assert_eq!(answer.status(), 503, "{at} {failure:?}");
            }
            sleep(Duration::from_millis(500)).await;
        }
    };
    let cases = (0..24).map(|at| case(at, [Failure::Allowance, Failure::KeepersAway][at % 2]));
    let have_failed = tokio::time::timeout(Duration::from_secs(300), join_all(cases)).await;
    let have_failed = have_failed.expect("an index never recovers");
    assert!(have_failed[0] && !have_failed[23], "not every read has had its turn");
}

#[tokio::test]
async fn searches_get_their_hits_beside_a_crawl() {
    let site = Site::new(8, 64).await;
    let _crawl = site.crawl();
    until("reads wait", || site.shared.gate.has_queue()).await;
    let search = async |number| {
        let link = site.folder(&[("a.txt", format!("Aldous {number}"))]).await;
        let top = if number == 0 { site.rolls(&link) } else { format!("/a/{link}/") };
        assert_eq!(site.paths(&top, "aldous").await, ["a.txt"]);
    };
    for number in 0..6 {
        search(number).await;
    }
}

#[tokio::test]
async fn few_indexes_stay_open_and_the_closed_ones_lose_withdrawn_words_too() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let site = Site::indexing_in(dir.path(), memory.clone()).await;
    let words = format!("Aldous {SECRET}");
    let link = site.folder(&[("a.txt", &*words), ("b.txt", "Aldous")]).await;
    let names = Vec::from_iter((0..20).map(|number| format!("name{number}")));
    for name in &names {
        site.publish(name, &link);
        assert_eq!(site.paths(&format!("/c/{name}@1/"), "aldous").await.len(), 2);
    }
    let open = || {
        let locks = files_under(dir.path()).into_iter().filter(|it| it.ends_with("lock"));
        locks.filter(|it| fs::File::open(it).unwrap().try_lock().is_err()).count()
    };
    assert!((1..=16).contains(&open()), "{} are open", open());
    let tending = site.tend_indexes();
    site.withdraw([Address::of_chunk(words.as_bytes())]);
    until("the words are erased", || !has_secret(dir.path())).await;
    site.withdraw([]);
    drop(tending);
    for name in &names {
        assert_eq!(site.paths(&format!("/c/{name}@1/"), "aldous").await.len(), 2, "{name}");
    }
}

#[tokio::test]
async fn a_start_erases_what_was_withdrawn_meanwhile_and_rewrites_no_index_otherwise() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let site = Site::indexing_in(dir.path(), memory.clone()).await;
    let words = format!("Aldous {SECRET}");
    site.withdraw([Address([1; 32])]);
    let mut link = None;
    // The second leaves a deleted item.
    for last in ["first", "second"] {
        let new = link.insert(site.folder(&[("a.txt", &*words), ("b.txt", last)]).await);
        assert_eq!(site.paths(&site.rolls(new), last).await, ["b.txt"]);
    }
    let segments = || {
        let files = files_under(dir.path()).into_iter();
        std::collections::BTreeSet::from_iter(
            files.filter(|it| it.extension() == Some("store".as_ref())),
        )
    };
    let restart = async |site: Site, withdrawn: &[Address]| {
        drop(site);
        let lock = files_under(dir.path()).into_iter().find(|it| it.ends_with("lock")).unwrap();
        until("the index is closed", || fs::File::open(&lock).unwrap().try_lock().is_ok()).await;
        let site = Site::indexing_in(dir.path(), memory.clone()).await;
        site.withdraw(withdrawn.iter().copied());
        site
    };
    let site = restart(site, &[Address([1; 32])]).await;
    let (before, link) = (segments(), link.unwrap());
    let (top, tending) = (site.rolls(&link), site.tend_indexes());
    assert_eq!(site.paths(&top, "second").await, ["b.txt"]);
    sleep(Duration::from_secs(6)).await;
    assert_eq!(segments(), before, "it is written anew");
    drop(tending);

    let site = restart(site, &[Address::of_chunk(words.as_bytes())]).await;
    assert!(has_secret(dir.path()));
    let _tending = site.tend_indexes();
    until("the words are erased", || !has_secret(dir.path())).await;
}
