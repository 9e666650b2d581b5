//! Which folders are volumes, and which files are one sheet.

use super::Memory;

fn tables(memory: &Memory) -> String {
    Vec::from_iter(memory.all().into_keys().filter(|it| it.ends_with("sheets.csv"))).join(" ")
}

#[test]
fn forms_pair_across_folders_suffixes_and_zeros_in_the_order_of_their_numbers() {
    let memory = Memory::of(
        "master/00{02,10}.tif access/{2,10}_access.jpg ocr/page_{2,10}.{txt,xml} thumbs/2.jpg notes.txt",
    );
    assert_eq!(memory.run(), "");
    assert_eq!(
        memory.rows(""),
        [
            "2: access/2_access.jpg thumbs/2.jpg master/0002.tif ocr/page_2.txt ocr/page_2.xml",
            "10: access/10_access.jpg master/0010.tif ocr/page_10.txt ocr/page_10.xml"
        ]
    );
}

#[test]
fn each_folder_of_a_tree_is_a_volume_unless_it_is_named_for_a_form() {
    let memory = Memory::of(
        "{1881,1891}/{tif/1.tif,ocr/1.txt} Parish_scans/1.tif Town_scans/1.jpg letters/1.txt x/{Bilder/1.jpg,ocr/1.txt}",
    );
    assert_eq!(memory.run(), "");
    assert_eq!(
        tables(&memory),
        "1881/sheets.csv 1891/sheets.csv Parish_scans/sheets.csv Town_scans/sheets.csv x/sheets.csv"
    );
    assert_eq!(memory.rows("x"), ["1: Bilder/1.jpg ocr/1.txt"]);
    let files = memory.all();
    assert_eq!((memory.run(), memory.all()), (String::new(), files));
}

#[test]
fn a_bag_is_one_volume_and_its_payload_stays_as_it_is() {
    let memory =
        Memory::of("b/{bagit,bag-info,manifest-sha256}.txt b/data/{1881,1891}/1.{tif,txt}");
    assert_eq!(memory.run(), "");
    assert_eq!(
        memory.rows("b"),
        ["1881, 1: data/1881/1.tif data/1881/1.txt", "1891, 1: data/1891/1.tif data/1891/1.txt"]
    );
    assert_eq!(memory.all().keys().filter(|it| it.starts_with("b/data")).count(), 4);
}

#[test]
fn what_cannot_be_paired_or_read_is_named_and_the_rest_is_done() {
    let memory = Memory::of("tif/{1,2,3}.tif ocr/{1,7}.txt jpg/other.jpg");
    memory.set("tif/2.tif", "damaged");
    assert_eq!(memory.run(), "jpg/other.jpg ocr/7.txt tif/2.tif");
    assert_eq!(memory.rows(""), ["1: tif/1.tif ocr/1.txt", "2: tif/2.tif", "3: tif/3.tif"]);
    assert_eq!(memory.text("sheets.files/thumbnails/tif/3.tif.jpg"), "Thumbnail Image tif/3.tif");
}

#[test]
fn texts_that_are_numbered_one_apart_from_their_scans_do_not_pair() {
    let memory = Memory::of("tif/{0,1,2}.tif ocr/{1,2,3}.txt");
    assert_eq!(memory.run(), "ocr/1.txt ocr/2.txt ocr/3.txt");
    assert_eq!(memory.rows(""), ["0: tif/0.tif", "1: tif/1.tif", "2: tif/2.tif"]);
}

#[test]
fn series_with_other_names_pair_only_if_all_their_numbers_agree() {
    let memory = Memory::of("tif/IMG_m{1,2}.tif jpg/vol_{1,2}.jpg ocr/vol_2.txt");
    assert_eq!(memory.run(), "ocr/vol_2.txt");
    assert_eq!(memory.rows("")[1], "vol_2: jpg/vol_2.jpg tif/IMG_m2.tif");
}

#[test]
fn two_scans_whose_names_differ_only_in_a_word_for_a_form_are_two_sheets() {
    let memory = Memory::of("{page,scan}1.{tif,txt}");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), ["1: page1.tif page1.txt", "1: scan1.tif scan1.txt"]);
}

#[test]
fn ordinary_words_in_names_are_not_taken_for_forms() {
    let memory = Memory::of(
        "{Large,Small}_maps/1.tif Bishops_transcripts/1.{tif,txt} Memphis_TN/{Tom_Thumb,fair}.jpg x/{large,small}_map.tif",
    );
    assert_eq!(memory.run(), "");
    let sheets = ["Large_maps", "Small_maps", "Bishops_transcripts", "Memphis_TN", "x"]
        .map(|it| memory.rows(it).len());
    assert_eq!(sheets, [1, 1, 1, 2, 2]);
}

#[test]
fn a_film_shows_its_playable_form() {
    let memory = Memory::of("fair.{mov,mp4,vtt} talk.mxf");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), ["fair: fair.mp4 fair.mov fair.vtt", "talk: talk.mxf"]);
}

