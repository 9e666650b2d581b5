//! The start with no arguments, and `node install`. `dist/test` does the same for Windows.
//!
//! No systemd runs here. The real `systemctl` enables and disables the unit, `systemd-analyze` reads it,
//! and [`SYSTEMCTL`] starts and stops what it names.

use std::fs;

use anyhow::{Result, ensure};
use sectionstore_lab::{Network, wait_for};
use serde_json::Value;

use crate::BINARY;
use crate::shell::{Shell, is_private};

const SYSTEMCTL: &str = r#"#!/bin/bash
units=/etc/systemd/system
[[ $1 != --user ]] || units=~/.config/systemd/user
case "${*: -2:1}" in
start)
    eval "setsid $(sed -n 's/^ExecStart=//p' $units/sectionstore.service) &" &>>~/service.log </dev/null
    echo $! >~/pid
    # It ends with the test's folder at the latest.
    setsid -f bash -c "while grep -qx $! ~/pid; do sleep 0.2; done; kill $!" &>/dev/null </dev/null
    ;;
stop)
    pid=$(<~/pid) && rm ~/pid
    while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.1; done
    ;;
*) SYSTEMD_OFFLINE=1 exec /usr/bin/systemctl "$@" ;;
esac
"#;
const STOPPED: &str = "(sectionstore node status || true) | grep 'is not running'";
const AS_USER: &str = "PATH=~/bin:$PATH unshare --user --map-user=1000";

fn volunteer() -> Result<Shell> {
    let shell = Shell::new();
    shell.write("systemctl", SYSTEMCTL);
    shell.write("xdg-open", "#!/bin/sh\necho $1 >~/opened");
    shell.script("install -Dt bin systemctl xdg-open; ln -s /bin/false bin/loginctl")?;
    Ok(shell)
}

/// The line that starts the program alone in a terminal, where `answers` are typed.
fn typing(shell: &Shell, answers: &[&str]) -> String {
    shell.write("answers", String::from_iter(answers.iter().map(|line| format!("{line}\n"))));
    // Under nohup, closing the terminal would not end the node.
    format!("exec env --default-signal=HUP {AS_USER} script -qec sectionstore /dev/null <answers")
}

/// What it shows, if it ends well.
fn converse(shell: &Shell, answers: &[&str]) -> Result<String> {
    shell.script(&format!("{} | tee /dev/stderr", typing(shell, answers)))
}

fn await_adult(shell: &Shell) -> Result<Value> {
    wait_for("a healthy adult", || {
        let output = shell.command("node status --json").output()?;
        let status: Value = serde_json::from_slice(&output.stdout)?;
        let is_adult = status["standing"] == "Adult" || status["standing"] == "Elder";
        ensure!(is_adult && status["healthy"] == true, "{status}");
        Ok(status)
    })
}

#[test]
fn a_volunteer_answers_questions_installs_the_node_leaves_and_uninstalls_it() -> Result<()> {
    let (network, shell) = (Network::start(BINARY, "--nodes 6 --elders 4")?, volunteer()?);
    let invite = shell.run(&format!("steward invite --dir {}/steward", network.dir().display()))?;
    let as_user = |line: &str| shell.script(&format!("{AS_USER} {line} 2>&1"));
    shell.refuses("node install", "join first");

    // Nothing is written until all is answered.
    assert!(converse(&shell, &["", &invite]).is_err());
    assert!(!shell.path(".local").exists());

    // Each bad answer is asked for again, and the node keeps out of a folder that is in use.
    shell.script("mkdir -p 'my disk/tmp'; touch 'my disk/tmp/letter'")?;
    let answers = ["'~/my disk'", &invite[..99], &invite, "3", "3GB", "1MB", "30GB", "what?", "n"];
    let window = shell.start(shell.bash(&typing(&shell, &answers)), "window");
    window.says("runs in this window")?;
    let first = await_adult(&shell)?;
    for said in ["IP address becomes public", "unencrypted"] {
        assert_eq!(window.count(said), 1, "{said}");
    }
    assert_eq!(window.count("That will not do"), 4);
    let dir = shell.path("my disk/sectionstore");
    assert!(is_private(&dir) && shell.path("my disk/tmp/letter").exists());
    assert_eq!(first["capacity"], 3_000_000_000u64);
    assert_eq!(fs::read_to_string(dir.join("monthly-traffic"))?, "30000000000\n");
    let page = shell.run("node page")?;
    wait_for("the browser", || shell.script(&format!("grep -F {page}open \"$(cat opened)\"")))?;
    // Two users' namespaces cannot see each other's open files, so this start has none.
    let second = typing(&shell, &[]).replace("unshare --user --map-user=1000", "");
    assert!(shell.script(&second)?.contains("Stores:"));
    drop(window);
    wait_for("its end", || shell.script(STOPPED))?;

    // The next start asks only one thing. The service is the same node, and reads the folder's settings.
    shell.write("my disk/sectionstore/settings.toml", "[node]\ncapacity = '4GB'");
    assert!(converse(&shell, &[""])?.contains("starts with the computer"));
    let served = await_adult(&shell)?;
    assert!(served["key"] == first["key"] && served["capacity"] == 4_000_000_000u64, "{served}");
    assert_eq!(as_user("systemctl --user is-enabled sectionstore")?, "enabled");
    // A misspelt line in a unit is only a warning.
    let unit = ".config/systemd/user/sectionstore.service";
    assert_eq!(shell.script(&format!("systemd-analyze verify {unit} 2>&1"))?, "");

    // Installing again replaces it, as an upgrade does.
    shell.write("other.toml", "");
    shell.refuses("node install --config other.toml", "move yours there");
    as_user("sectionstore node install")?;
    assert_ne!(await_adult(&shell)?["pid"], served["pid"]);

    // A reboot does not undo leaving.
    shell.run("node leave")?;
    assert!(shell.script("sectionstore node service 2>&1")?.contains("no longer a member"));

    as_user("sectionstore node uninstall")?;
    assert_eq!(
        shell.script("find .config .local ! -type d -path '*/s[ey]*' -printf %f")?,
        "folder"
    );
    assert!(dir.join("journal.redb").exists() && as_user("sectionstore node uninstall").is_err());
    Ok(())
}

