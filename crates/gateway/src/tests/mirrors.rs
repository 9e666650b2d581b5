//! What wget and rclone must get, or they end well with a mirror that lacks files.

use super::*;

#[tokio::test]
async fn a_listings_links_keep_the_dot_that_rclone_puts_before_a_name_with_a_colon() {
    let site = Site::new(0, 64).await;
    let link = site.folder(&[("a:b/c/d", "")]).await;
    let listing = text(site.get(&format!("/a/{link}/./a:b/c/"), &[]).await).await;
    assert!(listing.contains("href=\"../../%2E/a%3Ab/c/d\""), "{listing}");
}

#[tokio::test]
async fn rclone_is_told_of_a_file_that_no_node_gives() {
    let (site, rclone) = (Site::new(0, 64).await, [("user-agent", "rclone/v1.60")]);
    let url = format!("/a/{}/a", site.folder(&[("a", "scan")]).await);
    site.memory.state().unavailable.insert(Address::of_chunk(b"scan"));
    let head = site.ask(&format!("HEAD {url}"), &rclone, b"").await;
    assert_eq!((head.status().as_u16(), header(&head, "content-length")), (200, "4"));
    assert_eq!(site.get(&url, &rclone).await.status(), 503);
}

#[tokio::test(start_paused = true)]
async fn rclone_is_told_of_a_file_although_the_gateway_is_cut_off() {
    let site = Site::new(0, 64).await;
    let line = format!("HEAD /a/{}/a", site.folder(&[("a", "scan")]).await);
    drop(site.shared.deny.follow_notices(&site.monitor.client));
    let head = site.ask(&line, &[("user-agent", "rclone/v1.60")], b"").await;
    assert_eq!(head.status(), 200, "rclone leaves the file out");
    assert!(["content-length", "last-modified"].iter().all(|it| !head.headers().contains_key(*it)));
    assert_eq!(site.ask(&line, &[], b"").await.status(), 503);
}

#[tokio::test]
async fn rclone_gets_its_dot_back_from_behind_a_proxy_that_drops_it() {
    let site = Site::new(0, 64).await;
    let url = format!("/a/{}/a:b/c/", site.folder(&[("a:b/c/d", "")]).await);
    let listing = text(site.get(&url, &[("user-agent", "rclone/v1.60")]).await).await;
    assert!(
        ["d", "../../%2E/a%3Ab/c/d"].iter().all(|it| listing.contains(&format!("href=\"{it}\"")))
    );
}

#[tokio::test(start_paused = true)]
async fn wget_is_not_sent_to_a_folder_that_it_would_not_enter() {
    let (site, wget) = (Site::new(0, 64).await, [("user-agent", "Wget/1.21.3")]);
    site.rolls(&site.folder(&[("a", "scan"), ("b:c/d", "")]).await);
    sleep(Duration::from_secs(6)).await;
    assert_eq!(site.get("/c/rolls/", &wget).await.status(), 503);
    assert_eq!(site.get("/c/rolls/./b:c/", &[]).await.status(), 503);
    assert_eq!(site.get("/c/rolls/b:c", &wget).await.status(), 503);
    assert_eq!(site.get("/c/rolls/?zip", &wget).await.status(), 307);
    assert_eq!(site.get("/c/rolls/a", &wget).await.status(), 307);
    assert_eq!(site.get("/c/rolls/", &[]).await.status(), 307);
}

#[tokio::test]
async fn wget_cannot_resume_a_listing() {
    let site = Site::new(0, 64).await;
    let url = format!("/a/{}/", site.folder(&[("a", "scan")]).await);
    let resumed = site.get(&url, &[("user-agent", "Wget/1.21.3"), ("range", "bytes=9-")]).await;
    assert_eq!(resumed.status(), 400);
}

#[tokio::test]
async fn rclone_does_not_get_a_listing_as_a_file() {
    let (site, rclone) = (Site::new(0, 64).await, [("user-agent", "rclone/v1.60")]);
    let url = format!("/a/{}/box", site.folder(&[("box/a", "scan")]).await);
    let head = site.ask(&format!("HEAD {url}"), &rclone, b"").await;
    assert_eq!((head.status().as_u16(), header(&head, "location")), (307, &*format!("{url}/")));
    assert_eq!(site.get(&url, &rclone).await.status(), 400);
}

#[tokio::test(start_paused = true)]
async fn rclone_is_always_told_a_type_of_a_file() {
    let (site, rclone) = (Site::new(0, 64).await, [("user-agent", "rclone/v1.60")]);
    let line = format!("HEAD /a/{}/a", site.folder(&[("a", "scan")]).await);
    assert!(site.ask(&line, &rclone, b"").await.headers().contains_key("content-type"));
    drop(site.shared.deny.follow_notices(&site.monitor.client));
    assert!(site.ask(&line, &rclone, b"").await.headers().contains_key("content-type"));
}

const RCLONE: (&str, &str) = ("user-agent", "rclone/v1.60");

#[tokio::test]
async fn rclone_gets_a_listing_whose_url_has_a_query() {
    let site = Site::new(0, 64).await;
    let url = format!("/a/{}/box?json", site.folder(&[("box/a", "scan")]).await);
    let listing = text(site.get(&url, &[]).await).await;
    assert_eq!(text(site.get(&url, &[RCLONE]).await).await, listing);
}

#[tokio::test(start_paused = true)]
async fn in_an_outage_rclone_gets_the_length_that_its_listing_had() {
    let site = Site::new(0, 64).await;
    let url = format!("/a/{}/", site.folder(&[("a", "scan"), ("b:c", "ab")]).await);
    body(site.get(&url, &[RCLONE]).await).await;
    drop(site.shared.deny.follow_notices(&site.monitor.client));
    let head = async |name| site.ask(&format!("HEAD {url}{name}"), &[RCLONE], b"").await;
    assert_eq!(header(&head("a").await, "content-length"), "4");
    assert_eq!(header(&head("./b:c").await, "content-length"), "2");
    sleep(Duration::from_secs(3600)).await;
    assert!(!head("a").await.headers().contains_key("content-length"));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "any length passes")]
async fn so_it_does_if_another_gateway_has_sent_the_listing() {
    let site = Site::new(0, 64).await;
    let other = Site::with(Config::default(), site.memory.clone()).await;
    let url = format!("/a/{}/", site.folder(&[("a", "scan")]).await);
    body(other.get(&url, &[RCLONE]).await).await;
    drop(site.shared.deny.follow_notices(&site.monitor.client));
    let head = site.ask(&format!("HEAD {url}a"), &[RCLONE], b"").await;
    assert!(head.headers().contains_key("content-length"), "any length passes");
}
