//! The deny list.

use super::*;
use crate::metrics::Metrics;

pub async fn until(site: &Site, path: &str, status: u16) {
    let answered = async {
        while site.get(path, &[]).await.status() != status {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let late = tokio::time::timeout(Duration::from_secs(60), answered).await.is_err();
    assert!(!late, "{path} never gave {status}");
}

#[tokio::test]
async fn what_is_denied_is_refused_by_every_way_until_it_is_allowed_again() {
    let (dir, memory, scan) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK), random(9 * CHUNK));
    let (folder, list) = (dir.path().join("box"), dir.path().join("denied"));
    fs::create_dir_all(folder.join("private papers")).unwrap();
    fs::write(folder.join("private papers/scan"), &scan).unwrap();
    fs::write(folder.join("private"), "public").unwrap();
    let root = format!("/a/{}", memory.publisher().put(&folder, |_| {}).await.unwrap());
    fs::write(&list, "# nothing yet\n").unwrap();
    let deny = Arc::new(DenyList::open(list.clone(), None).unwrap());
    let site = Site::with(Config { deny: deny.clone(), ..Config::default() }, memory.clone()).await;
    let _following = site.follow_deny_list();

    let inner = format!("{root}/private%20papers/scan");
    let (own, part) = (site.save(&scan).await, site.save(&scan[CHUNK..2 * CHUNK]).await);
    let etag = header(&site.get(&inner, &[]).await, "etag").to_owned();
    fs::write(&list, format!("https://archive.example{root}/private%20papers/?x\n")).unwrap();
    for way in [&inner, &own, &part, &format!("/copies?link={}", &own[3..])] {
        until(&site, way, 451).await;
    }
    let refused = site.get(&inner, &[("if-none-match", &etag)]).await;
    assert!(refused.status() == 451 && header(&refused, "cache-control") == "no-store");
    assert_eq!(site.get(&format!("{root}/private"), &[]).await.status(), 200);

    // A slip of the hand adds what it can, and brings nothing back.
    let other = site.save(b"other").await;
    fs::write(&list, format!("lonk1\n{}\n", &other[3..])).unwrap();
    until(&site, &other, 451).await;
    assert_eq!(site.get(&own, &[]).await.status(), 451);
    assert!(
        DenyList::open(list.clone(), None).is_err_and(|error| error.to_string().contains("line 1"))
    );

    fs::write(&list, "").unwrap();
    until(&site, &inner, 200).await;
}

#[tokio::test]
async fn a_list_is_read_again_although_its_length_and_time_are_the_same() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let (draft, list) = (dir.path().join("draft"), dir.path().join("denied"));
    fs::write(&list, "").unwrap();
    let deny = Arc::new(DenyList::open(list.clone(), None).unwrap());
    let site = Site::with(Config { deny: deny.clone(), ..Config::default() }, memory.clone()).await;
    let _following = site.follow_deny_list();
    for record in [b"one", b"two"] {
        let path = site.save(record).await;
        fs::write(&draft, &path).unwrap();
        fs::File::open(&draft).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
        fs::rename(&draft, &list).unwrap();
        until(&site, &path, 451).await;
    }
}

#[tokio::test]
async fn a_line_holds_before_it_has_been_followed() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    fs::write(dir.path().join("a"), "secret").unwrap();
    fs::write(dir.path().join("ab"), "public").unwrap();
    let root = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    fs::write(dir.path().join("denied"), format!("{root}/a")).unwrap();
    let deny = DenyList::open(dir.path().join("denied"), None).unwrap().into();
    let site = Site::with(Config { deny, ..Config::default() }, memory).await;
    assert_eq!(site.get(&format!("/a/{root}//a"), &[]).await.status(), 451);
    assert_eq!(site.get(&format!("/a/{root}/ab"), &[]).await.status(), 503, "it may be a copy");
    let _following = site.follow_deny_list();
    until(&site, &format!("/a/{root}/ab"), 200).await;
    assert_eq!(site.get(&format!("/a/{root}//a"), &[]).await.status(), 451);
}

