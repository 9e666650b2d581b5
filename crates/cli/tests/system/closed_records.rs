//! `rclone crypt` over S3, as `docs/closed-records.md` says.

use anyhow::Result;
use sectionstore_lab::Network;

use crate::BINARY;
use crate::guide::Guide;
use crate::shell::Shell;

#[test]
fn no_node_has_a_closed_records_text_or_name_and_the_password_opens_a_mirror() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let (shell, mut guide) = (Shell::of(&network), Guide::open("docs/closed-records.md"));
    let dev: serde_json::Value =
        serde_json::from_slice(&std::fs::read(network.dir().join("dev.json"))?)?;
    let [url, access, secret] =
        ["url", "access_key", "secret_key"].map(|field| dev["s3"][field].as_str().unwrap());
    shell.write("s3.env", format!("AWS_ACCESS_KEY_ID={access}\nAWS_SECRET_ACCESS_KEY={secret}\n"));
    guide.fill("https://archive.example", url);
    guide.fill("closed", "sample");
    shell.script("mkdir empty; sectionstore put empty --into sample --yes")?;
    shell.script(
        "mkdir -p embargoed/Featherstonehaugh; head -c 3000000 /dev/urandom > embargoed/film",
    )?;
    shell.write("embargoed/Featherstonehaugh/letter", "Dear Mrs Featherstonehaugh");
    shell.write(&format!("embargoed/{}", "n".repeat(143)), "the longest name");

    let parts = [
        "export",
        "base64",
        "create store",
        "create vault",
        "copy embargoed",
        "cryptcheck",
        "opened",
        "--mirror",
    ];
    let lines = parts.map(|part| guide.take(part)).join("\n");
    shell.script(&format!(
        "export AWS_EC2_METADATA_DISABLED=true RCLONE_CONFIG=rclone.conf\n{lines}"
    ))?;
    let found = format!("grep -rl Featherstonehaugh {} mirror || true", network.dir().display());
    assert_eq!(shell.script(&found)?, "");
    drop(network);
    shell.script(&format!("RCLONE_CONFIG=rclone.conf {}", guide.take("recovered")))?;
    shell.script("diff -r embargoed opened >&2; diff -r embargoed recovered >&2")?;
    guide.finish();
    Ok(())
}
