//! What a denial covers, spares and fails on.

use sectionstore_client::Reference;

use super::*;

const DECLARATION: &[u8] = b"BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n";

impl Site {
    /// Makes `records` the whole list, as `deny add` would. It must find them all.
    pub(super) async fn deny(&self, records: &[impl AsRef<str>]) {
        for finding in self.try_to_deny(records, true).await {
            assert!(finding.denial.is_complete, "{:?}", finding.problems);
        }
    }

    pub(super) async fn try_to_deny(
        &self,
        records: &[impl AsRef<str>],
        spares: bool,
    ) -> Vec<Finding> {
        let newest = self.decided.lock().unwrap().1.clone();
        let resolver = Resolver::new(&self.memory.reader(), self.shared.deny.takedowns());
        let (mut findings, mut list) = (Vec::new(), Denials::default());
        for record in records {
            let record: Reference = record.as_ref().parse().unwrap();
            let head = match &record.root {
                Root::Name(name, _) => newest.get(name).map(CollectionVersion::head),
                Root::Link(_) => None,
            };
            findings.push(resolver.find(record, head).await);
        }
        let collections = newest.iter().map(|(name, it)| (name.to_string(), Ok(it.link().clone())));
        let sparing = Sparing { collections: collections.collect(), has_own_links: true };
        resolver
            .finish(&mut findings, &list, &if spares { sparing } else { Sparing::default() })
            .await;
        findings.iter().for_each(|it| _ = list.add(it.denial.clone()));
        self.shared.deny.set(&list);
        findings
    }

    pub(super) async fn statuses<const N: usize>(&self, start: &str, ends: [&str; N]) -> [u16; N] {
        let status = async |end| self.get(&format!("{start}{end}"), &[]).await.status().as_u16();
        join_all(ends.map(status)).await.try_into().unwrap()
    }

    /// The URL of the link that `path` in the newest version of `box` has for itself.
    async fn own(&self, path: &str) -> String {
        format!("/a/{}", self.link(path).await)
    }

    async fn link(&self, path: &str) -> Link {
        let top = self.decided.lock().unwrap().1[&"box".parse().unwrap()].link().clone();
        self.memory.reader().resolve(&top, path).await.unwrap()
    }
}

/// A gateway without a cache, whose collection is `box`.
pub async fn site_of_box() -> Site {
    let collection = Some(Root::Name("box".parse().unwrap(), None));
    Site::with(Config { collection, cache_mib: 0, ..Config::default() }, Memory::new(CHUNK)).await
}

fn bags() -> Vec<(&'static str, Vec<u8>)> {
    vec![
        ("a/bagit.txt", DECLARATION.into()),
        ("a/data/scan", random(9 * CHUNK + 5)),
        ("b/bagit.txt", DECLARATION.into()),
        ("b/data/scan", random(7 * CHUNK)),
    ]
}

/// The same, with two BagIt bags as its first version.
async fn site_of_bags() -> Site {
    let site = site_of_box().await;
    site.publish("box", &site.folder(&bags()).await);
    site
}

#[tokio::test(start_paused = true)]
async fn what_is_denied_is_refused_by_every_way_until_it_is_allowed_again() {
    let (site, scan) = (Site::new(64, 64).await, random(9 * CHUNK));
    let files = [("private papers/scan", &scan[..]), ("private", b"public")];
    let root = format!("/a/{}", site.folder(&files).await);
    let inner = format!("{root}/private%20papers/scan");
    let (own, part) = (site.save(&scan).await, site.save(&scan[CHUNK..2 * CHUNK]).await);
    let etag = header(&site.get(&inner, &[]).await, "etag").to_owned();
    site.deny(&[format!("https://archive.example{root}/private%20papers/?x")]).await;
    let moved = format!("/a/{}/x", site.folder(&[("x", &scan)]).await);
    let copies = format!("/copies?link={}", &own[3..]);
    let dotted = format!("{root}/./private%20papers//./scan");
    assert_eq!(site.statuses("", [&inner, &own, &part, &moved, &copies, &dotted]).await, [451; 6]);
    let refused = site.get(&inner, &[("if-none-match", &etag)]).await;
    assert!(refused.status() == 451 && header(&refused, "cache-control") == "no-store");
    assert_eq!(site.statuses(&root, ["/./private", "/x/../private"]).await, [200, 404]);

    site.deny(&[""; 0]).await;
    assert_eq!(site.statuses("", [&inner, &own, &part]).await, [200; 3]);
}

