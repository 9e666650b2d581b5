//! Other programs mirror a collection through a gateway, as `docs/readers.md` says.

use std::fs;

use anyhow::Result;
use sectionstore_lab::Network;

use crate::BINARY;
use crate::guide::Guide;
use crate::shell::Shell;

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
    guide.fill("https://archive.example", &network.dev()?.gateways[0].url);
    guide.fill("LINK", shell.run("put box")?);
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
    let (shell, url) = (Shell::of(&network), &network.dev()?.gateways[0].url);
    fs::create_dir(shell.path("box"))?;
    shell.write("box/same %41.txt", "never corrected");
    for (round, year) in [1884, 1885, 1884].into_iter().enumerate() {
        shell.write("box/ada.txt", format!("born {year}"));
        let link = shell.run("put box --into sample --yes")?;
        for (folder, top) in [("link", format!("a/{link}")), ("name", "c/sample".to_owned())] {
            let mut guide = Guide::open("docs/readers.md");
            guide.fill("https://archive.example/a/LINK", format!("{url}/{top}"));
            guide.fill("by-", format!("{folder}-"));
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
    Ok(())
}
