//! Readers in headless Chromium. Its screenshots are left in `target/tmp`, for people to look at.

use anyhow::{Result, ensure};
use sectionstore_lab::{Network, wait_for, wait_until};
use serde_json::{Value, json};

use crate::BINARY;
use crate::shell::{Job, Shell, free_port};

/// It may reach nothing but this machine.
const FLAGS: [&str; 5] = [
    "--headless",
    "--no-sandbox",
    "--disable-background-networking",
    "--disable-component-update",
    "--host-resolver-rules=MAP rebound.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];
const HOSTILE_NAME: &str = "<img src=x onerror=\"document.title='owned'\">.txt";
const SCRIPT: &str = "<script>document.documentElement.setAttribute('ran', 1)</script>";
const RAN: &str = "document.documentElement.hasAttribute('ran')";

/// A browser, driven through WebDriver.
pub struct Browser {
    _driver: Job,
    shell: Shell,
    session: String,
    width: u32,
}

impl Browser {
    pub fn new(width: u32, height: u32) -> Result<Self> {
        Self::with(width, height, json!({}))
    }

    /// Pages' own scripts do not run in it, though those of [`Self::eval`] do.
    pub fn without_scripts(width: u32, height: u32) -> Result<Self> {
        Self::with(
            width,
            height,
            json!({ "profile.managed_default_content_settings.javascript": 2 }),
        )
    }

    fn with(width: u32, height: u32, prefs: Value) -> Result<Self> {
        let (shell, port) = (Shell::new(), free_port());
        let driver = shell.start(shell.bash(&format!("chromedriver --port={port}")), "log");
        driver.says("started successfully")?;
        let session = format!("http://127.0.0.1:{port}/session");
        let mut browser = Self { shell, session, width, _driver: driver };
        let screen = json!({ "width": width, "height": height, "mobile": width < 600 });
        let options = json!({ "args": FLAGS, "prefs": prefs, "mobileEmulation": { "deviceMetrics": screen } });
        let wanted = json!({ "alwaysMatch": { "goog:chromeOptions": options } });
        let made = browser.post("", json!({ "capabilities": wanted }))?;
        browser.session += &format!("/{}", made["sessionId"].as_str().unwrap());
        Ok(browser)
    }

    fn curl(&self, options: &str, path: &str) -> Result<Value> {
        let answer = self.shell.script(&format!("curl -s {options} {}{path}", self.session))?;
        let value = serde_json::from_str::<Value>(&answer)?["value"].take();
        ensure!(value.get("error").is_none(), "{value}");
        Ok(value)
    }

    fn post(&self, path: &str, body: Value) -> Result<Value> {
        self.shell.write("body", body.to_string());
        self.curl("--json @body", path)
    }

    pub fn open(&self, url: &str) -> Result<()> {
        self.post("/url", json!({ "url": url })).map(drop)
    }

    /// The value of an expression, or of the promise that it gives.
    pub fn eval(&self, expression: &str) -> Result<Value> {
        self.post("/execute/sync", json!({ "script": format!("return {expression}"), "args": [] }))
    }

    pub fn until(&self, expression: &str) -> Result<()> {
        wait_until(expression, || Ok(self.eval(expression)? == true))
    }

    pub fn shows(&self, text: &str) -> Result<()> {
        self.until(&format!("document.body.innerText.includes({text:?})"))
    }

    /// Follows the first link with `text` in it.
    pub fn follow(&self, text: &str) -> Result<()> {
        let find = format!("[...document.links].find(a => a.textContent.includes({text:?})).href");
        self.open(self.eval(&find)?.as_str().unwrap())
    }

    /// Clicks with the mouse on the first element that `selector` finds.
    pub fn click(&self, selector: &str) -> Result<()> {
        let found = self.post("/element", json!({ "using": "css selector", "value": selector }))?;
        let id = found.as_object().and_then(|it| it.values().next()?.as_str()).unwrap();
        self.post(&format!("/element/{id}/click"), json!({})).map(drop)
    }

    /// Presses these keys, one after the other.
    pub fn press(&self, keys: &str) -> Result<()> {
        let press = |key| ["keyDown", "keyUp"].map(|what| json!({ "type": what, "value": key }));
        let presses = Vec::from_iter(keys.chars().flat_map(press));
        let keyboard = json!({ "type": "key", "id": "keyboard", "actions": presses });
        self.post("/actions", json!({ "actions": [keyboard] })).map(drop)
    }

    pub fn screenshot(&self, name: &str) -> Result<()> {
        self.shell.write("shot", self.curl("", "/screenshot")?.as_str().unwrap());
        self.shell
            .script(&format!("base64 -d shot > {}/{name}.png", env!("CARGO_TARGET_TMPDIR")))
            .map(drop)
    }

    /// Takes a screenshot, and checks that the page fits the screen and came from one place.
    pub fn look(&self, name: &str) -> Result<()> {
        self.screenshot(name)?;
        let fits = format!("document.documentElement.scrollWidth <= {}", self.width);
        let loads = "performance.getEntriesByType('resource').filter(r => /^http/.test(r.name))";
        let local = format!("{loads}.every(r => r.name.startsWith(location.origin))");
        assert_eq!(self.eval(&format!("[{fits}, {local}]"))?, json!([true, true]), "{name}");
        Ok(())
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        if let Err(error) = self.curl("-X DELETE", "") {
            eprintln!("the browser has not closed: {error}");
        }
    }
}

#[test]
fn a_new_user_kills_a_node_and_watches_the_network_heal_and_split() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 12 --elders 4 --split-at 7")?;
    let (phone, url) = (Browser::new(360, 740)?, &network.dev()?.gateways[0].url);
    phone.open(url)?;
    phone.look("collection")?;
    phone.follow("copies")?;
    phone.shows("7 of 7")?;
    phone.look("copies")?;

    // This page is never loaded again.
    let desk = Browser::new(1200, 900)?;
    desk.open(url)?;
    desk.follow("The network")?;
    let count = |what: &str| format!("document.querySelectorAll('#atlas svg {what}').length");
    desk.until(&format!("{} == 1 && {} == 12", count(".sound"), count("circle")))?;
    let victim = network.nodes()?.remove(11);
    network.kill(&victim)?;
    desk.until(&format!("{} == 11", count("circle")))?;
    network.add(25)?;
    desk.until(&format!("{} > 1 && {} == 36", count("rect"), count("circle")))?;
    desk.until("lately.innerText.includes(' gone, ')")?;
    desk.look("network")?;

    phone.open(&format!("{url}/network"))?;
    phone.look("network-phone")?;
    phone.follow("/0")?;
    phone.shows(&format!("Removed the silent {:.8}", victim.address.to_string()))?;
    phone.shows("Split / in two")?;
    phone.look("section")?;

    network.run(&["dev", "down", "--dir", network.dir().to_str().unwrap()])?;
    desk.shows("out of date")
}

