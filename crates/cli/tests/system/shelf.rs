//! Exports of five programs and a PDF go from `prepare` through `put` to a reader's hit on the right sheet.

use std::fs;

use anyhow::{Result, ensure};
use sectionstore_lab::{Network, wait_for};
use serde_json::Value;

use crate::BINARY;
use crate::browser::Browser;
use crate::reading::{ENTER, IMAGE};
use crate::shell::Shell;

fn prepared_shelf(network: &Network) -> Result<Shell> {
    let (shell, script) =
        (Shell::of(network), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/system/shelf.py"));
    shell.script(&format!("python3 {script:?}; sectionstore prepare shelf"))?;
    Ok(shell)
}

#[test]
fn a_word_in_any_export_leads_to_its_own_sheet() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let (shell, url) = (prepared_shelf(&network)?, &network.dev()?.gateways[0].url);
    shell.script("cd shelf/batch*; sha256sum -c manifest-sha256.txt")?;
    let shelf = format!("{url}/a/{}/", shell.script("sectionstore put shelf")?.trim());
    let sheets: Vec<Value> = serde_json::from_slice(&fs::read(shell.path("expected.json"))?)?;
    assert_eq!(sheets.len(), 19);
    let browser = Browser::new(360, 740)?;
    for sheet in sheets {
        let [word, label, title] = ["word", "label", "title"].map(|it| sheet[it].as_str().unwrap());
        let hits = wait_for("a complete search", || {
            let said = shell
                .script(&format!("curl -fsG {shelf} -d json --data-urlencode search={word}"))?;
            let answer: Value = serde_json::from_str(&said)?;
            ensure!(answer["complete"] == true, "{answer}");
            Ok(answer["hits"].as_array().unwrap().clone())
        })?;
        let found =
            hits.iter().map(|it| ["label", "title"].map(|of| it[of].as_str().unwrap_or_default()));
        assert_eq!(Vec::from_iter(found), [[label, title]], "{word}");

        browser.open(&shelf)?;
        browser.eval("document.querySelector('[name=search]').focus()")?;
        browser.press(&format!("{word}{ENTER}"))?;
        browser
            .until("location.search.includes('search=') && document.readyState == 'complete'")?;
        browser.click("main a[href*='?view']:not([aria-hidden])")?;
        browser
            .until(&format!("document.querySelector('#transcript mark')?.innerText == {word:?}"))?;
        browser.until(&format!("{IMAGE}.complete && {IMAGE}.naturalWidth > 0"))?;
        let grey = browser.eval(&format!(
            "(c => (c.drawImage({IMAGE}, 0, 0), c.getImageData(9, 9, 1, 1).data[1]))\
             (document.createElement('canvas').getContext('2d'))"
        ))?;
        assert!(
            grey.as_u64().unwrap().abs_diff(sheet["grey"].as_u64().unwrap()) < 5,
            "{sheet}: {grey}"
        );
    }
    browser.shows("Image JPG, ")?;
    browser.look("sheet-of-a-shelf")
}

#[test]
fn put_refuses_an_exports_own_forms_of_a_redacted_master_until_staff_decide() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let shell = prepared_shelf(&network)?;
    // This export has every form, so nothing is made of its masters.
    let link = shell.script("sectionstore put shelf/Ł*")?;
    shell.script(&format!("sectionstore get {} -o v", link.trim()))?;
    assert_eq!(shell.script("sectionstore put v")?, link);
    shell.script("sectionstore put v/jpgs; sectionstore put v/ocr/00000002.xml")?;
    shell.script("vips black v/tif/00000002.tif 300 400")?;
    for part in ["v", "v/jpgs", "v/ocr/00000002.xml"] {
        shell.refuses(&format!("put {part}"), "\"tif/00000002.tif\" has changed or gone since");
    }
    for hidden in [".*", "sheets.files", "sheets.csv", "sheets.*"] {
        let said = shell.script(&format!("! sectionstore put v --exclude '{hidden}' 2>&1"))?;
        assert!(said.contains("has changed or gone since"), "{hidden}: {said}");
    }
    for _ in 0..2 {
        let said = shell.script("! sectionstore prepare v 2>&1")?;
        assert!(said.contains("księga.pdf") && said.contains("the 6 problems"), "{said}");
        shell.refuses("put v", "may show what has been redacted");
    }
    shell.script("rm -r v/download v/jpgs/*/00000002.*; ! sectionstore prepare v")?;
    shell.refuses("put v", "\"ocr/00000002.xml\" may show");
    shell.script(
        "sectionstore prepare v --keep-named; sectionstore prepare v; sectionstore put v",
    )?;
    assert_eq!(
        shell.script("vips max v/sheets.files/images/tif/00000002.tif.jpg")?.parse::<f64>()?,
        0.0
    );
    Ok(())
}

#[test]
fn put_saves_and_checks_paths_that_cannot_be_resolved() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let shell = prepared_shelf(&network)?;
    shell.script("mkdir -p closed/open; mv shelf/Ł* closed/open/v; echo a > closed/open/a")?;
    let link = shell.script("cp closed/open/a a; sectionstore put a")?;
    assert_eq!(shell.script("exec < a; rm a; sectionstore put /dev/stdin")?, link);
    // Without these capabilities, root may not enter the folder either.
    let put = "cd closed/open; chmod 0 ..; \
               setpriv --bounding-set -dac_override,-dac_read_search sectionstore put";
    assert_eq!(shell.script(&format!("{put} a"))?, link);
    for part in ["v", "v/jpgs"] {
        shell.script(&format!("{put} {part}"))?;
    }
    shell.script("vips black closed/open/v/tif/00000002.tif 300 400")?;
    for part in ["v", "v/jpgs"] {
        let said = shell.script(&format!("{put} {part} 2>&1 || true"))?;
        assert!(said.contains("has changed or gone since"), "{part}: {said}");
    }
    Ok(())
}

#[test]
fn put_warns_of_a_table_that_readers_could_not_use() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let shell = prepared_shelf(&network)?;
    assert!(!shell.script("sectionstore put shelf 2>&1")?.contains("warning"));
    let said = shell.script("sectionstore put shelf --exclude '*.tif' 2>&1")?;
    assert!(said.contains(".tif\" is in its volume's sheets.csv, but is not saved"), "{said}");
    assert!(said.contains("Readers will not see a sheet that lacks its scan"), "{said}");
    assert!(!shell.script("sectionstore put shelf --exclude 'sheets.*' 2>&1")?.contains("warning"));
    // As a spreadsheet saves it by default on Windows.
    let said = shell
        .script(r"sed -i 's/^1r/T\xfcr/' shelf/PPN7351/sheets.csv; sectionstore put shelf 2>&1")?;
    assert!(said.contains("warning: \"PPN7351/sheets.csv\" cannot be used"), "{said}");
    assert!(said.contains("a takedown may miss a sheet's other forms"), "{said}");
    Ok(())
}