/// In a mount namespace, so that this machine's own folders stay as they are.
#[test]
fn root_installs_a_service_of_the_system_that_runs_as_the_owner_of_the_folder() -> Result<()> {
    let shell = volunteer()?;
    shell.run(&format!("steward init --address 127.0.0.1:{}", crate::shell::free_port()))?;
    shell.write(
        "install",
        "mkdir layer; mount -t tmpfs none layer; mkdir layer/etc layer/work
         mount -t overlay none -o lowerdir=/etc,upperdir=layer/etc,workdir=layer/work /etc
         mount -t tmpfs none /usr/local; PATH=~/bin:$PATH; chown -R 1234 founder
         sectionstore node install --dir founder
         systemctl is-enabled sectionstore
         systemd-analyze verify sectionstore.service 2>&1
         grep User= /etc/systemd/system/sectionstore.service
         sectionstore node uninstall
         find /etc/systemd /usr/local ! -type d -name 'sectionstore*'",
    );
    assert_eq!(shell.script("unshare --mount bash -eu install")?, "enabled\nUser=1234");
    shell.script(&STOPPED.replace("status", "status --dir founder"))?;
    Ok(())
}

/// What a volunteer did in the trial of `journal/volunteers.md`.
#[test]
fn the_questions_withstand_the_slips_that_people_make() -> Result<()> {
    let shell = volunteer()?;
    shell.run(&format!("steward init --address 127.0.0.1:{}", crate::shell::free_port()))?;
    let invite = shell.run("steward invite")?;
    shell.write("invite", &invite);
    let lines = shell.script("fold -w 70 invite | sed 's/^/> /'")?;
    let mail = format!("Dear Ada, your invite is\r\n{lines}.\r\nThank you!");
    let wide = Vec::from_iter(mail.encode_utf16().flat_map(u16::to_le_bytes));
    fs::write(shell.path("mail.txt"), [&[0xff, 0xfe], &wide[..]].concat())?;
    shell.write("two", format!("{invite}\n{invite}"));

    // The disk's question shows that the invite was taken, and the answers end there.
    let command = format!("sectionstore node --dir node --invite \"{invite}\".");
    for given in [&lines, &command, "~/mail.txt"] {
        let said = shell.script(&format!("({}) || true", typing(&shell, &["", given])))?;
        assert!(said.contains("How much disk") && !said.contains("will not do"), "{said}");
    }

    let folders = ["yes", &invite, "/proc/usb/archive", ""];
    let others = ["two", &lines, "900 TB", "1,5 GB", "1 gb", "Unlimited", "no"];
    let answers = [&folders[..], &others].concat();
    let window = shell.start(shell.bash(&typing(&shell, &answers)), "window");
    window.says("page is at")?;
    for said in
        ["take that folder", "comes next", "cannot write", "several invites", "than is free"]
    {
        assert_eq!(window.count(said), 1, "{said}");
    }
    assert_eq!(window.count("INFO"), 0);

    shell.refuses("node status --dir node", "leave out --dir");
    shell.refuses("node capacity 200", "give a unit");
    shell.refuses("node limit upload-limit 10", "give a unit");
    let capacity = shell.path(".local/share/sectionstore/node/capacity");
    assert_eq!(fs::read_to_string(capacity)?, "1000000000\n");
    Ok(())
}

#[test]
fn the_questions_tell_a_lost_journal_from_a_lost_folder() -> Result<()> {
    let shell = volunteer()?;
    shell.run(&format!("steward init --address 127.0.0.1:{}", crate::shell::free_port()))?;
    let invite = shell.run("steward invite")?;
    // The answers end before the last question, so no node starts.
    let join = || shell.script(&format!("({}) || true", typing(&shell, &["", &invite, "1GB", ""])));
    let dir = shell.path(".local/share/sectionstore/node");
    join()?;
    fs::write(dir.join("chunks/kept"), "")?;

    fs::remove_file(dir.join("journal.redb"))?;
    let said = join()?;
    assert!(said.contains("lost the file journal.redb") && !said.contains("unplugged"), "{said}");
    assert!(dir.join("journal.redb").exists() && dir.join("chunks/kept").exists(), "{said}");

    fs::remove_dir_all(&dir)?;
    let said = join()?;
    assert!(said.contains("unplugged") && !said.contains("journal.redb"), "{said}");
    Ok(())
}
