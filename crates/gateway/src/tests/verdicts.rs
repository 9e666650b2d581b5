//! One verdict on what is served: for transfers under way, rows of listings, and searches.

use super::deny::site_of_box;
use super::*;

const JSON: [(&str, &str); 1] = [("accept", "application/json")];

#[tokio::test(start_paused = true)]
async fn a_transfer_outlasts_a_new_version_and_sends_no_further_piece_after_a_denial() {
    for (url, has_moved) in [("private/film", false), ("private/film", true), ("?zip", false)] {
        let film = vec![7; 3 * MIB];
        let site = site_of_box().await;
        site.publish("box", &site.folder(&[("private/film", &film)]).await);
        let mut pieces =
            site.get(&format!("/c/box@1/{url}"), &[]).await.into_body().into_data_stream();
        if has_moved {
            site.publish("box", &site.folder(&[("private/film", &film), ("b", &vec![1])]).await);
        }
        for _ in 0..4 {
            pieces.next().await.unwrap().unwrap();
        }
        site.deny(&["box/private"]).await;
        while let Ok(piece) = pieces.next().await.expect("the transfer is cut") {
            assert!(!piece.contains(&7), "more of the film is sent in {url}");
        }
    }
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
async fn a_zip_leaves_out_a_file_that_is_denied_after_it_was_read_ahead() {
    let site = site_of_box().await;
    site.publish("box", &site.folder(&[("a", vec![7; 3 * MIB]), ("b", b"secret".into())]).await);
    let mut pieces = site.get("/c/box@1/?zip", &[]).await.into_body().into_data_stream();
    let mut zip = Vec::new();
    while zip.len() < MIB {
        zip.extend(pieces.next().await.unwrap().unwrap());
    }
    site.deny(&["box/b"]).await;
    while let Some(piece) = pieces.next().await {
        zip.extend(piece.unwrap());
    }
    assert!(!zip.windows(6).any(|it| it == b"secret"));
    let names = Vec::from_iter(volumes::unzip(zip).into_iter().map(|it| it.0));
    assert_eq!(names, ["LEFT OUT.txt", "a"]);
}

#[tokio::test(start_paused = true)]
async fn a_denied_file_is_in_no_listing_or_page_of_a_later_version() {
    let site = site_of_box().await;
    site.publish("box", &site.folder(&[("a", "Harbour Lane")]).await);
    site.deny(&["box/a"]).await;
    site.publish("box", &site.folder(&[("README.txt", "Harbour Lane")]).await);
    let page = text(site.get("/c/box@2/?view", &[]).await).await;
    assert!(page.contains("taken down") && !page.contains("Harbour"), "{page}");
    let listing = text(site.get("/c/box@2/", &JSON).await).await;
    assert_eq!(listing, "{\"entries\":[{\"kind\":\"denied\",\"name\":\"README.txt\"}]}\n");
}

#[tokio::test]
async fn a_search_follows_each_denial_and_finds_a_correction_that_shares_chunks() {
    let site = site_of_box().await;
    let letter = |name: &str| format!("{}quay {name}", "and ".repeat(CHUNK / 4));
    let (secret, redacted) = (letter("smith"), letter("nobody"));
    let mut files = vec![("a/1.txt", &*secret), ("a/2.txt", "quay two"), ("3.txt", "quay three")];
    site.publish("box", &site.folder(&files).await);
    assert_eq!(site.paths("/c/box@1/", "quay").await.len(), 3);
    site.deny(&["box@1/a"]).await;
    assert_eq!(site.paths("/c/box@1/", "quay").await, ["3.txt"]);
    files[0].1 = &redacted;
    site.publish("box", &site.folder(&files).await);
    assert_eq!(site.paths("/c/box@2/", "nobody").await, ["a/1.txt"]);
    assert!(site.paths("/c/box@2/", "two").await.is_empty());
    site.deny(&["box@1/a/1.txt"]).await;
    assert_eq!(site.paths("/c/box@2/", "two").await, ["a/2.txt"]);
    assert_eq!(site.paths("/c/box@2/", "nobody").await, ["a/1.txt"]);
}

#[tokio::test(start_paused = true)]
async fn a_large_denied_folder_lists_the_file_that_has_been_corrected() {
    let site = site_of_box().await;
    let mut files = Vec::from_iter((0..1500).map(|it| (format!("a/{it:04}"), it.to_string())));
    site.publish("box", &site.folder(&files).await);
    site.deny(&["box@1/a"]).await;
    files[0].1 = "corrected".into();
    let newest = site.publish("box", &site.folder(&files).await);
    let own = format!("/a/{}", site.memory.reader().resolve(newest.link(), "a").await.unwrap());
    for folder in ["/c/box@2/a", &own] {
        let statuses = site.statuses(folder, ["/0000", "/1499", "/?view"]).await;
        assert_eq!(statuses, [200, 451, 200], "{folder}");
        let listing = text(site.get(&format!("{folder}/"), &JSON).await).await;
        assert_eq!(listing.matches("\"denied\"").count(), 1499);
    }
}
