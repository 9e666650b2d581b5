//! One verdict on what is served: for transfers under way, rows of listings, and searches.

use super::deny::{site_of_box, until};
use super::*;

const JSON: [(&str, &str); 1] = [("accept", "application/json")];

async fn deny(dir: &tempfile::TempDir, lines: &str) {
    fs::write(dir.path().join("denied"), lines).unwrap();
    sleep(Duration::from_secs(2)).await;
}

#[tokio::test(start_paused = true)]
async fn a_transfer_outlasts_a_new_version_and_sends_no_further_piece_after_a_new_line() {
    for (url, has_moved) in [("private/film", false), ("private/film", true), ("?zip", false)] {
        let (dir, film) = (tempfile::tempdir().unwrap(), vec![7; 3 * MIB]);
        let site = site_of_box(&Memory::new(CHUNK), dir.path(), "").await;
        site.publish("box", &site.folder(&[("private/film", &film)]).await);
        let _following = site.follow_deny_list();
        let mut pieces =
            site.get(&format!("/c/box@1/{url}"), &[]).await.into_body().into_data_stream();
        if has_moved {
            site.publish("box", &site.folder(&[("private/film", &film), ("b", &vec![1])]).await);
        }
        for _ in 0..4 {
            pieces.next().await.unwrap().unwrap();
        }
        deny(&dir, "box/private").await;
        while let Ok(piece) = pieces.next().await.expect("the transfer is cut") {
            assert!(!piece.contains(&7), "more of the film is sent in {url}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_named_line_holds_in_the_listing_and_page_of_a_version_that_it_has_not_been_followed_into()
 {
    let dir = tempfile::tempdir().unwrap();
    let site = site_of_box(&Memory::new(CHUNK), dir.path(), "box/README.txt").await;
    site.publish("box", &site.folder(&[("README.txt", "Harbour Lane")]).await);
    let page = text(site.get("/c/box@1/?view", &[]).await).await;
    assert!(page.contains("taken down") && !page.contains("Harbour"), "{page}");
    let listing = text(site.get("/c/box@1/", &JSON).await).await;
    assert_eq!(listing, "{\"entries\":[{\"kind\":\"denied\",\"name\":\"README.txt\"}]}\n");
}

#[tokio::test(start_paused = true)]
async fn a_listing_waits_for_an_undecided_row_and_never_calls_it_denied() {
    let (dir, deep) = (tempfile::tempdir().unwrap(), "a/".repeat(100) + "scan");
    let site = site_of_box(&Memory::new(CHUNK), dir.path(), "box/17").await;
    let files = [("17/bagit.txt", "1.0"), ("17/a", "a"), ("18/bagit.txt", "1.0"), (&deep, "b")];
    site.publish("box", &site.folder(&files[..3]).await);
    site.publish("box", &site.folder(&files).await);
    site.memory.state().delay = Duration::from_millis(300);
    let _following = site.follow_deny_list();
    sleep(Duration::from_secs(10)).await;
    assert_eq!(site.get("/c/box@1/18/", &JSON).await.status(), 503);
    until(&site, "/c/box@1/18/", 200).await;
    assert!(text(site.get("/c/box@1/18/", &JSON).await).await.contains("\"kind\":\"file\""));
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_denied_in_one_version_keeps_its_old_files_denied_when_it_changes() {
    let dir = tempfile::tempdir().unwrap();
    let site = site_of_box(&Memory::new(CHUNK), dir.path(), "box@1/a").await;
    let mut files = vec![("a/letter", "secret"), ("a/map", "map"), ("map", "map"), ("a/b", "1")];
    site.publish("box", &site.folder(&files).await);
    let _following = site.follow_deny_list();
    let own = site.save(b"secret").await;
    until(&site, &own, 451).await;
    files[3].1 = "corrected";
    files.push(("a/new", "new"));
    site.publish("box", &site.folder(&files).await);
    for _ in 0..2 {
        for (name, status) in [("letter", 451), ("map", 200), ("b", 200), ("new", 200)] {
            assert_eq!(
                site.get(&format!("/c/box@2/a/{name}"), &[]).await.status(),
                status,
                "{name}"
            );
        }
        assert_eq!(site.get(&own, &[]).await.status(), 451);
        sleep(Duration::from_secs(60)).await;
    }
    deny(&dir, &format!("box@1/a\n{}", Memory::new(CHUNK).save_repetitive(&[3]))).await;
    assert_eq!(site.get("/c/box@2/", &JSON).await.status(), 200, "beside a line that is lost");
}

#[tokio::test(start_paused = true)]
async fn so_does_one_that_is_denied_by_a_link_before_or_after_it_changes() {
    for (by_top, is_late) in [(true, false), (false, false), (true, true), (false, true)] {
        let dir = tempfile::tempdir().unwrap();
        let site = site_of_box(&Memory::new(CHUNK), dir.path(), "").await;
        site.publish("box", &site.folder(&[("map", "map")]).await);
        let mut files = vec![("a/b/letter", "secret"), ("a/b/map", "map"), ("map", "map")];
        let top = site.folder(&files).await;
        let own = site.folder(&[("letter", "secret"), ("map", "map")]).await;
        let line = if by_top { format!("{top}/a/b") } else { own.to_string() };
        site.publish("box", &top);
        let _following = site.follow_deny_list();
        if !is_late {
            deny(&dir, &line).await;
        }
        files.push(("a/b/new", "new"));
        site.publish("box", &site.folder(&files).await);
        if is_late {
            deny(&dir, &line).await;
        }
        for _ in 0..2 {
            for (name, status) in [("letter", 451), ("map", 200), ("new", 200)] {
                let answer = site.get(&format!("/c/box@3/a/b/{name}"), &[]).await;
                assert_eq!(answer.status(), status, "{name} {by_top} {is_late}");
            }
            sleep(Duration::from_secs(60)).await;
        }
        deny(&dir, "").await;
        until(&site, "/c/box@3/a/b/letter", 200).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_a_new_gateway_serve_them_while_it_reads_the_history() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let top = Site::new(0, 64).await.folder(&[("a/letter", "secret")]).await;
    let site = site_of_box(&memory, dir.path(), &format!("{top}/a")).await;
    site.publish("box", &site.folder(&[("a/letter", "secret")]).await);
    for note in ["1", "2", "3", "4"] {
        site.publish("box", &site.folder(&[("a/letter", "secret"), ("a/note", note)]).await);
    }
    memory.state().delay = Duration::from_millis(100);
    let _following = site.follow_deny_list();
    for _ in 0..200 {
        assert_ne!(site.get("/c/box@5/a/letter", &[]).await.status(), 200);
        sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(site.get("/c/box@5/a/note", &[]).await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn nothing_gets_a_new_path_while_the_link_of_an_earlier_folder_cannot_be_followed() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let site = site_of_box(&memory, dir.path(), "").await;
    site.publish("box", &site.folder(&[("a/letter", "secret")]).await);
    site.publish("box", &site.folder(&[("b", "other")]).await);
    let lost = site.folder(&[("letter", "secret")]).await.to_string();
    memory.state().unavailable.extend(lost.parse::<Link>().unwrap().top());
    let _following = site.follow_deny_list();
    deny(&dir, &lost).await;
    let secret = memory.publisher().put_stream(&b"secret"[..]).await.unwrap();
    let refusal = site.shared.deny.check_new(&secret, &memory.reader()).await.unwrap_err();
    assert_eq!(refusal.status(), 503);
}

#[tokio::test]
async fn a_search_is_not_complete_without_a_text_whose_line_has_just_been_lifted() {
    let (dir, deep) = (tempfile::tempdir().unwrap(), "a/".repeat(50) + "scan.jpg");
    let site = site_of_box(&Memory::new(CHUNK), dir.path(), "box/1.txt\nbox/2.txt").await;
    site.publish("box", &site.folder(&[("1.txt", "quay"), ("2.txt", "2"), (&deep, "3")]).await);
    let _following = site.follow_deny_list();
    until(&site, &site.save(b"quay").await, 451).await;
    assert!(site.paths("/c/box@1/", "quay").await.is_empty());
    site.memory.state().delay = Duration::from_millis(100);
    fs::write(dir.path().join("new"), "box/2.txt").unwrap();
    fs::rename(dir.path().join("new"), dir.path().join("denied")).unwrap();
    until(&site, "/c/box@1/1.txt", 200).await;
    assert_eq!(site.paths("/c/box@1/", "quay").await, ["1.txt"]);
}

#[tokio::test]
async fn a_zip_and_a_search_go_on_past_a_page_that_is_taken_down() {
    let site = Site::new(8, 64).await;
    let mut files = Vec::from_iter((0..400).map(|n| (format!("a{n:0200}"), "")));
    files.push(("z.txt".into(), "quay"));
    let top = format!("/a/{}/", site.folder(&files).await);
    let (chunks, second) = (site.memory.state().chunks.clone(), files[1].0.as_bytes());
    let page = chunks.iter().filter(|(_, it)| it.windows(201).any(|name| name == second));
    site.withdraw(page.map(|(address, _)| *address));
    assert_eq!(site.paths(&top, "quay").await, ["z.txt"]);
    let zip = volumes::unzip(body(site.get(&format!("{top}?zip"), &[]).await).await);
    assert!(zip[0].0 == "LEFT OUT.txt" && zip[0].1.ends_with(b"\n\n/ (a part of it)\n"));
    assert_eq!(zip.last().unwrap(), &("z.txt".into(), b"quay".into()));
    site.withdraw([]);
    assert_eq!(site.paths(&top, &files[1].0).await, [files[1].0.clone()]);
}

#[tokio::test(start_paused = true)]
async fn nothing_gets_a_new_path_while_a_line_in_the_collection_cannot_be_read() {
    let dir = tempfile::tempdir().unwrap();
    let site = site_of_box(&Memory::new(CHUNK), dir.path(), "box/a").await;
    let (root, reader) = (site.folder(&[("a/b/c", "secret")]).await, site.memory.reader());
    let [page, secret] = ["a/b", "a/b/c"].map(|path| reader.resolve(&root, path));
    let (page, secret) = (page.await.unwrap(), secret.await.unwrap());
    site.memory.state().unavailable.extend(page.top());
    site.publish("box", &root);
    let _following = site.follow_deny_list();
    for status in [503, 451] {
        sleep(Duration::from_secs(100)).await;
        let refusal = site.shared.deny.check_new(&secret, &reader).await.unwrap_err();
        assert_eq!(refusal.status(), status);
        site.memory.state().unavailable.clear();
    }
}

#[tokio::test(start_paused = true)]
async fn the_page_of_copies_outlasts_a_withdrawal_and_denies_no_path_that_a_later_version_may_have()
{
    let site = Site::new(0, 64).await;
    let root = site.folder(&[("private/a", "a"), ("open/b", "b")]).await;
    let private = site.memory.reader().resolve(&root, "private").await.unwrap().top()[0];
    site.memory.state().unavailable.insert(private);
    site.withdraw([private]);
    site.publish("box", &root);
    assert_eq!(site.get("/copies?link=box", &[]).await.status(), 200);
    sleep(Duration::from_secs(6)).await;
    assert_eq!(site.get("/copies?link=box/new", &[]).await.status(), 503);
}

#[tokio::test(start_paused = true)]
async fn a_line_behind_a_withdrawn_page_closes_no_more_after_a_restart() {
    start_with_withdrawn_lines(false).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "never gave 200")]
async fn nor_does_it_at_a_new_gateway() {
    start_with_withdrawn_lines(true).await;
}

async fn start_with_withdrawn_lines(is_new: bool) {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let site = site_of_box(&memory, dir.path(), "").await;
    let files = [("old", "secret"), ("index", "welcome"), ("box/a", "deed"), ("same", "same")];
    let (earlier, own) = (site.folder(&files[..1]).await, site.folder(&files).await);
    let leak = site.folder(&[("index", "libel"), ("box/b", "b"), ("same", "same")]).await;
    let lines = format!("{leak}/index\n{leak}/box\n{leak}/same\n{earlier}/old\n");
    site.publish("box", &earlier);
    let newest = site.publish("box", &own);
    if !is_new {
        let _following = site.follow_deny_list();
        deny(&dir, &lines).await;
    }
    let site = site_of_box(&memory, dir.path(), &lines).await;
    site.decide(newest);
    site.withdraw([leak.top()[0], earlier.top()[0]]);
    let _following = site.follow_deny_list();
    for path in ["index", "box/a", ""] {
        until(&site, &format!("/c/box@2/{path}"), 200).await;
    }
    assert_eq!(site.get("/c/box@2/old", &[]).await.status(), 451);
    if is_new {
        site.withdraw([]);
    }
    assert_eq!(site.get("/c/box@2/same", &[]).await.status(), 451);
}

#[tokio::test(start_paused = true)]
async fn a_zip_leaves_out_a_file_that_is_denied_after_it_was_read_ahead() {
    let dir = tempfile::tempdir().unwrap();
    let site = site_of_box(&Memory::new(CHUNK), dir.path(), "").await;
    site.publish("box", &site.folder(&[("a", vec![7; 3 * MIB]), ("b", b"secret".into())]).await);
    let _following = site.follow_deny_list();
    let mut pieces = site.get("/c/box@1/?zip", &[]).await.into_body().into_data_stream();
    let mut zip = Vec::new();
    while zip.len() < MIB {
        zip.extend(pieces.next().await.unwrap().unwrap());
    }
    deny(&dir, "box/b").await;
    while let Some(piece) = pieces.next().await {
        zip.extend(piece.unwrap());
    }
    assert!(!zip.windows(6).any(|it| it == b"secret"));
    let names = Vec::from_iter(volumes::unzip(zip).into_iter().map(|it| it.0));
    assert_eq!(names, ["LEFT OUT.txt", "a"]);
}

#[tokio::test(start_paused = true)]
async fn a_changed_folder_that_is_denied_by_its_own_link_is_not_served_while_the_history_is_read() {
    for is_new in [true, false] {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
        let own = Site::new(0, 64).await.folder(&[("letter", "secret")]).await.to_string();
        let site = site_of_box(&memory, dir.path(), if is_new { &own } else { "" }).await;
        site.publish("box", &site.folder(&[("a/letter", "secret")]).await);
        for note in (2..=99).map(|number| number.to_string()) {
            site.publish("box", &site.folder(&[("a/letter", "secret"), ("a/note", &note)]).await);
        }
        memory.state().delay = Duration::from_millis(200);
        let _following = site.follow_deny_list();
        if !is_new {
            sleep(Duration::from_secs(1)).await;
            deny(&dir, &own).await;
        }
        for _ in 0..30 {
            assert_ne!(site.get("/c/box@99/a/letter", &[]).await.status(), 200);
            assert_eq!(site.get("/c/box@99/a/note", &[]).await.status(), 200);
        }
        assert_eq!(site.get("/c/box@99/a/letter", &[]).await.status(), 451);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_that_was_renamed_while_the_gateway_was_off() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let own = Site::new(0, 64).await.folder(&[("letter", "secret")]).await.to_string();
    for is_restarted in [false, true] {
        let site = site_of_box(&memory, dir.path(), &own).await;
        site.publish("box", &site.folder(&[("a/letter", "secret")]).await);
        if !is_restarted {
            let _following = site.follow_deny_list();
            until(&site, "/c/box@1/a/letter", 451).await;
            sleep(Duration::from_secs(10)).await;
            continue;
        }
        site.publish("box", &site.folder(&[("b/letter", "secret")]).await);
        for note in (3..=99).map(|number| number.to_string()) {
            site.publish("box", &site.folder(&[("b/letter", "secret"), ("b/note", &note)]).await);
        }
        memory.state().delay = Duration::from_millis(200);
        let _following = site.follow_deny_list();
        for _ in 0..30 {
            assert_ne!(site.get("/c/box@99/b/letter", &[]).await.status(), 200);
            assert_eq!(site.get("/c/box@99/b/note", &[]).await.status(), 200);
        }
        assert_eq!(site.get("/c/box@99/b/letter", &[]).await.status(), 451);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "never gave 200")]
async fn one_unreadable_version_under_a_named_line_closes_no_other_record() {
    let dir = tempfile::tempdir().unwrap();
    let site = site_of_box(&Memory::new(CHUNK), dir.path(), "other/private").await;
    site.publish("other", &Memory::new(CHUNK).save_repetitive(&[3]));
    let _following = site.follow_deny_list();
    until(&site, &site.save(b"harmless").await, 200).await;
}
