//! Searching: what is found, what is read for it, and what is never shown.

use serde_json::Value;

use super::*;

const ALTO: &str = r#"<?xml version="1.0"?><a:alto><a:Description><softwareName>Tesseract</softwareName></a:Description>
<TextLine><String CONTENT="Mr"/><SP/><String CONTENT="Feather" SUBS_TYPE="HypPart1" SUBS_CONTENT="Featherstonehaugh"/></TextLine>
<String CONTENT="stonehaugh" SUBS_TYPE="HypPart2" SUBS_CONTENT="Featherstonehaugh"/><String CONTENT="&lt;b&gt;paid"/></a:alto>"#;
const HOCR: &str = "<html><title>Rate book</title><style>.ocrx_word {}</style><br><span class=ocrx_word \
    title='bbox 1 2'><b>M</b>&uuml;ller</span><span>O’Brien</span>";

impl Site {
    /// Saves a folder with these paths and contents.
    pub(super) async fn folder(&self, files: &[(impl AsRef<str>, impl AsRef<[u8]>)]) -> Link {
        let dir = tempfile::tempdir().unwrap();
        for (path, bytes) in files {
            let file = dir.path().join(path.as_ref());
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, bytes).unwrap();
        }
        self.memory.publisher().put(dir.path(), |_| {}).await.unwrap()
    }

    /// Publishes `link` under the name `rolls`, and gives its URL.
    pub(super) fn rolls(&self, link: &Link) -> String {
        format!("/c/{}/", self.publish("rolls", link).root())
    }

    pub(super) async fn search(&self, folder: &str, query: &str) -> Value {
        let answer = self.get(&format!("{folder}?search={query}&json"), &[]).await;
        let (is_json, text) =
            (header(&answer, "content-type") == "application/json", text(answer).await);
        // A new index waits for the disk, which other tests may keep busy.
        if text.contains("in time") {
            return Value::Null;
        }
        assert!(is_json, "{text}");
        serde_json::from_str(&text).unwrap()
    }

    /// The sorted paths of the hits, once the gateway says that it has them all.
    pub(super) async fn paths(&self, folder: &str, words: &str) -> Vec<String> {
        for _ in 0..600 {
            let found = self.search(folder, &sectionstore_client::escape(words)).await;
            if found["complete"] == true {
                let hits = found["hits"].as_array().unwrap().iter();
                let mut paths =
                    Vec::from_iter(hits.map(|hit| hit["path"].as_str().unwrap().to_owned()));
                paths.sort();
                return paths;
            }
            sleep(Duration::from_millis(100)).await;
        }
        panic!("the index of {folder} is never complete");
    }

    pub(super) async fn indexing_in(dir: &std::path::Path, memory: Arc<Memory>) -> Self {
        Self::with(Config { index_dir: Some(dir.into()), ..Config::default() }, memory).await
    }
}

pub fn files_under(dir: &std::path::Path) -> Vec<std::path::PathBuf> {
    let inner = |entry: std::io::Result<fs::DirEntry>| files_under(&entry.unwrap().path());
    fs::read_dir(dir).map_or(vec![dir.into()], |entries| entries.flat_map(inner).collect())
}

