use std::fs;

use super::*;
use crate::testing::Memory;

const HEADER: &str = "label,image,thumbnail,master,text\n";

fn sheet(label: &str, image: &str) -> Sheet {
    Sheet { label: label.into(), image: Some(image.into()), ..Sheet::default() }
}

#[test]
fn a_table_has_the_same_sheets_however_a_spreadsheet_saves_it() {
    let first = Sheet { others: vec!["alto/1.xml".into()], ..sheet("Köln; a, \"b\"", "1.jpg") };
    let sheets = vec![first, sheet("", "jpg/2.jpg")];
    let plain = "Text|note|IMAGE|label|thumbnail|master|other forms\r\n\
                 |x|1.jpg|\"Köln; a, \"\"b\"\"\"|||alto/1.xml\r\n||||||\r\n\r\n||./jpg/2.jpg";
    for text in [",", ";", "\t"].map(|it| plain.replace('|', it)) {
        let marked = format!("\u{feff}{text}");
        let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [text.as_bytes(), marked.as_bytes(), &wide] {
            assert_eq!(Table::parse(bytes).unwrap().sheets, sheets, "{text}");
        }
    }
}

#[test]
fn no_cell_is_written_as_a_formula_and_each_reads_back_unchanged() {
    let labels = "=1+1|+1|-1|@a| =1|'=1|''=1|'Tis|'|007|1-2|1e5|12|12v|\"|a,b;c\td|ü| a ";
    let table = Table { sheets: labels.split('|').map(|it| sheet(it, "=1.jpg")).collect() };
    let bytes = table.write().unwrap();
    assert_eq!(Table::parse(&bytes).unwrap(), table);
    let text = String::from_utf8(bytes).unwrap();
    assert!(text.starts_with('\u{feff}') && text.contains("\n'007,") && text.contains("\n12,"));
    for row in crate::spreadsheet::rows(&text, b',', true) {
        assert!(!row.unwrap().cells().any(|it| it.trim().starts_with(['=', '+', '-', '@'])));
    }
    assert!(Table { sheets: vec![sheet("1", "1.jpg"), Sheet::default()] }.write().is_err());
}

#[test]
fn a_malformed_table_is_refused_with_its_line() {
    for row in [
        "1,/etc/1.jpg",
        "1,../1.jpg",
        "1,a/../../1.jpg",
        "1,C:/1.jpg",
        "1,a\\1.jpg",
        "1,a//1.jpg",
        "1,a/",
        "1",
        "1,1.jpg,,,,2.jpg",
        "\"1,1.jpg",
    ] {
        let error = Table::parse(format!("{HEADER}\n{row}\n2,2.jpg\n").as_bytes()).unwrap_err();
        assert!(error.to_string().starts_with("line 3 "), "{row}: {error}");
    }
    let refusal = |bytes: &[u8]| Table::parse(bytes).unwrap_err();
    assert_eq!(refusal(b"label,image,thumbnail,mastr,text\n1,1.jpg"), BadTable::Column("master"));
    assert_eq!(refusal(HEADER.as_bytes()), BadTable::Empty);
    assert!(refusal(&[HEADER.as_bytes(), b"K\xf6ln,1.jpg"].concat()).to_string().contains("UTF-8"));
    let rows = |count| HEADER.to_owned() + &"1,1.jpg\n".repeat(count);
    assert!(Table::parse(rows(MOST_SHEETS).as_bytes()).is_ok());
    assert_eq!(refusal(rows(MOST_SHEETS + 1).as_bytes()), BadTable::TooLarge);
}

#[test]
fn a_title_above_the_header_is_a_fault_that_hides_no_row_from_a_takedown() {
    for (above, by) in [("Baptisms\n", ","), ("Baptisms,1788\n,,\n", ";"), ("sep=;\n", ";")] {
        let text = format!("{above}{HEADER}1,1.jpg\n").replace(',', by);
        let (table, fault) = Table::salvage(text.as_bytes());
        assert_eq!(table.sheets, [sheet("1", "1.jpg")], "{text}");
        assert_eq!(fault, Some(BadTable::Column("label")), "{text}");
    }
}

