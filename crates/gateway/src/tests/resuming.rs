//! Later parts of a file whose URL has no number, for programs that send no validator.

use super::*;

const RCLONE: &str = "rclone/v1.60";

impl Site {
    /// Makes `files` the next version of `rolls`, with today's date.
    async fn correct(&self, files: &[(&str, &[u8])]) {
        let link = self.folder(files).await;
        let edit = sectionstore_client::Edit::new(&self.memory.reader(), Some(&link));
        let last = self.decided.lock().unwrap().1.values().next().cloned();
        let now = std::time::UNIX_EPOCH.elapsed().unwrap();
        self.decide(self.memory.publish_at("rolls", last.as_ref(), &edit, now));
    }

    async fn part(&self, agent: &str, name: &str, range: &str) -> Response {
        let headers = [("user-agent", agent), ("range", &format!("bytes={range}"))];
        self.get(&format!("/c/rolls/{name}"), &headers).await
    }

    async fn tell_rclone(&self) {
        assert_eq!(self.ask("HEAD /c/rolls/a", &[("user-agent", RCLONE)], b"").await.status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn all_of_a_days_versions_are_looked_at_and_only_once() {
    let site = Site::new(0, 64).await;
    for number in 0..200 {
        site.correct(&[("a", b"1884"), ("back", &[0, u8::from(number == 77)]), ("n", &[number])])
            .await;
    }
    assert_eq!(site.part(RCLONE, "back", "1-").await.status(), 412);
    assert_eq!(text(site.part(RCLONE, "a", "2-").await).await, "84");
    site.correct(&[("a", b"1884")]).await;
    site.memory.state().reads = 0;
    assert_eq!(text(site.part(RCLONE, "a", "2-").await).await, "84");
    assert!(site.memory.state().reads < 20);
    site.correct(&[("a", b"1905")]).await;
    site.correct(&[("a", b"1884")]).await;
    assert_eq!(site.part(RCLONE, "a", "2-").await.status(), 412);
}

#[tokio::test(start_paused = true)]
async fn a_part_is_not_continued_in_another_file_although_rclone_has_heard_of_that() {
    let site = Site::new(0, 64).await;
    site.correct(&[("a", b"1884")]).await;
    for range in ["0-1", "2-", "0-1"] {
        body(site.part(RCLONE, "a", range).await).await;
    }
    site.correct(&[("a", b"1905")]).await;
    site.tell_rclone().await;
    for (range, part) in [("3-", "5"), ("0-1", "19"), ("2-", "05")] {
        assert_eq!(text(site.part(RCLONE, "a", range).await).await, part, "for another reader");
    }
    for range in ["2-", "2-", "1-2"] {
        assert_eq!(site.part(RCLONE, "a", range).await.status(), 412);
    }
    site.tell_rclone().await;
    assert_eq!(site.part(RCLONE, "a", "2-").await.status(), 206, "it has begun again");
}

#[tokio::test(start_paused = true)]
async fn a_mirror_fetches_the_parts_of_each_correction_in_any_order() {
    let site = Site::new(0, 64).await;
    for file in [b"1884", b"1905", b"1884"] {
        site.correct(&[("a", file)]).await;
        site.tell_rclone().await;
        for (range, at) in [("2-2", 2), ("3-3", 3), ("0-0", 0), ("1-1", 1)] {
            assert_eq!(body(site.part(RCLONE, "a", range).await).await, [file[at]]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn curl_and_wget_do_not_resume_a_cut_download_in_a_corrected_file() {
    let (site, curl, wget) = (Site::new(0, 64).await, "curl/7.88.1", "Wget/1.21.3");
    site.correct(&[("a", &vec![1; MIB]), ("whole", b"1884"), ("same", b"1884")]).await;
    let mut pieces = site.part(curl, "a", "0-").await.into_body().into_data_stream();
    pieces.next().await.unwrap().unwrap();
    drop(pieces);
    body(site.part(curl, "whole", "0-").await).await;
    site.correct(&[("a", &vec![2; MIB]), ("whole", b"1905"), ("same", b"1884")]).await;
    for (agent, name, range, status) in [
        (curl, "a", "100-", 412),
        (curl, "a", "100-200", 206),
        (curl, "whole", "2-", 206),
        (wget, "a", "100-", 412),
        (wget, "whole", "4-", 307),
        (wget, "same", "2-", 307),
        ("Mozilla/5.0", "a", "100-", 206),
    ] {
        assert_eq!(site.part(agent, name, range).await.status(), status, "{agent} {name} {range}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_is_a_later_part_of_a_corrected_file_redirected_while_its_name_is_unconfirmed() {
    let site = Site::new(0, 64).await;
    site.correct(&[("a", b"1884"), ("same", b"1884")]).await;
    site.tell_rclone().await;
    site.correct(&[("a", b"1905"), ("same", b"1884")]).await;
    sleep(Duration::from_secs(6)).await;
    for agent in [RCLONE, "Wget/1.21.3"] {
        assert_eq!(site.part(agent, "a", "2-").await.status(), 412);
        assert_eq!(site.part(agent, "same", "2-").await.status(), 307);
    }
    site.ask("HEAD /c/rolls/a", &[("user-agent", RCLONE)], b"").await;
    assert_eq!(site.part(RCLONE, "a", "2-").await.status(), 307);
}

/// A reader of `rclone mount` that has the old file open sends the same as a new one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "two versions are joined")]
async fn rclone_cannot_seek_into_another_file_after_a_listing() {
    let site = Site::new(0, 64).await;
    site.correct(&[("a", b"1884")]).await;
    body(site.part(RCLONE, "a", "0-1").await).await;
    site.correct(&[("a", b"1905")]).await;
    site.tell_rclone().await;
    assert_ne!(text(site.part(RCLONE, "a", "3-").await).await, "5", "two versions are joined");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the part is refused")]
async fn rclone_gets_a_part_of_a_corrected_file_that_another_gateway_has_told_it_of() {
    let sites = [Site::new(0, 64).await, Site::new(0, 64).await];
    for site in &sites {
        site.correct(&[("a", b"1884")]).await;
        site.correct(&[("a", b"1905")]).await;
    }
    sites[0].tell_rclone().await;
    assert_eq!(sites[1].part(RCLONE, "a", "2-3").await.status(), 206, "the part is refused");
}

#[tokio::test(start_paused = true)]
async fn a_head_vouches_for_nothing_once_another_file_has_been_sent() {
    let site = Site::new(0, 64).await;
    site.correct(&[("a", b"1884")]).await;
    site.tell_rclone().await;
    site.correct(&[("a", b"1905")]).await;
    body(site.part(RCLONE, "a", "0-").await).await;
    site.correct(&[("a", b"1884")]).await;
    assert_eq!(site.part(RCLONE, "a", "2-").await.status(), 412);
}

impl Site {
    /// Whether wget may resume a file once the version before the newest is withdrawn.
    async fn resumes_after_a_withdrawal(&self, name: &str) -> bool {
        let first = self.folder(&[("a", b"1884"), ("same", b"1884")]).await;
        self.correct(&[("a", b"1905"), ("same", b"1884")]).await;
        self.withdraw([first.top()[0]]);
        match self.part("Wget/1.21.3", name, "2-").await.status().as_u16() {
            status @ (307 | 412) => status == 307,
            status => panic!("{status}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn wget_resumes_an_unchanged_file_although_the_version_that_it_began_in_is_withdrawn() {
    for name in ["a", "same"] {
        let site = Site::new(0, 64).await;
        site.correct(&[("a", b"1884"), ("same", b"1884")]).await;
        site.get(&format!("/c/rolls/{name}"), &[("user-agent", "Wget/1.21.3")]).await;
        assert_eq!(site.resumes_after_a_withdrawal(name).await, name == "same");
    }
}

/// Nobody can tell any more whether that version had another file there.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is refused")]
async fn wget_resumes_an_unchanged_file_at_a_gateway_that_never_saw_it_in_a_withdrawn_version() {
    let site = Site::new(0, 64).await;
    site.correct(&[("a", b"1884"), ("same", b"1884")]).await;
    assert!(site.resumes_after_a_withdrawal("same").await, "it is refused");
}
