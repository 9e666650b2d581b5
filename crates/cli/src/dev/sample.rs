//! A small made-up collection, so that a new network has something to read and to repair.

use std::fmt::Write;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use sectionstore_client::{Client, Link};

use super::roster::{Home, Roster};

const STREETS: [&str; 3] = ["Harbour Lane", "Mill Road", "Orchard Row"];
const PAGES: usize = 6;
const GIVEN: [&str; 7] = ["Ada", "Boris", "Clara", "Dmitri", "Edith", "Felix", "Greta"];
const FAMILY: [&str; 5] = ["Aldous", "Brandt", "Castell", "Dunmore", "Eriksen"];
const TRADES: [&str; 6] = ["baker", "cooper", "lamplighter", "midwife", "printer", "weaver"];
const ABOUT: &str =
    "A made-up census. Each page is kept by seven nodes, and is verified on its way to you.";

/// Writes the collection into `home`, and saves it in the network.
pub async fn save(home: &Home) -> Result<Link> {
    let (folder, roster) = (home.path().join("sample"), Roster::load(home)?);
    write(&folder).context("cannot write the sample collection")?;
    let client = Client::connect(&roster.ticket.parse()?, None).await?;
    let link = client.publisher(roster.grant.parse()?)?.put(&folder, |_| {}).await;
    client.close().await;
    link.context("cannot save the sample collection")
}

fn write(folder: &Path) -> std::io::Result<()> {
    for (index, street) in STREETS.iter().enumerate() {
        fs::create_dir_all(folder.join(street))?;
        for number in 1..=PAGES {
            let page = page(street, number, (index * PAGES + number) * 11);
            fs::write(folder.join(format!("{street}/page {number}.svg")), page)?;
        }
    }
    fs::write(folder.join("About.txt"), format!("{ABOUT}\n"))?;
    fs::write(folder.join("Cover.pdf"), pdf("The census of 1911"))
}

fn page(street: &str, number: usize, first_person: usize) -> String {
    let rows = (0..11).fold(String::new(), |mut rows, row| {
        let (n, y) = (first_person + row, 150 + 44 * row);
        let (given, family) = (GIVEN[n % GIVEN.len()], FAMILY[n / 3 % FAMILY.len()]);
        let (age, trade) = (17 + n * 13 % 60, TRADES[n % TRADES.len()]);
        write!(
            rows,
            "<text x='50' y='{y}'>{given} {family}</text><text x='320' y='{y}'>{age}</text>\
             <text x='400' y='{y}'>{trade}</text><path d='M40 {}h520' stroke='#b9a77f'/>",
            y + 12
        )
        .expect("writing to a string cannot fail");
        rows
    });
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 600 660' font-family='serif' \
         font-size='22' fill='#3d2f1c'><rect width='600' height='660' fill='#f3e9d2'/>\
         <text x='40' y='80' font-size='32'>{street}, page {number}</text>\
         <g font-style='italic'>{rows}</g></svg>\n"
    )
}

/// One page with one line on it.
fn pdf(title: &str) -> String {
    let text = format!("BT /F 32 Tf 72 300 Td ({title}) Tj ET");
    let objects = [
        "<</Type/Catalog/Pages 2 0 R>>",
        "<</Type/Pages/Kids[3 0 R]/Count 1>>",
        "<</Type/Page/Parent 2 0 R/MediaBox[0 0 420 420]/Contents 4 0 R/Resources\
         <</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>>>>>>>",
        &format!("<</Length {}>>\nstream\n{text}\nendstream", text.len()),
    ];
    let (mut body, mut index) = ("%PDF-1.4\n".to_owned(), String::new());
    for (object, number) in objects.iter().zip(1..) {
        index += &format!("{:010} 00000 n \n", body.len());
        body += &format!("{number} 0 obj\n{object}\nendobj\n");
    }
    let (size, start) = (objects.len() + 1, body.len());
    format!(
        "{body}xref\n0 {size}\n0000000000 65535 f \n{index}\
         trailer\n<</Size {size}/Root 1 0 R>>\nstartxref\n{start}\n%%EOF\n"
    )
}
