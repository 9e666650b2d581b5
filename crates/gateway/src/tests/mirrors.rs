//! What wget and rclone must get, or they end well with a mirror that lacks files.

use super::*;

#[tokio::test(start_paused = true)]
async fn wget_is_not_sent_to_a_folder_that_it_would_not_enter() {
    let (site, wget) = (Site::new(0, 64).await, [("user-agent", "Wget/1.21.3")]);
    site.rolls(&site.folder(&[("a", "scan"), ("b:c/d", "")]).await);
    sleep(Duration::from_secs(6)).await;
    assert_eq!(site.get("/c/rolls/", &wget).await.status(), 503);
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

const RCLONE: (&str, &str) = ("user-agent", "rclone/v1.60");

#[tokio::test]
async fn rclone_gets_no_listing_and_no_head_and_is_told_the_safe_ways() {
    let site = Site::new(0, 64).await;
    let top = format!("/a/{}", site.folder(&[("box/a", "scan")]).await);
    let listings = ["/", "/box", "/box/a/", "/box/?view/", "/box/a?view/"].map(|it| ("GET", it));
    for (method, path) in listings.into_iter().chain([("HEAD", "/box"), ("HEAD", "/box/a")]) {
        let request = format!("{method} {top}{path} HTTP/1.0\r\nUser-Agent: rclone/v1.60\r\n\r\n");
        let answer = String::from_utf8(rest(site.send(request.as_bytes()).await).await).unwrap();
        let line = answer.lines().next().unwrap();
        assert!([" 400 ", "--read-only", "--mirror"].iter().all(|it| line.contains(it)), "{line}");
    }
}

#[tokio::test]
async fn rclone_fetches_a_file_or_a_listing_with_a_query_by_its_url() {
    let site = Site::new(0, 64).await;
    let top = format!("/a/{}", site.folder(&[("box/a", "scan")]).await);
    for url in [format!("{top}/box?json"), format!("{top}/box/a")] {
        let expected = text(site.get(&url, &[]).await).await;
        assert_eq!(text(site.get(&url, &[RCLONE]).await).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn rclone_is_told_nothing_of_a_file_in_an_outage() {
    let site = Site::new(0, 64).await;
    let line = format!("HEAD /a/{}/a", site.folder(&[("a", "scan")]).await);
    drop(site.shared.deny.follow_notices(&site.monitor.client));
    assert_eq!(site.ask(&line, &[RCLONE], b"").await.status(), 503);
}

/// rclone compares lengths and dates, and a date that stands for the content would mislead other programs.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it sees no change")]
async fn a_mirror_under_another_user_agent_sees_a_correction_of_the_same_length() {
    let site = Site::new(0, 64).await;
    let seen = async |year| {
        site.rolls(&site.folder(&[("a", year)]).await);
        let answer = site.ask("HEAD /c/rolls/a", &[("user-agent", "Mirror/1")], b"").await;
        assert_eq!(answer.status(), 200);
        ["content-length", "last-modified"].map(|name| answer.headers().get(name).cloned())
    };
    assert_ne!(seen("1884").await, seen("1905").await, "it sees no change");
}

#[tokio::test]
async fn rclone_does_not_take_the_networks_page_for_an_empty_folder() {
    let site = Site::new(0, 64).await;
    for page in ["/", "/network"] {
        assert_eq!(site.get(page, &[RCLONE]).await.status(), 400);
        assert_eq!(site.get(page, &[]).await.status(), 200);
    }
}
