//! What is kept beside chunks: decoded pages of folders, sorted folders and files' types.

use sectionstore_client::FolderEntry;

use super::*;

const BROWSER: [(&str, &str); 1] = [("accept", "text/html")];

/// Saves a folder of these files, and gives its path on the site, with its page's address.
async fn folder(site: &Site, files: &[(&str, &[u8])]) -> (String, Address) {
    let entries = files.iter().map(async |&(name, bytes)| {
        let link = site.memory.publisher().put_stream(bytes).await.unwrap();
        FolderEntry { name: name.into(), link }
    });
    let link = site.memory.save_folder(join_all(entries).await);
    (format!("/a/{link}"), link.top()[0])
}

#[tokio::test(start_paused = true)]
async fn a_new_version_with_the_same_names_and_sizes_shows_nothing_of_the_old() {
    let site = Site::new(16, 64).await;
    for (words, other) in [("quince", "quokka"), ("quokka", "quince"), ("quince", "quokka")] {
        let (path, _) = folder(&site, &[("about.txt", words.as_bytes()), (words, b"x")]).await;
        site.publish("box", &path[3..].parse().unwrap());
        for asked in ["", "about.txt", "about.txt?view"] {
            let got = text(site.get(&format!("/c/box/{asked}"), &BROWSER).await).await;
            assert!(got.contains(words) && !got.contains(other), "{asked}: {got}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_that_is_kept_outlasts_a_withdrawal() {
    let site = Site::new(16, 64).await;
    let (path, page) = folder(&site, &[("about.txt", b"a secret"), ("b.txt", b"public")]).await;
    let all = async || {
        let answers = ["", "about.txt", "about.txt?view", "b.txt", "b.txt?view", "absent"];
        join_all(answers.map(async |asked| {
            let got = site.get(&format!("{path}/{asked}"), &BROWSER).await;
            (got.status().as_u16(), text(got).await)
        }))
        .await
        .into_iter()
        .collect::<(Vec<_>, Vec<_>)>()
    };
    let (statuses, texts) = all().await;
    assert_eq!(statuses, [200, 200, 200, 200, 200, 404]);
    assert!(texts[0].contains("a secret") && texts[4].contains("about.txt"));

    site.withdraw([Address::of_chunk(b"a secret")]);
    let (statuses, texts) = all().await;
    assert_eq!(statuses, [200, 451, 451, 200, 200, 404]);
    assert!(!texts.concat().contains("a secret") && !texts[4].contains("about.txt"));

    site.withdraw([page]);
    assert_eq!(all().await.0, [451; 6]);
}

#[tokio::test]
async fn a_decoded_page_is_judged_each_time() {
    let site = Site::new(0, 64).await;
    let root = folder(&site, &[("a", b"record")]).await.0[3..].parse().unwrap();
    let reader = site.memory.reader().with_decoded_pages(content::DECODED_PAGES);
    reader.resolve(&root, "a").await.unwrap();
    let got = reader.with_filter(|page| Err(Error::TakenDown(page))).resolve(&root, "a").await;
    assert!(matches!(got, Err(Error::TakenDown(_))), "{got:?}");
}

#[tokio::test(start_paused = true)]
async fn without_a_cache_no_path_text_or_folder_is_served_from_memory() {
    for (cache_mib, status) in [(0, 503), (16, 200)] {
        let site = Site::new(cache_mib, 64).await;
        let (path, page) = folder(&site, &[("a.txt", b"words")]).await;
        let words = Address::of_chunk(b"words");
        for (asked, lost) in [("", page), ("a.txt", page), ("a.txt", words), ("a.txt?view", words)]
        {
            let path = format!("{path}/{asked}");
            assert_eq!(site.get(&path, &BROWSER).await.status(), 200);
            site.memory.state().unavailable.insert(lost);
            assert_eq!(site.get(&path, &BROWSER).await.status(), status, "{asked}");
            site.memory.state().unavailable.clear();
        }
    }
}

#[tokio::test]
async fn a_type_is_not_taken_from_another_name_another_file_or_a_shorter_look() {
    let site = Site::new(16, 64).await;
    let with_end = |end: &[u8]| [&[b' '; 2000], end].concat();
    let (old, new) =
        (with_end(b"Gr\xfc\xdfe aus M\xfcnchen..."), with_end("Grüße aus München".as_bytes()));
    let (path, _) = folder(&site, &[("old.txt", &old), ("new.txt", &new), ("new.png", &new)]).await;
    site.ask(&format!("HEAD {path}/old.txt"), &[], b"").await;
    let types = [
        ("old.txt", "text/plain; charset=windows-1252"),
        ("new.txt", "text/plain; charset=utf-8"),
        ("new.png", "image/png"),
    ];
    for (name, mime) in types.repeat(2) {
        assert_eq!(header(&site.get(&format!("{path}/{name}"), &[]).await, "content-type"), mime);
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_does_not_queue_for_a_folder_that_cannot_be_read() {
    let site = Site::new(16, 64).await;
    let (path, page) = folder(&site, &[("a.txt", b"words")]).await;
    let status = async || site.get(&format!("{path}/"), &BROWSER).await.status();
    site.memory.state().unavailable.insert(page);
    site.memory.state().delay = Duration::from_millis(300);
    let began = Instant::now();
    assert_eq!(join_all((0..30).map(|_| status())).await, [503; 30]);
    assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());

    site.memory.state().unavailable.clear();
    assert_eq!(status().await, 200);
    let hits = site.shared.metrics.hits.get();
    assert_eq!(status().await, 200);
    assert_eq!(site.shared.metrics.hits.get(), hits, "the folder is kept sorted after all");
}