#[tokio::test]
async fn words_are_found_in_every_kind_of_text_however_they_are_spelt() {
    let site = Site::new(8, 64).await;
    let utf16 = Vec::from_iter("\u{feff}Zoë Müller".encode_utf16().flat_map(u16::to_le_bytes));
    let files: [(_, &[u8]); 10] = [
        ("book/alto/7.xml", ALTO.as_bytes()),
        ("book/access/7.jpg", b"Dunmore"),
        ("book/master/7.tif", b"master"),
        ("book/8.hocr", HOCR.as_bytes()),
        ("ansi.txt", b"Zo\xeb M\xfcller paid \xa35"),
        ("wide.txt", &utf16),
        ("mac.md", "Mu\u{308}ller, O'Brien's heir, of the Hauptstraße in 東京都".as_bytes()),
        ("Letter to J.Smith", b"Brien, o Brandt"),
        ("Mill Road/plan.svg", b"<svg fill='Dunmore'><text>Ada</text><text>Aldous</text></svg>"),
        ("Mill Road/empty.txt", b""),
    ];
    let link = site.folder(&files).await;
    for top in [site.rolls(&link), format!("/a/{link}/")] {
        for (words, paths) in [
            ("featherstonehaugh", &["book/alto/7.xml"][..]),
            ("muller", &["ansi.txt", "book/8.hocr", "mac.md", "wide.txt"]),
            ("stonehaugh", &["book/alto/7.xml"]),
            ("MÜLLER zoe", &["ansi.txt", "wide.txt"]),
            ("O'Brien", &["book/8.hocr", "mac.md"]),
            ("Oʼbrien rate", &["book/8.hocr"]),
            ("hauptstrasse 東京", &["mac.md"]),
            ("\"Ada Aldous\"", &["Mill Road/plan.svg"]),
            ("smith brandt", &["Letter to J.Smith"]),
            ("mill: (road* AND", &[]),
            ("mill: (road*", &["Mill Road/empty.txt", "Mill Road/plan.svg"]),
        ] {
            assert_eq!(site.paths(&top, words).await, paths, "{words}");
        }
        for unseen in ["tesseract", "bbox", "ocrx", "dunmore", "\"Aldous Ada\"", "京東", "", "*"]
        {
            assert_eq!(site.paths(&top, unseen).await, [""; 0], "{unseen}");
        }
        assert_eq!(site.paths(&format!("{top}book/"), "muller").await, ["8.hocr"]);

        assert!(
            text(site.get(&format!("{top}?q=aldous"), &[]).await).await.contains("1 record with")
        );
        let hit = &site.search(&top, "featherstonehaugh").await["hits"][0];
        assert_eq!(hit["snippet"], "Mr Featherstonehaugh <b>paid");
        assert_eq!(hit["page"], format!("{top}book/access/7.jpg?view"));
        let page = text(site.get(&format!("{top}?search=mr+%3Cb%3E"), &[]).await).await;
        assert!(
            page.contains("<mark>Mr</mark> Featherstonehaugh &lt;<mark>b</mark>&gt;paid")
                && !page.contains("<b>")
        );
    }
}

#[tokio::test]
async fn words_are_found_in_texts_as_programs_save_them() {
    let site = Site::new(8, 64).await;
    let wide = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_be_bytes));
    let files: [(_, &[u8], _); 6] = [
        (
            "1.xml",
            b"<?xml version='1.0' encoding='ISO-8859-2'?><String CONTENT='\xc8apek'/>",
            "capek",
        ),
        ("2.xml", &wide("\u{feff}<String CONTENT='Zoë'/>"), "zoe"),
        ("3.json", br#"{"a": "\"M\u00fcller\nAldous", "b": 1911, "cut"#, "muller aldous 1911 cut"),
        ("4.txt", "Παπαδόπουλος".as_bytes(), "ΠΑΠΑΔΟΠΟΥΛΟΣ"),
        ("Letter to J.Smith", b"Dear Mr J\xe4ger, yes", "jager"),
        ("README", &wide("\u{feff}Dunmore"), "dunmore"),
    ];
    let link = site.folder(&files.map(|(path, bytes, _)| (path, bytes))).await;
    for (path, _, words) in files {
        assert_eq!(site.paths(&format!("/a/{link}/"), words).await, [path]);
    }
}

#[tokio::test]
async fn words_are_found_in_utf_16_without_a_byte_order_mark() {
    let site = Site::new(8, 64).await;
    let alto = "<?xml version='1.0' encoding='UTF-16LE'?><String CONTENT='Zoë'/>".encode_utf16();
    let link = site.folder(&[("1.xml", Vec::from_iter(alto.flat_map(u16::to_le_bytes)))]).await;
    assert_eq!(
        site.paths(&format!("/a/{link}/"), "zoe").await,
        ["1.xml"],
        "UTF-16 without its mark"
    );
}

#[tokio::test]
async fn a_folder_that_is_too_deep_for_readers_spoils_no_search() {
    let site = Site::new(8, 64).await;
    let entry = |name: &str, depth| sectionstore_client::FolderEntry {
        name: name.into(),
        link: site.memory.save_repetitive(&vec![1; depth]),
    };
    let link = site.memory.save_folder([entry("deep", 130), entry("flat", 1)]);
    assert_eq!(site.paths(&format!("/a/{link}/"), "0000").await, ["flat/0000"]);
}

