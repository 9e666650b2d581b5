//! What counts as a text, which words it has, and what a damaged index costs.

use super::search::files_under;
use super::*;

/// What Tesseract 5.3 has made of a picture of "By the har-", and "bour" on the next line.
const OCR: [(&str, &str); 4] = [
    ("letters.hocr", include_str!("ocr/letters.hocr")),
    ("choices.hocr", include_str!("ocr/choices.hocr")),
    ("alto.xml", include_str!("ocr/alto.xml")),
    ("plain.txt", "By the har-\nbour\n"),
];

/// Demands that a complete search finds all `files` by `words`.
async fn finds_all(files: &[(impl AsRef<str>, impl AsRef<[u8]>)], words: &str) {
    let (site, mut names) =
        (Site::new(8, 64).await, Vec::from_iter(files.iter().map(|it| it.0.as_ref())));
    names.sort_unstable();
    assert_eq!(site.paths(&format!("/a/{}/", site.folder(files).await), words).await, names);
}

#[tokio::test]
async fn a_phrase_is_found_in_each_output_of_tesseract() {
    finds_all(&OCR, "\"by the harbour\"").await;
}

#[tokio::test]
async fn a_word_is_found_whatever_markup_is_in_it_or_around_it() {
    let xml = [
        "har\n<lb break='no'/>bour",
        "har-<pb break='no'/>\nbour",
        "harbour-<lb break='no'/>wall",
        "<damage>harbour</damage><damage>wall</damage>",
        "har<add>b</add>our",
        "har<del>p</del>bour",
        "<del>harbour</del><add>quay</add>",
        "har<choice><sic>p</sic><corr>b</corr></choice>our",
        "<choice><sic>harbour</sic><corr>quay</corr></choice>",
        "quay<lb/>har<g>b</g>our<lb/>wall",
        "<style face='normal'>harbour</style>",
        "<![CDATA[<p>Places>Harbour</p>]]>",
        "<![CDATA[a > b and b<c, harbour]]>",
        "<charParams> </charParams>\n<charParams>har</charParams>\n<charParams>bour</charParams>",
        "<String CONTENT='har'/><HYP CONTENT='-'/></TextLine><TextLine><String CONTENT='bour'/>",
    ];
    let html = [
        "<span>har</span><span>bour</span>",
        "<span>quay</span><span>harbour</span>",
        "<span>H</span>arbour<sup>1</sup>",
        "<span class=ocrx_word>New <b>Harbour</b></span>",
        "<![CDATA[ <p>harbour",
        "har<wbr>b<a id=2></a>our",
        "<script>for(i=0;i<n;i++){}</script>harbour",
        "<script src=a.js /><style>a>b{}</style>harbour",
    ];
    let texts = xml.map(|it| ("xml", it)).into_iter().chain(html.map(|it| ("html", it)));
    let files =
        texts.enumerate().map(|(n, (end, it))| (format!("{n}.{end}"), format!("<p>{it}</p>")));
    finds_all(&Vec::from_iter(files), "harbour").await;
}

#[tokio::test]
async fn an_xml_element_is_markup_whatever_letter_its_name_begins_with() {
    let files = [
        ("a.xml", "<r><Имя>Иван</Имя> <Фамилия источник='Петров'>Иванов</Фамилия></r>"),
        ("b.xml", "<r><Überschrift>Иван</Überschrift>Иванов<_Петров/></r>"),
        ("c.xml", "<r><![CDATA[<Иван Иванов>]]><Éditeur a='Петров'/></r>"),
        ("d.xml", "<r>а <б Иван Иванов</r>"),
    ];
    finds_all(&files, "\"Иван Иванов\"").await;
    let site = Site::new(8, 64).await;
    let top = format!("/a/{}/", site.folder(&files).await);
    for word in ["Петров", "Фамилия", "editeur"] {
        assert_eq!(site.paths(&top, word).await, [""; 0], "{word}");
    }
}

