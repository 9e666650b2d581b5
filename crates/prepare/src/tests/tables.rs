//! Tables that staff have written or edited.

use super::{Memory, TABLE};
use crate::rows::Rows;

const HEADER: &str = "label,image,thumbnail,master,text";

#[test]
fn a_spreadsheets_table_is_not_rewritten_until_its_files_change_and_then_keeps_its_columns() {
    let memory = Memory::of("{1,2}.tif");
    memory.run();
    let lines = Vec::from_iter(memory.text(TABLE).lines().map(|it| it.replace(',', ";")));
    let saved = format!("{};Notes\r\nä{};torn, stained\r\n{}\r\n", lines[0], lines[2], lines[1]);
    memory.set(TABLE, &saved);
    assert_eq!((memory.run(), memory.text(TABLE)), (String::new(), saved));
    memory.set("2a.tif", "new");
    memory.set("1.txt", "text");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), ["ä2: 2.tif", "2a: 2a.tif", "1: 1.tif 1.txt"]);
    assert!(
        memory.text(TABLE).contains(",Notes\n")
            && memory.text(TABLE).contains(",\"torn, stained\"\n")
    );
}

#[test]
fn staff_can_pair_what_names_cannot() {
    let memory = Memory::of("Bilder/a.tif Fotos/b.tif ocr/7.txt");
    memory.set(TABLE, format!("{HEADER}\nB,Fotos/b.tif,,,ocr/7.txt\nA,,,Bilder/a.tif,\n"));
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), ["B: Fotos/b.tif ocr/7.txt", "A: Bilder/a.tif"]);
    assert_eq!(memory.text("sheets.files/images/Fotos/b.tif.jpg"), "Image Fotos/b.tif");
}

#[test]
fn a_bad_table_is_refused_with_its_cause_and_nothing_changes() {
    for (table, cause) in [
        (format!("{HEADER}\n1,,,l.tif,"), "no such file"),
        (format!("{HEADER}\n1,,,../1.tif,"), "outside"),
        (format!("{HEADER}\n\"1,,,1.tif,\n2,,,1.tif,"), "quote"),
        ("label,picture\n1,1.tif".into(), "column"),
    ] {
        let memory = Memory::of("1.tif");
        memory.run();
        memory.set(TABLE, table);
        let files = memory.all();
        assert!(memory.try_run().unwrap()[TABLE].contains(cause), "{cause}");
        assert_eq!(memory.all(), files);
    }
}

#[test]
fn outputs_that_the_note_lacks_are_named_and_neither_used_nor_changed() {
    let memory = Memory::of("1.tif sheets.files/images/1.tif.jpg");
    assert_eq!(memory.run(), "sheets.files/images/1.tif.jpg");
    assert_eq!(memory.text("sheets.files/images/1.tif.jpg"), "sheets.files/images/1.tif.jpg");
    assert!(!memory.text(TABLE).contains("jpg"));
}

#[test]
fn a_name_that_no_table_can_hold_costs_only_its_own_sheet() {
    let memory = Memory::of("1.tif a\\b.tif");
    assert_eq!((memory.run(), memory.rows("")), ("a\\b.tif".into(), vec!["1: 1.tif".into()]));
}

#[test]
fn labels_outlast_a_time_in_which_all_scans_are_away() {
    let memory = Memory::of("{1,2,3}{0,1,2,3,4,5,6}.tif");
    memory.run();
    memory.set(TABLE, memory.text(TABLE).replace("\n10,", "\nCover,"));
    let files = memory.all();
    let scans = Vec::from_iter(files.iter().filter(|it| it.0.ends_with(".tif")));
    scans.iter().for_each(|it| _ = memory.take(it.0));
    assert!(memory.try_run().unwrap()[TABLE].contains("would lose 21 rows"));
    assert!(memory.all().keys().all(|it| !it.ends_with(".jpg")));
    scans.iter().for_each(|it| memory.set(it.0, it.1));
    assert_eq!((memory.run(), &memory.all()[TABLE]), (String::new(), &files[TABLE]));
}

fn labelled(memory: &Memory) {
    memory.run();
    let mut rows = Rows::parse(&memory.all()[TABLE]).unwrap();
    rows.rows.iter_mut().zip(1..).for_each(|(row, number)| row.sheet.label = format!("L{number}"));
    memory.set(TABLE, rows.write().unwrap());
}

