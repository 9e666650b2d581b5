//! Other programs mirror a collection through a gateway, as `docs/readers.md` says.

use std::fs;

use anyhow::Result;
use sectionstore_lab::Network;

use crate::BINARY;
use crate::guide::Guide;
use crate::shell::{Job, Shell, free_port};

#[test]
fn the_readers_guide_works_and_wget_and_rclone_mirror_a_collection() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 7 --elders 4 --chunk-kib 64")?;
    let shell = Shell::of(&network);
    fs::create_dir_all(shell.path("box/1911/Öl & <b>50% #1?"))?;
    for name in ["a b.txt", "1911/Öl & <b>50% #1?/it's:x+y.txt", "1911/page.html"] {
        shell.write(&format!("box/{name}"), name);
    }
    // wget decodes a file's name twice, and would save the first two as one.
    for name in ["xA", "x%41", "1911/Öl%20\"1\";.html", &format!("{}%41", "é".repeat(100))] {
        shell.write(&format!("box/{name}"), name);
    }
    shell.script("head -c 3000000 /dev/urandom > box/1911/page-1.tiff; touch box/empty")?;

    let mut guide = Guide::open("docs/readers.md");
    let gateway = ReadOnly::start(&shell)?;
    guide.fill("LINK", shell.run("put box --into sample --yes")?);
    gateway.fill(&mut guide);
    guide.fill("TICKET", network.dev()?.ticket);
    for (program, copy) in [("wget", "by-wget"), ("rclone", "by-rclone"), (" get ", "verified")] {
        shell.script(&guide.take(program))?;
        shell.script(&format!("diff -r box {copy} >&2"))?;
    }
    shell.script(&guide.take("curl -O"))?;
    shell.script("cmp page-1.tiff box/1911/page-1.tiff")?;
    assert!(shell.script(&guide.take("application/json"))?.contains("\"name\":\"a b.txt\""));
    guide.finish();
    Ok(())
}

#[test]
fn a_mirror_takes_up_a_correction_of_the_same_length() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let shell = Shell::of(&network);
    let gateway = ReadOnly::start(&shell)?;
    fs::create_dir(shell.path("box"))?;
    shell.write("box/same %41.txt", "never corrected");
    for (round, year) in [1884, 1885, 1884].into_iter().enumerate() {
        shell.write("box/ada.txt", format!("born {year}"));
        let link = shell.run("put box --into sample --yes")?;
        for (folder, top) in [("link", format!("a/{link}")), ("name", "c/sample".to_owned())] {
            let mut guide = Guide::open("docs/readers.md");
            guide.fill("a/LINK", top);
            guide.fill("by-", format!("{folder}-"));
            gateway.fill(&mut guide);
            let wget = guide.take("wget");
            shell.script(&wget)?;
            shell.script(&format!("{} -N", wget.replace("-wget", "-newer")))?;
            let log = shell.script(&format!("{} -v 2>&1", guide.take("rclone")))?;
            assert_eq!(log.matches("Copied").count(), if round == 0 { 2 } else { 1 }, "{log}");
            for program in ["wget", "newer", "rclone"] {
                shell.script(&format!("diff -r box {folder}-{program} >&2"))?;
            }
        }
    }

    let over_http = format!("rclone sync --http-url {}/c/sample/ :http: name-rclone", gateway.url);
    let said = shell.script(&format!("! {over_http} --retries 1 2>&1"))?;
    assert!(said.contains("s3-keys --read-only"), "{said}");
    shell.script("diff -r box name-rclone >&2")?;
    let mut guide = Guide::open("docs/readers.md");
    guide.fill(":s3:COLLECTION by-rclone", "name-wget/ada.txt :s3:sample/new --retries 1");
    gateway.fill(&mut guide);
    let said = shell.script(&format!("! {} 2>&1", guide.take("rclone")))?;
    assert!(said.contains("AccessDenied"), "{said}");
    Ok(())
}

/// A gateway whose only S3 keys are read-only.
struct ReadOnly {
    _process: Job,
    url: String,
    keys: serde_json::Value,
}

impl ReadOnly {
    fn start(shell: &Shell) -> Result<Self> {
        let keys = serde_json::from_str(&shell.run("s3-keys --read-only -o keys --json")?)?;
        let address = format!("127.0.0.1:{}", free_port());
        let line = format!("gateway --listen {address} --map-dir own --s3 keys");
        let (_process, url) = (shell.spawn(&line, "gateway.log"), format!("http://{address}"));
        shell.script(&format!(
            "curl -fsS --retry 60 --retry-delay 1 --retry-connrefused {url}/readyz"
        ))?;
        Ok(Self { _process, url, keys })
    }

    fn fill(&self, guide: &mut Guide) {
        guide.fill("https://archive.example", &self.url);
        guide.fill("COLLECTION", "sample");
        for (word, key) in [("ACCESS-KEY", "access_key"), ("SECRET-KEY", "secret_key")] {
            guide.fill(word, self.keys[key].as_str().expect("it is a text"));
        }
    }
}