/// For each form of line: by a link or by a name, and with the folder's page lost or one above it.
#[tokio::test(start_paused = true)]
async fn denied_files_served_after_start() {
    for (is_named, lost) in [(false, "private"), (false, ""), (true, "private"), (true, "")] {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
        let root = folder(&memory, &[("private/letter", b"letter".into())]).await;
        let collection = folder(&memory, &[("map", b"map".into())]).await;
        let lost = memory.reader().resolve(&root, lost).await.unwrap().top()[0];
        let list = dir.path().join("denied");
        let line = if is_named { "box/private".to_owned() } else { format!("{root}/private") };
        fs::write(&list, line).unwrap();
        let start = async || {
            memory.state().unavailable.insert(lost);
            let deny = DenyList::open(list.clone(), Some(collection.clone())).unwrap();
            let deny = deny.saved_in(dir.path().join("saved")).into();
            let config = Config { deny, cache_mib: 0, ..Config::default() };
            let site = Site::with(config, memory.clone()).await;
            site.publish("box", &root);
            site
        };
        let site = start().await;
        let (letter, other) = (site.save(b"letter").await, site.save(b"other").await);
        assert_eq!(site.get(&letter, &[]).await.status(), 503, "before the line is followed");
        let following = site.follow_deny_list();
        sleep(Duration::from_secs(100)).await;
        assert_eq!(site.get(&letter, &[]).await.status(), 503, "while a page is lost");
        assert_eq!(site.get(&format!("/a/{collection}/map"), &[]).await.status(), 200);
        memory.state().unavailable.clear();
        until(&site, &other, 200).await;
        assert_eq!(site.get(&letter, &[]).await.status(), 451);
        sleep(Duration::from_secs(1)).await;
        drop(following);

        // What has been found once is remembered.
        let site = start().await;
        let _following = site.follow_deny_list();
        sleep(Duration::from_secs(100)).await;
        assert_eq!(site.get(&letter, &[]).await.status(), 451);
        assert_eq!(site.get(&other, &[]).await.status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_file_under_a_named_line_is_not_served_while_its_version_is_unread() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let first = folder(&memory, &[("private/letter", b"letter".into())]).await;
    let second = folder(&memory, &[("private/diary", b"diary".into())]).await;
    let list = dir.path().join("denied");
    fs::write(&list, "box/private").unwrap();
    let deny = DenyList::open(list, None).unwrap().into();
    let site = Site::with(Config { deny, cache_mib: 0, ..Config::default() }, memory.clone()).await;
    site.publish("box", &first);
    let _following = site.follow_deny_list();
    until(&site, &site.save(b"letter").await, 451).await;

    memory.state().unavailable.insert(second.top()[0]);
    site.publish("box", &second);
    sleep(Duration::from_secs(100)).await;
    let status = site.get(&site.save(b"diary").await, &[]).await.status();
    assert_ne!(status, 200, "a new file under a line is served by its own link");
}

/// A gateway with this `line`, whose collection is `box`. It keeps what it has found in `dir`.
pub async fn site_of_box(memory: &Arc<Memory>, dir: &std::path::Path, line: &str) -> Site {
    fs::write(dir.join("denied"), line).unwrap();
    let deny = DenyList::open(dir.join("denied"), None).unwrap().saved_in(dir.join("saved")).into();
    let collection = Some(Root::Name("box".parse().unwrap(), None));
    Site::with(Config { deny, collection, cache_mib: 0, ..Config::default() }, memory.clone()).await
}

#[tokio::test(start_paused = true)]
async fn a_new_file_under_a_named_line_is_not_served_for_a_moment_nor_after_a_restart() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let first = folder(&memory, &[("private/letter", b"letter".into())]).await;
    let second = folder(&memory, &[("private/diary", b"diary".into())]).await;
    let site = site_of_box(&memory, dir.path(), "box/private").await;
    let (diary, other) = (site.save(b"diary").await, site.save(b"other").await);
    site.publish("box", &first);
    let following = site.follow_deny_list();
    until(&site, &other, 200).await;
    sleep(Duration::from_secs(1)).await;
    drop(following);
    site.publish("box", &second);
    assert_eq!(site.get(&diary, &[]).await.status(), 503, "before the line is followed again");

    let site = site_of_box(&memory, dir.path(), "box/private").await;
    assert_eq!(site.get(&diary, &[]).await.status(), 503, "before the name has been looked up");
    site.publish("box", &first);
    site.publish("box", &second);
    assert_eq!(site.get(&diary, &[]).await.status(), 503);
    let _following = site.follow_deny_list();
    until(&site, &diary, 451).await;
    assert_eq!(site.get(&other, &[]).await.status(), 200);
}

/// The collection is served although a line is unfinished, and a link has no name to judge its paths by.
#[tokio::test(start_paused = true)]
async fn a_new_file_under_a_named_line_is_not_served_under_the_collections_new_link() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let first = folder(&memory, &[("private/letter", b"letter".into())]).await;
    let files = [("private/diary", b"diary".into()), ("map", b"map".into())];
    let second = folder(&memory, &files).await;
    let site = site_of_box(&memory, dir.path(), "box/private").await;
    site.publish("box", &first);
    let following = site.follow_deny_list();
    until(&site, &site.save(b"other").await, 200).await;
    drop(following);
    site.publish("box", &second);
    assert_eq!(site.get(&format!("/a/{second}/private/diary"), &[]).await.status(), 451);
    assert_eq!(site.get(&format!("/a/{second}/map"), &[]).await.status(), 200);
}

