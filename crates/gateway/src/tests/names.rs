//! Reading by name. What a quorum confirms is given by hand here; real processes test the following.

use sectionstore_client::FolderEntry;

use super::*;

pub(super) async fn folder(site: &Site, files: &[(&str, &str)]) -> Link {
    let mut entries = Vec::new();
    for (name, text) in files {
        let link = site.memory.publisher().put_stream(text.as_bytes()).await.unwrap();
        entries.push(FolderEntry { name: (*name).to_owned(), link });
    }
    site.memory.save_folder(entries)
}

async fn statuses<const N: usize>(site: &Site, paths: [&str; N]) -> [u16; N] {
    let responses = join_all(paths.map(|path| site.get(path, &[]))).await;
    Vec::from_iter(responses.iter().map(|response| response.status().as_u16())).try_into().unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_newest_version_is_revalidated_and_a_numbered_one_is_immutable() {
    let site = Site::new(64, 64).await;
    site.publish("maps", &folder(&site, &[("a b", "one"), ("same", "same")]).await);
    let [first, same] = ["/c/maps/a%20b", "/c/maps/same"].map(|path| site.get(path, &[]));
    let (first, same) = (first.await, same.await);
    assert_eq!(header(&first, "cache-control"), "public, no-cache");
    assert_eq!(header(&first, "content-location"), "/c/maps@1/a%20b");
    for _ in 2..=9 {
        site.publish("maps", &folder(&site, &[("a b", "two"), ("same", "same")]).await);
    }
    let changed = site.get("/c/maps/a%20b", &[("if-none-match", header(&first, "etag"))]).await;
    assert_eq!(text(changed).await, "two");
    let kept = site.get("/c/maps/same", &[("if-none-match", header(&same, "etag"))]).await;
    assert!(kept.status() == 304 && header(&kept, "cache-control") == "public, no-cache");

    let old = site.get("/c/maps@1/a%20b", &[("range", "bytes=1-")]).await;
    assert!(old.status() == 206 && header(&old, "cache-control").contains("immutable"));
    assert_eq!(text(old).await, "ne");
    let paths = [
        "/c/maps",
        "/c/maps@9/",
        "/c/maps/x",
        "/c/maps@10/",
        "/c/other/",
        "/c/maps@0/",
        "/c/Maps/",
    ];
    assert_eq!(statuses(&site, paths).await, [200, 200, 404, 404, 404, 400, 400]);
}

#[tokio::test(start_paused = true)]
async fn downloads_are_offered_by_number() {
    let site = Site::new(64, 64).await;
    site.publish("maps", &folder(&site, &[("a.tif", "one"), ("a.jpg", "two")]).await);
    let page = text(site.get("/c/maps/a.tif?view", &[]).await).await;
    assert!(page.contains("href=\"/c/maps@1/a.jpg\" download") && !page.contains("/c/maps/a"));
    let wget = [("user-agent", "Wget/1.21.3")];
    assert!(text(site.get("/c/maps/", &wget).await).await.contains("href=\"/c/maps@1/\""));
    let viewer = site.get("/c/maps/a.tif", &[("range", "bytes=1-")]).await;
    assert!(viewer.status() == 206 && !viewer.headers().contains_key("last-modified"));
}

#[tokio::test(start_paused = true)]
async fn a_path_that_the_last_seen_version_lacks_is_unavailable_while_its_name_is_unconfirmed() {
    let site = Site::new(64, 64).await;
    site.publish("maps", &folder(&site, &[("a", "one")]).await);
    let paths = ["/c/maps/a", "/c/maps/b", "/c/maps/a/b", "/c/maps@1/b"];
    assert_eq!(statuses(&site, paths).await, [200, 404, 404, 404]);
    sleep(Duration::from_secs(6)).await;
    assert_eq!(statuses(&site, paths).await, [307, 503, 503, 404]);
}

#[tokio::test(start_paused = true)]
async fn if_match_ignored() {
    let site = Site::new(64, 64).await;
    site.publish("maps", &folder(&site, &[("a", "one")]).await);
    let etag = header(&site.get("/c/maps/a", &[]).await, "etag").to_owned();
    let resume = async |tags: &str| {
        site.get("/c/maps/a", &[("range", "bytes=1-"), ("if-match", tags)]).await.status()
    };
    assert_eq!(resume(&format!("\"other\", {etag}")).await, 206);
    assert_eq!(resume(&format!("W/{etag}")).await, 412);
    assert_eq!(resume("*").await, 206);
    site.publish("maps", &folder(&site, &[("a", "two")]).await);
    assert_eq!([resume(&etag).await, resume("*").await], [412, 412]);
}

#[tokio::test(start_paused = true)]
async fn without_a_quorum_nothing_is_passed_off_as_the_newest_or_as_absent() {
    let site = Site::new(64, 64).await;
    let first = site.publish("maps", &folder(&site, &[("a", "one")]).await);
    site.publish("maps", &folder(&site, &[("a", "two")]).await);
    // A lookup that was slow comes back with an earlier generation.
    site.shared.names.note(first, 1, Instant::now() - Duration::from_secs(1));
    assert_eq!(text(site.get("/c/maps/a", &[]).await).await, "two");

    sleep(Duration::from_secs(5)).await;
    let began = Instant::now();
    for (path, location) in [("/c/maps/a?view", "/c/maps@2/a?view"), ("/c/maps/", "/c/maps@2/")] {
        let moved = site.get(path, &[]).await;
        assert_eq!((moved.status().as_u16(), header(&moved, "location")), (307, location));
        assert_eq!(header(&moved, "cache-control"), "no-store");
    }
    assert_eq!(text(site.get("/c/maps@2/a", &[]).await).await, "two");
    assert_eq!(began.elapsed(), Duration::ZERO, "it has waited for nothing");
    assert_eq!(statuses(&site, ["/c/maps@3/a", "/c/other/"]).await, [503, 503]);
}

#[tokio::test(start_paused = true)]
async fn a_version_is_called_absent_only_by_a_round_that_began_after_the_request() {
    let site = Site::new(64, 64).await;
    let link = folder(&site, &[("a", "one")]).await;
    let late = ["/c/maps@2/a", "/c/maps@3/a", "/c/new/a", "/c/none/a"];
    site.publish("maps", &link);
    sleep(Duration::from_millis(1)).await;
    let next_round = async {
        sleep(Duration::from_secs(3)).await;
        ["maps", "new"].map(|name| site.publish(name, &link))
    };
    // More than may look the name up at once.
    let (answers, _) = tokio::join!(join_all([late; 8].map(|it| statuses(&site, it))), next_round);
    assert_eq!(answers, [[200, 404, 200, 404]; 8]);
    sleep(Duration::from_millis(1)).await;
    assert_eq!(statuses(&site, ["/c/maps@3/a", "/c/none/a"]).await, [503; 2], "no round follows");
}

#[tokio::test(start_paused = true)]
async fn after_a_re_founding_a_number_leads_to_the_version_that_the_history_has() {
    let site = Site::new(64, 64).await;
    let first = site.publish("maps", &folder(&site, &[("a", "one")]).await);
    for text in ["undone", "undone too"] {
        site.publish("maps", &folder(&site, &[("a", text)]).await);
    }
    assert_eq!(text(site.get("/c/maps@2/a", &[]).await).await, "undone");
    site.decide(first);
    assert_eq!(text(site.get("/c/maps/a", &[]).await).await, "one");
    for text in ["two", "three"] {
        site.publish("maps", &folder(&site, &[("a", text)]).await);
    }
    assert_eq!(text(site.get("/c/maps@2/a", &[]).await).await, "two");
}

#[tokio::test]
async fn a_skipped_number_is_not_found_although_it_was_cached_and_a_denial_reaches_across_the_skip()
{
    let site = Site::with(Config::default(), Memory::new(CHUNK)).await;
    let first = site.publish("maps", &folder(&site, &[("a", "one"), ("secret", "old")]).await);
    for text in ["undone", "undone too"] {
        site.publish("maps", &folder(&site, &[("a", text)]).await);
    }
    let cached = site.shared.names.start(&"maps@2".parse().unwrap()).await;
    assert!(cached.is_ok());
    let new = folder(&site, &[("a", "new")]).await;
    let stride = sectionstore_protocol::names::STRIDE;
    site.decide(site.memory.save_version_above("maps", stride, Some(&first), &new));

    site.deny(&["maps/secret"]).await;
    assert_eq!(site.get(&site.save(b"old").await, &[]).await.status(), 451);
    assert_eq!(text(site.get("/c/maps@1/a", &[]).await).await, "one");
    assert_eq!(text(site.get("/c/maps@1073741825/a", &[]).await).await, "new");
    assert_eq!(statuses(&site, ["/c/maps@2/a", "/c/maps@1073741824/a"]).await, [404; 2]);
}

/// A stolen service key can mislead a client that has no map, until the root replaces that key.
#[tokio::test(start_paused = true)]
async fn a_version_from_a_false_map_goes_when_the_client_drops_that_map() {
    let site = Site::new(64, 64).await;
    let forged = site.memory.save_version("maps", None, &folder(&site, &[("a", "false")]).await);
    site.shared.names.note(forged, 1_000_000, Instant::now());
    sleep(Duration::from_secs(1)).await;
    site.publish("maps", &folder(&site, &[("a", "true")]).await);
    assert_eq!(text(site.get("/c/maps/a", &[]).await).await, "true");
}

#[tokio::test(start_paused = true)]
async fn the_folders_of_each_new_version_of_the_collection_are_read_into_the_cache() {
    let collection = Some("maps".parse().unwrap());
    let site = Site::with(Config { collection, ..Config::default() }, Memory::new(CHUNK)).await;
    let _tending = site.tend_cache();
    for name in ["one", "two"] {
        let inner = FolderEntry { name: name.into(), link: folder(&site, &[(name, "")]).await };
        site.publish("maps", &site.memory.save_folder([inner]));
        sleep(Duration::from_secs(1)).await;
        let reads = site.memory.state().reads;
        assert_eq!(site.get(&format!("/c/maps/{name}/{name}"), &[]).await.status(), 200);
        assert_eq!(site.memory.state().reads, reads);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_was_suspended_passes_no_version_off_as_the_newest() {
    let site = Site::new(64, 64).await;
    let version = site.publish("maps", &folder(&site, &[("a", "one")]).await);
    assert_eq!(statuses(&site, ["/c/maps/a"]).await, [200]);
    let began = (Instant::now(), std::time::SystemTime::now() - Duration::from_secs(6));
    let heads = [(version.name().clone(), version.head())].into();
    site.shared.names.note_confirmed(Prefix::ROOT, 1, heads, began);
    let response = site.get("/c/maps/a", &[]).await;
    assert!(response.status().is_redirection(), "{}", response.status());
}

/// 0.3.0 let a collection have such a name.
#[test]
#[should_panic(expected = "it has no URL")]
fn a_collection_that_is_named_like_a_register_can_be_asked_for() {
    let name = format!("register.{}", "0".repeat(30));
    sectionstore_client::Reference::by_name(&name).expect("it has no URL");
}
