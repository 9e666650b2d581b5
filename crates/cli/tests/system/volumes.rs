//! A reader leafs through a volume in a browser, and opens it in Mirador.

use std::fs;

use anyhow::Result;
use sectionstore_lab::Network;
use serde_json::json;

use crate::BINARY;
use crate::browser::Browser;
use crate::finding::mirador;
use crate::reading::{IMAGE, RIGHT, is_at, judge};
use crate::shell::Shell;

const SHEETS: usize = 230;
const TITLE: &str = "Register of burials, St Mary Eastmere";
const LOADED: &str = "[...document.images].filter(image => image.naturalWidth > 0).length";

/// Black ink on nothing, as a transparent scan has.
fn drawing(number: usize, width: usize) -> String {
    let size = format!("width='{width}' height='{}' viewBox='0 0 30 40'", width / 3 * 4);
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' {size}><text x='3' y='22' font-size='12'>{number}</text></svg>"
    )
}

fn write_volume(shell: &Shell) -> Result<()> {
    let mut table = "label;image;thumbnail;master;text".to_owned();
    for number in 1..=SHEETS {
        let line = |words: &str| format!("<TextLine><String CONTENT='{words}'/></TextLine>");
        let lines =
            line("Buried on the fourth of May, aged 61").repeat(60) + &line("Ann Featherstone");
        table += &format!("\n{number}r");
        for (folder, end, content) in [
            ("access", "svg", drawing(number, 1500)),
            ("thumbs", "svg", drawing(number, 240)),
            ("master", "tif", "II*\0".to_owned()),
            ("alto", "xml", format!("<alto>{lines}</alto>")),
        ] {
            fs::create_dir_all(shell.path(&format!("shelf/PR-2/{folder}")))?;
            shell.write(&format!("shelf/PR-2/{folder}/{number}.{end}"), content);
            table += &format!(";{folder}/{number}.{end}");
        }
    }
    shell.write("shelf/PR-2/sheets.csv", table);
    let rights = "https://rightsstatements.org/vocab/NoC-OKLR/1.0/";
    shell.write(
        "shelf/PR-2/About.txt",
        format!("Title: {TITLE}\nDate: 1813\nRights: {rights}\n\nDamp."),
    );
    Ok(())
}

#[test]
fn a_reader_leafs_through_a_volume_and_reads_a_transcript() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 6 --elders 4")?;
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    shell.script("npm install --ignore-scripts axe-core@4.14.1")?;
    write_volume(&shell)?;
    let shelf = format!("{url}/a/{}/", shell.script("sectionstore put shelf")?.trim());
    for (width, height, device) in [(1300, 900, "desk"), (360, 740, "phone")] {
        let browser = Browser::new(width, height)?;
        let judge = |name| judge(&browser, &shell, &format!("{name}-{device}"));
        browser.open(&shelf)?;
        judge("shelf")?;
        browser.follow(TITLE)?;
        is_at(&browser, TITLE)?;
        browser.until(&format!("{LOADED} > 6"))?;
        assert_eq!(browser.eval("document.images[199].naturalWidth")?, 0);
        browser.eval("[...document.images].forEach(image => image.loading = 'eager')")?;
        judge("volume")?;
        browser.follow("200r")?;
        browser.press(RIGHT)?;
        is_at(&browser, "Sheet 201r")?;
        browser.eval("location.search += '&q=feather*'")?;
        browser.until("document.querySelector('mark')?.innerText == 'Featherstone'")?;
        judge("sheet")?;
        let top = |it| format!("document.querySelector('{it}').getBoundingClientRect().top");
        let is_in_view =
            format!("{} - {} < transcript.clientHeight", top("mark"), top("#transcript"));
        let paper = format!("getComputedStyle({IMAGE}).backgroundColor");
        assert_eq!(
            browser.eval(&format!("[{is_in_view}, {paper}]"))?,
            json!([true, "rgb(255, 255, 255)"])
        );
        browser.click("#on-black")?;
        assert_eq!(browser.eval(&paper)?, "rgb(0, 0, 0)");
        browser.shows(&format!("{TITLE}, 1813, Sheet 201r."))?;
        browser.follow(TITLE)?;
        browser.until("document.querySelector(':target')?.innerText.trim() == '201r'")?;
    }
    let (desk, _site) = mirador(&shell, &format!("{shelf}PR-2/?iiif"))?;
    desk.shows(TITLE)?;
    desk.shows(&format!("1 of {SHEETS} • 1r"))
}
