//! The README's two commands.

use std::fs;

use anyhow::Result;
use rustix::process::Signal;
use sectionstore_lab::wait_for;

use crate::guide::Guide;
use crate::shell::Shell;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[test]
fn the_first_command_starts_a_network_with_a_collection_and_the_second_is_what_ci_runs()
-> Result<()> {
    let (mut readme, shell) = (Guide::open("README.md"), Shell::new());
    // Built beforehand, as nothing else that a test waits for takes so long on a small machine.
    let cargo = |line: &str| {
        let mut command = shell.bash(line);
        // Some build scripts run again if they see what cargo has set for this test.
        let is_ours =
            |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        command.envs(std::env::vars().filter(|(name, _)| !is_ours(name))).current_dir(ROOT);
        command
    };
    crate::shell::printed(cargo("cargo build --release --bin sectionstore"))?;
    let line = format!("{} --dir {}", readme.take("cargo run"), shell.path("dev").display());
    let dev = shell.start(cargo(&line), "log");
    dev.says("Ctrl-C stops it")?;
    let network = dev.says("/network")?;
    let front = network.trim_end_matches("network");
    let about = wait_for("the front page", || shell.script(&format!("curl -sf {front}")))?;
    assert!(about.contains("The census, maps and letters"));
    assert!(dev.end(Signal::INT)?.success());

    assert!(fs::read_to_string(format!("{ROOT}/.ci/run"))?.contains(&readme.take("cargo test")));
    readme.finish();
    Ok(())
}