#[tokio::test]
async fn hits_are_not_called_complete_if_withdrawn_ones_may_have_crowded_others_out() {
    let site = Site::new(8, 64).await;
    let (many, one) = (site.memory.save_repetitive(&[5000]), site.memory.save_repetitive(&[1]));
    let entries = [("roll", many.clone()), ("roll of the poor", one)];
    let entries =
        entries.map(|(name, link)| sectionstore_client::FolderEntry { name: name.into(), link });
    let top = format!("/a/{}/", site.memory.save_folder(entries));
    assert_eq!(site.paths(&top, "roll").await.len(), 50);
    site.withdraw([many.top()[0]]);
    assert_ne!(site.search(&top, "roll").await["complete"], true);
}

#[tokio::test]
async fn hits_come_in_pages_and_what_is_past_a_limit_is_refused() {
    let site = Site::new(8, 64).await;
    let files = Vec::from_iter((0..120).map(|n| (format!("{n}.txt"), "Aldous")));
    let (top, mut paths) =
        (site.rolls(&site.folder(&files).await), std::collections::HashSet::new());
    site.paths(&top, "aldous").await;
    for (page, count) in [(1, 50), (2, 50), (3, 20), (4, 0)] {
        let found = site.search(&top, &format!("aldous&page={page}")).await;
        let hits = found["hits"].as_array().unwrap();
        assert_eq!((hits.len(), &found["more"]), (count, &Value::Bool(page < 3)));
        paths.extend(hits.iter().map(|hit| hit["path"].to_string()));
    }
    assert_eq!(paths.len(), 120);
    let vast = format!("/a/{}/?search=a", site.memory.save_repetitive(&[100; 4]));
    for url in [
        format!("{top}?search=a&page=21"),
        format!("{top}?search=a&page=x"),
        format!("{top}?search={}", "a+".repeat(17)),
        vast,
    ] {
        assert_eq!(site.get(&url, &[]).await.status(), 400, "{url}");
    }
}

#[tokio::test]
async fn only_differences_are_read_for_a_new_version_or_by_a_gateway_with_a_copied_index() {
    let (dirs, memory) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), Memory::new(CHUNK));
    let site = Site::indexing_in(dirs[0].path(), memory.clone()).await;
    let page = |words: &str| format!("{words} {}", "filler ".repeat(2000));
    let mut files =
        Vec::from_iter((0..20).map(|n| (format!("{}/{n}.txt", n % 2), page(&format!("name{n}")))));
    let first = site.rolls(&site.folder(&files).await);
    assert_eq!(site.paths(&first, "name3").await, ["1/3.txt"]);

    files[3].1 = page("corrected");
    files.remove(4);
    let link = site.folder(&files).await;
    let (second, read) = (site.rolls(&link), || std::mem::take(&mut memory.state().read_bytes));
    read();
    assert_eq!(site.paths(&second, "corrected").await, ["1/3.txt"]);
    for gone in ["name3", "name4"] {
        assert!(site.paths(&second, gone).await.is_empty());
    }
    assert!(read() < 2 * page("").len());
    assert_eq!(site.paths(&first, "name3").await, ["1/3.txt"]);

    for is_damaged in [false, true] {
        let copy = dirs[1].path().join(is_damaged.to_string());
        for file in files_under(dirs[0].path()) {
            let (to, mut bytes) =
                (copy.join(file.strip_prefix(dirs[0].path()).unwrap()), fs::read(&file).unwrap());
            if is_damaged && file.extension().is_some_and(|it| it == "store") {
                bytes[9] ^= 1;
            }
            fs::create_dir_all(to.parent().unwrap()).unwrap();
            fs::write(to, bytes).unwrap();
        }
        let new = Site::indexing_in(&copy, memory.clone()).await;
        read();
        assert_eq!(new.paths(&new.rolls(&link), "filler").await.len(), 19);
        assert_eq!(read() / page("").len(), if is_damaged { 19 } else { 0 });
    }
}