#[test]
fn a_master_that_is_saved_with_few_of_its_pages_costs_no_row() {
    let whole = Vec::from_iter((1..=40).map(|it| it.to_string())).join("|");
    for (short, cause) in [
        ("black", "had 40 pages and has 1"),
        ("x|y", "had 40 pages and has 2"),
        ("1|3|4", "would lose 37 rows"),
    ] {
        let memory = Memory::default();
        memory.set("book.tif", &whole);
        labelled(&memory);
        let table = memory.text(TABLE);
        memory.set("book.tif", short);
        for _ in 0..2 {
            assert!(memory.try_run().unwrap()[TABLE].contains(cause));
        }
        let outputs = memory.all().into_iter().filter(|it| it.0.ends_with(".jpg"));
        for (path, bytes) in outputs {
            assert!(
                short.split('|').any(|it| bytes == format!("Image {it}").as_bytes()),
                "{path} is outdated"
            );
        }
        memory.set("book.tif", &whole);
        assert_eq!((memory.run(), memory.text(TABLE)), (String::new(), table));
    }
}

#[test]
fn equal_pages_keep_their_labels_and_the_replaced_table_is_kept() {
    let memory = Memory::default();
    memory.set("book.pdf", "a|blank|b|blank|c|blank");
    labelled(&memory);
    let table = memory.all()[TABLE].clone();
    memory.set("book.pdf", "a|blank|b|c|blank");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows(""), [1, 2, 3, 5, 6].map(|it| format!("L{it}: book.pdf")));
    assert_eq!(*memory.kept.lock().unwrap(), [table]);
}

#[test]
fn a_table_that_staff_have_renumbered_too_is_not_renumbered_again() {
    for (files, rows) in [("a|new|b|c", "L1 new L2 L3"), ("a|c", "L1 L3")] {
        let memory = Memory::default();
        (1..).zip(["a", "b", "c"]).for_each(|(n, it)| memory.set(&format!("{n}.tif"), it));
        labelled(&memory);
        memory.take("3.tif");
        (1..).zip(files.split('|')).for_each(|(n, it)| memory.set(&format!("{n}.tif"), it));
        let lines = (1..).zip(rows.split(' ')).map(|(n, it)| format!("\n{it},,,{n}.tif,"));
        memory.set(TABLE, HEADER.to_owned() + &String::from_iter(lines));
        assert_eq!(memory.run(), "");
        let right = (1..).zip(rows.split(' ')).map(|(n, it)| format!("{it}: {n}.tif"));
        assert_eq!(memory.rows(""), Vec::from_iter(right));
    }
}

#[test]
fn a_page_that_a_spreadsheet_has_given_decimals_is_that_page() {
    let memory = Memory::default();
    memory.set("book.tif", "a|b");
    memory.set(TABLE, format!("{HEADER},page in master\nB,,,book.tif,,2.0\nA,,,book.tif,,1.0"));
    assert_eq!(memory.run(), "");
    assert!(memory.text(TABLE).contains("B,sheets.files/images/book.tif.0002.jpg"));
    memory.set(TABLE, format!("{HEADER},page in master\nB,,,book.tif,,two"));
    assert_eq!(memory.run(), TABLE);
}

#[test]
fn equal_texts_stay_with_their_scans_and_swapped_ones_change_sheets() {
    for (scans, texts, labels) in [
        ("a|b|c|new", "one|two|three|", "L1 L2 L3 4"),
        ("a|b|c", "three||one", "L1 L2 L3"),
        ("new|a|b|c", "|one||three", "1 L1 L2 L3"),
        ("a|new|b|c", "one|||three", "L1 2 L2 L3"),
    ] {
        let memory = Memory::default();
        let lay_out = |scans: &str, texts: &str| {
            for (n, (scan, text)) in (1..).zip(scans.split('|').zip(texts.split('|'))) {
                memory.set(&format!("{n}.tif"), scan);
                memory.set(&format!("{n}.txt"), text);
            }
        };
        lay_out("a|b|c", "one||three");
        labelled(&memory);
        lay_out(scans, texts);
        assert_eq!(memory.run(), "");
        let right = (1..).zip(labels.split(' ')).map(|(n, it)| format!("{it}: {n}.tif {n}.txt"));
        assert_eq!(memory.rows(""), Vec::from_iter(right), "{scans}, {texts}");
    }
}

#[test]
fn equal_scans_keep_their_order_in_a_renumbering() {
    let memory = Memory::default();
    let lay_out = |all: &str| {
        (1..).zip(all.split('|')).for_each(|(n, it)| memory.set(&format!("{n}.tif"), it))
    };
    lay_out("a|blank|blank|b");
    labelled(&memory);
    lay_out("new|a|blank|blank|b");
    assert_eq!(memory.run(), "");
    assert_eq!(memory.rows("")[1..], [1, 2, 3, 4].map(|it| format!("L{it}: {}.tif", it + 1)));
}
