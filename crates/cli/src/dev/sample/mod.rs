//! A small made-up collection, so that a new network has something to read and to repair.

mod register;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use sectionstore_client::{Client, Edit, Grant};

use super::ready::STALL;
use super::roster::{NetworkDir, Roster};
use crate::console::note;

/// The name of the collection, which the network's grant is for.
pub const NAME: &str = "sample";
/// What the gateways call it.
pub const TITLE: &str = "Eastmere Town Archive";
/// The register takes 200 kB of each disk. Smaller disks than this are given to see them fill, so they go without it.
const LEAST_ROOM_BYTES: u64 = 10_000_000;
/// So do networks with smaller chunks than this, which are for experiments that count chunks.
const LEAST_CHUNK_BYTES: usize = 16 << 10;
/// Each with the number of its pages.
const STREETS: [(&str, usize); 3] = [("Harbour Lane", 12), ("Mill Road", 3), ("Orchard Row", 2)];
const GIVEN: [&str; 7] = ["Ada", "Boris", "Clara", "Dmitri", "Edith", "Felix", "Greta"];
const FAMILY: [&str; 5] = ["Aldous", "Brandt", "Castell", "Dunmore", "Eriksen"];
const TRADES: [&str; 6] = ["baker", "cooper", "lamplighter", "midwife", "printer", "weaver"];
const PARISHES: [&str; 4] = ["Eastmere", "Saltby", "Eastmere", "Thornwick"];
const ABOUT: &str = "\
The census, maps and letters of a small harbour town, all of them made up.

Each page is kept by several volunteers' computers. Stop some of those, and you can read on while \
the others make new copies.
";
const LETTER: &str = "\
Eastmere, 3 April 1911

Dear Clara,

The census man came on Sunday, and Father gave his age as fifty for the third time.
The new lamp on the quay is lit at last. You can see it from the mill.

Your loving sister,
Ada
";
const PLAN: &str = "\
<path d='M0 470q150-70 300-10t460-70v170H0z' fill='#b9c9c2' stroke='#3d2f1c'/>\
<path d='M40 410q130-50 270 0t410-70M250 395 330 110M300 220q200-50 390 10M520 425l25 85' fill='none' \
stroke='#c9b58a' stroke-width='16'/>\
<path d='M60 380q120-45 170-20m60 10q150 45 400-55M235 350l65-225m45 120q150-35 320 10' fill='none' \
stroke='#9c5b43' stroke-width='15' stroke-dasharray='20 7'/>\
<g font-style='italic'><text x='390' y='350'>Harbour Lane</text><text x='150' y='200'>Mill Road</text>\
<text x='440' y='175'>Orchard Row</text><text x='200' y='520' font-size='26'>The Harbour</text></g>\
<text x='40' y='70' font-size='30'>Plan of Eastmere, 1908</text>";

/// Writes the collection into `home`, and makes it the first version of [`NAME`]. A network that is
/// brought back keeps the versions that it has.
pub async fn save(home: &NetworkDir) -> Result<()> {
    let (folder, roster) = (home.path().join("sample"), Roster::load(home)?);
    let client = Client::connect(&roster.ticket.parse()?, None).await?;
    let has_room = roster.settings.limits.capacity.is_none_or(|it| it >= LEAST_ROOM_BYTES)
        && client.network().params().chunk_bytes() >= LEAST_CHUNK_BYTES;
    write(&folder, has_room).context("cannot write the sample collection")?;
    let published = publish(&client, &roster.grant.parse()?, &folder).await;
    client.close().await;
    published.context("cannot save the sample collection")
}

async fn publish(client: &Client, grant: &Grant, folder: &Path) -> Result<()> {
    // Small disks take a grant's chunks only a few at a time, so one write can wait for over a minute.
    let publisher = client.record_publisher(grant.clone())?.draft().with_patience(STALL, note);
    let edit = Edit::new(&client.reader(), Some(&publisher.put(folder, |_| {}).await?));
    match client.publish((grant, &publisher), None, &edit).await {
        Ok(_) | Err(sectionstore_client::Error::Overtaken { .. }) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn write(folder: &Path, has_room: bool) -> std::io::Result<()> {
    let mut files = vec![
        ("About.txt".to_owned(), ABOUT.to_owned()),
        ("Guide to the census.pdf".to_owned(), pdf("The census of 1911")),
        ("Letters/Ada Aldous to her sister, 1911.txt".to_owned(), LETTER.to_owned()),
        ("Maps/Plan of Eastmere, 1908.svg".to_owned(), sheet(PLAN)),
    ];
    for (street, pages) in STREETS {
        for number in 1..=pages {
            let page = page(street, number, files.len() * 11);
            files.push((format!("Census of 1911/{street}/page {number}.svg"), page));
        }
    }
    let files = files.into_iter().map(|(path, text)| (path, text.into_bytes()));
    files.chain(register::files().into_iter().filter(|_| has_room)).try_for_each(
        |(path, content)| {
            let path = folder.join(path);
            fs::create_dir_all(path.parent().unwrap_or(folder))?;
            fs::write(path, content)
        },
    )
}

fn page(street: &str, number: usize, first_person: usize) -> String {
    let row = |y: usize, cells: [&str; 4]| {
        let cells = cells.iter().zip([52, 312, 382, 572]);
        let cells = cells.map(|(cell, x)| format!("<text x='{x}' y='{y}'>{cell}</text>"));
        format!("{}<path d='M40 {}h680' stroke='#b9a77f'/>", String::from_iter(cells), y + 10)
    };
    let rows = String::from_iter((0..11).map(|line| {
        let n = first_person + line;
        let name = format!("{} {}", GIVEN[n % GIVEN.len()], FAMILY[n / 3 % FAMILY.len()]);
        let (age, trade) = ((17 + n * 13 % 60).to_string(), TRADES[n % TRADES.len()]);
        row(170 + 34 * line, [&name, &age, trade, PARISHES[n / 2 % PARISHES.len()]])
    }));
    let heads = row(136, ["NAME AND SURNAME", "AGE", "OCCUPATION", "BIRTHPLACE"]);
    sheet(&format!(
        "<g text-anchor='middle'><text x='380' y='58' font-size='26' letter-spacing='3'>CENSUS OF 1911</text>\
         <text x='380' y='90'>{street}, page {number}</text></g><g font-size='13'>{heads}</g>\
         <path d='M40 112h680v408H40zm260 0v408m70 0V112m190 0v408' fill='none' stroke='#8a7550'/>\
         <g font-style='italic' fill='#27335c'>{rows}</g>"
    ))
}

fn sheet(shapes: &str) -> String {
    drawing(shapes, 1520)
}

/// On old paper, and so many pixels wide.
fn drawing(shapes: &str, width: u32) -> String {
    let height = width * 560 / 760;
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='{height}' viewBox='0 0 760 560' \
         font-family='serif' font-size='18' fill='#3d2f1c'><radialGradient id='p' r='.75'>\
         <stop offset='.6' stop-color='#f3e9d2'/><stop offset='1' stop-color='#dfcca0'/></radialGradient>\
         <rect width='760' height='560' fill='url(#p)'/>{shapes}</svg>\n"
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