#[tokio::test(start_paused = true)]
async fn what_is_denied_is_refused_while_the_network_is_out_of_reach() {
    let site = site_of_bags().await;
    site.deny(&["box/a"]).await;
    let (bag, scan) = (site.own("a").await, site.own("a/data/scan").await);
    let all = Vec::from_iter(site.memory.state().chunks.keys().copied());
    site.memory.state().unavailable.extend(all);
    drop(site.shared.deny.follow_notices(&site.monitor.client));
    assert_eq!(site.statuses("", [&bag, &format!("{bag}/data/scan"), &scan]).await, [451; 3]);
    assert_eq!(site.get("/c/box@1/a/data/scan", &[]).await.status(), 503);
}

#[tokio::test(start_paused = true)]
async fn denying_one_bag_spares_the_file_that_every_bag_has() {
    let site = site_of_bags().await;
    let (top, a, b) = (site.own("").await, site.own("a").await, site.own("b").await);
    let (shared, scan) = (site.own("b/bagit.txt").await, site.own("a/data/scan").await);
    for record in ["box/a", "box@1/a", &format!("{top}/a"), &a] {
        let found = site.try_to_deny(&[record], true).await.remove(0);
        assert!(found.denial.is_complete && !found.is_in_doubt, "{record}");
        assert_eq!(found.spared, ["box/b/bagit.txt"]);
        assert_eq!(site.statuses("", ["/c/box@1/b/bagit.txt", &shared]).await, [200; 2]);
        assert_eq!(site.statuses("", ["/c/box@1/a/bagit.txt", &scan]).await, [451; 2]);
        assert_eq!(
            site.statuses("", [&(a.clone() + "/bagit.txt"), &(b.clone() + "/bagit.txt")]).await,
            [451, 200]
        );
    }
    for records in [&["box/a", "box/b"][..], &["box/a/bagit.txt"]] {
        site.deny(records).await;
        assert_eq!(site.statuses("", ["/c/box@1/b/bagit.txt", &shared]).await, [451; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_spares_what_it_has_at_other_paths_and_no_empty_file_is_denied() {
    let site = site_of_box().await;
    let top = site.folder(&[bags(), vec![("a/empty", Vec::new())]].concat()).await;
    site.deny(&[format!("{top}/a")]).await;
    assert_eq!(
        site.statuses(&format!("/a/{top}/"), ["a/bagit.txt", "b/bagit.txt"]).await,
        [451, 200]
    );
    let found = site.try_to_deny(&[format!("{top}/a/empty")], true).await.remove(0);
    assert!(found.problems[0].contains("empty") && found.denial.targets.is_empty());
    assert_eq!(site.get(&site.save(b"").await, &[]).await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn denying_a_folder_that_lists_the_collection_leaves_the_collection_up() {
    let site = site_of_bags().await;
    let inside = bags().into_iter().map(|(path, bytes)| (format!("real/{path}"), bytes));
    let files = Vec::from_iter(inside.chain([("libel".to_owned(), b"libel".to_vec())]));
    let hostile = format!("/a/{}", site.folder(&files).await);
    assert!(site.try_to_deny(&[&hostile], true).await[0].is_in_doubt);
    for path in ["", "a", "a/data/scan", "b/bagit.txt"] {
        let ways =
            [format!("/c/box@1/{path}"), site.own(path).await, format!("{hostile}/real/{path}")];
        assert_eq!(site.statuses("", ways.each_ref().map(|it| &**it)).await, [200, 200, 451]);
    }
    assert_eq!(site.get(&site.save(b"libel").await, &[]).await.status(), 451);
}

#[tokio::test(start_paused = true)]
async fn a_denied_folder_keeps_its_files_denied_however_it_changes() {
    let first = [("a/letter", "secret"), ("a/map", "map"), ("a/draft", "x"), ("map", "map")];
    let later = [("b/letter", "secret"), ("b/map", "map"), ("b/new", "new"), ("map", "map")];
    for form in 0..4 {
        let site = site_of_box().await;
        site.publish("box", &site.folder(&first).await);
        let (top, own) = (site.link("").await, site.link("a").await);
        site.deny(&[["box/a", "box@1/a", &format!("{top}/a"), &own.to_string()][form]]).await;
        site.publish("box", &site.folder(&later).await);
        site.withdraw([top.top()[0], own.top()[0]]);
        assert_eq!(site.statuses("/c/box@2/b/", ["letter", "map", "new"]).await, [451, 200, 200]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_has_changed_already_is_denied_by_its_version_and_in_doubt_by_its_link() {
    let site = site_of_box().await;
    site.publish("box", &site.folder(&[("a/letter", "secret"), ("a/draft", "x")]).await);
    let (top, own) = (site.link("").await, site.link("a").await);
    site.publish("box", &site.folder(&[("a/letter", "secret"), ("a/new", "new")]).await);
    site.deny(&["box@1/a"]).await;
    assert_eq!(site.statuses("/c/box@2/a/", ["letter", "new"]).await, [451, 200]);
    for record in [format!("{top}/a"), own.to_string()] {
        let found = site.try_to_deny(&[&record], true).await.remove(0);
        assert!(found.is_in_doubt && found.spared == ["box/a/letter"]);
        site.try_to_deny(&[&record], false).await;
        assert_eq!(site.statuses("/c/box@2/a/", ["letter", "new"]).await, [451, 200]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_without_a_number_is_denied_in_every_version_so_far_and_new_bytes_are_served() {
    let site = site_of_box().await;
    for text in ["old", "new"] {
        site.publish("box", &site.folder(&[("secret", text), ("secrets", "open")]).await);
    }
    site.publish("box", &site.folder(&[("secrets", "open")]).await);
    site.deny(&["https://archive.example/c/box/secret?view"]).await;
    site.publish("box", &site.folder(&[("secret", "newer"), ("open", "old")]).await);
    let ways = ["@1/secret", "@2/secret", "/open", "/secret", "@1/secrets"];
    assert_eq!(site.statuses("/c/box", ways).await, [451, 451, 451, 200, 200]);
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_shares_chunks_is_served_by_each_path_and_once_it_spares_by_its_link() {
    let (site, scan) = (site_of_box().await, random(9 * CHUNK));
    let redacted = [&scan[..8 * CHUNK], &[0; CHUNK]].concat();
    site.publish("box", &site.folder(&[("scan", &scan)]).await);
    site.deny(&["box/scan"]).await;
    let top = site.publish("box", &site.folder(&[("scan", &redacted)]).await).link().clone();
    site.publish("box", &site.folder(&[("scan", &redacted), ("more", &vec![1])]).await);
    for way in ["/c/box/scan", "/c/box@2/scan", &format!("/a/{top}/scan")] {
        assert!(body(site.get(way, &[]).await).await == redacted, "{way}");
    }
    let (own, hidden) = (site.own("scan").await, site.save(&scan[8 * CHUNK..]).await);
    assert_eq!(site.statuses("", [&own, &hidden]).await, [451, 451]);
    site.deny(&["box@1/scan"]).await;
    assert_eq!(site.statuses("", [&own, &hidden, "/c/box@1/scan"]).await, [200, 451, 451]);
}

#[tokio::test(start_paused = true)]
async fn a_listing_gives_out_no_denied_link() {
    let site = site_of_bags().await;
    let top = site.own("").await + "/";
    let etag = header(&site.get(&top, &[]).await, "etag").to_owned();
    let page = site.get(&top, &[("accept", "text/html")]).await;
    let page_etag =
        page.headers().get("etag").map_or(&*etag, |tag| tag.to_str().unwrap()).to_owned();
    site.deny(&["box/a"]).await;
    let (denied, other) = (site.link("a").await, site.link("b").await);
    let copies = text(site.get(&format!("/copies?link={}", &top[3..]), &[]).await).await;
    assert!(copies.contains(&other.top()[0].to_string()), "{copies}");
    assert!(!copies.contains(&denied.top()[0].to_string()), "{copies}");
    let page = site.get(&top, &[("accept", "text/html"), ("if-none-match", &page_etag)]).await;
    assert!(!header(&page, "cache-control").contains("immutable"));
    let page = text(page).await;
    assert!(page.contains("/b/\"") && !page.contains("/a/\""), "{page}");
    assert!(!page.contains(&denied.to_string()), "{page}");
    for accept in ["*/*", "application/json"] {
        let listing = site.get(&top, &[("accept", accept), ("if-none-match", &etag)]).await;
        assert!(!header(&listing, "cache-control").contains("immutable"));
        let listing = text(listing).await;
        assert!(listing.contains(&other.to_string()), "{listing}");
        assert!(!listing.contains(&denied.to_string()) && !listing.contains("\"a/\""), "{listing}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_denied_file_with_a_byte_added_is_refused() {
    let (site, scan) = (site_of_bags().await, random(9 * CHUNK + 5));
    site.deny(&["box/a/data/scan"]).await;
    let longer = site.save(&[&scan[..], b"!"].concat()).await;
    let behind = site.save(&[&random(5 * CHUNK)[..], &scan].concat()).await;
    for url in [&longer, &behind] {
        assert_eq!(site.get(url, &[]).await.status(), 451);
        assert_eq!(site.get(url, &[("range", "bytes=-3")]).await.status(), 451);
    }

    // Past the file's first manifest, the headers have gone before a denied chunk is met.
    let far = [&vec![0; 1100 * CHUNK][..], &scan].concat();
    let response = site.get(&site.save(&far).await, &[]).await;
    assert!(response.status() == 451 || try_body(response).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_link_that_puts_a_harmless_chunk_before_a_denied_one_is_refused() {
    let (site, scan) = (site_of_bags().await, random(9 * CHUNK + 5));
    site.deny(&["box/a/data/scan"]).await;
    let url = site.save(&[&random(CHUNK)[..], &scan[..CHUNK]].concat()).await;
    assert_eq!(site.get(&url, &[]).await.status(), 451);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_path_or_a_remark_is_a_problem_and_denies_nothing() {
    let site = site_of_bags().await;
    let wrong =
        ["box/a/dat", "box/b/bagit.txt/x", "box/a annex/scan # reported", "box@2/a", "bx/a"];
    for found in site.try_to_deny(&wrong, true).await {
        assert!(found.problems.len() == 1 && found.denial.targets.is_empty(), "{}", found.record);
    }
    assert_eq!(site.get("/c/box@1/a/data/scan", &[]).await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_read_is_a_problem_spares_nothing_and_closes_nothing_else() {
    let site = site_of_box().await;
    let files =
        [("a/lost/x", "x"), ("a/secret", "secret"), ("a/same", "="), ("b/same", "="), ("c", "c")];
    site.publish("box", &Memory::new(CHUNK).save_repetitive(&[3]));
    site.publish("box", &site.folder(&files).await);
    let lost = [site.link("a/lost").await.top()[0], site.link("b").await.top()[0]];
    site.memory.state().unavailable.extend(lost);
    let found = site.try_to_deny(&["box/a"], true).await.remove(0);
    assert!(!found.denial.is_complete);
    for (problem, path) in found.problems.iter().zip(["box@1", "box/a/lost", "box/b"]) {
        assert!(problem.starts_with(&format!("{path:?} cannot be read")), "{problem}");
    }
    assert_eq!(found.problems.len(), 3);
    let [secret, same, other] =
        [site.save(b"secret").await, site.save(b"=").await, site.save(b"other").await];
    assert_eq!(
        site.statuses("", [&secret, &same, &other, "/c/box@2/c"]).await,
        [451, 451, 200, 200]
    );
}

#[tokio::test(start_paused = true)]
async fn a_strangers_withdrawn_folder_is_a_problem_and_closes_no_path_of_the_collection() {
    let site = site_of_bags().await;
    let leak = site.folder(&[("a/libel", "libel")]).await;
    site.withdraw([leak.top()[0]]);
    for found in site.try_to_deny(&[format!("{leak}/a"), leak.to_string()], true).await {
        assert!(found.problems[0].contains("while it is withdrawn"), "{:?}", found.problems);
    }
    assert_eq!(site.get("/c/box@1/a/data/scan", &[]).await.status(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_is_denied_while_it_is_withdrawn_stays_denied_after_the_undo() {
    let site = site_of_bags().await;
    let (data, scan) = (site.own("a/data").await, site.own("a/data/scan").await);
    let (shared, other) = (site.own("b/bagit.txt").await, site.own("b/data/scan").await);
    let mut covered = site.memory.reader().chunks(&site.link("a").await).await.unwrap();
    covered.remove(&site.link("b/bagit.txt").await.top()[0]);
    site.withdraw(covered);
    assert!(!site.try_to_deny(&["box/a"], true).await[0].denial.is_complete);
    site.withdraw([]);
    let ways = ["/c/box@1/a/data/scan", &scan, &data, &format!("{data}/scan")];
    assert_eq!(site.statuses("", ways).await, [451; 4]);
    assert_eq!(site.statuses("", [&shared, &other, "/c/box@1/b/data/scan"]).await, [200; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_denial_covers_every_spelling_of_its_path_and_both_twins_or_is_incomplete() {
    let site = site_of_box().await;
    let between = Vec::from_iter((0..CHUNK / 200).map(|n| format!("Mv{n:0200}")));
    let mut files = vec![("Mu\u{308}ller", "old"), ("M\u{fc}ller", "new")];
    files.extend(between.iter().map(|name| (&**name, "")));
    let root = site.folder(&files).await;
    site.publish("box", &root);
    let (old, new) = (site.save(b"old").await, site.save(b"new").await);
    let ways = [&old, &new, "/c/box@1/Mu%CC%88ller", "/c/box@1/M%C3%BCller"];
    let chunks = site.memory.reader().chunks(&root).await.unwrap();
    assert!(chunks.len() >= 5, "the twins lie on different pages");
    for record in ["box/M\u{fc}ller".to_owned(), format!("{root}/M\u{fc}ller")] {
        site.deny(&[&record]).await;
        assert_eq!(site.statuses("", ways).await, [451; 4]);
        for lost in &chunks {
            site.memory.state().unavailable.insert(*lost);
            let is_complete = site.try_to_deny(&[&record], false).await[0].denial.is_complete;
            site.memory.state().unavailable.clear();
            assert!(!is_complete || site.statuses("", ways).await == [451; 4]);
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it is served")]
async fn a_denied_file_is_refused_although_it_is_cut_differently() {
    let (site, scan) = (site_of_box().await, random(3 * CHUNK + 7));
    let shifted = site.save(&[&[0], &scan[..]].concat()).await;
    site.deny(&[&site.save(&scan).await]).await;
    assert_eq!(site.get(&shifted, &[]).await.status(), 451, "it is served");
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_grows_during_the_search_spares_none_of_its_own_files() {
    let site = site_of_box().await;
    let first = site.publish("box", &site.folder(&[("a/1", "secret")]).await);
    let resolver = Resolver::new(&site.memory.reader(), site.shared.deny.takedowns());
    let mut findings = [resolver.find("box/a".parse().unwrap(), Some(first.head())).await];
    let grown = site.folder(&[("a/1", "secret"), ("a/2", "later")]).await;
    site.publish("box", &grown);
    let sparing = Sparing { collections: vec![("box".into(), Ok(grown))], has_own_links: true };
    let mut list = Denials::default();
    resolver.finish(&mut findings, &list, &sparing).await;
    list.add(findings[0].denial.clone());
    site.shared.deny.set(&list);
    assert_eq!(site.statuses("/c/box@2/a/", ["1", "2"]).await, [451, 200]);
}

#[tokio::test(start_paused = true)]
async fn a_state_of_a_denied_folder_that_has_only_spared_files_closes_no_later_bag() {
    let site = site_of_box().await;
    let uploads = ["a/meta/bagit.txt", "a/scan", "b/meta/bagit.txt", "b/scan", "c/meta/bagit.txt"];
    let files = uploads.map(|path| (path, if path.ends_with("scan") { path } else { "BagIt" }));
    for count in 1..=4 {
        site.publish("box", &site.folder(&files[..count]).await);
    }
    let head = site.decided.lock().unwrap().1[&"box".parse().unwrap()].head();
    let resolver = Resolver::new(&site.memory.reader(), site.shared.deny.takedowns());
    let collections = vec![("box".into(), Ok(site.link("").await))];
    let (sparing, mut list) = (Sparing { collections, has_own_links: true }, Denials::default());
    // As the command does, twice: it enters the targets before it searches.
    for _ in 0..2 {
        let mut findings = [resolver.find("box/b".parse().unwrap(), Some(head)).await];
        let before = list.clone();
        assert_eq!(list.add(findings[0].interim()).targets, [site.link("b").await].into());
        resolver.finish(&mut findings, &before, &sparing).await;
        list.add(findings[0].denial.clone());
        assert!(list.all().len() == 1 && list.all()[0].is_complete);
    }
    site.shared.deny.set(&list);
    site.publish("box", &site.folder(&files).await);
    let paths = ["c/", "c/meta/bagit.txt", "b/scan", "b/meta/bagit.txt"];
    assert_eq!(site.statuses("/c/box@5/", paths).await, [200, 200, 451, 451]);

    // A folder that is named stays denied, although all its files are spared.
    site.deny(&["box/c"]).await;
    assert_eq!(site.statuses("/c/box@5/", ["c/", "b/scan"]).await, [451, 200]);
}

#[tokio::test(start_paused = true)]
async fn a_folder_that_has_come_to_have_only_spared_files_is_denied_as_it_is_now() {
    let site = site_of_box().await;
    let files = [("a/scan", "scan"), ("b/scan", "scan"), ("b/other", "other"), ("a/note", "note")];
    for count in [4, 3] {
        site.publish("box", &site.folder(&files[..count]).await);
    }
    site.deny(&["box/a"]).await;
    assert_eq!(site.statuses("/c/box@2/", ["a/", "a/scan", "b/scan"]).await, [451, 451, 200]);
}

#[tokio::test(start_paused = true)]
async fn a_denial_closes_no_record_that_shares_only_blank_chunks() {
    let site = site_of_box().await;
    let recording = |sound: &str| {
        [sound.repeat(CHUNK / 2).into(), vec![0x80; CHUNK], vec![0; CHUNK + 7]].concat()
    };
    let (denied, other) = (site.save(&recording("ab")).await, recording("cd"));
    let url = site.save(&other).await;
    site.deny(&[&denied]).await;
    assert_eq!(site.statuses("", [&denied, &url]).await, [451, 200]);
    let tail = format!("bytes={}-", 3 * CHUNK);
    assert_eq!(site.get(&url, &[("range", &tail)]).await.status(), 206);
}

#[tokio::test(start_paused = true)]
async fn no_failed_call_makes_a_wrong_denial_complete() {
    let build = async || {
        let site = site_of_box().await;
        let files = [("a/bagit.txt", "BagIt"), ("b/bagit.txt", "BagIt"), ("b/scan", "scan")];
        site.publish("box", &site.folder(&[("a/scan", "other"), files[0], files[1]]).await);
        site.publish("box", &site.folder(&[&files[..], &[("a/scan", "other")]].concat()).await);
        (site.memory.clone(), site)
    };
    let deny = async |site: &Site| {
        let Finding { denial, problems, .. } = site.try_to_deny(&["box/b"], true).await.remove(0);
        denial.is_complete.then_some(denial).ok_or(problems)
    };
    sectionstore_client::testing::fail_each_call(build, deny, async |_| {}).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a file of the denied folder is served")]
async fn a_folder_that_is_denied_while_withdrawn_has_all_its_files_refused_after_the_undo() {
    let site = site_of_box().await;
    site.publish("box", &site.folder(&[("a/letter", "also saved by itself")]).await);
    let (folder, letter) = (site.link("a").await, site.own("a/letter").await);
    site.withdraw([folder.top()[0]]);
    assert!(!site.try_to_deny(&["box/a"], true).await[0].denial.is_complete);
    site.withdraw([]);
    assert_eq!(site.get("/c/box@1/a/letter", &[]).await.status(), 451);
    assert_eq!(site.get(&letter, &[]).await.status(), 451, "a file of the denied folder is served");
}