/// The search of the collection takes 100 s here, and the pause after it four times that.
#[tokio::test(start_paused = true)]
async fn new_versions_close_nothing_else_while_the_collection_is_searched() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let (deep, site) =
        ("a/".repeat(100) + "scan", site_of_box(&memory, dir.path(), "box/private").await);
    let other = site.save(b"other").await;
    let mut versions = Vec::new();
    for number in 0..8 {
        let private = [number / 3].into();
        versions.push(folder(&memory, &[("private", private), (&deep, [9, number].into())]).await);
    }
    let newest = site.save(&[2]).await;
    let _following = site.follow_deny_list();
    memory.state().delay = Duration::from_millis(900);
    for (number, version) in versions.iter().enumerate() {
        site.publish("box", version);
        sleep(Duration::from_secs(if number == 0 { 30 } else { 5 })).await;
        assert_eq!(site.get(&other, &[]).await.status(), 200, "version {number}");
    }
    assert_ne!(site.get(&newest, &[]).await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_the_collection_stops_sparing_is_refused_although_its_line_cannot_be_read() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let (letter, map) = (("private/letter", b"letter".to_vec()), ("map", b"map".to_vec()));
    let first = folder(&memory, &[letter.clone(), ("copy", b"letter".into())]).await;
    let second = folder(&memory, &[letter, map]).await;
    let site = site_of_box(&memory, dir.path(), &format!("{first}/private")).await;
    let own = site.save(b"letter").await;
    site.publish("box", &first);
    let following = site.follow_deny_list();
    until(&site, &own, 200).await;
    sleep(Duration::from_secs(1)).await;
    drop(following);

    let private = memory.reader().resolve(&first, "private").await.unwrap();
    memory.state().unavailable.extend(private.top());
    let site = site_of_box(&memory, dir.path(), &format!("{first}/private")).await;
    site.publish("box", &first);
    site.publish("box", &second);
    let _following = site.follow_deny_list();
    until(&site, &own, 451).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_the_collection_stops_sparing_is_not_served_while_that_is_searched_again() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let deep = "a/".repeat(100) + "scan";
    let paths = ["private/a", "private/b", &deep, "a copy", "b copy"];
    let files = Vec::from_iter(paths.into_iter().zip([1, 2, 3, 1, 2].map(|byte| vec![byte])));
    let (first, second) = (folder(&memory, &files).await, folder(&memory, &files[..4]).await);
    let site = site_of_box(&memory, dir.path(), "box/private").await;
    let (kept, dropped) = (site.save(&[1]).await, site.save(&[2]).await);
    site.publish("box", &first);
    let _following = site.follow_deny_list();
    until(&site, &dropped, 200).await;
    sleep(Duration::from_secs(10)).await;

    memory.state().delay = Duration::from_millis(300);
    site.publish("box", &second);
    for _ in 0..5 {
        assert_ne!(site.get(&dropped, &[]).await.status(), 200);
        sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(site.get(&kept, &[]).await.status(), 200);
    until(&site, &dropped, 451).await;
}

/// rclone asks so for a name with a colon, and takes 404 for a file that it need not copy.
#[tokio::test(start_paused = true)]
async fn a_dot_in_a_path_is_the_folder_itself_and_leads_round_no_line() {
    let archive = Archive::new().await;
    archive.deny(&[&archive.url("a/bagit.txt")]).await;
    assert_eq!(archive.status(&archive.url("./b/./bagit.txt")).await, 200);
    assert_eq!(archive.status(&archive.url("./a/./bagit.txt")).await, 451);
    assert_eq!(archive.status(&archive.url("b/../a/bagit.txt")).await, 404);
}

#[tokio::test]
async fn one_manifest_that_cannot_be_read_leaves_the_rest_of_its_folder_denied() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let (folder, list) = (dir.path().join("box"), dir.path().join("denied"));
    fs::create_dir_all(folder.join("lost")).unwrap();
    fs::write(folder.join("secret"), "secret").unwrap();
    let root = memory.publisher().put(&folder, |_| {}).await.unwrap();
    let lost = memory.reader().resolve(&root, "lost").await.unwrap();
    memory.state().unavailable.extend(lost.top());
    fs::write(&list, root.to_string()).unwrap();
    let deny = Arc::new(DenyList::open(list, None).unwrap());
    let site = Site::with(Config { deny: deny.clone(), ..Config::default() }, memory.clone()).await;
    let _following = site.follow_deny_list();
    until(&site, &site.save(b"secret").await, 451).await;
}

#[tokio::test]
async fn what_is_denied_is_refused_while_the_network_is_out_of_reach() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let (folder, list) = (dir.path().join("box"), dir.path().join("denied"));
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("secret"), "secret").unwrap();
    let root = memory.publisher().put(&folder, |_| {}).await.unwrap();
    fs::write(&list, format!("{root}/secret")).unwrap();
    let deny = Arc::new(DenyList::open(list, None).unwrap());
    let config = Config { deny: deny.clone(), cache_mib: 0, ..Config::default() };
    let site = Site::with(config, memory.clone()).await;
    let _following = site.follow_deny_list();
    until(&site, &site.save(b"secret").await, 451).await;
    site.memory.state().unavailable.extend(root.top());
    assert_eq!(site.get(&format!("/a/{root}/secret"), &[]).await.status(), 451);
}

const DECLARATION: &[u8] = b"BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n";

