//! A node on a disk that keeps no permissions, and that is pulled out while it runs; and on one that is full.

use std::fs;

use anyhow::{Result, ensure};
use sectionstore_lab::{Network, wait_for, wait_until};

use crate::BINARY;
use crate::shell::{Job, Shell};

/// The folder `medium`, seen at `disk` with every file open to all, as on FAT.
struct Plugged<'a>(&'a Shell, Option<Job>);

impl<'a> Plugged<'a> {
    fn new(shell: &'a Shell) -> Result<Self> {
        let mount = "exec bindfs -f --perms=a+rwx --chmod-ignore medium disk";
        let plugged = Self(shell, Some(shell.start(shell.bash(mount), "bindfs.log")));
        wait_for("the mount", || shell.script("mountpoint -q disk"))?;
        Ok(plugged)
    }
}

/// Open files fail from then on, and the mount point is an empty folder.
impl Drop for Plugged<'_> {
    fn drop(&mut self) {
        drop(self.1.take());
        self.0.script("umount -l disk").ok();
    }
}

#[test]
fn a_node_on_a_share_that_cannot_sync_a_folder_or_lock_a_file_says_so() -> Result<()> {
    let shell = Shell::new();
    shell.run("steward init --address 127.0.0.1:4919")?;
    shell.write("invite", shell.run("steward invite")?);
    for (call, error) in [("fsync", "EINVAL"), ("fsync", "EOPNOTSUPP"), ("flock", "ENOLCK")] {
        let said = shell.script(&format!(
            "mkdir {error}; ! timeout 60 strace -fo trace -e trace={call} -e inject={call}:error={error} \
             sectionstore node --dir {error} --invite invite --listen 127.0.0.1:0 2>&1"
        ))?;
        assert!(said.lines().last().is_some_and(|it| it.contains("no network share")), "{said}");
    }
    Ok(())
}

#[test]
fn a_node_runs_on_a_disk_without_permissions_and_carries_on_after_it_was_unplugged() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4")?;
    let shell = Shell::of(&network);
    shell.script("mkdir medium disk && echo one > first && echo two > second")?;
    let steward = network.dir().join("steward");
    shell.write("invite", shell.run(&format!("steward invite --dir {}", steward.display()))?);
    let plugged = Plugged::new(&shell)?;
    let node = shell.spawn("node --dir disk/node --invite invite --capacity 1GB", "node.log");
    node.says("this disk keeps no permissions")?;
    shell.run("put first")?;
    let has_all = || {
        wait_for("an adult with every chunk", || {
            let status = shell.json("node status --dir disk/node")?;
            ensure!(status["standing"] == "Adult" || status["standing"] == "Elder", "{status}");
            ensure!(status["custody"]["chunks"] == network.census()?.chunks().len(), "{status}");
            Ok(status)
        })
    };
    let before = has_all()?;
    let page = shell.run("node page --dir disk/node")?;

    drop(plugged);
    node.says("plug its disk in")?;
    shell.refuses("node status --dir disk/node", "plug");
    assert!(shell.script(&format!("curl -s --noproxy '*' {page}"))?.contains("its disk"));
    wait_until("its removal", || Ok(network.map()?.adults().len() == 5))?;
    wait_for("a write", || shell.run("put second"))?;
    assert_eq!(fs::read_dir(shell.path("disk"))?.count(), 0);

    let _plugged = Plugged::new(&shell)?;
    let after = has_all()?;
    assert!(["pid", "key", "capacity"].iter().all(|field| after[field] == before[field]));
    assert!(node.end(rustix::process::Signal::TERM)?.success());
    Ok(())
}

/// A small file system at `disk`.
struct Small<'a>(&'a Shell);

impl Drop for Small<'_> {
    fn drop(&mut self) {
        self.0.script("umount -l disk").ok();
    }
}

#[test]
fn full_disk_hides_the_node() -> Result<()> {
    let network = Network::start(BINARY, "--nodes 5 --elders 4 --gateways 0")?;
    let shell = Shell::of(&network);
    shell.script("mkdir disk && mount -t tmpfs -o size=16m tmpfs disk")?;
    let _small = Small(&shell);
    let steward = network.dir().join("steward");
    shell.write("invite", shell.run(&format!("steward invite --dir {}", steward.display()))?);
    shell.write("ticket", network.dev()?.ticket);
    let start = "node --dir disk/node --invite invite --ticket ticket --capacity 1GB --no-page";
    let mut node = shell.spawn(start, "first.log");
    wait_until("its admission", || Ok(network.map()?.adults().len() == 6))?;
    // The journal's reserve pays for the first writes, and another program takes what is left of it.
    for round in 0..8 {
        drop(node);
        shell.script("rm -f disk/node/tmp/*; cat /dev/zero >> disk/other || true")?;
        // A start may free a few blocks by luck. The last one finds no room for a new file even then.
        if round == 7 {
            shell.script("mount -t tmpfs -o nr_inodes=1 tmpfs disk/node/tmp")?;
        }
        node = shell.spawn(start, &format!("{round}.log"));
        node.says("accepted")?;
        // That is how `node leave` and the page find it too.
        wait_until("`node status` to find it", || {
            let status = shell.command("node status --dir disk/node --json").output()?.stdout;
            Ok(serde_json::from_slice::<serde_json::Value>(&status)?["running"] == true)
        })?;
    }
    Ok(())
}

#[test]
fn the_root_key_works_from_a_disk_without_permissions_and_other_keys_get_advice_that_works()
-> Result<()> {
    let shell = Shell::new();
    shell.script("mkdir medium disk")?;
    let _plugged = Plugged::new(&shell)?;
    shell.run("steward init --address 127.0.0.1:9 --root-key disk/root-key")?;
    assert_eq!(
        shell.run("steward contacts --none --root-key disk/root-key")?,
        "named 0 stable contacts"
    );
    shell.run("steward replace-key steward --gather disk/draft")?;
    shell.run("steward sign disk/draft --root-key disk/root-key --new-key disk/key --yes")?;
    assert_eq!(
        shell.run("steward replace-key steward --deliver disk/draft --new-key disk/key")?,
        "replaced the steward's key"
    );

    shell.script("cp -r steward disk; cp disk/root-key open; chmod 644 open")?;
    shell.refuses("steward invite --dir disk/steward", "mount that with `-o umask=077`");
    shell.refuses("steward contacts --none --root-key open", "chmod 600 open");
    Ok(())
}
