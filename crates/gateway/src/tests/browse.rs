//! The pages for readers.

use std::io::Read;

use sectionstore_client::FolderEntry;

use super::*;
use crate::metrics::Metrics;

const BROWSER: [(&str, &str); 1] = [("accept", "text/html,application/xml;q=0.9,*/*;q=0.8")];

/// A gateway whose collection has these files. Each holds the words "text of" and its path.
struct Archive {
    site: Site,
    top: String,
}

impl Archive {
    async fn new(paths: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        Self::with_cache(0, paths).await
    }

    async fn with_cache(
        cache_mib: usize,
        paths: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Self {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(1024));
        for path in paths {
            let file = dir.path().join("box").join(path.as_ref());
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, format!("text of {}", path.as_ref())).unwrap();
        }
        let root = memory.publisher().put(&dir.path().join("box"), |_| {}).await.unwrap();
        let top = format!("/a/{root}/");
        let (collection, title) = (Some(Root::Link(root)), "Town & <Country>".to_owned());
        let config = Config { collection, title, cache_mib, ..Config::default() };
        let site = Site::with(config, memory.clone()).await;
        Self { site, top }
    }

    async fn open(&self, path: &str) -> Response {
        let top = if path.starts_with('/') { "" } else { &self.top };
        self.site.get(&format!("{top}{path}"), &BROWSER).await
    }

    /// The page's main part, with the collection's URL left out of its links.
    async fn page(&self, path: &str) -> String {
        let page = self.open(path).await;
        assert_eq!(page.status(), 200, "{path}");
        all(&text(page).await, "<main>", "</main>")[0].replace(&self.top, "")
    }

    async fn turn(&self, path: &str, rel: &str) -> Option<String> {
        let found = all(&self.page(path).await, &format!("rel=\"{rel}\" href=\""), "\"").pop();
        found.map(|url| url.replace("&amp;", "&"))
    }

    async fn names(&self, path: &str) -> Vec<String> {
        all(&all(&self.page(path).await, "<tbody>", "</tbody>").concat(), "<bdi>", "</bdi>")
    }

    async fn deny(&self, paths: &[&str]) {
        self.site
            .deny(&Vec::from_iter(paths.iter().map(|path| format!("{}{path}", self.top))))
            .await;
    }

    async fn link(&self, path: &str) -> Link {
        let root = self.top[3..].trim_end_matches('/').parse().unwrap();
        self.site.memory.reader().resolve(&root, path).await.unwrap()
    }
}

/// Each part of `page` that lies between `start` and `end`.
fn all(page: &str, start: &str, end: &str) -> Vec<String> {
    page.split(start).skip(1).map(|rest| rest.split(end).next().unwrap().to_owned()).collect()
}

#[tokio::test]
async fn the_front_page_is_the_collections_under_the_archives_title() {
    let archive = Archive::new(["README.txt", "maps/1.png"]).await;
    let front = text(archive.site.get("/", &[]).await).await;
    assert!(front.contains("<title>Town &amp; &lt;Country&gt;</title>"), "{front}");
    assert!(front.contains(">text of README.txt<") && front.contains("href=\"/network\""));
    assert_eq!(archive.names("/").await, ["maps", "README.txt"]);
    assert!(text(archive.site.get("/network", &[]).await).await.contains("id=\"atlas\""));
    // Whoever saves a folder must not be able to have it cited as the archive's.
    let other = archive.page(&format!("/a/{}/1.png?view", archive.link("maps").await)).await;
    assert!(!other.contains("Town") && archive.page("maps/1.png?view").await.contains("Town"));
}

