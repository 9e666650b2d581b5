//! Volumes with a table: their pages, their sheets' pages, their manifests, and their titles in listings.

use serde_json::{Value, json};

use super::volumes::png;
use super::*;

const BROWSER: [(&str, &str); 1] = [("accept", "text/html")];
const HEADER: &str = "label,image,thumbnail,master,text,other\n";
const ABOUT: &str = "Title: Baptisms <b>\nDate: 1813\nRights: https://creativecommons.org/licenses/by/4.0/\n\nDamp.";

type Files = Vec<(String, Vec<u8>)>;

/// The volume `PR-1`. Its order is not that of the names, and no sheet's forms have one name.
fn volume(sheets: u32) -> Files {
    let (mut files, mut table) = (vec![("About.txt".to_owned(), ABOUT.into())], HEADER.to_owned());
    for n in 1..=sheets {
        let paths = [
            format!("jpg/{}.png", 9000 - n),
            format!("small/t{n}.png"),
            format!("tif/m{n}.tif"),
            format!("alto/a{n}.xml"),
        ];
        table += &format!("folio-{n}r,{},all.pdf\n", paths.join(","));
        let alto = format!(
            "<alto><TextLine><String CONTENT='Featherstone{n}'/></TextLine><TextLine><String CONTENT='&lt;i>quay'/></TextLine></alto>"
        );
        files.extend(paths.into_iter().zip([
            png(n, 900),
            png(n, 90),
            format!("II*\0{n}").into(),
            alto.into(),
        ]));
    }
    files.extend([("sheets.csv".into(), table.into()), ("all.pdf".into(), b"%PDF-".into())]);
    files.into_iter().map(|(path, bytes)| (format!("PR-1/{path}"), bytes)).collect()
}

fn with(mut files: Files, path: &str, bytes: impl Into<Vec<u8>>) -> Files {
    files.retain(|it| it.0 != path);
    files.push((path.into(), bytes.into()));
    files
}

async fn archive(files: &Files) -> (Site, String) {
    let collection = Some("rolls".parse().unwrap());
    let site = Site::with(Config { collection, ..Config::default() }, Memory::new(CHUNK)).await;
    let top = site.rolls(&site.folder(files).await);
    (site, top)
}

async fn page(site: &Site, url: &str) -> String {
    let answer = site.get(url, &BROWSER).await;
    assert_eq!(answer.status(), 200, "{url}");
    text(answer).await
}

#[track_caller]
fn assert_in_order(page: &str, parts: &[&str]) {
    parts.iter().fold(page, |rest, part| {
        rest.split_once(part).unwrap_or_else(|| panic!("no {part} in {rest}")).1
    });
}

#[tokio::test]
async fn a_volumes_page_has_its_title_and_its_thumbnails_in_the_tables_order() {
    let (site, top) = archive(&volume(450)).await;
    assert_in_order(&page(&site, &top).await, &["PR-1/\"", "Baptisms &lt;b&gt;", "PR-1", "1813"]);
    let first = page(&site, &format!("{top}PR-1/")).await;
    let facts = ["<h1><bdi>Baptisms &lt;b&gt;", "1813", "href=\"https://creativecommons", "Damp."];
    assert_in_order(&first, &facts);
    assert_in_order(
        &first,
        &["jpg/8999.png?view", "small/t1.png?thumbnail", "folio-1r", "lazy", "folio-200r"],
    );
    assert!(!first.contains("Title:") && first.matches("<img").count() == 200);
    for sheet in ["401", "450", "99999"] {
        let last = page(&site, &format!("{top}PR-1/?sheet={sheet}")).await;
        assert_in_order(
            &last,
            &["401 to 450 of 450 sheets", "folio-401r", "folio-450r", "?sheet=201"],
        );
    }
    assert_in_order(
        &page(&site, &format!("{top}PR-1/?files")).await,
        &["alto/", "sheets.csv?view"],
    );
    let for_wget = text(site.get(&format!("{top}PR-1/"), &[]).await).await;
    assert!(for_wget.contains("href=\"sheets.csv\"") && !for_wget.contains("folio"));
}