#[test]
fn a_whole_header_is_found_below_many_rows_but_two_of_its_words_are_not() {
    for above in [",,,,\n,,,,\n,,,,\n", "Baptisms,,,,\n1788,,,,\n,,,,\n"] {
        for by in [",", ";"] {
            let text = format!("{above}{HEADER}1,1.jpg\n").replace(',', by);
            assert!(Table::is_meant(text.as_bytes()), "{text}");
            assert_eq!(Table::salvage(text.as_bytes()).0.sheets, [sheet("1", "1.jpg")], "{text}");
        }
    }
    assert!(!Table::is_meant(b"map,kind,copy\n1,,\n2,,\n3,image,master\n"));
}

#[test]
fn mutants_of_a_table_are_refused_or_survive_being_written() {
    let table = format!("{HEADER}'=1,a/1.jpg,t/1.jpg,m.tif,\"1,.txt\"\n\"ü\"\"\",2.jpg,,m.tif,\n");
    sectionstore_fixtures::mutate(&[&table], 5000, |bytes| {
        let Ok(table) = Table::parse(bytes) else { return false };
        assert_eq!(Table::parse(&table.write().unwrap()).unwrap(), table);
        true
    });
}

#[test]
fn only_the_leading_lines_of_an_introduction_state_something() {
    let (about, rest) = About::parse("\u{feff}DATE : 1813\r\nTitle: A: b \r\n\r\nSee\nRights: no");
    assert_eq!(about.write(), "Title: A: b\nDate: 1813\n");
    assert_eq!(rest.trim(), "See\nRights: no");
    assert_eq!(About::parse("Note: a\nTitle: b"), (About::default(), "Note: a\nTitle: b"));
}

#[tokio::test]
async fn a_file_belongs_to_the_nearest_table_above_it() {
    let (memory, dir) = (Memory::new(1 << 16), tempfile::tempdir().unwrap());
    let table =
        format!("{HEADER}i,jpg/b.jpg,,tif/all.tif,K\u{f6}ln.txt\nii,jpg/a.jpg,,tif/all.tif");
    let missing = format!("{HEADER}1,gone.jpg");
    let plain = ["v/jpg/a.jpg", "v/jpg/b.jpg", "v/tif/all.tif", "v/Ko\u{308}ln.txt", "x.jpg"];
    let tables = [("v/sheets.csv", &*table), ("v/inner/sheets.csv", &*missing)];
    for (path, text) in plain.map(|it| (it, it)).into_iter().chain(tables) {
        fs::create_dir_all(dir.path().join(path).parent().unwrap()).unwrap();
        fs::write(dir.path().join(path), text).unwrap();
    }
    let root = memory.publisher().put(dir.path(), |_| {}).await.unwrap();
    let reader = memory.reader().with_kept_volumes(1 << 20);
    let of = async |path| reader.belonging(&root, path).await.unwrap();
    let labels = async |path| {
        Vec::from_iter(of(path).await.unwrap().sheets().map(|it| it.1.label.clone())).join(" ")
    };
    let take_down = async |path| {
        let top = reader.resolve(&root, path).await.unwrap().top().to_vec();
        memory.state().taken_down = top.into_iter().collect();
    };

    take_down("v/tif").await;
    let found = of("v/jpg/a.jpg").await.unwrap();
    let forms = Vec::from_iter(found.forms(found.sheets().next().unwrap().1));
    let forms = Vec::from_iter(forms.iter().map(|it| (&*it.path, it.link.is_some(), it.sheets)));
    assert_eq!(forms, [("v/jpg/a.jpg", true, 1), ("v/tif/all.tif", false, 2)]);
    memory.state().taken_down.clear();
    assert!(of("v/jpg/a.jpg").await.unwrap().volume.unwrap().link("tif/all.tif").is_some());

    assert!(of("x.jpg").await.is_none() && of("v").await.is_none());
    assert_eq!(labels("v/Ko\u{308}ln.txt").await, "i");
    assert_eq!(labels("v/tif/all.tif").await, "i ii");
    assert_eq!(labels("v/sheets.csv").await, "");
    let inner = of("v/inner/1.jpg").await.unwrap();
    assert_eq!(sound(inner.volume).unwrap_err(), BadTable::Missing("gone.jpg".into()));
    take_down("v/sheets.csv").await;
    assert_eq!(of("v/jpg/a.jpg").await.unwrap().volume.unwrap_err(), BadTable::TakenDown);
}