#[tokio::test]
async fn a_listing_has_each_entry_once_in_natural_order_whichever_way_it_is_leafed_through() {
    let folders = Vec::from_iter((1..=210).map(|number| format!("z {number}")));
    let files = Vec::from_iter((1..=290).map(|n| format!("{} #{n}+.tif", ["page", "Page"][n % 2])));
    let paths = folders.iter().map(|name| format!("{name}/x")).chain(files.clone());
    let archive = Archive::new(paths).await;
    let (mut pages, mut next) = (Vec::new(), Some(String::new()));
    while let Some(path) = next {
        assert_eq!(archive.turn(&path, "prev").await.as_ref(), pages.last().map(|(path, _)| path));
        next = archive.turn(&path, "next").await;
        pages.push((path.clone(), archive.names(&path).await));
    }
    assert_eq!(Vec::from_iter(pages.iter().map(|(_, names)| names.len())), [200, 200, 100]);
    assert!(archive.page(&pages[2].0).await.contains("401 to 500 of 500 items"));
    assert!(pages.into_iter().flat_map(|(_, names)| names).eq([folders, files.clone()].concat()));

    let second = archive.turn("?q=PAGE", "next").await.unwrap();
    assert_eq!(archive.names(&second).await, files[200..]);
    assert_eq!(archive.names("?q=tif+%2329").await, ["Page #29+.tif", "page #290+.tif"]);
    let none = archive.page("?q=%22%3E%3Cb%3E").await;
    assert!(none.contains("No items") && !none.contains("<b>"), "{none}");
    let up = all(&archive.page("page%20%23290%2B.tif?view").await, "<li><a href=\"", "\"");
    assert_eq!(archive.names(&up[0]).await, files[289..]);
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_kept_sorted_gives_the_same_pages_as_a_scan_whatever_is_denied_later() {
    let files = (0..150).flat_map(|n| ["jpg", "tif", "xml"].map(|end| format!("p{n}.{end}")));
    let files = Vec::from_iter(files.chain(["About.txt", "README.txt", "z/1"].map(String::from)));
    let (scanned, sorted) = (Archive::new(&files).await, Archive::with_cache(64, &files).await);
    let listings = ["", "?q=P", "?q=p&from=p99.tif", "?q=none", "?from=z/", "?from=zz"];
    let pages =
        files.iter().step_by(7).flat_map(|it| [format!("{it}?view"), format!("?from={it}")]);
    let pages = Vec::from_iter(pages.chain(listings.map(String::from)));
    for denied in [&[][..], &["About.txt", "p1.jpg", "p1.tif", "p1.xml", "p2.jpg", "p3.tif"]] {
        tokio::join!(scanned.deny(denied), sorted.deny(denied));
        for page in &pages {
            assert_eq!(sorted.page(page).await, scanned.page(page).await, "{page}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_shares_one_scan_which_does_not_outlast_the_withdrawal_of_a_manifest() {
    let archive = Archive::with_cache(64, (0..3000).map(|n| format!("{n}.png"))).await;
    let turns = (0..100).map(async |n| archive.turn(&format!("{n}.png?view"), "next").await);
    assert!(join_all(turns).await.into_iter().eq((1..=100).map(|n| Some(format!("{n}.png?view")))));
    let Metrics { hits, misses, merges, .. } = &*archive.site.shared.metrics;
    let reads = hits.get() + misses.get() + merges.get();
    assert!(reads < 1000, "{reads} chunks were read");

    assert_eq!(archive.open("999.png").await.status(), 200);
    let chunks = archive.site.memory.state().chunks.clone();
    let last = chunks.iter().filter(|(_, it)| it.windows(8).any(|name| name == b"\x07999.png"));
    archive.site.withdraw(last.map(|(address, _)| *address));
    assert_eq!(archive.open("999.png").await.status(), 451);
    assert_eq!(archive.open("?q=999").await.status(), 451);
}

#[tokio::test]
async fn pages_and_whole_listings_are_compressed_for_those_who_ask() {
    let archive = Archive::new((0..1000).map(|number| format!("Müller {number}"))).await;
    assert_eq!(archive.names("?q=muller+999").await, ["Müller 999"]);
    for (accept, rows) in [(BROWSER[0].1, 200), ("*/*", 1000), ("application/json", 1000)] {
        let get = async |coding| {
            archive.site.get(&archive.top, &[("accept", accept), ("accept-encoding", coding)]).await
        };
        let (plain, packed) = (get("br, gzip;q=0").await, get("br, gzip").await);
        assert_eq!(header(&packed, "content-encoding"), "gzip");
        assert_eq!(header(&packed, "vary"), "Accept, Accept-Encoding");
        assert!(plain.headers().get("etag").is_none_or(|tag| tag != packed.headers()["etag"]));
        let (plain, packed, mut unpacked) = (text(plain).await, body(packed).await, String::new());
        flate2::read::GzDecoder::new(&packed[..]).read_to_string(&mut unpacked).unwrap();
        assert!(unpacked == plain && packed.len() < plain.len() / 2);
        assert_eq!(plain.matches("Müller").count(), rows);
    }
}

#[tokio::test]
async fn a_master_is_shown_by_its_jpeg_and_next_leads_past_its_other_forms() {
    let forms = ["9.tif", "9.JPG", "9.alto", "10.tif", "10.jpg", "11.alto", "11.jp2", "11.jpg"];
    let archive = Archive::new(forms.into_iter().chain(["12.tif", "folder/1.tif"])).await;
    let shown = async |name| all(&archive.page(name).await, "<img src=\"", "\"");
    assert_eq!(shown("9.tif?view").await, ["9.JPG"]);
    assert_eq!(shown("11.jp2?view").await, ["11.jpg"]);
    assert!(shown("12.tif?view").await.is_empty() && shown("9.alto?view").await.is_empty());
    let downloads = all(&archive.page("9.tif?view").await, "<li><a class=\"button\" href=\"", "\"");
    assert_eq!(downloads, ["9.tif", "9.JPG", "9.alto"]);
    for (from, rel, to) in [
        ("9.tif", "prev", None),
        ("9.tif", "next", Some("10.tif")),
        ("10.tif", "next", Some("11.jp2")),
        ("10.jpg", "next", Some("11.jpg")),
        ("11.jpg", "prev", Some("10.jpg")),
        ("12.tif", "next", None),
    ] {
        let turned = archive.turn(&format!("{from}?view"), rel).await;
        assert_eq!(turned, to.map(|to| format!("{to}?view")), "{rel} from {from}");
    }
    assert_eq!(text(archive.open("9.tif").await).await, "text of 9.tif");
    let proxied = [("host", "archive.example"), ("x-forwarded-proto", "https")];
    let page = text(archive.site.get(&format!("{}9.tif?view", archive.top), &proxied).await).await;
    assert!(page.contains(&format!(">https://archive.example{}9.tif?view<", archive.top)));
}

#[tokio::test(start_paused = true)]
async fn no_page_shows_or_leads_to_what_is_denied() {
    let archive = Archive::new(["a/1.tif", "a/1.jpg", "a/2.txt", "a/3.tif", "a/About.txt"]).await;
    assert!(archive.page("a/").await.contains("text of a/About.txt"));
    archive.deny(&["a/1.jpg", "a/2.txt", "a/About.txt"]).await;
    for a in ["a/".to_owned(), format!("/a/{}/", archive.link("a").await)] {
        let listing = archive.page(&a).await;
        assert_eq!(listing.matches("taken down").count(), 3, "{listing}");
        assert!(!listing.contains("text of") && !listing.contains("2.txt?view"), "{listing}");
        let master = archive.page(&format!("{a}1.tif?view")).await;
        assert!(!master.contains("1.jpg") && !master.contains("2.txt"), "{master}");
        assert!(master.contains("3.tif?view"), "{master}");
        assert_eq!(archive.open(&format!("{a}2.txt?view")).await.status(), 451);
    }
    let own = format!("/a/{}?view", archive.link("a/2.txt").await);
    assert_eq!(archive.open(&own).await.status(), 451);
    archive.deny(&[""]).await;
    assert_eq!(archive.open("/").await.status(), 451);
}

#[tokio::test(start_paused = true)]
async fn a_browser_gets_each_refusal_as_a_page_and_a_record_outlasts_a_part_of_its_folder() {
    let archive = Archive::new((100..200).map(|number| format!("{number}.png"))).await;
    let is_last = |page: &[u8]| page.windows(7).any(|name| name == b"199.png");
    let chunks = archive.site.memory.state().chunks.clone();
    let lost = chunks.iter().filter(|(_, chunk)| is_last(chunk)).map(|(address, _)| *address);
    let lost = lost.chain([Address::of_chunk(b"text of 101.png")]);
    archive.site.memory.state().unavailable.extend(lost);
    assert!(archive.page("100.png?view").await.contains("cannot be read just now"));
    for (path, status) in
        [("/a/link1", 400), ("/x", 404), ("0%3Cb%3E", 404), ("", 503), ("101.png?view", 503)]
    {
        let refusal = archive.open(path).await;
        assert!(refusal.status() == status && header(&refusal, "cache-control") == "no-store");
        assert_eq!(refusal.headers().contains_key("retry-after"), status == 503);
        assert!(header(&refusal, "content-type").starts_with("text/html"));
        let page = text(refusal).await;
        assert!(page.contains("<h1>") && !page.contains("<b>"), "{page}");
    }
    assert_eq!(text(archive.site.get("/x", &[]).await).await.lines().count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_citation_names_its_version_and_a_page_says_what_a_later_one_has_made_of_it() {
    let archive = Archive::new(["a/1.png", "a/2.png", "a/3.png", "b/2.png"]).await;
    let (site, first) = (&archive.site, archive.link("a").await);
    site.publish("maps", &first);
    let page = archive.page("/c/maps/1.png?view").await;
    assert!(page.contains("maps, 1.png. Version 1. <a href=\"/c/maps@1/1.png?view\""), "{page}");
    assert!(page.contains(&first.to_string()) && page.contains("<img src=\"/c/maps@1/1.png\""));
    assert!(page.contains("href=\"/c/maps/2.png?view\"") && !page.contains("class=\"note\""));

    let entry =
        async |name: &str, path| FolderEntry { name: name.into(), link: archive.link(path).await };
    let second = [entry("1.png", "a/1.png").await, entry("2.png", "b/2.png").await];
    site.publish("maps", &site.memory.save_folder(second));
    for (name, fate, newest) in [
        ("1.png", "is the same in it", "/c/maps/1.png?view"),
        ("2.png", "has changed since", "/c/maps/2.png?view"),
        ("3.png", "has been moved or removed since", "/c/maps/"),
    ] {
        let cited = archive.open(&format!("/c/maps@1/{name}?view")).await;
        assert_eq!(header(&cited, "cache-control"), "no-cache");
        let note = format!("a later one, version 2. This record {fate}. <a href=\"{newest}\"");
        assert!(text(cited).await.contains(&note), "{name}");
    }
    assert!(!archive.page("/c/maps@2/").await.contains("class=\"note\""));
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(archive.page("/c/maps@2/").await.contains("cannot confirm just now"));
    assert!(archive.page("/c/maps@1/").await.contains("cannot confirm just now"));
}

#[tokio::test(start_paused = true)]
async fn a_cited_record_is_the_same_only_if_all_its_forms_are() {
    let archive = Archive::new(["1.tif", "1.jpg", "better.jpg"]).await;
    let publish = async |files: &[(&str, &str)]| {
        let entry = async |(name, path): &(&str, &str)| FolderEntry {
            name: (*name).into(),
            link: archive.link(path).await,
        };
        let entries = join_all([("1.tif", "1.tif")].iter().chain(files).map(entry)).await;
        archive.site.publish("maps", &archive.site.memory.save_folder(entries));
    };
    publish(&[("1.jpg", "1.jpg")]).await;
    for (files, fate) in [
        (&[("1.jpg", "better.jpg")][..], "has changed since: 1.jpg has been replaced."),
        (&[], "has changed since: 1.jpg has been removed."),
        (&[("1.jpg", "1.jpg"), ("1.png", "1.jpg")], "has changed since: 1.png has been added."),
        (&[("1.jpg", "1.jpg"), ("2.jpg", "better.jpg")], "is the same in it."),
    ] {
        publish(files).await;
        for end in ["", ".", "),", "%E2%80%9D"] {
            let page = archive.page(&format!("/c/maps@1/1.tif?view{end}")).await;
            assert!(page.contains(&format!("This record {fate}")), "{page}");
        }
    }
}

#[tokio::test]
async fn a_text_is_shown_with_its_own_letters_however_it_was_saved() {
    let (site, line) = (Site::new(0, 64).await, "Zoë Müller paid £5");
    let utf16 = Vec::from_iter(format!("\u{feff}{line}").encode_utf16().flat_map(u16::to_le_bytes));
    for (name, bytes, mime) in [
        ("About.txt", &b"Zo\xeb M\xfcller paid \xa35"[..], "text/plain; charset=windows-1252"),
        ("About.txt", &utf16, "text/plain; charset=utf-16le"),
        ("notes.md", line.as_bytes(), "text/markdown; charset=utf-8"),
    ] {
        let link = site.memory.publisher().put_stream(bytes).await.unwrap();
        let top = site.memory.save_folder([FolderEntry { name: name.into(), link }]);
        let get = async |path: &str| site.get(&format!("/a/{top}/{path}"), &[]).await;
        assert_eq!(header(&get(name).await, "content-type"), mime);
        assert!(text(get(&format!("{name}?view")).await).await.contains(line), "{mime}");
        assert_eq!(text(get("?view").await).await.contains(line), name == "About.txt", "{mime}");
    }
}

#[tokio::test]
async fn a_recording_is_played_in_a_form_that_browsers_know_or_has_a_note() {
    let files =
        "film.mkv film.mp3 film.mp4 reel.mxf reel.webm tape.aiff tape.m4a alone.mov alone.mp3";
    let archive = Archive::new(files.split(' ')).await;
    for (name, tag, played) in [
        ("film.mkv", "video", "film.mp4"),
        ("reel.mxf", "video", "reel.webm"),
        ("tape.aiff", "audio", "tape.m4a"),
        ("film.mp3", "audio", "film.mp3"),
        ("alone.mov", "video", "alone.mov"),
    ] {
        let page = archive.page(&format!("{name}?view")).await;
        assert_eq!(
            all(&page, &format!("<{tag} controls preload=\"metadata\" src=\""), "\""),
            [played]
        );
        assert_eq!(page.contains("which lies beside it"), name != played, "{name}");
        assert_eq!(page.contains("Many browsers cannot play"), name == "alone.mov", "{name}");
    }
}

#[tokio::test]
async fn a_file_has_the_registered_type_of_its_format_by_its_name_and_by_its_start() {
    let site = Site::new(0, 64).await;
    let files: [(_, &[u8], _); 6] = [
        ("a.M4A", b"\0", "audio/mp4"),
        ("a.mkv", b"\0", "video/matroska"),
        ("a.yaml", b"a: b", "application/yaml"),
        ("a.j2k", b"\0", "image/j2c"),
        ("tape", b"fLaC\0\0\0\x22", "audio/flac"),
        ("wave", b"RIFF\0\0\0\0WAVEfmt ", "audio/wav"),
    ];
    let link = site.folder(&files.map(|(name, bytes, _)| (name, bytes))).await;
    for (name, _, mime) in files {
        assert_eq!(
            header(&site.get(&format!("/a/{link}/{name}"), &[]).await, "content-type"),
            mime
        );
    }
    assert_eq!(site.paths(&format!("/a/{link}/"), "b").await, ["a.yaml"]);
}

#[tokio::test]
async fn a_surname_is_no_extension() {
    let archive = Archive::new(["Letter to J.Brown", "Letter to J.Smith"]).await;
    let next = archive.turn("Letter%20to%20J.Brown?view", "next").await;
    assert_eq!(next.as_deref(), Some("Letter%20to%20J.Smith?view"));
}

#[tokio::test]
async fn no_shared_cache_may_keep_one_form_of_a_listing() {
    let archive = Archive::new(["a"]).await;
    for accept in ["application/json", "*/*"] {
        let listing = archive.site.get(&archive.top, &[("accept", accept)]).await;
        assert_eq!(header(&listing, "cache-control"), "private, max-age=31536000, immutable");
    }
}

#[tokio::test]
async fn what_is_withdrawn_is_refused_from_the_cache_in_the_collection_and_as_an_upload() {
    use sectionstore_protocol::notice::{List, Notices, Takedowns};

    let (dir, memory, scan) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK), random(9 * CHUNK));
    fs::write(dir.path().join("long"), &scan).unwrap();
    fs::write(dir.path().join("short"), "secret").unwrap();
    fs::write(dir.path().join("other"), "public").unwrap();
    let root = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    let collection = Some(Root::Link(root.clone()));
    let site = Site::with(Config { collection, ..Config::default() }, memory).await;
    let statuses = async || {
        let answers =
            ["long", "short", "short?view", "other"].map(|name| format!("/a/{root}/{name}"));
        let answers = join_all(answers.iter().map(|path| site.get(path, &[]))).await;
        Vec::from_iter(answers.iter().map(|answer| answer.status().as_u16()))
    };
    assert_eq!(statuses().await, [200; 4]);

    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new([b"secret", &scan[8 * CHUNK..]].map(|c| Address::of_chunk(c).0));
    notices.amend_steward(&cast.network, &cast.steward().secret, |n| n.withdrawn = list).unwrap();
    notices.add_pieces(&pieces);
    let mut takedowns = Takedowns::default();
    takedowns.follow(&notices);
    site.shared.deny.set_takedowns(takedowns);
    assert_eq!(statuses().await, [451, 451, 451, 200]);
    assert_eq!(text(site.get("/", &[]).await).await.matches("taken down").count(), 1);
    let upload = site.ask("POST /upload", &[("authorization", "Bearer secret")], b"secret").await;
    assert_eq!(upload.status(), 451);
    assert!(text(upload).await.contains("shares a chunk with"));
    site.shared.deny.set_takedowns(Takedowns::default());
    assert_eq!(statuses().await, [200; 4]);
}

#[tokio::test(start_paused = true)]
async fn an_upload_is_not_acknowledged_by_old_lists_of_takedowns() {
    use sectionstore_protocol::notice::{List, Notices, Takedowns};

    let (site, scan) = (Site::new(0, 64).await, random(9 * CHUNK));
    let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
    let (list, pieces) = List::new([Address::of_chunk(&scan[..CHUNK]).0]);
    notices.amend_steward(&cast.network, &cast.steward().secret, |n| n.withdrawn = list).unwrap();
    notices.add_pieces(&pieces);
    let mut takedowns = Takedowns::default();
    takedowns.follow(&notices);
    site.memory.state().delay = Duration::from_secs(2);
    let token = [("authorization", "Bearer secret")];
    let withdraw = async {
        sleep(Duration::from_secs(1)).await;
        site.shared.deny.set_takedowns(takedowns);
    };
    let (upload, ()) = tokio::join!(site.ask("POST /upload", &token, &scan), withdraw);
    assert_eq!(upload.status(), 451, "it was withdrawn meanwhile");

    drop(site.shared.deny.follow_notices(&site.monitor.client));
    assert_eq!(
        site.ask("POST /upload", &token, b"other").await.status(),
        503,
        "no lists have come"
    );
}

#[tokio::test]
async fn a_page_is_about_the_same_record_in_any_spelling() {
    let archive = Archive::new(["a.png", "u\u{308}.tif", "u\u{308}.jpg", "z.png"]).await;
    for path in ["u%CC%88.tif?view", "%C3%BC.tif?view"] {
        let page = archive.page(path).await;
        assert!(page.contains("<img src=\"u%CC%88.jpg\""), "{page}");
        assert_eq!(archive.turn(path, "prev").await.unwrap(), "a.png?view");
        assert_eq!(archive.turn(path, "next").await.unwrap(), "z.png?view");
    }
}