#[tokio::test]
async fn what_is_taken_down_leaves_no_hit_and_no_words_on_the_disk_until_it_is_back() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let site = Site::indexing_in(dir.path(), memory.clone()).await;
    let link = site
        .folder(&[("a.txt", "Aldous Xqzvkjw"), ("b.txt", "Aldous"), ("box/c.txt", "Ada Aldous")])
        .await;
    let tops = [site.rolls(&link), format!("/a/{link}/")];
    for top in &tops {
        assert_eq!(site.paths(top, "aldous").await.len(), 3);
    }
    let search = site.shared.search.clone();
    let _tending =
        AbortOnDropHandle::new(tokio::spawn(async move { search.keep_current(true).await }));
    let until_on_disk = async |wanted: bool| {
        let has =
            |file| fs::read(file).is_ok_and(|bytes| bytes.windows(6).any(|it| it == b"qzvkjw"));
        let began = Instant::now();
        while files_under(dir.path()).into_iter().any(has) != wanted {
            assert!(began.elapsed().as_secs() < 120, "the words are never on the disk: {wanted}");
            sleep(Duration::from_millis(100)).await;
        }
    };
    until_on_disk(true).await;
    let folder = memory.reader().resolve(&link, "box").await.unwrap().top()[0];
    site.withdraw([Address::of_chunk(b"Aldous Xqzvkjw"), folder]);
    for top in &tops {
        assert_eq!(site.paths(top, "aldous").await, ["b.txt"]);
    }
    until_on_disk(false).await;
    // The withdrawn folder cannot be compared with the one that replaces it.
    let top =
        site.rolls(&site.folder(&[("a.txt", "Aldous Xqzvkjw"), ("box/d.txt", "Mr Aldous")]).await);
    assert_eq!(site.paths(&top, "aldous").await, ["box/d.txt"]);
    site.withdraw([]);
    // No search has asked for the words.
    until_on_disk(true).await;
    assert_eq!(site.paths(&top, "aldous").await, ["a.txt", "box/d.txt"]);
    // A search that comes before the index has caught up misses nothing either.
    site.withdraw([Address::of_chunk(b"Aldous Xqzvkjw")]);
    until_on_disk(false).await;
    site.withdraw([]);
    assert_eq!(site.paths(&top, "aldous").await, ["a.txt", "box/d.txt"]);
    until_on_disk(true).await;

    // Staff may remove a record first, and withdraw it then.
    let files = [("e.txt", "Aldous"), ("f.txt", "Aldous Xqzvkjw")];
    for count in [2, 1] {
        let top = site.rolls(&site.folder(&files[..count]).await);
        assert_eq!(site.paths(&top, "aldous").await.len(), count);
    }
    site.withdraw([Address::of_chunk(b"Aldous Xqzvkjw")]);
    until_on_disk(false).await;
}

