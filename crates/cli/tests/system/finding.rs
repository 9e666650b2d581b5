//! A reader searches, downloads a volume and opens it in Mirador, in a browser.

use anyhow::Result;
use sectionstore_lab::{Network, wait_until};
use serde_json::json;

use crate::BINARY;
use crate::browser::Browser;
use crate::reading::{ENTER, IMAGE, RIGHT, is_at, judge};
use crate::shell::{Shell, free_port};

const HITS: &str = "document.querySelectorAll('.hits li').length";

/// A browser that shows `manifest` in Mirador, and the other site that this comes from.
pub fn mirador(shell: &Shell, manifest: &str) -> Result<(Browser, impl Sized + use<>)> {
    shell.script("npm pack --silent mirador@4.0.0; tar xf mirador-*.tgz")?;
    let start = format!("Mirador.viewer({{ id: 'm', windows: [{{ manifestId: '{manifest}' }}] }})");
    let page = format!(
        "<meta charset=utf-8><div id=m></div><script src=dist/mirador.min.js></script><script>{start}</script>"
    );
    shell.write("package/index.html", page);
    let port = free_port();
    let site = shell.start(
        shell.bash(&format!("python3 -um http.server -d package -b 127.0.0.1 {port}")),
        "site.log",
    );
    site.says("Serving")?;
    let desk = Browser::new(1200, 900)?;
    desk.open(&format!("http://127.0.0.1:{port}/"))?;
    Ok((desk, site))
}

#[test]
fn a_reader_finds_a_name_keeps_the_zoom_and_takes_the_volume_home() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 6 --elders 4")?;
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    shell.script("npm install --ignore-scripts axe-core@4.14.1")?;
    let browser = Browser::new(360, 740)?;
    let search = |words: &str| {
        browser.eval("document.querySelector('[name=search]').focus()")?;
        browser.press(&format!("{words}{ENTER}"))
    };
    browser.open(url)?;
    search("quay")?;
    browser.shows("The new lamp on the quay")?;
    browser.open(url)?;
    ["Census", "Harbour Lane"].iter().try_for_each(|text| browser.follow(text))?;
    let zip = browser.eval("[...document.links].find(a => a.innerText.includes('ZIP')).href")?;
    search("Aldous")?;
    browser.until(&format!("{HITS} == 11"))?;
    judge(&browser, &shell, "hits")?;

    browser.follow("page 1.svg")?;
    judge(&browser, &shell, "found")?;
    assert_eq!(browser.eval("stage.clientHeight > 0.6 * innerHeight")?, true);
    let fitted = browser.eval(&format!("{IMAGE}.clientWidth"))?;
    let is_zoomed = format!("{IMAGE}.clientWidth == 1.5 * {fitted}");
    // The click comes while the image loads.
    let plus = "document.querySelector('[data-key=\"+\"]').click()";
    browser.eval(&format!("{IMAGE}.src += '?again', {plus}"))?;
    browser.until(&is_zoomed)?;
    let left = browser.eval("stage.scrollLeft")?;
    browser.press(RIGHT)?;
    browser.until(&format!("stage.scrollLeft > {left}"))?;
    browser.click("a[rel=next]")?;
    is_at(&browser, "page 2.svg")?;
    browser.until(&is_zoomed)?;
    browser.click("#copy")?;
    let copied =
        browser.eval("[copy.value, getSelection().toString().includes('page%202.svg?view')]")?;
    assert_eq!(copied, json!(["Copied", true]));
    ["See who keeps", "Open the record"].iter().try_for_each(|text| browser.follow(text))?;
    browser.until(&format!("{IMAGE}?.naturalWidth == 1520"))?;

    let volume = network.dir().join("sample/Census of 1911/Harbour Lane");
    shell.script(&format!(
        "curl -sfJO {zip}; python3 -m zipfile -e 'Harbour Lane.zip' home; diff -r home {volume:?}"
    ))?;

    let manifest = format!("{url}/c/sample/Census%20of%201911/Harbour%20Lane/?iiif");
    let (desk, _site) = mirador(&shell, &manifest)?;
    desk.shows("1 of 12")?;
    // Scripts may not read a canvas with another site's image on it.
    wait_until("the sheet's yellowed paper", || {
        desk.screenshot("mirador")?;
        let point = shell.script(&format!(
            "vips getpoint {}/mirador.png 600 100",
            env!("CARGO_TARGET_TMPDIR")
        ))?;
        let colour = point.split_whitespace().map(str::parse).collect::<Result<Vec<u32>, _>>()?;
        Ok(colour[0] > colour[2] + 20)
    })
}