#[test]
fn a_cameras_raw_file_is_a_form_of_its_tiff_and_is_named_if_it_has_none() {
    let memory = Memory::of("raw/{1,2}.dng tif/1.tif");
    assert_eq!(memory.run(), "raw/2.dng");
    assert_eq!(memory.rows(""), ["1: tif/1.tif raw/1.dng", "2: raw/2.dng"]);
}

#[test]
fn each_page_of_a_file_is_a_sheet_with_its_own_text() {
    let memory = Memory::default();
    memory.set("deed.tif", "one|two");
    memory.set("deed.txt", "first|second");
    memory.set("deed.pdf", "fir st|sec ond");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), [1, 2].map(|it| format!("{it}: deed.tif deed.pdf deed.txt")));
    assert_eq!(memory.text("sheets.files/texts/deed.txt.0002.txt"), "Text second");
}

/// Each page has a label and the addresses of its files.
pub fn mets(pages: &[(&str, &[&str])]) -> String {
    let (mut files, mut divs) = (String::new(), String::new());
    for (page, (label, hrefs)) in pages.iter().enumerate() {
        let mut pointers = String::new();
        for (form, href) in hrefs.iter().enumerate() {
            files += &format!("<file ID='f{page}-{form}'><FLocat href='{href}'/></file>");
            pointers += &format!("<fptr FILEID='f{page}-{form}'/>");
        }
        divs =
            format!("<div TYPE='page' ORDER='{page}' ORDERLABEL='{label}'>{pointers}</div>{divs}");
    }
    format!(
        "<mets LABEL='Burials'><fileSec>{files}</fileSec><structMap TYPE='PHYSICAL'><div>{divs}</div></structMap></mets>"
    )
}

#[test]
fn mets_gives_the_order_and_labels_and_its_addresses_lead_only_to_the_volumes_own_files() {
    let memory = Memory::of("v/{a,b%c,stray}.tif v/words.txt secret.tif");
    memory.set(
        "v/mets.xml",
        mets(&[
            ("iv", &["https://archive.example/x/b%25c.tif", "words.txt"]),
            ("v", &["../secret.tif", "file:///secret.tif"]),
            ("uncounted", &["https://archive.example/iiif/a.jp2/full/max/0/default.jpg"]),
        ]),
    );
    assert_eq!(memory.run(), "v/mets.xml v/stray.tif");
    assert_eq!(memory.rows("v"), ["iv: b%c.tif words.txt", "3: a.tif"]);
}

#[test]
fn the_title_of_mets_is_written_only_where_staff_have_none() {
    let memory = Memory::of("{a,b}/1.tif b/ABOUT.TXT");
    let title = |title| {
        ["a", "b"].map(|it| {
            memory.set(
                &format!("{it}/meta.xml"),
                mets(&[("1", &["1.tif"])]).replace("Burials", title),
            )
        })
    };
    for name in ["Burials", "Baptisms"] {
        title(name);
        assert_eq!(
            (memory.run(), memory.text("a/About.txt")),
            (String::new(), format!("Title: {name}\n"))
        );
    }
    memory.set("a/About.txt", "Ours");
    title("Marriages");
    assert_eq!((memory.run(), memory.text("a/About.txt")), (String::new(), "Ours".into()));
    assert!(!memory.all().contains_key("b/About.txt"));
}

#[test]
fn bad_mets_is_refused_with_its_cause_and_a_redaction_still_takes_effect() {
    let good = mets(&[("1r", &["1.tif"])]);
    for (bad, cause) in [
        (good[..80].to_owned(), "not plain XML"),
        (format!("<!DOCTYPE mets [<!ENTITY a SYSTEM 'a.txt'>]>{good}"), "DTD"),
        (good.replace("FILEID='f", "FILEID='g"), "which no file is"),
        (format!("<mets>{}", "<div>".repeat(100_000)), "nested"),
    ] {
        let memory = Memory::of("1.tif");
        memory.set("meta.xml", &good);
        memory.run();
        memory.set("meta.xml", bad);
        memory.set("1.tif", "redacted");
        let problems = memory.try_run().unwrap();
        assert!(problems["meta.xml"].contains(cause), "{problems:?}");
        assert_eq!(memory.rows(""), ["1r: 1.tif"]);
        assert!(memory.all().keys().all(|it| !it.ends_with(".jpg")));
    }
}

#[test]
fn a_page_for_which_mets_names_no_file_is_no_problem() {
    let memory = Memory::of("{1,3}.jp2");
    memory.set("issue.xml", mets(&[("1", &["1.jp2"]), ("2", &[]), ("3", &["3.jp2"])]));
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), ["1: 1.jp2", "3: 3.jp2"]);
}

