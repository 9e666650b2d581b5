//! The pages for readers, in a browser: by keyboard, on a phone, without scripts, and by axe-core's rules
//! for screen readers and contrast.

use std::fs;
use std::time::Instant;

use anyhow::Result;
use sectionstore_lab::{Network, wait_until};
use serde_json::json;

use crate::BINARY;
use crate::browser::Browser;
use crate::guide::Guide;
use crate::shell::{Shell, free_port};

const LEFT: &str = "\u{E012}";
pub const RIGHT: &str = "\u{E014}";
pub const ENTER: &str = "\u{E007}";
pub const IMAGE: &str = "document.images[0]";

/// Looks at the page, and has axe-core judge it.
pub fn judge(browser: &Browser, shell: &Shell, name: &str) -> Result<()> {
    browser
        .until("[...document.images].every(image => image.complete && image.naturalWidth > 0)")?;
    browser.look(name)?;
    let axe = fs::read_to_string(shell.path("node_modules/axe-core/axe.min.js"))?;
    browser.eval(&format!("(() => {{ {axe} }})()"))?;
    let faults = "r => r.violations.map(v => [v.id, v.nodes[0].html])";
    let faults = browser.eval(&format!("axe.run({{ iframes: false }}).then({faults})"))?;
    assert_eq!(faults, json!([]), "{name}");
    Ok(())
}

pub fn is_at(browser: &Browser, heading: &str) -> Result<()> {
    let is_loaded = "document.readyState == 'complete'";
    browser.until(&format!("{is_loaded} && document.querySelector('h1').innerText == {heading:?}"))
}

#[test]
fn a_reader_finds_a_record_turns_its_pages_zooms_and_cites_it() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 7 --elders 4")?;
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    shell.script("npm install --ignore-scripts axe-core@4.14.1")?;
    for (width, height, device) in [(1200, 900, "desk"), (360, 740, "phone")] {
        let browser = Browser::new(width, height)?;
        let judge = |name| judge(&browser, &shell, &format!("{name}-{device}"));
        browser.open(url)?;
        is_at(&browser, "Eastmere Town Archive")?;
        judge("front")?;
        browser.follow("Census")?;
        browser.follow("Harbour Lane")?;
        judge("listing")?;
        // The arrow belongs to the field while that has the focus.
        browser.eval("document.querySelector('[name=q]').focus()")?;
        browser.press(&format!("9{LEFT}E {ENTER}"))?;
        browser.shows("1 item with “E 9”")?;
        browser.follow("page 9")?;
        is_at(&browser, "page 9.svg")?;
        browser.press(RIGHT)?;
        is_at(&browser, "page 10.svg")?;
        judge("record")?;

        let fitted = browser.eval(&format!("{IMAGE}.clientWidth"))?;
        browser.press(&format!("++{LEFT}"))?;
        browser.until(&format!("{IMAGE}.clientWidth > 2 * {fitted}"))?;
        judge("zoomed")?;
        is_at(&browser, "page 10.svg")?;
        browser.eval("[...document.querySelectorAll('button')].at(-1).click()")?;
        browser.until(&format!("{IMAGE}.clientWidth == {fitted}"))?;
        let cited = browser.eval("document.querySelector('#citation a').innerText")?;
        browser.press(LEFT)?;
        is_at(&browser, "page 9.svg")?;
        browser.open(cited.as_str().unwrap())?;
        is_at(&browser, "page 10.svg")?;

        for (path, name) in [(&["Letters", "Ada"][..], "letter"), (&["Guide"], "guide")] {
            browser.open(url)?;
            path.iter().try_for_each(|text| browser.follow(text))?;
            judge(name)?;
        }
        browser.open(&format!("{url}/a/link1typo"))?;
        is_at(&browser, "This address is not right")?;
        judge("error")?;
    }

    let plain = Browser::without_scripts(1200, 900)?;
    plain.open(url)?;
    ["Census", "Harbour Lane", "page 9", "Next"].iter().try_for_each(|text| plain.follow(text))?;
    is_at(&plain, "page 10.svg")?;
    assert_eq!(plain.eval("document.getElementById('zoom').hidden")?, true);
    let download = plain.eval("document.querySelector('a[download]').href")?;
    let original = network.dir().join("sample/Census of 1911/Harbour Lane/page 10.svg");
    shell.script(&format!("curl -sf {download} | cmp - {original:?}"))?;

    // The citation outlasts a corrected scan, leads to it, and can be verified.
    let cited = plain.eval("document.querySelector('#citation a').innerText")?;
    let cited = cited.as_str().unwrap();
    shell.script(&format!("sed s/Felix/Phoebe/ {original:?} > better.svg"))?;
    shell.script(
        "sectionstore put better.svg --into 'sample/Census of 1911/Harbour Lane/page 10.svg'",
    )?;
    let browser = Browser::new(1200, 900)?;
    wait_until("the later version", || {
        browser.open(cited)?;
        Ok(browser.eval("document.body.innerText.includes('This record has changed since')")?
            == true)
    })?;
    judge(&browser, &shell, "later-version")?;
    browser.follow("Open the newest version")?;
    browser.shows("page 10.svg. Version 2.")?;
    shell
        .script(&format!("sectionstore get '{cited}' -o cited.svg; cmp cited.svg {original:?}"))
        .map(drop)
}