#[tokio::test]
async fn the_vowels_of_indian_scripts_and_thai_are_no_accents() {
    let words = ["राम", "रोम", "कोमल", "कमला", "কুল", "কলা", "மலை", "மாலை", "ดี", "ดู"];
    let files = Vec::from_iter(words.iter().enumerate().map(|(n, it)| (format!("{n}.txt"), it)));
    let site = Site::new(8, 64).await;
    let top = format!("/a/{}/", site.folder(&files).await);
    for (name, word) in &files {
        assert_eq!(site.paths(&top, word).await, [&**name], "{word}");
    }
    // A nukta, and the points of Hebrew and Arabic, are often left out.
    finds_all(&[("a.txt", "ज़मीन שָׁלוֹם كَتَبَ")], "जमीन שלום كتب").await;
}

#[tokio::test]
async fn a_text_is_searched_whatever_its_first_letters_and_its_extension() {
    let starts = ["GIFT OF", "BMD", "BC", "MAC DONALD", "MZ", "COUNCIL WEBPAGES", "No %PDF"];
    finds_all(&starts.map(|it| (it, format!("{it} on the quay\r\n\x1a"))), "quay").await;
    finds_all(&["page.123", "a.eml", "a.tex", "a.srt", "a.dat"].map(|it| (it, "quay")), "quay")
        .await;
    finds_all(&[("a.jsonl", r#""M\u00fcller""#)], "muller").await;
}

#[tokio::test]
async fn a_text_is_read_in_the_encoding_that_it_declares() {
    let stray = |start: &str| [start.as_bytes(), "<p>Müller</p>".as_bytes(), b"\xa35"].concat();
    let files = [
        ("1.html", b"<meta charset=macintosh>M\x9fller".to_vec()),
        (
            "2.html",
            b"<meta http-equiv=Content-Type content='text/html; charset=mac'>M\x9fller".into(),
        ),
        ("3.html", stray("<meta charset=utf-8>")),
        ("4.xml", stray("<?xml version='1.0' encoding='UTF-8'?>")),
        ("5.xml", b"<?xml version='1.0' encoding='UTF-8'?>Herr M\xfcller".into()),
    ];
    finds_all(&files, "muller").await;
    let russian =
        encoding_rs::WINDOWS_1251.encode("<meta charset=iso-8859-1>Письмо из Москвы в деревню").0;
    finds_all(&[("a.html", russian)], "письмо").await;
}

#[tokio::test]
async fn a_search_that_misses_a_text_in_a_guessed_encoding_is_not_complete() {
    let site = Site::new(8, 64).await;
    let files: [(_, &[u8]); 4] = [
        ("dos/a.txt", b"Herr M\x81ller"),
        ("sure/a.txt", "Müller".as_bytes()),
        ("sure/b.txt", b"Meier"),
        ("sure/c.html", b"<meta charset=latin1>B\xf6hm"),
    ];
    let top = site.rolls(&site.folder(&files).await);
    assert_eq!(site.paths(&format!("{top}sure/"), "muller").await, ["a.txt"]);
    assert_eq!(site.paths(&format!("{top}dos/"), "herr").await, ["a.txt"]);
    assert_eq!(site.paths(&top, "meier").await, ["sure/b.txt"]);
    assert_eq!(site.search(&top, "muller").await["complete"], false);
    let stray =
        ["<?xml version='1.0' encoding='UTF-8'?>Письмо из Москвы ".as_bytes(), b"M\xfcller"]
            .concat();
    for (text, word) in
        [(&b"M\x81-\r\nller"[..], "muller"), (b"Ren\xe9", "rene"), (&stray, "muller")]
    {
        let top = site.rolls(&site.folder(&[("page.xml", text)]).await);
        assert_eq!(site.paths(&top, "page").await, ["page.xml"]);
        let found = site.search(&top, word).await;
        assert!(found["complete"] == false || found["hits"][0]["path"] == "page.xml", "{text:?}");
    }
    finds_all(&[("a.txt", encoding_rs::ISO_2022_JP.encode("東京の記録").0)], "東京").await;
}

#[tokio::test]
async fn a_word_is_found_in_scripts_without_spaces_and_in_other_forms_of_its_letters() {
    for (text, word) in [
        ("ខ្ញុំទៅផ្សារថ្ងៃនេះ", "ផ្សារ"),
        ("သူသည်ရန်ကုန်မြို့တွင်နေသည်", "ရန်ကုန်"),
        ("ｶﾞﾗｽｺｳｼﾞｮｳ", "ガラス"),
        ("مـيـناء", "ميناء"),
        ("\u{5f0}ילנע", "ווילנע"),
    ] {
        finds_all(&[("a.txt", text)], word).await;
    }
}

#[tokio::test]
async fn both_twins_are_hits() {
    finds_all(&[("M\u{fc}ller.txt", "quay 1"), ("Mu\u{308}ller.txt", "quay 2")], "quay").await;
}

#[tokio::test]
async fn a_text_that_cannot_be_read_whole_makes_searches_of_its_folder_incomplete() {
    let site = Site::new(8, 64).await;
    let files = [
        ("a/long.txt", vec![b'a'; 17 * MIB]),
        ("b/wide.txt", b"q\0u\0a\0y\0".into()),
        ("c/own.xml", b"<!DOCTYPE a [<!ENTITY q 'quay'>]><a>&q;</a>".into()),
        ("e/dtd.xml", b"<!DOCTYPE a SYSTEM 'a.dtd'><a>&q;</a>".into()),
        ("f/copy.xml", b"<!DOCTYPE a [<!ENTITY copyright 'quay'>]><a>&copyright;</a>".into()),
        ("d/known.xml", b"<!DOCTYPE a SYSTEM 'a.dtd'><a>M&uuml;ller &amp;c;</a>".into()),
        ("d/twice.xml", b"<!DOCTYPE a SYSTEM 'a.dtd'><a>&amp;amp; <![CDATA[&nbsp;]]></a>".into()),
        ("d/._cut.xml", b"\0\x05\x16\x07\0\x02\0\0Mac OS X".into()),
        ("d/cut.xml", [&b"<a>quay "[..], &[0; 1000]].concat()),
    ];
    let top = site.rolls(&site.folder(&files).await);
    assert_eq!(site.paths(&format!("{top}d/"), "quay").await, ["cut.xml"]);
    for folder in ["a", "b", "c", "e", "f"] {
        assert_eq!(site.search(&format!("{top}{folder}/"), "quay").await["complete"], false);
    }
}

#[tokio::test]
async fn a_text_keeps_its_type_and_its_sandbox_whatever_it_mentions() {
    let site = Site::new(0, 64).await;
    let files = [("a.txt", "No %PDF-1.4"), ("b.txt", "COUNCIL WEBPAGES"), ("c", "GIFT OF ADA")];
    let link = site.folder(&files).await;
    for (name, _) in files {
        let answer = site.get(&format!("/a/{link}/{name}"), &[]).await;
        assert_eq!(header(&answer, "content-type"), "text/plain; charset=utf-8");
        assert_eq!(header(&answer, "content-security-policy"), "sandbox");
    }
}

#[tokio::test]
async fn an_index_that_is_damaged_while_it_is_open_is_made_anew_and_gives_no_wrong_answer() {
    let dir = tempfile::tempdir().unwrap();
    let site = Site::indexing_in(dir.path(), Memory::new(CHUNK)).await;
    let files = Vec::from_iter((0..20).map(|n| (format!("{n}.txt"), format!("on the quay {n}"))));
    let top = site.rolls(&site.folder(&files).await);
    let kinds = ["idx", "term", "pos", "store", "fieldnorm", "json"];
    for (kind, is_cut) in kinds.map(|it| (it, false)).into_iter().chain([("term", true)]) {
        assert_eq!(site.paths(&top, "\"the quay\"").await.len(), 20);
        for file in files_under(dir.path()) {
            if file.extension().is_some_and(|it| it == kind) {
                let mut file = fs::File::options().write(true).truncate(is_cut).open(file).unwrap();
                let zeros = vec![0; file.metadata().unwrap().len() as usize / 2];
                std::io::Write::write_all(&mut file, &zeros).unwrap();
            }
        }
        let first = site.get(&format!("{top}?search=%22the+quay%22"), &[]).await;
        assert!(
            first.status() == 503 || {
                let page = text(first).await;
                page.contains("20 records") || page.contains("hits may be missing")
            }
        );
    }
    assert_eq!(site.paths(&top, "\"the quay\"").await.len(), 20);
    fs::remove_dir_all(dir.path()).unwrap();
    assert_eq!(site.paths(&site.rolls(&site.folder(&files[1..]).await), "quay").await.len(), 19);
}

#[tokio::test]
async fn a_gateway_takes_the_folder_of_indexes_over_once_its_forerunner_has_ended() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let first = Site::indexing_in(dir.path(), memory.clone()).await;
    let link = first.folder(&[("a.txt", "Xqzvkjw")]).await;
    assert_eq!(first.paths(&first.rolls(&link), "xqzvkjw").await.len(), 1);
    let second = Site::indexing_in(dir.path(), memory).await;
    assert_eq!(second.paths(&second.rolls(&link), "xqzvkjw").await.len(), 1);
    drop(first);
    erases_the_word(&second, &dir).await;
}

#[tokio::test]
async fn an_index_that_nobody_has_searched_since_the_start_loses_withdrawn_words() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::new(CHUNK));
    let first = Site::indexing_in(dir.path(), memory.clone()).await;
    let link = first.folder(&[("a.txt", "Xqzvkjw")]).await;
    assert_eq!(first.paths(&first.rolls(&link), "xqzvkjw").await.len(), 1);
    drop(first);
    let second = Site::indexing_in(dir.path(), memory).await;
    second.rolls(&link);
    erases_the_word(&second, &dir).await;
}

