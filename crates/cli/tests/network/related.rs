//! What a withdrawal says of all that may be the same record, and what a redacted copy is told.

use anyhow::{Context, Result};
use serde_json::json;

use crate::shell::Shell;
use crate::start;

/// Saves files of random bytes at these paths of `sample`, as one version.
fn publish(shell: &Shell, paths: &str) -> Result<String> {
    shell.script(&format!(
        "for it in {paths}; do mkdir -p \"all/$(dirname \"$it\")\"; head -c 900 /dev/urandom > \"all/$it\"; done
        sectionstore put all --into sample/town"
    ))
}

#[test]
fn a_withdrawal_names_other_forms_earlier_contents_and_whole_volumes_with_a_command_that_covers_them()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    let withdraw = |what: &str| format!("steward withdraw --dir {} --yes {what}", dir.display());
    publish(
        &shell,
        "1881/{jpg/{3,4}.jpg,tif/000{3,4}.tif,ocr/3.xml,Bilder/3.png,mets.xml,\"Ada's all.pdf\"} 1891/jpg/{3,4}.jpg",
    )?;
    let first = shell.json("put all --into sample/town")?["version"].clone();
    publish(&shell, "1881/jpg/3.jpg 1891/jpg/4.jpg")?;
    shell.script("rm all/1881/ocr/3.xml; sectionstore rm sample/town/1881/ocr/3.xml --yes")?;

    let related = |what: &str| -> Result<_> {
        let said = shell.json(&withdraw(what))?;
        assert_eq!(said["related"]["doubts"], json!([]));
        let all = said["related"]["found"].as_array().context("no list")?.iter();
        let line =
            |it: &serde_json::Value| format!("{} {}", it["relation"], it["what"]).replace('"', "");
        Ok(Vec::from_iter(all.map(line)))
    };
    let (page, second) = ("sample/town/1881/jpg/3.jpg", first.as_u64().context("no version")? + 1);
    let expected = [
        "form sample/town/1881/tif/0003.tif".to_owned(),
        "whole sample/town/1881/Ada's all.pdf".into(),
        "whole sample/town/1881/mets.xml".into(),
        format!("earlier sample@{second}/town/1881/ocr/3.xml"),
        format!("earlier sample@{first}/town/1881/jpg/3.jpg"),
        "possible sample/town/1881/Bilder/3.png".into(),
    ];
    assert_eq!(related(page)?, expected);

    let said = shell.run(&withdraw(page))?;
    let command = said.lines().find_map(|it| it.strip_prefix("To cover all of these: "));
    shell.script(&format!("{} --yes", command.context(said.clone())?))?;
    assert_eq!(related(page)?, expected[5..]);
    for kept in ["1881/tif/0004.tif", "1891/jpg/3.jpg"] {
        shell.script(&format!("sectionstore get sample/town/{kept} -o - | cmp - all/{kept}"))?;
    }
    assert_eq!(
        related("sample/town/1891")?,
        [format!("earlier sample@{first}/town/1891/jpg/4.jpg")]
    );
    Ok(())
}

#[test]
fn a_withdrawal_names_later_contents_folders_beside_an_unknown_one_and_a_shifted_count()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    publish(&shell, "a/{Bilder/1.jpg,ocr/1.txt} b/{jpg/{0,1}.jpg,ocr/{1,2}.txt} c/1.{jpg,tif}")?;
    let cited =
        shell.json("put all --into sample/town")?["version"].as_u64().context("no version")?;
    publish(&shell, "c/1.tif")?;
    let withdraw =
        |what: &str| shell.run(&format!("steward withdraw --dir {} --yes {what}", dir.display()));
    for (what, line) in [
        (
            "sample/town/a/Bilder".to_owned(),
            "\"sample/town/a/ocr\" (a similar name or place)".to_owned(),
        ),
        (
            "sample/town/b/jpg/1.jpg".into(),
            "\"town/b/ocr/1.txt\" is counted from another number".into(),
        ),
        (
            format!("sample@{cited}/town/c/1.jpg"),
            format!("\"sample@{}/town/c/1.tif\" (in a later version)", cited + 1),
        ),
    ] {
        let said = withdraw(&what)?;
        assert!(said.contains(&line), "{said}");
    }
    Ok(())
}

#[test]
fn a_redacted_copy_is_told_that_it_shares_chunks_and_is_saved_in_the_way_that_it_is_told()
-> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0 --chunk-kib 4");
    let (shell, dir) = (Shell::of(&network), network.dir().join("steward"));
    shell.script("head -c 12000 /dev/urandom | base64 > 5.tif; (head -c 9000 5.tif; echo black) > redacted.tif")?;
    shell.run("put 5.tif --into sample/5.tif")?;
    shell.run(&format!("steward withdraw --dir {} --yes sample/5.tif", dir.display()))?;
    for put in ["put redacted.tif", "put - < redacted.tif"] {
        let said = shell.script(&format!("! sectionstore {put} 2>&1"))?;
        assert!(said.contains("shares a chunk with") && said.contains("compress"), "{said}");
    }
    shell.script("gzip redacted.tif; sectionstore put redacted.tif.gz").map(drop)
}