#[tokio::test]
async fn each_form_of_a_sheet_opens_its_scan_and_transcript_and_leads_to_the_next_sheet() {
    let (site, top) = archive(&volume(3)).await;
    for form in ["jpg/8998.png?view", "tif/m2.tif?view", "alto/a2.xml?view", "all.pdf?view&sheet=2"]
    {
        let page = page(&site, &format!("{top}PR-1/{form}&q=feather*+QUAY")).await;
        let cited = format!(
            "PR-1, Baptisms &lt;b&gt;, 1813, folio-2r. Version 1. <a href=\"{top}PR-1/{}\"",
            form.replace('&', "&amp;")
        );
        let parts = [
            "PR-1/#sheet-2",
            "jpg/8999.png?view&amp;q=feather",
            "jpg/8997.png?view&amp;q=feather",
            &format!("<img src=\"{top}PR-1/jpg/8998.png\""),
            "<mark>Featherstone2</mark>\n&lt;i&gt;<mark>quay</mark>",
            "tif/m2.tif\" download",
            "all.pdf\" download",
            &cited,
        ];
        assert_in_order(&page, &parts);
    }
    assert!(page(&site, &format!("{top}PR-1/all.pdf?view")).await.contains("<iframe"));
}

#[tokio::test]
async fn a_word_that_a_line_breaks_is_marked_whole() {
    let files = with(
        volume(1),
        "PR-1/alto/a1.xml",
        "<a>Zoë Fea¬<lb/>thé-<lb/>r and feather, well-<lb/>to-do</a>",
    );
    let (site, top) = archive(&files).await;
    let page = page(&site, &format!("{top}PR-1/jpg/8999.png?view&q=feather+fea+well")).await;
    let marked =
        "Zoë <mark>Fea¬\nthé-\nr</mark> and <mark>feather</mark>, <mark>well</mark>-\nto-do";
    assert_in_order(&page, &[marked]);
}

#[tokio::test]
async fn a_sheet_plays_its_film_or_says_that_browsers_cannot() {
    let table = format!("{HEADER}1,play/1.mp4,,1.mxf\n2,,,2.mxf\n3,,,all.tif\n4,,,all.tif");
    let files = ["play/1.mp4", "1.mxf", "2.mxf", "all.tif"].map(|it| (it.to_owned(), vec![0; 9]));
    let (site, top) = archive(&with(files.into(), "sheets.csv", table)).await;
    assert_in_order(&page(&site, &format!("{top}1.mxf?view")).await, &["<video", "play/1.mp4"]);
    let second = page(&site, &format!("{top}2.mxf?view")).await;
    assert_in_order(&second, &["all.tif?view&amp;sheet=3", "Browsers cannot play"]);
    let third = page(&site, &format!("{top}all.tif?view&sheet=3.")).await;
    assert_in_order(&third, &["Sheet 3", "sheet=4", "no image of its own"]);
}

#[tokio::test]
async fn a_volumes_manifest_has_its_title_order_rights_and_thumbnails() {
    let (site, top) = archive(&volume(3)).await;
    let manifest: Value =
        serde_json::from_str(&page(&site, &format!("{top}PR-1/?iiif")).await).unwrap();
    assert_eq!(manifest["label"], json!({ "none": ["Baptisms <b>"] }));
    assert_eq!(manifest["rights"], "http://creativecommons.org/licenses/by/4.0/");
    assert_eq!(manifest["items"].as_array().unwrap().len(), 3);
    for (n, canvas) in (1..).zip(manifest["items"].as_array().unwrap()) {
        assert_eq!(canvas["label"]["none"][0], format!("folio-{n}r"));
        assert_eq!(canvas["width"], n);
        let thumbnail = site.get(canvas["thumbnail"][0]["id"].as_str().unwrap(), &[]).await;
        assert_eq!(body(thumbnail).await, png(n, 90));
        assert_eq!(canvas["rendering"][0]["id"], format!("{top}PR-1/tif/m{n}.tif"));
    }
}