#[test]
fn images_pdfs_and_long_recordings_open_and_stored_scripts_do_not_run() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 7 --elders 4")?;
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    shell.script(&format!("cp -r {}/sample box", network.dir().display()))?;
    shell.write("box/interview.wav", silence(3600));
    shell.write("box/page.html", SCRIPT);
    shell.write("box/plan.svg", format!("<svg xmlns='http://www.w3.org/2000/svg'>{SCRIPT}</svg>"));
    shell.write("box/disguised.pdf", SCRIPT);
    shell.write(&format!("box/{HOSTILE_NAME}"), "plain");
    let folder = format!("{url}/a/{}", shell.run("put box")?);

    let browser = Browser::new(1200, 900)?;
    browser.open(&folder)?;
    assert_eq!(
        browser.eval("[document.title, document.images.length]")?,
        json!(["Folder · Eastmere Town Archive", 0])
    );
    browser.follow(HOSTILE_NAME)?;
    browser.shows("plain")?;
    assert_eq!(browser.eval("document.images.length")?, 0);
    let unnamed = format!("{url}/a/{}", shell.run("put box/page.html")?);
    for page in [format!("{folder}/page.html"), format!("{folder}/plan.svg"), unnamed] {
        browser.open(&page)?;
        assert_eq!(browser.eval(&format!("[{RAN}, origin]"))?, json!([false, "null"]), "{page}");
    }
    for name in ["disguised.pdf", "Guide to the census.pdf"] {
        browser.open(&format!("{folder}/{name}"))?;
        let state = browser.eval(&format!("[{RAN}, document.contentType]"))?;
        assert_eq!(state, json!([false, "application/pdf"]), "{name}");
    }
    // The viewer does not say when it has drawn, and only the screenshot depends on that.
    std::thread::sleep(std::time::Duration::from_secs(2));
    browser.look("pdf")?;
    browser.open(&format!("{folder}/"))?;
    browser.follow("Census")?;
    browser.follow("Mill Road")?;
    browser.follow("page 2")?;
    browser.look("image")?;
    browser.open(&format!("{folder}/interview.wav?view"))?;
    browser.until("document.querySelector('audio').duration == 3600")?;
    browser.open(&format!("{folder}/page.html?view"))?;
    browser.post("/frame", json!({ "id": 0 }))?;
    browser.until("location.href.endsWith('.html') && document.readyState == 'complete'")?;
    assert_eq!(browser.eval(&format!("[{RAN}, origin]"))?, json!([false, "null"]));
    view_from_another_site(&browser, &folder)
}

/// As an archive's own viewer would.
fn view_from_another_site(browser: &Browser, folder: &str) -> Result<()> {
    let (scan, sound) = (
        format!("{folder}/Census of 1911/Mill Road/page 1.svg"),
        format!("{folder}/interview.wav"),
    );
    let viewer = format!("{SCRIPT}<img src='{scan}'><audio crossorigin src='{sound}'>");
    browser.shell.write("viewer.html", viewer);
    browser.open(&format!("file://{}", browser.shell.path("viewer.html").display()))?;
    browser.until(&format!("{RAN} && document.images[0].naturalWidth > 0"))?;
    let range = format!("fetch('{sound}', {{headers: {{Range: 'bytes=8-11'}}}})");
    let parts = "async r => [r.status, r.headers.has('Content-Range'), await r.text()]";
    assert_eq!(browser.eval(&format!("{range}.then({parts})"))?, json!([206, true, "WAVE"]));

    let audio = "document.querySelector('audio')";
    browser.until(&format!("{audio}.duration == 3600"))?;
    browser.eval(&format!("{audio}.currentTime = 3500"))?;
    let landed = format!("!{audio}.seeking && {audio}.readyState > 1 ? {audio}.currentTime : null");
    let at = wait_for("the seek", || Ok(serde_json::from_value::<f64>(browser.eval(&landed)?)?))?;
    assert_eq!(at, 3500.0);
    Ok(())
}

/// A WAV file at 8,000 one-byte samples a second.
fn silence(seconds: u32) -> Vec<u8> {
    let bytes = seconds * 8000;
    let format = [16, 0x1_0001, 8000, 8000, 0x8_0001].map(u32::to_le_bytes).concat();
    let (riff, data) = ((bytes + 36).to_le_bytes(), bytes.to_le_bytes());
    [b"RIFF", &riff[..], b"WAVEfmt ", &format, b"data", &data, &vec![128; bytes as usize]].concat()
}