#[tokio::test]
async fn the_names_in_a_withdrawn_folder_leave_the_disk() {
    for way in ["stays", "has changed", "is removed first"] {
        let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
        let site = Site::indexing_in(dir.path(), memory.clone()).await;
        let files = [("card.txt", "Aldous"), ("box/in/Xqzvkjw.tif", "1"), ("box/Yqzvkjw.tif", "")];
        let mut last = String::new();
        let mut publish = async |count: usize| {
            let link = site.folder(&files[..count]).await;
            last = site.rolls(&link);
            assert_eq!(site.paths(&last, "tif").await.len(), count - 1, "{way}");
            link
        };
        if way == "has changed" {
            publish(2).await;
        }
        let folder = memory.reader().resolve(&publish(3).await, "box").await.unwrap();
        if way == "is removed first" {
            publish(1).await;
        }
        let has = |file| fs::read(file).is_ok_and(|it| it.windows(6).any(|it| it == b"qzvkjw"));
        let is_on_disk = || files_under(dir.path()).into_iter().any(has);
        assert!(is_on_disk() || way == "is removed first");
        let search = site.shared.search.clone();
        let _tending =
            AbortOnDropHandle::new(tokio::spawn(async move { search.keep_current(true).await }));
        site.withdraw(memory.reader().chunks(&folder).await.unwrap());
        let began = Instant::now();
        while is_on_disk() {
            assert!(began.elapsed().as_secs() < 120, "the names stay if the folder {way}");
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(site.paths(&last, "aldous").await, ["card.txt"]);
        site.withdraw([]);
        let back = if way == "is removed first" { 0 } else { 2 };
        assert_eq!(site.paths(&last, "tif").await.len(), back, "{way}");
    }
}

#[tokio::test]
async fn the_name_of_an_empty_file_leaves_the_disk_although_it_left_its_folder_before_the_withdrawal()
 {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let site = Site::indexing_in(dir.path(), memory.clone()).await;
    let files = [("card.txt", "Aldous"), ("other.tif", "1"), ("box/Xqzvkjw.tif", "")];
    let mut links = Vec::new();
    for count in [3, 2] {
        let mut files = files[..count].to_vec();
        // It keeps the segment that has the name from being dropped whole.
        files.push(("stays/kept.tif", "2"));
        links.push(site.folder(&files).await);
        assert_eq!(site.paths(&site.rolls(&links[links.len() - 1]), "tif").await.len(), count);
    }
    let has = |file| fs::read(file).is_ok_and(|it| it.windows(6).any(|it| it == b"qzvkjw"));
    let is_on_disk = || files_under(dir.path()).into_iter().any(has);
    assert!(is_on_disk());
    let search = site.shared.search.clone();
    let _tending =
        AbortOnDropHandle::new(tokio::spawn(async move { search.keep_current(true).await }));
    site.withdraw([memory.reader().resolve(&links[0], "box").await.unwrap().top()[0]]);
    let began = Instant::now();
    while is_on_disk() {
        assert!(began.elapsed().as_secs() < 120, "the name stays");
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_file_is_found_once_and_by_its_own_path_when_its_accents_are_stored_otherwise() {
    let site = Site::new(8, 64).await;
    let (mac, linux) = ("Mu\u{308}ller/a.txt", "M\u{fc}ller/a.txt");
    for (path, text) in [(mac, "quay"), (linux, "key"), (linux, "quay"), (mac, "quay")] {
        let top = site.rolls(&site.folder(&[(path, text)]).await);
        assert_eq!(site.paths(&top, text).await, [path]);
        assert_eq!(site.paths(&top, "txt").await, [path]);
    }
}

#[tokio::test]
async fn hits_are_not_called_complete_while_a_text_is_on_no_node() {
    let site = Site::new(8, 64).await;
    let top =
        site.rolls(&site.folder(&[("a/1.txt", "Ada Aldous"), ("b/2.txt", "Mr Aldous")]).await);
    site.memory.state().unavailable.insert(Address::of_chunk(b"Ada Aldous"));
    assert_eq!(site.paths(&format!("{top}b/"), "aldous").await, ["2.txt"]);
    assert_eq!(site.search(&top, "aldous").await["complete"], false);
    let page = text(site.get(&format!("{top}?search=aldous"), &[]).await).await;
    assert!(page.contains("hits may be missing") && page.contains("1 record"));
    site.memory.state().unavailable.clear();
    assert_eq!(site.paths(&top, "aldous").await, ["a/1.txt", "b/2.txt"]);
}

#[tokio::test]
async fn a_star_stands_for_the_rest_of_a_word() {
    let site = Site::new(8, 64).await;
    let link = site
        .folder(&[
            ("1.xml", ALTO),
            ("2.txt", "John Féatherby, a feather merchant, and O'Brien"),
            ("3.txt", "A fea-\ntherbed for John, no feat. Lehrer*innen in 東京"),
            ("Feathers Inn.txt", "heather"),
        ])
        .await;
    let top = site.rolls(&link);
    for (words, paths) in [
        ("FEATHER*", &["1.xml", "2.txt", "3.txt", "Feathers Inn.txt"][..]),
        ("featherb", &[]),
        ("featherb* joh*", &["2.txt", "3.txt"]),
        ("\"john feath*\"", &["2.txt"]),
        ("\"feath* merch*\"", &["2.txt"]),
        ("O'Bri*", &["2.txt"]),
        ("lehrer*innen 東*", &["3.txt"]),
        ("eather*", &[]),
    ] {
        assert_eq!(site.paths(&top, words).await, paths, "{words}");
    }
    let page = text(site.get(&format!("{top}?search=feath*+john"), &[]).await).await;
    let marked = "<mark>John</mark> <mark>Féatherby</mark>, a <mark>feather</mark> merchant";
    assert!(page.contains(marked), "{page}");
    let refusal = site.get(&format!("{top}?search=fe*"), &[]).await;
    assert_eq!(refusal.status(), 400);
    assert!(text(refusal).await.contains("at least 3 letters"));
}

#[tokio::test]
async fn a_star_that_stands_for_too_many_words_says_so() {
    let site = Site::new(8, 64).await;
    let many = String::from_iter((0..50_001).map(|it| format!("lot{it:05} ")));
    let top = site.rolls(&site.folder(&[("a.txt", &*many), ("b.txt", "the lotus")]).await);
    assert_eq!(site.paths(&top, "\"the lotu*\"").await, ["b.txt"]);
    assert_eq!(site.paths(&top, "lot4*").await, ["a.txt"]);
    for words in ["lot*", "%22the+lot*%22"] {
        assert_eq!(site.search(&top, words).await["complete"], false, "{words}");
        let page = text(site.get(&format!("{top}?search={words}"), &[]).await).await;
        assert!(page.contains("Too many words begin that way"), "{page}");
    }
}