async fn erases_the_word(second: &Site, dir: &tempfile::TempDir) {
    second.withdraw([Address::of_chunk(b"Xqzvkjw")]);
    let has = |file| fs::read(file).is_ok_and(|it| it.windows(6).any(|it| it == b"qzvkjw"));
    let erased = tokio::time::timeout(Duration::from_secs(120), async {
        while files_under(dir.path()).into_iter().any(has) {
            sleep(Duration::from_millis(100)).await;
        }
    });
    tokio::select! {
        erased = erased => erased.expect("the withdrawn words leave the disk"),
        never = second.shared.search.keep_current(false) => match never {},
    }
}

/// It starts itself again, so that it measures no other test.
#[tokio::test]
#[cfg(target_os = "linux")]
async fn zeros_at_the_end_of_a_text_take_no_memory() {
    if std::env::var_os("IS_ALONE").is_none() {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        let said = alone.arg("zeros_at_the_end").env("IS_ALONE", "1").output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        return assert!(said.contains(" 1 passed"), "{said}");
    }
    finds_all(&[("a.xml", [&b"<p>quay "[..], &vec![0; 15 * MIB]].concat())], "quay").await;
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    assert!(peak.unwrap().trim().parse::<usize>().unwrap() < 480 << 10, "{peak:?}");
}

