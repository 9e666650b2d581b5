//! The sample's volume, with all that `prepare` would give one. It needs no libvips: its images are drawings, and
//! its masters are in the program. Those are its images in black and white:
//!
//! ```text
//! vips relational_const 'images/0001.svg[scale=0.75]' ink.v more 150
//! vips extract_band ink.v 'masters/0001.tif[bitdepth=1,compression=ccittfax4]' 1
//! ```

use sectionstore_client::sheets::{ABOUT, Sheet, TABLE, Table};

use super::{PLAN, TRADES, drawing};

const FOLDER: &str = "Parish registers/PR-001";
const INTRODUCTION: &str = "\
Title: Register of baptisms, St Mary Eastmere
Date: 1881 to 1886
Rights: https://creativecommons.org/publicdomain/zero/1.0/

Kept by the vicar, with a plan of the parish pasted in.
";
const MASTERS: [&[u8]; 8] = [
    include_bytes!("masters/0001.tif"),
    include_bytes!("masters/0002.tif"),
    include_bytes!("masters/0003.tif"),
    include_bytes!("masters/0004.tif"),
    include_bytes!("masters/0005.tif"),
    include_bytes!("masters/0006.tif"),
    include_bytes!("masters/0007.tif"),
    include_bytes!("masters/0008.tif"),
];
const CHILDREN: [&str; 7] = ["Hester", "Isaac", "Jane", "Luke", "Martha", "Noah", "Olive"];
const PARENTS: [&str; 5] =
    ["John and Ann", "Amos and Ruth", "Peter and Mary", "Seth and Emma", "Tom and Lucy"];
const FAMILIES: [&str; 6] = ["Featherstone", "Garland", "Holloway", "Ingram", "Jessop", "Kettle"];
const MONTHS: [&str; 9] = ["Jan", "Feb", "March", "April", "June", "July", "Sept", "Oct", "Dec"];
const COVER: &str = "\
<rect width='760' height='560' fill='#5b2f27'/><path d='M0 0h70v560H0z' fill='#40201b'/>\
<path d='M105 35h620v490H105zm12 12v466h596V47z' fill='none' stroke='#c9a85c' stroke-width='2'/>\
<g text-anchor='middle' fill='#e3c77f'><text x='415' y='240' font-size='54' letter-spacing='6'>BAPTISMS</text>\
<text x='415' y='305' font-size='26'>St Mary Eastmere</text><text x='415' y='355' font-size='22'>1881 to 1886</text></g>";

/// Each with its path in the collection.
pub fn files() -> Vec<(String, Vec<u8>)> {
    let mut pages = Vec::from_iter((0..6).map(year));
    pages.insert(
        0,
        ("Cover".into(), COVER.into(), "Baptisms\nSt Mary Eastmere\n1881 to 1886\n".into()),
    );
    pages.insert(5, ("Plan".into(), PLAN.into(), "Plan of Eastmere, pasted in\n".into()));
    let (mut files, mut table) = (vec![(ABOUT.to_owned(), INTRODUCTION.into())], Table::default());
    for (((label, shapes, text), master), number) in pages.into_iter().zip(MASTERS).zip(1..) {
        let mut add = |folder: &str, end: &str, bytes: &[u8]| {
            files.push((format!("{folder}/{number:04}.{end}"), bytes.to_vec()));
            files.last().map(|it| it.0.clone())
        };
        table.sheets.push(Sheet {
            label,
            image: add("images", "svg", drawing(&shapes, 1520).as_bytes()),
            thumbnail: add("thumbnails", "svg", drawing(&shapes, 304).as_bytes()),
            master: add("masters", "tif", master),
            text: add("transcripts", "txt", text.as_bytes()),
            others: Vec::new(),
        });
    }
    files.push((TABLE.into(), table.write().expect("its paths are plain")));
    files.into_iter().map(|(path, bytes)| (format!("{FOLDER}/{path}"), bytes)).collect()
}

/// The label, the shapes and the transcript of a year's page.
fn year(page: usize) -> (String, String, String) {
    let heading = format!("Baptisms in the parish of Eastmere, {}", 1881 + page);
    let row = |y: usize, cells: [&str; 4]| {
        let cells = cells.iter().zip([50, 150, 250, 580]);
        let cells = cells.map(|(cell, x)| format!("<text x='{x}' y='{y}'>{cell}</text>"));
        format!("{}<path d='M40 {}h680' stroke='#8a7550'/>", String::from_iter(cells), y + 15)
    };
    let (mut rows, mut text) = (String::new(), format!("{heading}\n\n"));
    for (line, month) in MONTHS.iter().enumerate().take(9 - page * 2 % 5) {
        let n = page * 9 + line;
        let (day, child) = (format!("{} {month}", 1 + n * 11 % 28), CHILDREN[n % 7]);
        let (parents, trade) =
            (format!("{} {}", PARENTS[n % 5], FAMILIES[n % 6]), TRADES[n / 2 % 6]);
        rows += &row(168 + 42 * line, [&day, child, &parents, trade]);
        text += &format!("{day}: {child}, child of {parents}, {trade}\n");
    }
    let shapes = format!(
        "<text x='380' y='66' text-anchor='middle' font-size='24'>{heading}</text><g font-size='13'>{}</g>\
         <path d='M40 98h680v421H40zm100 0v421m100 0V98m330 0v421' fill='none' stroke='#8a7550'/>\
         <g font-style='italic' font-size='17' fill='#27335c'>{rows}</g>",
        row(124, ["WHEN", "NAME", "PARENTS", "TRADE"])
    );
    (format!("{}{}", page / 2 + 1, ["r", "v"][page % 2]), shapes, text)
}