#[tokio::test]
async fn what_is_withdrawn_or_denied_leaves_every_page_of_a_volume_that_was_cached() {
    let all = ["Baptisms", "folio-2r", "t2.png", "Featherstone2", "folio-1r", "Featherstone1"];
    for (path, gone) in [
        ("About.txt", &all[..1]),
        ("jpg/8998.png", &all[1..4]),
        ("tif/m2.tif", &all[1..4]),
        ("small/t2.png", &all[2..3]),
        ("small", &all[2..3]),
        ("alto/a2.xml", &all[3..4]),
        ("sheets.csv", &all[1..]),
        ("tif", &all[1..]),
        ("all.pdf", &[]),
    ] {
        for is_denied in [false, true] {
            let files = volume(3);
            let (site, top) = archive(&files).await;
            let shown = async || {
                let mut pages = text(site.get(&top, &BROWSER).await).await;
                for url in [
                    "",
                    "?files",
                    "?iiif",
                    "jpg/8999.png?view",
                    "jpg/8998.png?view",
                    "all.pdf?view&sheet=2",
                ] {
                    pages += &text(site.get(&format!("{top}PR-1/{url}"), &BROWSER).await).await;
                }
                Vec::from_iter(all.into_iter().filter(|it| !pages.contains(it)))
            };
            assert_eq!(shown().await, [""; 0]);
            let (root, whole) = (site.folder(&files).await, format!("PR-1/{path}"));
            if is_denied {
                site.deny(&[&format!("rolls/{whole}")]).await;
            } else {
                let link = site.memory.reader().resolve(&root, &whole).await.unwrap();
                site.withdraw(link.top().iter().copied());
            }
            assert_eq!(shown().await, gone, "{path}, {is_denied}");
            if path == "jpg/8998.png" {
                let first = page(&site, &format!("{top}PR-1/jpg/8999.png?view")).await;
                assert!(first.contains(&format!("rel=\"next\" href=\"{top}PR-1/jpg/8997.png")));
            }
        }
    }
}

#[tokio::test]
async fn a_table_that_cannot_be_used_leaves_the_files_and_says_why() {
    for (table, why) in [
        (format!("{HEADER}1,jpg/<gone>.png"), "scans is there, such as &quot;jpg/&lt;gone&gt;"),
        (format!("{HEADER}1,../x.png"), "outside the volume"),
        (format!("{HEADER}\"1,x.png\n"), "line 2 has a quote"),
        (HEADER.to_owned() + &"\0".repeat(9 * MIB), "over 8 MiB"),
    ] {
        let (site, top) = archive(&with(volume(2), "PR-1/sheets.csv", table)).await;
        assert_in_order(&page(&site, &format!("{top}PR-1/")).await, &["Baptisms", why, "jpg/\""]);
        assert_in_order(
            &page(&site, &format!("{top}PR-1/jpg/8999.png?view")).await,
            &[why, "<img"],
        );
    }
}

#[tokio::test]
async fn a_volume_keeps_its_other_sheets_when_files_are_removed_and_shows_nothing_of_one_without_its_scan()
 {
    let all = ["folio-1r", "Featherstone1", "folio-2r", "t2.png", "Featherstone2"];
    for (removed, gone) in [
        (&["all.pdf", "8998.png", "t2.png", "m2.tif", "a2.xml"][..], &all[2..]),
        (&["8998.png"], &all[2..]),
        (&["a2.xml"], &all[4..]),
        (&[".tif"], &[]),
    ] {
        let mut files = volume(3);
        files.retain(|it| !removed.iter().any(|end| it.0.ends_with(end)));
        let (site, top) = archive(&files).await;
        let mut pages = site.search(&top, "feather*").await.to_string();
        for url in ["", "?iiif", "jpg/8999.png?view"] {
            pages += &page(&site, &format!("{top}PR-1/{url}")).await;
        }
        assert_eq!(Vec::from_iter(all.into_iter().filter(|it| !pages.contains(it))), gone);
        assert_eq!(pages.contains(">Missing<"), gone.len() == 3, "{removed:?}");
        assert!(!pages.contains("cannot be used"), "{removed:?}");
        assert_in_order(
            &page(&site, &format!("{top}PR-1/?files")).await,
            &["missing is", removed[0]],
        );
    }
}

#[tokio::test]
async fn an_archives_own_table_with_that_name_is_an_ordinary_file() {
    let own = "sheet,label,county\n1,XII,Kent\n";
    let files = with(with(volume(2), "PR-1/jpg/sheets.csv", own), "maps/sheets.csv", own);
    let (site, top) = archive(&files).await;
    assert!(!page(&site, &format!("{top}maps/")).await.contains("cannot be used"));
    assert!(page(&site, &format!("{top}PR-1/jpg/8999.png?view")).await.contains("folio-1r"));
    assert_eq!(site.paths(&top, "kent").await.len(), 2);
}