#[test]
fn two_volumes_in_one_folder_are_told_to_part_and_get_no_title() {
    let memory = Memory::of("{A,B}_media/1.tif");
    for name in ["A", "B"] {
        let text = mets(&[("1", &[&format!("file:///media/{name}/1.tif")])]);
        memory.set(&format!("{name}.xml"), text.replace("Burials", name));
    }
    let files = memory.all();
    assert_eq!((memory.run(), memory.all()), ("A.xml B.xml".into(), files));
}

#[test]
fn a_pdf_beside_its_volumes_folder_is_named_and_becomes_no_second_volume() {
    let memory = Memory::of("Letters/1.jpg Letters.pdf");
    memory.set("Letters/mets.xml", mets(&[("1", &["1.jpg"])]));
    assert_eq!(memory.run(), "Letters.pdf");
    assert!(!memory.all().contains_key("sheets.csv"));
}

#[test]
fn two_series_whose_names_differ_in_a_word_for_a_form_stay_apart() {
    for bag in ["", "data/"] {
        let memory = Memory::of(&format!("{bag}{{Maps,Large_maps,Records,P,Q}}/1.tif"));
        memory.set(&format!("{bag}Service records/1.jpg"), "another");
        [bag].iter().filter(|it| !it.is_empty()).for_each(|_| memory.set("bagit.txt", ""));
        assert_eq!(memory.run(), "");
        let tables = tables(&memory);
        let roots = tables.split_terminator("sheets.csv").map(|it| it.trim_matches([' ', '/']));
        let rows = Vec::from_iter(roots.flat_map(|it| memory.rows(it)));
        assert_eq!(rows.len(), 6, "{rows:?}");
    }
    let memory = Memory::of("PR1_{master,media}/1.tif");
    assert_eq!((memory.run(), memory.rows("").len()), (String::new(), 1));
}

#[test]
fn equal_numbers_alone_pair_nothing() {
    let memory =
        Memory::of("photo-{1,2}.tif donor-form-{1,2}.pdf pdf/deed-{1,2}.pdf list-{1,2}.txt");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), [1, 2].map(|it| format!("photo-{it}: photo-{it}.tif")));
}

#[test]
fn a_second_part_gets_none_of_the_first_ones_texts() {
    let memory = Memory::default();
    memory.set("part1.tif", "a|b");
    memory.set("register.pdf", "first|second");
    memory.run();
    memory.set("part2.tif", "c|d");
    for _ in 0..2 {
        assert_eq!(memory.run(), "");
        let texts =
            Vec::from_iter(memory.text("sheets.csv").lines().map(|it| it.contains("/texts/")));
        assert_eq!(texts, [false, true, true, false, false]);
    }
}

#[test]
fn a_scan_that_mets_misses_is_not_taken_from_another_folder() {
    for form in ["", "tif/"] {
        let memory = Memory::of(&format!("January/{form}{{1,2}}.tif February/{form}1.tif"));
        let hrefs = ["January", "February"]
            .map(|of| [1, 2].map(|it| format!("file:///x/{of}/{form}{it}.tif")));
        let hrefs = Vec::from_iter(hrefs.iter().flatten().map(|it| [&**it]));
        memory.set("mets.xml", mets(&Vec::from_iter(hrefs.iter().map(|it| ("x", &it[..])))));
        assert_eq!((memory.run(), memory.rows("").len()), ("mets.xml".into(), 3));
    }
}

#[test]
fn mets_of_a_kind_that_is_not_understood_is_refused() {
    let good = mets(&[("1r", &["1.tif", "a/1.xml", "b/1.xml"])]);
    let steps = good.replace("<file ", "<file USE='OCR-D-STEP' ");
    for (bad, cause) in [(good.replace("href", "LOCREF"), "METS 1"), (steps, "OCR-D")] {
        let memory = Memory::of("1.tif {a,b}/1.xml");
        memory.set("mets.xml", bad);
        let files = memory.all();
        assert!(memory.try_run().unwrap()["mets.xml"].contains(cause));
        assert_eq!(memory.all(), files);
    }
}

#[test]
fn a_volume_has_neither_its_digitisations_date_nor_its_first_pages_title() {
    let dates = "<dmdSec><originInfo eventType='digitization'><dateIssued>2019</dateIssued></originInfo>\
                 <originInfo><dateCreated>1742</dateCreated></originInfo></dmdSec>";
    let text = mets(&[("COVER", &["1.tif"])]).replace("ORDERLABEL", "LABEL");
    let memory = Memory::of("1.tif");
    memory.set("mets.xml", text.replace(" LABEL='Burials'>", &format!(">{dates}")));
    assert_eq!((memory.run(), memory.text("About.txt")), (String::new(), "Date: 1742\n".into()));
}

#[test]
fn a_scan_is_shown_beside_its_recording_and_a_scanners_notes_are_not_its_transcript() {
    let memory = Memory::of("1.{tif,wav,tif.xml,hocr}");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), ["1: 1.tif 1.hocr 1.wav 1.tif.xml"]);
    assert!(memory.text("sheets.csv").contains("1,sheets.files/images/1.tif.jpg"));
}