/// A gateway whose collection is two BagIt bags, and whose list is empty at first.
struct Archive {
    site: Site,
    dir: tempfile::TempDir,
    root: Link,
    metrics: Arc<Metrics>,
}

impl Archive {
    fn bags() -> Vec<(&'static str, Vec<u8>)> {
        vec![
            ("a/bagit.txt", DECLARATION.into()),
            ("a/data/scan", random(9 * CHUNK + 5)),
            ("b/bagit.txt", DECLARATION.into()),
            ("b/data/scan", random(7 * CHUNK)),
        ]
    }

    async fn new() -> Self {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
        let (root, list) = (folder(&memory, &Self::bags()).await, dir.path().join("denied"));
        fs::write(&list, "").unwrap();
        let deny = Arc::new(DenyList::open(list, Some(root.clone())).unwrap());
        let (collection, metrics) = (Some(Root::Link(root.clone())), Arc::new(Metrics::new()));
        let config = Config { deny: deny.clone(), collection, cache_mib: 0, ..Config::default() };
        let (site, counted) = (Site::with(config, memory.clone()).await, metrics.clone());
        let names = site.shared.names.clone();
        tokio::spawn(async move { deny.keep_current(memory.reader(), &names, &counted).await });
        Self { site, dir, root, metrics }
    }

    /// Replaces the list, and gives the gateway time to do all that it can.
    async fn deny(&self, lines: &[&str]) {
        fs::write(self.dir.path().join("denied"), lines.join("\n")).unwrap();
        tokio::time::sleep(Duration::from_secs(10)).await;
    }

    /// The URL of `path` in the collection.
    fn url(&self, path: &str) -> String {
        format!("/a/{}/{path}", self.root)
    }

    async fn link(&self, path: &str) -> Link {
        self.site.memory.reader().resolve(&self.root, path).await.unwrap()
    }

    /// The URL of the link that `path` has for itself.
    async fn own(&self, path: &str) -> String {
        format!("/a/{}", self.link(path).await)
    }

    async fn status(&self, url: &str) -> u16 {
        self.site.get(url, &[]).await.status().as_u16()
    }

    fn mistakes(&self) -> i64 {
        self.metrics.deny_mistakes.get()
    }
}