#[tokio::test]
async fn a_word_is_found_beside_any_break() {
    let part = |kind, content, whole| {
        format!(
            "<alto><String CONTENT='{content}' SUBS_TYPE='{kind}' SUBS_CONTENT='{whole}'/><HYP/><String CONTENT='x'/></alto>"
        )
    };
    let files = [
        (
            "first.xml",
            part("HypPart1", "Müller", "Müllerin").replace(
                "CONTENT='x'",
                "CONTENT='in' SUBS_TYPE='HypPart2' SUBS_CONTENT='Müllerin'",
            ),
        ),
        ("second.xml", part("HypPart2", "müller", "Windmüller").replace("<HYP/>", "")),
        ("footnote.txt", "Herr Müller¹ kam".into()),
        ("note.txt", "¹Müller".into()),
        ("underlined.html", "<html><u>M</u>üller<sup>a</sup>".into()),
        ("xhtml.xml", "<html><u>M</u>üller<sup>a</sup></html>".into()),
        ("spoken.xml", "<TEI><u>Müller</u><u>ja</u></TEI>".into()),
        ("decomposed.txt", "Mu\u{308}-\nller".into()),
    ];
    finds_all(&files, "müller").await;
}

#[tokio::test]
async fn a_word_is_found_after_odd_strings_and_beside_or_across_inline_elements() {
    let runs = "<w:p><w:r><w:t>Herr</w:t></w:r></w:p><w:p><w:r><w:t>Mü</w:t></w:r><w:proofErr/>\
        <w:r><w:rPr><w:lang/></w:rPr><w:t>ller</w:t><w:tab/><w:t>kam</w:t></w:r></w:p>";
    let files = [
        ("half.json", r#"["cut \ud83d", "M\u00fcller"]"#),
        ("same.json", "[\"cut \\ud83d\nM\\u00fcller\"]"),
        ("stray.json", r#"/* 5" \q */ ["\\", "M\u00fcller"]"#),
        ("footnote.html", "<p>Anna Müller<font size=1>1</font> of the quay"),
        ("bold.html", "<p><b>Anna</b><i><b>M</b>üller</i>"),
        ("fields.xml", "<a><sub>Müller</sub><sub>Births</sub></a>"),
        ("runs.xml", runs),
        ("word.html", "<p>Mül<o:p></o:p>ler"),
        ("joiner.html", "<p>Mül&zwnj;ler"),
        ("parted.txt", "Müller\u{200c}haus"),
    ];
    finds_all(&files, "müller").await;
    finds_all(&[("a.html", "<p><b>Mc</b>Donald, H<sub>2</sub>O")], "mcdonald h2o").await;
}

#[tokio::test]
async fn a_folders_name_counts_among_its_files_words_also_once_a_later_version_has_changed_it() {
    let site = Site::new(8, 64).await;
    let files = [("Old Whitby/1881/7.txt", "Anna Smith"), ("Old Whitby/1881/8.txt", "Jones")];
    let cited = site.rolls(&site.folder(&files[..1]).await) + "Old%20Whitby/1881/";
    for _ in 0..2 {
        for words in ["smith whitby", "\"old whitby\" 1881", "\"whitby 1881 7\""] {
            assert_eq!(site.paths(&cited, words).await, ["7.txt"], "{words}");
        }
        assert_eq!(site.paths(&cited, "smith \"whitby old\"").await, [""; 0]);
        site.rolls(&site.folder(&files).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_text_whose_first_accent_comes_late_is_not_labelled_with_a_wrong_encoding() {
    let site = Site::new(8, 64).await;
    let (old, new) = (&b"M\xfcller,K\xf6ln\n"[..], "Müller,Köln\n".as_bytes());
    for (ascii, last, label) in [
        (78_000, old, "text/csv; charset=windows-1252"),
        (78_000, new, "text/csv; charset=utf-8"),
        (78_000, b"", "text/csv; charset=utf-8"),
        (78_000, b"caf\xe9", "text/csv; charset=windows-1252"),
        // The accent is the last byte of a piece.
        (65_535, b"\xe9t\xe9 dernier\n", "text/csv; charset=windows-1252"),
        (65_535, "été dernier\n".as_bytes(), "text/csv; charset=utf-8"),
        (32_767, b"\xe9t\xe9 dernier\n", "text/csv; charset=windows-1252"),
        (32_767, "été dernier\n".as_bytes(), "text/csv; charset=utf-8"),
        ((1 << 20) - 1, b"\xe9t\xe9 dernier\n", "text/csv"),
        (1 << 20, old, "text/csv"),
    ] {
        let rows = b"Smith,Whitby\n".iter().cycle().take(ascii).chain(last).copied();
        let url = format!("/a/{}/a.csv", site.folder(&[("a.csv", Vec::from_iter(rows))]).await);
        for headers in [&[][..], &[("range", "bytes=0-2000")]] {
            assert_eq!(header(&site.get(&url, headers).await, "content-type"), label, "{ascii}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_text_names_no_encoding_while_the_part_that_may_show_it_is_unavailable() {
    let site = Site::new(8, 64).await;
    let last = b"M\xfcller,K\xf6ln\n";
    let url = site.save(&[&vec![b'a'; CHUNK][..], last].concat()).await;
    let lost = site.save(last).await[3..].parse::<Link>().unwrap().top()[0];
    site.memory.state().unavailable.insert(lost);
    let label = async || {
        header(&site.get(&url, &[("range", "bytes=0-2000")]).await, "content-type").to_owned()
    };
    assert_eq!(label().await, "text/plain");
    site.memory.state().unavailable.clear();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(label().await, "text/plain; charset=windows-1252");
}

#[tokio::test]
async fn a_text_whose_only_accent_is_its_last_byte_is_not_labelled_with_a_wrong_encoding() {
    let site = Site::new(8, 64).await;
    let url = format!("/a/{}/a.csv", site.folder(&[("a.csv", b"caf\xe9")]).await);
    let answer = site.get(&url, &[]).await;
    assert!(!header(&answer, "content-type").contains("utf-8"), "it is labelled UTF-8");
    assert!(text(site.get(&format!("{url}?view"), &[]).await).await.contains("café"));
    finds_all(&[("a.txt", &b"caf\xe9"[..]), ("cut.txt", b"caf\xc3\xa9 Zo\xc3")], "café").await;
}

#[tokio::test]
async fn escapes_of_json_are_read_under_any_name_and_a_word_that_began_on_the_page_before_is_found()
{
    let line = r#"{"name": "Anna\nM\u00fcller"}"#;
    let part = "<alto><String CONTENT='ler' SUBS_TYPE='HypPart2' SUBS_CONTENT='Müller'/></alto>";
    let files = [
        ("manifest", line),
        ("export.txt", line),
        ("table.csv", r#"7,"{""name"": ""M\u00fcller""}""#),
        ("path.txt", r#"Saved as "C:\nice\Müller""#),
        ("next-page.xml", part),
    ];
    finds_all(&files, "müller").await;
    finds_all(&files[3..4], "nice").await;
}

#[tokio::test]
async fn a_search_says_which_files_it_has_not_looked_into() {
    let site = Site::new(8, 64).await;
    let files: [(_, &[u8]); 8] = [
        ("a/1.pdf", b"%PDF-1.4 (Aldous)"),
        ("a/report", b"%PDF-1.7 (Aldous)"),
        ("a/1.tif", b"scan"),
        ("a/minutes.docx", b"PK\x03\x04\0\0"),
        ("a/empty.pdf", b""),
        ("b/tape.wav", b"sound"),
        ("c/1.txt", b"Brandt"),
        ("c/plan.svg", b"<svg/>"),
    ];
    let link = site.folder(&files).await;
    for top in [site.rolls(&link), format!("/a/{link}/")] {
        for (folder, [pdfs, images, recordings, others], said) in [
            ("", [2, 1, 1, 1], "inside 2 PDFs, 1 image, 1 recording and 1 other file in"),
            ("b/", [0, 0, 1, 0], "inside 1 recording in"),
            ("c/", [0; 4], "“<bdi>aldous</bdi>”.</p><ul"),
        ] {
            let url = format!("{top}{folder}");
            assert_eq!(site.paths(&url, "aldous").await, [""; 0]);
            let expected = serde_json::json!({ "pdfs": pdfs, "images": images, "recordings": recordings, "others": others });
            assert_eq!(site.search(&url, "aldous").await["left_out"], expected);
            let page = text(site.get(&format!("{url}?search=aldous"), &[]).await).await;
            assert!(page.contains(said), "{page}");
        }
    }
}
