//! Forms that are not ours to redact: an export's own, and the whole volume's PDF.

use super::layouts::mets;
use super::{Memory, TABLE};
use crate::note::NOTE;

fn prepared(paths: &str) -> Memory {
    let memory = Memory::of(paths);
    memory.set("all.pdf", "one|two|three");
    assert_eq!(memory.run(), "");
    memory
}

fn rename(memory: &Memory, from: &str, to: &str) {
    memory.set(to, memory.take(from).unwrap());
}

fn edit(memory: &Memory, change: impl Fn(&str) -> Option<String>) {
    memory.set(TABLE, Vec::from_iter(memory.text(TABLE).lines().filter_map(change)).join("\r\n"));
}

#[test]
fn an_exports_own_forms_fail_every_run_until_each_changes_or_goes() {
    let memory = prepared("tif/{1,2,3}.tif jpg/{1,2,3}.jpg ocr/1.txt");
    memory.set("tif/1.tif", "redacted");
    memory.take("tif/2.tif");
    for _ in 0..2 {
        assert_eq!(memory.run(), "all.pdf jpg/1.jpg jpg/2.jpg ocr/1.txt");
    }
    memory.set("jpg/1.jpg", "redacted too");
    rename(&memory, "ocr/1.txt", "ocr/01.txt");
    assert_eq!(memory.run(), "all.pdf jpg/2.jpg ocr/01.txt");
    memory.set("all.pdf", "black|three");
    memory.take("jpg/2.jpg");
    assert_eq!(memory.run(), "ocr/01.txt");
    memory.take("ocr/01.txt");
    assert_eq!(memory.run(), "");
}

#[test]
fn staff_can_keep_only_the_forms_that_a_run_has_named() {
    let memory = prepared("{1,2}.{tif,txt}");
    memory.set("1.tif", "corrected");
    assert_eq!(memory.run(), "1.txt");
    memory.set("2.tif", "redacted");
    for left in ["2.txt", ""] {
        *memory.keeps_named.lock().unwrap() = true;
        assert_eq!([memory.run(), memory.run()], [left; 2]);
    }
}

#[test]
fn neither_a_kill_nor_a_lost_table_or_row_lets_an_unredacted_form_pass() {
    for (fuse, loss) in (1..16).flat_map(|fuse| [0, 1, 2].map(|loss| (fuse, loss))) {
        let memory = prepared("{a,b,c}.{tif,txt}");
        memory.set("b.tif", "redacted");
        if loss == 1 {
            memory.take(TABLE);
        } else if loss == 2 {
            memory.take("b.tif");
            edit(&memory, |it| (!it.starts_with("b,")).then(|| it.into()));
        }
        *memory.fuse.lock().unwrap() = Some(fuse);
        memory.try_run();
        *memory.fuse.lock().unwrap() = None;
        assert_eq!([memory.run(), memory.run()], ["all.pdf b.txt"; 2], "{fuse}, {loss}");
    }
}

#[test]
fn a_pdf_with_a_page_for_each_sheet_is_a_form_of_all_and_stays_so() {
    for is_edited in [false, true] {
        let memory = Memory::of("{1,2,3}.tif");
        memory.set("guide.pdf", "one|two|three|four");
        memory.run();
        if is_edited {
            edit(&memory, |it| Some(it.into()));
        }
        memory.set("all.pdf", "one|two|three");
        assert_eq!(memory.run(), "");
        assert_eq!(memory.rows(""), [1, 2, 3].map(|it| format!("{it}: {it}.tif all.pdf")));
        memory.take("2.tif");
        rename(&memory, "all.pdf", "book.pdf");
        assert_eq!(memory.run(), "book.pdf");
        assert_eq!(memory.rows(""), ["1: 1.tif book.pdf", "3: 3.tif book.pdf"]);
        edit(&memory, |it| Some(it.replace("book.pdf", "")));
        memory.run();
        assert_eq!(memory.rows(""), ["1: 1.tif", "3: 3.tif"]);
    }
}

#[test]
fn a_sheet_that_joins_an_edited_table_has_the_volumes_pdf_as_a_form() {
    let memory = prepared("{1,2,4}.tif");
    edit(&memory, |it| {
        Some(if it.starts_with("4,") { it.replace("all.pdf", "") } else { it.into() })
    });
    memory.set("3.tif", "found later");
    memory.set("all.pdf", "one|two|three|four");
    assert_eq!(memory.run(), "");
    let rows = ["1: 1.tif all.pdf", "2: 2.tif all.pdf", "3: 3.tif all.pdf", "4: 4.tif"];
    assert_eq!(memory.rows(""), rows);
    memory.set("3.tif", "redacted");
    assert_eq!(memory.run(), "all.pdf");
}

#[test]
fn pdfs_that_staff_give_to_some_rows_spread_to_no_others_at_first_or_on_renaming() {
    let memory = Memory::of("{1,2,3,4}.tif");
    memory.set("deed.pdf", "one|two");
    memory.set("will.pdf", "three|four");
    let pairs = [(1, "deed"), (2, "deed"), (3, "will"), (4, "will")];
    let rows = pairs.map(|(n, pdf)| format!("{n},,,{n}.tif,,{pdf}.pdf\n")).concat();
    memory.set(TABLE, format!("label,image,thumbnail,master,text,other\n{rows}"));
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), pairs.map(|(n, pdf)| format!("{n}: {n}.tif {pdf}.pdf")));
    (1..=4).for_each(|n| rename(&memory, &format!("{n}.tif"), &format!("0{n}.tif")));
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), pairs.map(|(n, pdf)| format!("{n}: 0{n}.tif {pdf}.pdf")));
}

