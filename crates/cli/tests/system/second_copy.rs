//! The guide to `get --mirror`, and a mirror on difficult disks.

use std::process::Command;

use anyhow::Result;
use sectionstore_lab::{Network, wait_for};

use crate::BINARY;
use crate::guide::Guide;
use crate::prepare::GREY;
use crate::shell::{Shell, printed};

#[test]
fn the_mirrors_guide_works_and_so_do_its_systemd_units() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let (shell, mut guide) = (Shell::of(&network), Guide::open("docs/mirror.md"));
    guide.fill("NAME", "sample");
    shell.script("mkdir box; echo first > box/page; sectionstore put box --into sample --yes")?;
    let link = shell.script("echo second > box/page; sectionstore put box --into sample --yes")?;
    shell.script(&guide.take("--mirror mirror"))?;
    let check = guide.take("sha256sum");
    shell.script(&format!("{check}; echo fjrst > mirror/sample@2/page"))?;
    shell.script(&check).unwrap_err();
    for part in ["--verify", "--erase-withdrawn"] {
        shell.script(&guide.take(part))?;
    }
    assert_eq!(shell.script(&format!("{check}; cat mirror/sample@2/page"))?, "first");
    assert_eq!(shell.script(&guide.take("put mirror"))?, link);
    guide.finish();

    let (dist, dev) = (concat!(env!("CARGO_MANIFEST_DIR"), "/../../dist"), network.dir().display());
    let said = shell.script(&format!(
        "mkdir timed; cd timed; cp {dev}/dev.json ticket
         for kind in service timer; do
           sed \"s|/usr/local/bin/sectionstore|$(command -v sectionstore)|\" {dist}/sectionstore-mirror@.$kind \\
             > sectionstore-mirror@sample.$kind
         done
         systemd-analyze verify ./*.service ./*.timer 2>&1
         $(sed -n 's/%d/./; s/%i/sample/; s/^ExecStart=//p' *.service) >&2
         diff -r ../box mirror/sample"
    ))?;
    assert_eq!(said, "");
    Ok(())
}

#[test]
fn an_archive_with_volumes_edits_and_withdrawals_is_put_back_after_its_network_is_lost()
-> Result<()> {
    let (start, shell) =
        (|| Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0"), Shell::new());
    let within = |network: &Network, script: &str| {
        let (here, steward) = (shell.path(""), network.dir().join("steward"));
        Shell::of(network).script(&format!(
            "cd {here:?}; {GREY}
             edit() {{ sectionstore \"$@\" --yes --no-wait; }}
             withdraw() {{ sectionstore steward withdraw $1 --yes --dir {steward:?}; }}
             {script}"
        ))
    };
    let mut guide = Guide::open("docs/mirror.md");
    guide.fill("NAME", "sample");
    let [run, check, put_back] =
        ["--mirror mirror", "sha256sum", "put mirror"].map(|it| guide.take(it));

    let old = start()?;
    within(
        &old,
        &format!(
            "mkdir -p a/register a/letters; for n in 1 2 3; do grey a/register/$n.tif ${{n}}0; done
             echo closed > a/letters/closed; echo open > a/letters/open; cp a/register/2.tif first.tif
             sectionstore prepare a/register; edit put a --into sample; {run}
             grey a/register/2.tif 99; sectionstore prepare a/register; edit put a --into sample
             edit mv sample/register sample/parish; withdraw sample/letters/closed; edit rm sample/letters/closed"
        ),
    )?;
    wait_for("the withdrawal", || {
        within(&old, &format!("{run}; ! grep -rx closed mirror/sample*"))
    })?;
    let link = Shell::of(&old).json("get sample -o newest")?["link"].as_str().unwrap().to_owned();
    within(&old, "cp -a mirror whole; withdraw sample/parish/3.tif")?;
    wait_for("the sheet", || {
        within(&old, &format!("{run}; test ! -e mirror/sample/parish/3.tif"))
    })?;
    drop(old);

    let new = start()?;
    within(
        &new,
        &format!("{put_back} --yes; {check}; cmp first.tif mirror/sample@2/register/2.tif"),
    )?;
    within(
        &new,
        "sectionstore get sample -o back; diff -r back mirror/sample; test ! -e back/parish/3.tif",
    )?;
    within(&new, "cmp back/parish/2.tif a/register/2.tif; test -s back/parish/sheets.csv")?;
    let whole = within(&new, &format!("{} --yes", put_back.replace("mirror/", "whole/")))?;
    assert_eq!(whole, link);
    Ok(())
}

#[test]
fn root_does_not_run_in_another_users_mirror() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let shell = Shell::of(&network);
    shell.script("echo 1 > page; sectionstore put page --into sample/ --yes --no-wait")?;
    shell.script("sectionstore get sample --mirror m; chown -R 65534 m m.withdrawn")?;
    shell.refuses("get sample --mirror m", "belongs to user 65534");
    Ok(())
}

#[test]
fn a_mirror_of_the_last_release_goes_on_without_fetching_its_files_again() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    let mut build =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/upgrade/build"));
    build.arg("0da80a8d");
    let old = printed(build)?;
    let put = "sectionstore put box --into sample --yes --no-wait";
    shell.script(&format!(
        "mkdir -p box/in; for n in 1 2 closed; do echo scan $n > box/in/$n; done; {put}
         echo corrected > box/in/1; {put}
         '{old}/sectionstore' get sample --mirror m
         sectionstore steward withdraw sample/in/closed --yes --dir {}",
        steward.display()
    ))?;
    wait_for("the withdrawal", || {
        shell.script(&format!(
            "'{old}/sectionstore' get sample --mirror m; test ! -e m/sample/in/closed"
        ))
    })?;
    let identities = "find m/sample* -type f -printf '%p %i %T@\\n' | sort";
    let before = shell.script(identities)?;
    assert_eq!(shell.json("get sample --mirror m")?["placed"], 0);
    assert_eq!(shell.script(identities)?, before);

    shell.script("sectionstore mv sample/in/2 sample/2 --yes --no-wait")?;
    let erase = "get sample --mirror m --erase-withdrawn";
    let [first, second] = [shell.json(erase)?, shell.json(erase)?];
    assert!(first["placed"] == 2 && first["erased"][0].is_null(), "{first}");
    assert!(second["erased"][0].is_string(), "{second}");
    shell
        .script(
            "cd m; sha256sum -c SHA256SUMS; cmp sample/2 sample@3/in/2; grep scan sample@2/in/1",
        )
        .map(drop)
}

/// A file system at `disk`.
struct Mounted<'a>(&'a Shell);

impl Drop for Mounted<'_> {
    fn drop(&mut self) {
        self.0.script("umount -l disk").ok();
    }
}

#[test]
fn a_mirror_goes_on_after_its_disk_was_full() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let shell = Shell::of(&network);
    let (fill, run) = (
        "for n in 1 2 3; do head -c 3000000 /dev/urandom > box/$n; done",
        "sectionstore get sample --mirror disk/m",
    );
    shell.script(&format!("mkdir box disk; {fill}; sectionstore put box --into sample --yes; mount -t tmpfs -o size=16m none disk"))?;
    let _disk = Mounted(&shell);
    assert!(
        shell
            .script("! sectionstore get sample --mirror disk 2>&1")?
            .contains("a folder within it")
    );
    shell.script(&format!(
        "{run}; cp -r box first; {fill}; sectionstore put box --into sample --yes"
    ))?;
    for _ in 0..2 {
        let said = shell.script(&format!("! {run} 2>&1"))?;
        assert!(said.contains("No space left"), "{said}");
    }
    shell.script(&format!(
        "mount -o remount,size=32m disk; {run}
         diff -r box disk/m/sample; diff -r first disk/m/sample@2; rmdir disk/m.withdrawn
         cd disk/m; sha256sum -c SHA256SUMS"
    ))?;
    Ok(())
}

#[test]
fn a_mirror_whose_disk_is_full_still_follows_withdrawals() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    shell.script(
        "mkdir box disk; echo 1 > box/first; echo 2 > box/second; sectionstore put box --into sample --yes
         mount -t tmpfs -o size=16m none disk",
    )?;
    let _disk = Mounted(&shell);
    let run = "sectionstore get sample --mirror disk/m";
    shell.script(run)?;
    let fills = [
        "cat /dev/zero > disk/other || true".to_owned(),
        format!(
            "rm disk/other; head -c 20000000 /dev/urandom > film
             sectionstore put film --into sample/ --yes; ! {run}"
        ),
    ];
    for (fill, name) in fills.iter().zip(["first", "second"]) {
        shell.script(fill)?;
        shell.run(&format!("steward withdraw sample/{name} --yes --dir {}", steward.display()))?;
        wait_for("the withdrawal", || {
            shell.script(&format!("{run} || true; test ! -e disk/m/sample/{name}"))
        })?;
    }
    shell.script("cd disk/m; sha256sum -c SHA256SUMS").map(drop)
}

#[test]
fn a_mirror_is_refused_at_the_top_of_a_second_mount_of_the_same_disk() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let shell = Shell::of(&network);
    shell.script(
        "mkdir box disk real; echo 1 > box/page; sectionstore put box --into sample --yes",
    )?;
    shell.script("mount --bind real disk")?;
    let _disk = Mounted(&shell);
    let said = shell.script("! sectionstore get sample --mirror disk 2>&1")?;
    assert!(said.contains("a folder within it"), "{said}");
    shell.script("sectionstore get sample --mirror disk/m; diff -r box real/m/sample")?;
    Ok(())
}

#[test]
fn a_mirror_follows_changes_of_case_on_a_disk_that_ignores_it() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let shell = Shell::of(&network);
    shell.script(
        "mkdir -p disk box/bag; truncate -s 64M image; mkfs.exfat image
         mount -t exfat-fuse -o loop image disk",
    )?;
    let _disk = Mounted(&shell);
    let follow =
        "sectionstore put box --into sample --yes; sectionstore get sample --mirror disk/m";
    shell.script(&format!("echo 1 > box/bag/page; {follow}; mv box/bag box/Bag; {follow}"))?;
    shell.script("diff -r box disk/m/sample; ls disk/m/sample@2 | grep -x bag")?;
    let said = shell.script(&format!("echo 2 > box/Bag/PAGE; {follow}")).unwrap_err().to_string();
    assert!(said.contains("sample/Bag/PAGE") && said.contains("ignore case"), "{said}");
    shell.script(&format!(
        "rm box/Bag/page; {follow}; diff -r box disk/m/sample; cd disk/m; sha256sum -c SHA256SUMS"
    ))?;
    assert_eq!(shell.script("cat disk/m/sample@4/Bag/page")?, "1");
    let said = shell.script(&format!("echo 3 > 'box/what?'; {follow}")).unwrap_err().to_string();
    assert!(said.contains("forbids a character"), "{said}");
    Ok(())
}