#[test]
fn a_folder_of_100_000_files_is_read_in_pages_and_mirrored_whole() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 7 --elders 4")?;
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    fs::create_dir(shell.path("box"))?;
    // They have few contents, so that there is little to save but the folder's own manifests.
    for number in 1..=100_000 {
        let (name, model) = (format!("box/RG14 page {number}.txt"), format!("{}", number % 10));
        if number <= 10 {
            shell.write(&model, &model);
        }
        fs::hard_link(shell.path(&model), shell.path(&name))?;
    }
    let folder = format!("{url}/a/{}/", shell.run("put box")?);
    let browser = Browser::new(1200, 900)?;
    for (query, words) in [
        ("", "1 to 200 of 100,000 items"),
        ("?from=RG14%20page%2099901.txt", "99,901 to 100,000 of 100,000 items"),
        ("?q=7777", "19 items"),
        ("RG14%20page%2050000.txt?view", "Cite this record"),
    ] {
        let began = Instant::now();
        browser.open(&format!("{folder}{query}"))?;
        let timing = "performance.getEntriesByType('navigation')[0]";
        let figures =
            browser.eval(&format!("[{timing}.loadEventStart | 0, {timing}.transferSize]"))?;
        println!("/{query}: [ms, bytes] = {figures}; {:?} with the driver", began.elapsed());
        browser.shows(words)?;
    }
    browser.follow("Next")?;
    is_at(&browser, "RG14 page 50001.txt")?;
    browser.follow("Folder")?;
    browser.look("long-listing")?;
    browser.press(RIGHT)?;
    browser.shows("50,201 to 50,400")?;
    assert_eq!(shell.script(&format!("wget -qO- {folder} | grep -c 'href=\"RG14'"))?, "100000");
    Ok(())
}

#[test]
fn the_recipe_for_deep_zoom_shows_a_large_map_from_a_small_part_of_its_file() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 7 --elders 4")?;
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    let plan = network.dir().join("sample/Maps/Plan of Eastmere, 1908.svg");
    // With grain, as a scan has.
    shell.script(&format!(
        "mkdir scans; vips thumbnail {plan:?} plan.v 12000 --height 9000 --size force
        vips flatten plan.v flat.v; vips gaussnoise noise.v 500 500 --mean 0 --sigma 9
        vips replicate noise.v grain.v 24 18; vips add flat.v grain.v sum.v
        vips cast sum.v 'scans/map.tif[compression=jpeg]' uchar; rm *.v"
    ))?;
    let mut guide = Guide::open("docs/deep-zoom.md");
    guide.fill("https://archive.example", url);
    for command in ["tiffsave", "thumbnail", "npm", "mkdir", "cp"] {
        shell.script(&guide.take(command))?;
    }
    shell.write("site/index.html", guide.fenced("html"));
    guide.finish();
    let (link, port) = (shell.run("put scans")?, free_port());
    let serve = format!("python3 -um http.server -d site -b 127.0.0.1 {port}");
    let site = shell.start(shell.bash(&serve), "site.log");
    site.says("Serving")?;

    let browser = Browser::new(1200, 900)?;
    browser.open(&format!("http://127.0.0.1:{port}/#a/{link}/map.zoom.tif"))?;
    let map = "viewer.world.getItemAt(0)";
    browser.until(&format!("{map}?.getFullyLoaded() && {map}.getContentSize().x == 12000"))?;
    browser.screenshot("deep-zoom")?;
    browser
        .eval("void viewer.viewport.zoomTo(viewer.viewport.imageToViewportZoom(1), null, true)")?;
    let is_sharp =
        format!("{map}._lastDrawn.some(({{tile}}) => tile.level == {map}.source.maxLevel)");
    browser.until(&format!("{map}.getFullyLoaded() && {is_sharp}"))?;
    browser.screenshot("deep-zoom-close")?;
    let metric = "awk '/^sectionstore_served_bytes_total/ { print $2 }'";
    let served: u64 = shell.script(&format!("curl -s {url}/metrics | {metric}"))?.parse()?;
    let whole = fs::metadata(shell.path("scans/map.zoom.tif"))?.len();
    println!("{served} bytes of {whole}");
    assert!(served < whole / 4, "{served} of {whole}");

    browser.open(&format!("{url}/a/{link}/map.tif?view"))?;
    browser.until(&format!("{IMAGE}.naturalWidth == 2000"))?;
    browser.look("master")
}
