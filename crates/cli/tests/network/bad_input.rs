//! Mistakes get one clear line, and nothing is lost.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use rustix::process::Signal;

use crate::shell::{Shell, free_port};
use crate::start;

/// A steward whose network has never run, and its ticket.
fn steward() -> Result<(Shell, String)> {
    let shell = Shell::new();
    let ticket = shell.run(&format!("steward init --address 127.0.0.1:{}", free_port()))?;
    Ok((shell, ticket))
}

fn mistyped(word: &str) -> String {
    let (head, tail) = word.split_at(word.len() / 2);
    format!("{head}{}{}", if tail.starts_with('a') { 'b' } else { 'a' }, &tail[1..])
}

#[test]
fn mistyped_words_are_named_and_secrets_are_not_repeated() -> Result<()> {
    let (shell, ticket) = steward()?;
    let (invite, grant) = (shell.run("steward invite")?, shell.run("steward grant")?);
    shell.refuses(&format!("status --ticket {}", mistyped(&ticket)), "ticket is mistyped");
    shell.refuses(&format!("status --ticket {}", &ticket[..60]), "cut short");
    shell.refuses(&format!("status --ticket {}", ticket.replace("ticket1", "ticket2")), "upgrade");
    shell.refuses("status --ticket no/such/file", "path of a file");
    shell.refuses("status", "--ticket");
    shell.refuses(&format!("get Nonsense -o copy --ticket {ticket}"), "link");
    let errors = [
        shell.refuses(&format!("status --ticket {invite}"), "no ticket"),
        shell
            .refuses(&format!("node --dir n --invite {}", mistyped(&invite)), "invite is mistyped"),
        shell.refuses(&format!("put . --ticket {ticket} --grant {}", mistyped(&grant)), "grant is"),
    ];
    assert!(errors.iter().all(|error| error.len() < grant.len()), "{errors:?}");
    shell.write("invites", shell.run("steward invite --count 2")?);
    shell.refuses("node --dir n --invite invites", "just one invite");
    shell.refuses("node --dir n", "--invite");
    shell.refuses("node --dir n --capacity lots", "--capacity");
    shell.refuses("node --dir n --capacity 200", "give a unit too");
    assert!(!shell.path("n").exists() && !shell.path("copy").exists());
    Ok(())
}

#[test]
fn neither_a_short_word_nor_the_name_of_a_missing_file_becomes_the_token() -> Result<()> {
    let (shell, ticket) = steward()?;
    // A foreign grant ends a gateway that has got past its token.
    let gateway = format!("gateway --ticket {ticket} --listen 127.0.0.1:0");
    let gateway = format!("{gateway} --grant {}", steward()?.0.run("steward grant")?);
    let paths = ["/etc/no-such/token", "/token", "~/token", "secrets/upload", "token.txt", "tokn"];
    let long = ["the-upload-token-of-our-first-gateway", "/Volumes/Secrets/Sectionstore/Upload"];
    for word in paths.into_iter().chain(long).chain(["x"]) {
        shell.refuses(&format!("{gateway} --token {word}"), "no file has that name");
    }
    shell.write("short", "x\n");
    shell.refuses(&format!("{gateway} --token short"), "at least 32");
    shell.write("long", "/k3Zq+9Lw/0aXb7RtY2mNc4Hs8VdPe1J==\n");
    for token in ["long", "3f9a1c0e5b7d4862a0c1e9f7d5b3846c"] {
        shell.refuses(&format!("{gateway} --token {token}"), "another network");
    }
    Ok(())
}