#[tokio::test]
async fn a_malformed_tables_labels_are_in_no_snippet() {
    let table = format!("{HEADER}Aldous,jpg/8999.png\n2,../x.png");
    let (site, top) = archive(&with(volume(1), "PR-1/sheets.csv", table)).await;
    assert_eq!(site.paths(&top, "aldous").await, [""; 0]);
}

#[tokio::test]
async fn a_title_that_runs_from_right_to_left_turns_no_other_part_of_a_citation() {
    let files = with(volume(1), "PR-1/About.txt", "Title: \u{202e}פנקס\nDate: 1813");
    let (site, top) = archive(&files).await;
    let page = page(&site, &format!("{top}PR-1/jpg/8999.png?view")).await;
    assert_in_order(&page, &["PR-1, <bdi>\u{202e}פנקס</bdi>, 1813, folio-1r. Version 1."]);
}

#[tokio::test]
async fn a_citation_of_a_sheet_tells_of_changes_to_its_own_forms_only() {
    let table = volume(2).into_iter().find(|it| it.0.ends_with(".csv")).unwrap().1;
    let swapped = String::from_utf8(table).unwrap().replace("a1.xml", "a2.xml");
    for (path, bytes, said) in [
        ("tif/m1.tif", "new", "PR-1/tif/m1.tif has been replaced."),
        ("tif/m2.tif", "new", "This record is the same in it."),
        ("sheets.csv", &*swapped, "PR-1/alto/a1.xml has been paired otherwise."),
    ] {
        let (site, cited) = archive(&volume(2)).await;
        site.rolls(&site.folder(&with(volume(2), &format!("PR-1/{path}"), bytes)).await);
        assert_in_order(&page(&site, &format!("{cited}PR-1/jpg/8999.png?view")).await, &[said]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_listing_reads_200_titles_in_two_round_trips_and_shows_names_for_those_that_are_late() {
    let titles = |word| {
        (0..200).map(move |n| (format!("v{n}/About.txt"), format!("Title: {word} {n}").into()))
    };
    let (site, top) = archive(&titles("Register").collect()).await;
    let round_trip = Duration::from_millis(100);
    site.memory.state().delay = round_trip;
    let began = Instant::now();
    assert_eq!(page(&site, &top).await.matches("Register").count(), 200);
    // The listing itself takes two more.
    assert!(began.elapsed() <= 4 * round_trip, "{:?}", began.elapsed());
    site.memory.state().reads = 0;
    assert_eq!(page(&site, &top).await.matches("Register").count(), 200);
    assert_eq!(site.memory.state().reads, 0);

    site.memory.state().delay = Duration::ZERO;
    let top = site.rolls(&site.folder(&Vec::from_iter(titles("Ledger"))).await);
    site.memory.state().delay = Duration::from_secs(2);
    assert_in_order(&page(&site, &top).await, &["<bdi>v0</bdi>", "<bdi>v199</bdi>"]);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_read_ahead_after_a_thumbnail() {
    let reads = async |query: &str| {
        let (site, top) = archive(&volume(3)).await;
        site.memory.state().reads = 0;
        body(site.get(&format!("{top}PR-1/small/t1.png{query}"), &[]).await).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        site.memory.state().reads
    };
    // The pages of three folders, and the file.
    assert_eq!(reads("?thumbnail").await, 4);
    assert!(reads("").await > 4);
}

/// A volume whose sheets have these words for their labels and in their scans.
fn numbered(words: &str) -> Vec<(String, Vec<u8>)> {
    let (mut table, mut files) = ("label,image,thumbnail,master,text\n".to_owned(), Vec::new());
    for (number, word) in (1..).zip(words.split(' ')) {
        table += &format!("{word},{number}.png,,,ocr/page_{number}.txt\n");
        files.push((format!("v/{number}.png"), word.to_lowercase().into()));
        files.push((
            format!("v/ocr/page_{number}.txt"),
            format!("By {}", word.to_lowercase()).into(),
        ));
    }
    files.into_iter().chain([("v/sheets.csv".into(), table.into())]).collect()
}

#[tokio::test]
async fn a_citation_follows_its_sheet_through_a_renumbering_and_tells_of_a_new_label() {
    for (later, said, url) in [
        ("new a b c", "the same scan in it, under another name", "/c/rolls/v/3.png?view"),
        ("a c", "may have changed or gone", "/c/rolls/"),
        ("a B c", "another label", "/c/rolls/v/2.png?view"),
    ] {
        let (site, cited) = archive(&numbered("a b c")).await;
        site.rolls(&site.folder(&numbered(later)).await);
        let link = format!("href=\"{url}\">Open the newest");
        assert_in_order(&page(&site, &format!("{cited}v/2.png?view")).await, &[said, &link]);
    }
}

#[tokio::test]
async fn a_volumes_page_lists_the_folders_that_are_not_its_own() {
    let (site, top) = archive(&with(numbered("a b"), "v/Burials/1.png", "scan")).await;
    let page = page(&site, &format!("{top}v/")).await;
    assert!(
        page.contains("v/Burials/\"") && page.contains("2 sheets") && !page.contains("ocr/\""),
        "{page}"
    );
}

#[tokio::test]
async fn a_search_for_a_name_finds_no_numbered_page_and_a_bad_one_keeps_its_box() {
    let (site, top) = archive(&numbered("smith page")).await;
    assert_eq!(site.paths(&top, "Page").await, ["v/ocr/page_2.txt"]);
    for words in ["page_1", "page 1"] {
        assert_eq!(site.paths(&top, words).await, ["v/ocr/page_1.txt"]);
    }
    assert!(page(&site, &format!("{top}?search=smith&page=2")).await.contains("No more records"));
    let refusal = site.get(&format!("{top}?search=sm*"), &[]).await;
    assert_eq!(refusal.status(), 400);
    assert_in_order(&text(refusal).await, &["value=\"sm*\"", "at least 3 letters"]);
}

#[tokio::test]
async fn a_transcript_has_the_chosen_words_in_their_reading_order_and_a_recording_plays_beside_its_scan()
 {
    let region = |id: &str| {
        format!("<TextRegion id='{id}'><TextEquiv><Unicode>{id}</Unicode></TextEquiv></TextRegion>")
    };
    let order = "<ReadingOrder><OrderedGroup><RegionRefIndexed index='1' regionRef='lastly'/>\
                 <RegionRefIndexed index='0' regionRef='firstly'/></OrderedGroup></ReadingOrder>";
    let alto = "<alto><String CONTENT='harbour'><ALTERNATIVE>arbour</ALTERNATIVE></String><String CONTENT='master'/>\
                <String CONTENT='church-' SUBS_TYPE='HypPart1' SUBS_CONTENT='churchwarden'/>\
                <String CONTENT='warden' SUBS_TYPE='HypPart2' SUBS_CONTENT='churchwarden'/></alto>";
    let regions = ["margin", "lastly", "firstly"].map(region).concat();
    let files = [
        (
            "sheets.csv",
            "label,image,thumbnail,master,text,other\n1,1.png,,,1.xml,1.mp3\n2,2.png,,,2.xml,",
        ),
        ("1.xml", &format!("<PcGts><Page>{order}{regions}</Page></PcGts>")),
        ("2.xml", alto),
        ("1.png", "one"),
        ("2.png", "two"),
        ("1.mp3", "song"),
    ];
    let (site, top) = archive(&files.map(|it| (it.0.into(), it.1.into())).into()).await;
    assert_in_order(
        &page(&site, &format!("{top}1.png?view")).await,
        &["<img", "<audio", "firstly\nlastly\nmargin"],
    );
    for words in ["\"harbour master\"", "warden", "churchwarden"] {
        assert_eq!(site.paths(&top, words).await, ["2.xml"], "{words}");
    }
}

/// S3 sends one file at a time, so no version can be refused as the commands refuse it.
#[tokio::test]
#[should_panic(expected = "the page shows the old picture")]
async fn a_master_that_is_replaced_alone_leaves_no_picture_on_its_page() {
    let table = format!("{HEADER}1,sheets.files/images/1.tif.jpg,,1.tif,,");
    let files =
        with(with(Files::new(), "sheets.csv", table), "sheets.files/images/1.tif.jpg", "old");
    let (site, _) = archive(&with(files.clone(), "1.tif", "II*\0old")).await;
    let top = site.rolls(&site.folder(&with(files, "1.tif", "II*\0redacted")).await);
    let page = page(&site, &format!("{top}1.tif?view")).await;
    assert!(!page.contains("1.tif.jpg"), "the page shows the old picture");
}