#[test]
fn a_row_that_staff_type_for_a_new_scan_gets_the_volumes_pdf() {
    let memory = prepared("{1,2,3}.tif");
    memory.set("4.tif", "found later");
    memory.set(TABLE, memory.text(TABLE) + "4,,,4.tif,,\n");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), [1, 2, 3, 4].map(|it| format!("{it}: {it}.tif all.pdf")));
}

#[test]
fn a_change_to_the_volumes_pdf_puts_no_sheet_in_doubt() {
    let memory = prepared("{1,2,3}.tif");
    memory.set("all.pdf", "one|black|three");
    assert_eq!(memory.run(), "");
    memory.take("all.pdf");
    assert_eq!(memory.run(), "");
}

#[test]
fn a_pdf_that_mets_names_is_a_form_of_the_sheets_of_that_mets() {
    let memory = Memory::of("bagit.txt data/{a,b}/{1,2}.tif");
    let text = mets(&[("1", &["1.tif"]), ("2", &["2.tif"])]);
    let whole =
        "<file ID='all'><FLocat href='https://archive.example/the%20issue.pdf'/></file></fileSec>";
    memory.set("data/a/mets.xml", text.replace("</fileSec>", whole));
    memory.set("data/b/mets.xml", text);
    for issue in ["a", "b"] {
        memory.set(&format!("data/{issue}/the issue.pdf"), "cover|one|two");
    }
    assert_eq!(memory.run(), "");
    let has_it = memory.rows("").into_iter().map(|it| it.ends_with("issue.pdf"));
    assert_eq!(Vec::from_iter(has_it), [true, true, false, false]);
}

#[test]
fn an_original_that_is_kept_beside_its_redaction_is_named_and_never_shown() {
    let copies = ["originals/2.tif", "2_orig.tif", "2 - Copy.tif", "2.tiff", "02.tif", "9.tif"];
    let cases = copies.into_iter().flat_map(|it| [(it, "2.tif", false), (it, "2.tif", true)]);
    for (copy, redacted, is_later) in cases.chain([("originals/2.tif", "2_redacted.tif", false)]) {
        let memory = Memory::of("{1,2,3}.tif");
        memory.run();
        memory.take("2.tif");
        memory.set(redacted, "redacted");
        if is_later {
            assert_eq!(memory.run(), "");
        }
        memory.set(copy, "2.tif");
        assert_eq!([memory.run(), memory.run()], [copy; 2]);
        assert!(!memory.all().values().any(|it| it.ends_with(b"Image 2.tif")));
        memory.take(copy);
        assert_eq!(memory.run(), "");
    }
}

#[test]
fn texts_that_stay_behind_in_a_renumbering_are_named() {
    let memory = Memory::of("tif/{1,2}.tif ocr/{1,2}.txt");
    memory.run();
    rename(&memory, "tif/2.tif", "tif/3.tif");
    memory.set("tif/2.tif", "found later");
    assert_eq!(memory.run(), "ocr/2.txt");
}

#[test]
fn a_redaction_reaches_texts_in_any_folder_and_that_of_the_whole_volume() {
    let memory =
        prepared("tif/{1,2,3}.tif Volltext/{1,2}.txt json/2.json {all,fulltext,notes}.txt");
    assert_eq!(memory.rows("")[0], "1: tif/1.tif Volltext/1.txt all.pdf all.txt fulltext.txt");
    memory.set("tif/2.tif", "redacted");
    assert_eq!(memory.run(), "Volltext/2.txt all.pdf all.txt fulltext.txt json/2.json");
}

#[test]
fn the_volumes_pdf_is_named_when_the_table_goes_with_a_master() {
    let memory = prepared("{1,2,3}.tif");
    [TABLE, "2.tif"].iter().for_each(|it| _ = memory.take(it));
    assert_eq!(memory.run(), "all.pdf");
}

#[test]
fn the_jpeg_of_a_named_master_is_named_once_that_is_redacted() {
    let memory = Memory::of("{1,2}.{tif,jpg}");
    memory.run();
    memory.set("1.jpg", "brighter");
    assert_eq!(memory.run(), "1.tif");
    memory.set("1.tif", "redacted");
    assert_eq!(memory.run(), "1.jpg");
}

#[test]
fn a_text_that_an_earlier_release_has_passed_over_is_named_but_a_new_one_is_not() {
    for (is_earlier, named) in [(true, "Volltext/1.txt"), (false, "")] {
        let memory = Memory::of("tif/{1,2}.tif");
        memory.run();
        if is_earlier {
            memory.set(NOTE, memory.text(NOTE).replace("\"sees_all\"", ""));
        }
        memory.set("Volltext/1.txt", "names");
        memory.set("tif/1.tif", "redacted");
        assert_eq!([memory.run(), memory.run()], [named; 2]);
    }
}