async fn folder(memory: &Arc<Memory>, files: &[(&str, Vec<u8>)]) -> Link {
    let dir = tempfile::tempdir().unwrap();
    for (path, bytes) in files {
        fs::create_dir_all(dir.path().join(path).parent().unwrap()).unwrap();
        fs::write(dir.path().join(path), bytes).unwrap();
    }
    memory.publisher().put(dir.path(), |_| {}).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn denying_one_bag_spares_the_file_that_every_bag_has() {
    let archive = Archive::new().await;
    for line in [archive.url("a"), archive.own("a").await] {
        archive.deny(&[&line]).await;
        assert_eq!(archive.status(&archive.url("b/bagit.txt")).await, 200);
        assert_eq!(archive.status(&archive.own("b/bagit.txt").await).await, 200);
        assert_eq!(archive.status(&(archive.own("b").await + "/bagit.txt")).await, 200);
        assert_eq!(archive.status(&archive.url("a/bagit.txt")).await, 451);
        assert_eq!(archive.status(&(archive.own("a").await + "/bagit.txt")).await, 451);
        assert_eq!(archive.status(&archive.own("a/data/scan").await).await, 451);
        assert_eq!(archive.mistakes(), 0);
    }
    archive.deny(&[&archive.url("a"), &archive.url("b")]).await;
    assert_eq!(archive.status(&archive.own("b/bagit.txt").await).await, 451);
}

#[tokio::test(start_paused = true)]
async fn denying_a_folder_that_lists_the_collection_leaves_the_collection_up() {
    let archive = Archive::new().await;
    let inside = Archive::bags().into_iter().map(|(path, bytes)| (format!("real/{path}"), bytes));
    let inside = Vec::from_iter(inside.chain([("libel".to_owned(), b"libel".to_vec())]));
    let files = Vec::from_iter(inside.iter().map(|(path, bytes)| (&**path, bytes.clone())));
    let hostile = format!("/a/{}", folder(&archive.site.memory, &files).await);
    archive.deny(&[&hostile]).await;
    for path in ["", "a", "a/data/scan", "b/bagit.txt"] {
        assert_eq!(archive.status(&archive.url(path)).await, 200);
        assert_eq!(archive.status(&archive.own(path).await).await, 200);
        assert_eq!(archive.status(&format!("{hostile}/real/{path}")).await, 451);
    }
    assert_eq!(archive.status(&archive.site.save(b"libel").await).await, 451);

    archive.deny(&[&format!("{hostile}/real")]).await;
    assert_eq!(archive.status(&archive.url("a/data/scan")).await, 200);
    assert_eq!(archive.mistakes(), 1, "all that the line names is still served");
}

#[tokio::test(start_paused = true)]
async fn a_listing_gives_out_no_denied_link() {
    let archive = Archive::new().await;
    let etag = header(&archive.site.get(&archive.url(""), &[]).await, "etag").to_owned();
    let page = archive.site.get(&archive.url(""), &[("accept", "text/html")]).await;
    let page_etag =
        page.headers().get("etag").map_or(&*etag, |tag| tag.to_str().unwrap()).to_owned();
    archive.deny(&[&archive.url("a")]).await;
    let (denied, other) = (archive.link("a").await, archive.link("b").await);
    let copies = text(archive.site.get(&format!("/copies?link={}", archive.root), &[]).await).await;
    assert!(copies.contains(&other.top()[0].to_string()), "{copies}");
    assert!(!copies.contains(&denied.top()[0].to_string()), "{copies}");
    let headers = [("accept", "text/html"), ("if-none-match", &page_etag)];
    let page = archive.site.get(&archive.url(""), &headers).await;
    assert!(!header(&page, "cache-control").contains("immutable"));
    let page = text(page).await;
    assert!(page.contains("/b/\"") && !page.contains("/a/\""), "{page}");
    assert!(!page.contains(&denied.to_string()), "{page}");
    for accept in ["*/*", "application/json"] {
        let headers = [("accept", accept), ("if-none-match", &etag)];
        let listing = archive.site.get(&archive.url(""), &headers).await;
        assert!(!header(&listing, "cache-control").contains("immutable"));
        let listing = text(listing).await;
        assert!(listing.contains(&other.to_string()), "{listing}");
        assert!(!listing.contains(&denied.to_string()) && !listing.contains("\"a/\""), "{listing}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_denied_file_with_a_byte_added_is_refused() {
    let (archive, scan) = (Archive::new().await, random(9 * CHUNK + 5));
    archive.deny(&[&archive.url("a/data/scan")]).await;
    let longer = archive.site.save(&[&scan[..], b"!"].concat()).await;
    let behind = archive.site.save(&[&random(5 * CHUNK)[..], &scan].concat()).await;
    for url in [&longer, &behind] {
        assert_eq!(archive.status(url).await, 451);
        assert_eq!(archive.site.get(url, &[("range", "bytes=-3")]).await.status(), 451);
    }

    // Past the file's first manifest, the headers have gone before a denied chunk is met.
    let far = [&vec![0; 1100 * CHUNK][..], &scan].concat();
    let response = archive.site.get(&archive.site.save(&far).await, &[]).await;
    assert!(response.status() == 451 || try_body(response).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_link_that_puts_a_harmless_chunk_before_a_denied_one_is_refused() {
    let (archive, scan) = (Archive::new().await, random(9 * CHUNK + 5));
    archive.deny(&[&archive.url("a/data/scan")]).await;
    let url = archive.site.save(&[&random(CHUNK)[..], &scan[..CHUNK]].concat()).await;
    assert_eq!(archive.status(&url).await, 451);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_path_is_counted_as_a_mistake_and_lifts_nothing() {
    let archive = Archive::new().await;
    archive.deny(&[&archive.url("a/data")]).await;
    archive.deny(&[&archive.url("a/dat"), &archive.url("b/bagit.txt/x")]).await;
    assert_eq!(archive.mistakes(), 2);
    archive.deny(&[&archive.url("a/dat"), "lonk1", "lonk2"]).await;
    assert_eq!(archive.mistakes(), 3);
    assert_eq!(archive.status(&archive.url("a/data/scan")).await, 451);
    assert_eq!(archive.status(&archive.own("a/data/scan").await).await, 451);

    archive.deny(&[&archive.url("b")]).await;
    assert_eq!(archive.mistakes(), 0);
    assert_eq!(archive.status(&archive.own("a/data/scan").await).await, 200);
}

#[tokio::test(start_paused = true)]
async fn a_line_for_an_earlier_version_of_the_collection_still_holds() {
    let archive = Archive::new().await;
    let earlier = folder(&archive.site.memory, &Archive::bags()[..3]).await;
    archive.deny(&[&format!("{earlier}/a")]).await;
    assert_eq!(archive.status(&archive.url("a/data/scan")).await, 451);
    assert_eq!(archive.status(&archive.own("a/data/scan").await).await, 451);
    assert_eq!(archive.mistakes(), 0);

    // This bag has changed since, so its new file is served. Its path spares nothing, so nothing calls for a warning.
    archive.deny(&[&format!("{earlier}/b")]).await;
    assert_eq!(archive.status(&archive.url("b/data/scan")).await, 200);
    assert_eq!(archive.mistakes(), 0);
}

#[tokio::test(start_paused = true)]
async fn manifests_that_are_unavailable_lift_nothing_and_spare_nothing() {
    let archive = Archive::new().await;
    let (scan, shared) = (archive.own("a/data/scan").await, archive.own("b/bagit.txt").await);
    let lost = [archive.link("a/data").await.top()[0], archive.link("b").await.top()[0]];
    let other = archive.site.save(b"other").await;
    archive.deny(&[&archive.url("a"), &other]).await;

    archive.site.memory.state().unavailable.extend(lost);
    archive.deny(&[&archive.url("a")]).await;
    assert_eq!(archive.mistakes(), 2, "one for the line, and one for the collection");
    assert_eq!(archive.status(&scan).await, 451);
    assert_eq!(archive.status(&shared).await, 451);
    assert_eq!(archive.status(&other).await, 200, "a line can still be taken out");

    archive.site.memory.state().unavailable.clear();
    until(&archive.site, &shared, 200).await;
    assert_eq!((archive.status(&scan).await, archive.mistakes()), (451, 0));
}

#[tokio::test(start_paused = true)]
async fn while_the_collection_is_searched_it_is_served_and_what_may_be_denied_is_not() {
    let archive = Archive::new().await;
    let (bag, scan) = (archive.own("a/data").await, archive.own("a/data/scan").await);
    // The line's two manifests take 8 s, and then the collection's four levels 16 s.
    archive.site.memory.state().delay = Duration::from_secs(4);
    archive.deny(&[&bag]).await;
    assert_eq!(archive.status(&scan).await, 503);
    archive.site.memory.state().delay = Duration::ZERO;
    assert_eq!(archive.status(&archive.url("a/data/scan")).await, 451);
    assert_eq!(archive.status(&archive.url("b/data/scan")).await, 200);
    let chunk = archive.link("a/data/scan").await.top()[0];
    let refusal = archive.site.shared.deny.check(chunk).unwrap_err();
    assert!(matches!(refusal, sectionstore_client::Error::Unavailable(_)), "the search goes on");
    until(&archive.site, &scan, 451).await;
}

#[tokio::test(start_paused = true)]
async fn while_the_collection_is_searched_other_records_are_served_too() {
    let archive = Archive::new().await;
    let (bag, other) = (archive.own("a/data").await, archive.site.save(b"other").await);
    archive.site.memory.state().delay = Duration::from_secs(4);
    archive.deny(&[&bag]).await;
    assert_eq!(archive.status(&other).await, 200);
}

#[tokio::test(start_paused = true)]
async fn a_list_denies_its_record_however_it_is_saved() {
    let archive = Archive::new().await;
    let (url, list) = (archive.url("a/data/scan"), archive.dir.path().join("denied"));
    let line = &url[3..];
    let wide = format!("\u{feff}# Müller\r\n{line}\r\n");
    for (bytes, mistakes) in [
        (format!("\u{feff}{line}\r\n").into_bytes(), 0),
        (wide.encode_utf16().flat_map(u16::to_le_bytes).collect(), 0),
        ([&b"# M\xfcller\r\n"[..], line.as_bytes()].concat(), 0),
        (format!("# Complaint\r{line}\r").into(), 0),
        (format!("# Complaint 17{line}\n").into(), 1),
        (format!("# Complaint 17.https://archive.example{url}\n").into(), 1),
    ] {
        fs::write(&list, &bytes).unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!((archive.status(&url).await, archive.mistakes()), (451, mistakes), "{bytes:?}");
        assert_eq!(archive.status(&archive.url("b/data/scan")).await, 200);
        archive.deny(&[&format!("#{line}"), &format!("# Lifted: {url}"), "# and/or"]).await;
        assert_eq!((archive.status(&url).await, archive.mistakes()), (200, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_served_while_a_line_cannot_be_understood() {
    let archive = Archive::new().await;
    let (url, list) = (archive.url("a/data/scan"), archive.dir.path().join("denied"));
    let line = &url[3..];
    for bytes in [
        line[1..].into(),
        line[..30].into(),
        format!("Complaint 17 {}", &line[..30]).into_bytes(),
        [line.as_bytes(), b"\xfc"].concat(),
        [Vec::from("# 17"), line.encode_utf16().flat_map(u16::to_le_bytes).collect()].concat(),
    ] {
        fs::write(&list, &bytes).unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!((archive.status(&url).await, archive.mistakes()), (503, 1), "{bytes:?}");
        let refusal = DenyList::open(list.clone(), None).err().unwrap().to_string();
        assert!(!archive.site.shared.deny.can_serve());
        assert!(refusal.starts_with(&format!("line 1 of {}", list.display())), "{refusal}");
        archive.deny(&[]).await;
        assert_eq!(archive.status(&url).await, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_faulty_line_denies_the_records_in_it_and_no_others() {
    let archive = Archive::new().await;
    let (url, own) = (archive.url("a/data/scan"), archive.own("a/data/scan").await);
    let line = &url[3..];
    for faulty in [
        format!("\"{line}\""),
        format!("{line},"),
        format!("17;\"{line}\";Müller"),
        format!("{line}\tComplaint 17"),
        format!("{line} # Complaint 17"),
        format!("{} is private", &own[3..]),
        format!("box/letter{line}"),
        format!("{line}https://a.example/c/box/x"),
        format!("https://a.example/c/box/x?viewhttps://a.example{url}"),
        format!("Complaint 17\n{line}"),
        format!("https://a.example{url} reported by Smith"),
        format!("https://a.example{url}."),
        format!("«https://a.example{url}»"),
        format!("{line} reported by Smith"),
        format!("`{line}`."),
        format!("{url} reported"),
        format!("See (https://a.example{url}). Thanks"),
        format!("[the scan](https://a.example{url})"),
    ] {
        archive.deny(&[&faulty]).await;
        assert_eq!((archive.status(&url).await, archive.mistakes()), (451, 1), "{faulty}");
        assert_eq!(archive.status(&own).await, 451, "{faulty}");
        assert_eq!(archive.status(&archive.url("b/data/scan")).await, 200, "{faulty}");
        archive.deny(&[]).await;
        assert_eq!(archive.status(&url).await, 200);
    }
    archive.deny(&[line]).await;
    fs::remove_file(archive.dir.path().join("denied")).unwrap();
    sleep(Duration::from_secs(10)).await;
    assert_eq!((archive.status(&url).await, archive.mistakes()), (451, 1));
    assert_eq!(archive.status(&archive.url("b/data/scan")).await, 200);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "another folder is denied")]
async fn a_remark_after_a_path_with_a_space_denies_no_other_folder() {
    let archive = Archive::new().await;
    archive.deny(&[&format!("{} annex/scan # reported", &archive.url("a")[3..])]).await;
    assert_eq!(archive.status(&archive.url("a/data/scan")).await, 200, "another folder is denied");
}

#[tokio::test(start_paused = true)]
async fn a_remark_after_a_folders_final_slash_denies_that_folder() {
    let archive = Archive::new().await;
    archive.deny(&[&format!("{} reported by Smith", &archive.url("a/")[3..])]).await;
    assert_eq!(archive.status(&archive.url("a/data/scan")).await, 451, "the folder is served");
}

/// A gateway for `root` as the collection `box`, with the list `denied` in `dir`.
async fn start_in(dir: &std::path::Path, memory: &Arc<Memory>, root: &Link) -> Site {
    let deny = DenyList::open(dir.join("denied"), None).unwrap().saved_in(dir.join("saved"));
    let config = Config { deny: deny.into(), cache_mib: 0, ..Config::default() };
    let site = Site::with(config, memory.clone()).await;
    site.publish("box", root);
    site
}

#[tokio::test(start_paused = true)]
async fn a_path_that_looks_faulty_and_a_comment_that_gives_a_url_mean_what_they_say() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let names = ["Box", "Box # 3", "Box;", "M\u{fffd}ller"];
    let root = folder(&memory, &names.map(|name| (name, name.into()))).await;
    let list = "box/Box # 3\nbox/Box;\nbox/M\u{fffd}ller\n# Fine:https://a.example/c/box/Box\n";
    fs::write(dir.path().join("denied"), list).unwrap();
    let site = start_in(dir.path(), &memory, &root).await;
    let _following = site.follow_deny_list();
    sleep(Duration::from_secs(10)).await;
    for (name, status) in names.into_iter().zip([200, 451, 451, 451]) {
        assert_eq!(site.get(&site.save(name.as_bytes()).await, &[]).await.status(), status);
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_is_appended_to_an_unended_comment_holds_also_after_a_restart() {
    for comment in ["# Complaint 17: ", "# Complaint", "#box/map"] {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
        let root = folder(&memory, &[("letter", b"letter".into()), ("map", b"map".into())]).await;
        fs::write(dir.path().join("denied"), comment).unwrap();
        for _ in 0..2 {
            let site = start_in(dir.path(), &memory, &root).await;
            let _following = site.follow_deny_list();
            sleep(Duration::from_secs(10)).await;
            fs::write(dir.path().join("denied"), format!("{comment}box/letter\n")).unwrap();
            sleep(Duration::from_secs(10)).await;
            assert_eq!(site.get("/c/box@1/letter", &[]).await.status(), 451, "{comment}");
            assert_eq!(site.get("/c/box@1/map", &[]).await.status(), 200);
        }
    }
}

/// The file is the same as one whose comment only mentions the record.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the appended line passes for a part of the comment")]
async fn a_line_holds_that_was_appended_to_a_comment_which_the_gateway_never_saw_alone() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let root = folder(&memory, &[("letter", b"letter".into())]).await;
    fs::write(dir.path().join("denied"), "# Complaint 17: box/letter\n").unwrap();
    let site = start_in(dir.path(), &memory, &root).await;
    let _following = site.follow_deny_list();
    sleep(Duration::from_secs(10)).await;
    let status = site.get("/c/box@1/letter", &[]).await.status();
    assert_ne!(status, 200, "the appended line passes for a part of the comment");
}

#[tokio::test(start_paused = true)]
async fn a_twin_is_not_served_by_its_own_link_while_any_page_is_unavailable() {
    let memory = Memory::new(CHUNK);
    let between = Vec::from_iter((0..CHUNK / 200).map(|n| format!("Mv{n:0200}")));
    let mut files = vec![("Mu\u{308}ller", Vec::from("old")), ("M\u{fc}ller", "new".into())];
    files.extend(between.iter().map(|name| (&**name, Vec::new())));
    let root = folder(&memory, &files).await;
    let chunks = memory.reader().chunks(&root).await.unwrap();
    assert!(chunks.len() >= 5, "the twins lie on different pages");
    for lost in chunks {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("denied"), format!("{root}/M\u{fc}ller")).unwrap();
        let site = start_in(dir.path(), &memory, &root).await;
        let twin = site.save(b"old").await;
        memory.state().unavailable.insert(lost);
        let _following = site.follow_deny_list();
        sleep(Duration::from_secs(100)).await;
        assert_ne!(site.get(&twin, &[]).await.status(), 200);
        memory.state().unavailable.clear();
        until(&site, &twin, 451).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_covers_every_spelling_of_its_path_and_both_twins() {
    let memory = Memory::new(CHUNK);
    let files = [
        ("Mu\u{308}ller/letter", b"old".into()),
        ("Mu\u{308}ller/note", b"note".into()),
        ("M\u{fc}ller/letter", b"new".into()),
        ("map", b"map".into()),
    ];
    let root = folder(&memory, &files).await;
    for start in ["box".to_owned(), root.to_string()] {
        let (dir, lines) = (
            tempfile::tempdir().unwrap(),
            format!("{start}/M\u{fc}ller/letter\n{start}/M\u{fc}ller/note"),
        );
        let list = dir.path().join("denied");
        fs::write(&list, lines).unwrap();
        let deny = DenyList::open(list.clone(), None).unwrap().into();
        let site = Site::with(Config { deny, ..Config::default() }, memory.clone()).await;
        site.publish("box", &root);
        let _following = site.follow_deny_list();
        until(&site, "/c/box/map", 200).await;
        for (path, bytes) in &files[..3] {
            let path = path.replace('\u{308}', "%CC%88").replace('\u{fc}', "%C3%BC");
            for way in
                [format!("/c/box/{path}"), format!("/a/{root}/{path}"), site.save(bytes).await]
            {
                // A file's own link gives 503 until the search has ended.
                assert_ne!(site.get(&way, &[]).await.status(), 200, "{way} under {start}");
                until(&site, &way, 451).await;
            }
        }
        // No line counts as a mistake, which would keep this one from being lifted.
        fs::write(&list, format!("{start}/M\u{fc}ller/note")).unwrap();
        until(&site, &site.save(b"old").await, 200).await;
        assert_eq!(site.get(&site.save(b"note").await, &[]).await.status(), 451);
    }
}

#[tokio::test(start_paused = true)]
async fn a_denied_folder_that_has_changed_stays_denied_in_a_collection_without_a_history() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let files = [("a/letter", b"secret".into()), ("a/note", b"note".into())];
    let (earlier, root) = (folder(&memory, &files[..1]).await, folder(&memory, &files).await);
    fs::write(dir.path().join("denied"), format!("{earlier}/a")).unwrap();
    let deny = DenyList::open(dir.path().join("denied"), Some(root.clone())).unwrap().into();
    let site = Site::with(Config { deny, ..Config::default() }, memory.clone()).await;
    memory.state().delay = Duration::from_millis(100);
    let _following = site.follow_deny_list();
    for _ in 0..300 {
        assert_eq!(site.get(&format!("/a/{root}/a/letter"), &[]).await.status(), 451);
        sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(site.get(&format!("/a/{root}/a/note"), &[]).await.status(), 200);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "never gave 200")]
async fn a_strangers_withdrawn_line_closes_no_path_of_a_collection_without_a_history() {
    let archive = Archive::new().await;
    let leak = folder(&archive.site.memory, &[("a/libel", b"libel".into())]).await;
    archive.site.withdraw([leak.top()[0]]);
    archive.deny(&[&format!("{leak}/a")]).await;
    until(&archive.site, &archive.url("a/data/scan"), 200).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is served")]
async fn a_denied_file_is_refused_although_it_is_cut_differently() {
    let (archive, scan) = (Archive::new().await, random(3 * CHUNK + 7));
    let shifted = archive.site.save(&[&[0], &scan[..]].concat()).await;
    archive.deny(&[&archive.site.save(&scan).await]).await;
    assert_eq!(archive.status(&shifted).await, 451, "it is served");
}

/// The other readings of a line count only once every line has been looked up, and here none has been yet.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is served under \"box/b # reported")]
async fn a_starting_gateway_never_serves_the_record_of_a_line_with_a_remark() {
    for line in ["box/b\n", "box/b # reported\n"] {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
        let root = folder(&memory, &[("a", "open".into()), ("b", "denied".into())]).await;
        fs::write(dir.path().join("denied"), line).unwrap();
        let deny = DenyList::open(dir.path().join("denied"), None).unwrap();
        let collection = Some("box".parse().unwrap());
        let config = Config { deny: deny.into(), collection, ..Config::default() };
        let site = Site::with(config, memory).await;
        site.publish("box", &root);
        let status = site.get("/c/box@1/b", &[]).await.status();
        assert!(!status.is_success(), "it is served under {line:?}");
    }
}