#[test]
fn the_steward_overwrites_nothing_and_keeps_its_key_private() -> Result<()> {
    let (shell, _) = steward()?;
    let key = fs::read(shell.path("steward/key"))?;
    shell.refuses("steward init --address 127.0.0.1:9 --founder-dir new", "steward exists");
    shell.refuses("steward init --address 127.0.0.1:9 --dir new", "founder exists");
    let init = "steward init --dir new --founder-dir newer";
    shell.refuses(&format!("{init} --address 0.0.0.0:9"), "a host and a port");
    shell.refuses(&format!("{init} --address 127.0.0.1:9 --elders 5"), "1, 4, 7");
    shell.refuses(&format!("steward invite --ticket {}", steward()?.1), "another network's");
    shell.refuses("steward grant --dir new", "steward init");
    assert!(!shell.path("new").exists() && fs::read(shell.path("steward/key"))? == key);

    fs::set_permissions(shell.path("steward/key"), PermissionsExt::from_mode(0o644))?;
    shell.refuses("steward invite", "chmod 600");
    Ok(())
}

#[test]
fn a_folder_in_use_from_another_network_or_of_a_newer_format_is_left_alone() -> Result<()> {
    let (shell, ticket) = steward()?;
    let founder = shell.spawn("node --dir founder", "log");
    founder.says("Elder")?;
    shell.refuses("node --dir founder", "another node is using");
    let map = shell.json(&format!("status --ticket {ticket}"))?;
    founder.end(Signal::KILL)?;

    let foreign = steward()?.0.run("steward invite")?;
    shell.refuses(&format!("node --dir founder --invite {foreign}"), "another network");
    let format = fs::read_to_string(shell.path("founder/format"))?;
    shell.write("founder/format", format.replace("sectionstore ", "sectionstore 1000"));
    shell.refuses("node --dir founder", "upgrade");
    shell.write("founder/format", format);

    shell.run("node vouch --dir founder")?;
    let founder = shell.spawn("node --dir founder", "log");
    founder.says("Elder")?;
    let after = Shell::new().json(&format!("status --ticket {ticket}"))?;
    assert_eq!(after["sections"][0]["elders"], map["sections"][0]["elders"]);
    Ok(())
}

#[test]
fn a_folder_that_has_lost_its_journal_is_not_taken_for_an_unplugged_disk() -> Result<()> {
    let (shell, _) = steward()?;
    fs::create_dir(shell.path("mount-point"))?;
    shell.refuses("node --dir mount-point", "plug in its disk");
    fs::remove_file(shell.path("founder/journal.redb"))?;
    shell.refuses("node --dir founder", "has lost journal.redb");
    let as_advised = format!("node --dir founder --invite {}", shell.run("steward invite")?);
    shell.spawn(&as_advised, "log").says("nobody answers")?;
    Ok(())
}

#[test]
fn a_network_that_is_down_is_an_error_and_no_empty_map() -> Result<()> {
    let (shell, ticket) = steward()?;
    shell.refuses(&format!("status --json --ticket {ticket}"), "ticket");
    let volunteer = format!("node --dir n --invite {}", shell.run("steward invite")?);
    shell.spawn(&volunteer, "log").says("nobody answers")?;
    Ok(())
}

#[test]
fn a_reader_that_has_gone_away_causes_no_panic() -> Result<()> {
    let (shell, _) = steward()?;
    for line in ["steward invite --count 3", "--help"] {
        let (reader, writer) = std::io::pipe()?;
        drop(reader);
        assert!(shell.command(line).stdout(writer.try_clone()?).stderr(writer).status()?.success());
    }
    Ok(())
}

#[test]
fn full_disks_refuse_a_write_clearly_and_keep_what_they_have() -> Result<()> {
    let network = start("--nodes 5 --elders 1 --capacity 200kB");
    let shell = Shell::of(&network);
    shell.write("small", [1; 1000]);
    shell.write("large", vec![2; 200_000]);
    let link = shell.run("put small")?;
    shell.refuses("put large", "full");
    shell.refuses("put missing", "missing");
    shell.refuses(&format!("put small --grant {}", steward()?.0.run("steward grant")?), "grant");
    shell.refuses(&format!("get {} -o copy", mistyped(&link)), "mistyped");
    shell.run(&format!("get {link} -o copy"))?;
    assert_eq!(fs::read(shell.path("copy"))?, [1; 1000]);
    Ok(())
}
