//! `get --mirror`. The library's own tests try it against a model.

use std::fs;

use anyhow::Result;
use rustix::process::Signal;
use sectionstore_client::Link;
use sectionstore_lab::{wait_for, wait_until};

use crate::shell::{Shell, is_private};
use crate::start;
use crate::transfer::{destroy, random};

const MIRROR: &str = "get sample --mirror copy";
const CHECK: &str = "cd copy && sha256sum --quiet --strict -c SHA256SUMS";

#[test]
fn a_mirror_outlasts_kills_and_an_outage_and_founds_a_network_with_the_same_link() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0 --chunk-kib 4");
    let shell = Shell::of(&network);
    fs::create_dir_all(shell.path("box/empty"))?;
    for name in [
        "back\\slash",
        "new\nline",
        "end\r",
        " *Öl 50%",
        "-",
        ".sectionstore-0123456789abcdef.part",
    ] {
        shell.write(&format!("box/{name}"), name);
    }
    (0..60).for_each(|number| shell.write(&format!("box/{number}"), random(9000 + number)));
    shell.run("put box --into sample --yes")?;
    shell
        .script("cp -r box first; mkdir box/moved; mv box/1? box/moved; echo corrected > box/0")?;
    let link = shell.run("put box --into sample --yes")?;

    for sign in ["copy/.sectionstore-mirror", "copy/sample", "copy/sample/7"] {
        let job = shell.spawn(MIRROR, "killed.log");
        wait_until(sign, || Ok(shell.path(sign).exists()))?;
        job.end(Signal::KILL)?;
    }
    let nodes = network.nodes()?;
    shell.run(MIRROR)?;
    shell.script("diff -r box copy/sample && cmp first/0 copy/sample@2/0")?;

    shell.write("box/late", "late");
    let (late, newest) = (shell.run("put box/late")?, shell.run("put box --into sample --yes")?);
    nodes.iter().try_for_each(|node| network.kill(node))?;
    shell.run(MIRROR).unwrap_err();
    shell.script(CHECK)?;
    network.restart(&nodes)?;
    network.come_to_rest()?;
    let chunks =
        late.parse::<Link>()?.top().iter().map(|it| it.to_string().parse().unwrap()).collect();
    destroy(&network, &chunks)?;
    let said = shell.script(&format!("! sectionstore {MIRROR} 2>&1"))?;
    assert!(said.contains("missing \"sample/late\"") && said.contains("NOT COMPLETE"), "{said}");
    assert!(shell.script("cat copy/LEFT-OUT.txt")?.contains("missing    sample/late"));
    shell.script(CHECK)?;
    shell.run("put box/late")?;
    let report = shell.json(MIRROR)?;
    assert!(report["placed"] == 1 && report["link"] == *newest, "{report}");
    assert!(shell.script("cat copy/VERSIONS.csv")?.contains(&link));
    shell.script(CHECK)?;
    drop(network);

    let next = start("--nodes 5 --elders 4 --gateways 0 --chunk-kib 4");
    let (heir, copy) = (Shell::of(&next), shell.path("copy"));
    assert_eq!(heir.run(&format!("put {}/sample --into sample --yes", copy.display()))?, newest);
    let said = heir.run(&format!("get sample --mirror {}", copy.display())).unwrap_err();
    assert!(said.to_string().contains("another network"), "{said}");
    Ok(())
}

#[test]
fn withdrawn_files_leave_a_mirror_and_return_and_only_an_option_erases_them() -> Result<()> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let shell = Shell::of(&network);
    shell.script(
        "mkdir -p box/bag; echo secret 1 > box/bag/a; echo secret 2 > box/b; echo open > box/c",
    )?;
    shell.run("put box --into sample --yes")?;
    shell.write("box/b", "redacted");
    let link = shell.run("put box --into sample --yes")?;
    shell.run(MIRROR)?;
    shell.run(&format!("get {link} --mirror copy"))?;
    shell.script("cp -r copy before")?;

    let steward = format!("--yes --dir {}", network.dir().join("steward").display());
    let secrets = |dir: &str| shell.script(&format!("(grep -rl secret {dir} || true) | wc -l"));
    let until = |options: &str, inside: &str, outside: &str| {
        let mut said = String::new();
        wait_for("the mirror to follow", || {
            said += &shell.script(&format!("sectionstore {MIRROR} {options} 2>&1"))?;
            let found = [secrets("copy")?, secrets("copy.withdrawn")?];
            anyhow::ensure!(found == [inside, outside], "{found:?}");
            Ok(())
        })?;
        shell.script(CHECK).map(|_| said)
    };
    shell.run(&format!("steward withdraw sample/bag {steward}"))?;
    shell.run(&format!("steward withdraw sample@2/b {steward}"))?;
    let said = until("", "0", "3")?;
    assert!(said.contains("moved \"sample/bag/a\"") && said.contains("\"sample@2/b\""), "{said}");
    assert!(is_private(&shell.path("copy.withdrawn")));

    shell.run(&format!("steward withdraw --undo 1 {steward}"))?;
    until("", "2", "1")?;
    shell.script("diff -r before/sample copy/sample")?;
    assert!(until("--erase-withdrawn", "2", "0")?.contains("erased"));
    shell.run(&format!("steward withdraw --undo 2 {steward}"))?;
    until("", "3", "0")?;
    shell.script("diff before/SHA256SUMS copy/SHA256SUMS")?;

    shell.refuses("get sample@2 --mirror copy", "give a name alone");
    shell.refuses("get sample -o out --verify", "--verify");
    assert!(shell.run("get sample --mirror box").unwrap_err().to_string().contains("not empty"));
    Ok(())
}
