//! Nothing that another copy of the folder has signed undoes a command that has finished with its key at hand.

use sectionstore_protocol::Network;

use super::*;

/// Shows the nodes what `backup` has signed, as a finder of its file could. They must go on as `steward` has said.
fn hand_over_backups(shell: &Shell) -> Result<()> {
    let mut ticket: Ticket = shell.script("cat steward/ticket")?.parse()?;
    ticket.notices = notices_in(shell, "backup")?.brief();
    let (network, own) = (Network::new(ticket.genesis.clone())?, notices_in(shell, "steward")?);
    let after = Notices::newest(&network, [&own, &ticket.notices]);
    assert_eq!(after.brief(), own.brief(), "the other copy's notice outranks the finished one");
    shell.run(&format!("status --ticket {ticket}"))?;
    await_notices_of(shell, "steward")
}

#[test]
fn notices_that_a_backup_has_signed_offline_undo_no_later_revocation_or_contacts() -> Result<()> {
    let (_network, shell) = backed_up()?;
    for line in ["revoke ben --yes", "revoke ada --yes", "replace-key service --yes"] {
        offline(&shell, &format!("steward {line} --dir backup"))?;
    }
    shell.run("steward revoke thief --yes")?;
    shell.run("steward contacts 127.0.0.1:9")?;
    hand_over_backups(&shell)?;
    await_refusal(&shell, "thief")
}

/// A command stores three notices, and writes the ticket before and after it delivers each.
#[cfg(target_os = "linux")]
#[test]
fn a_backups_command_that_is_killed_at_any_of_its_notices_undoes_no_later_one() -> Result<()> {
    let (_network, shell) = backed_up()?;
    for when in 1..=6 {
        shell.script("rm -r backup; cp -aL steward backup")?;
        let inject = format!("-e trace=/^rename -e inject=/^rename:signal=KILL:when={when}");
        let line = "sectionstore steward revoke ben --yes --dir $PWD/backup";
        let killed = shell.script(&format!("strace -f -P $PWD/backup/ticket {inject} {line}"));
        assert!(killed.is_err_and(|it| it.to_string().contains("killed by SIGKILL")), "at {when}");
        let url = format!("http://127.0.0.1:{when}");
        // What the killed one has delivered may reach the nodes that this asks only while it runs.
        if when % 2 == 0 {
            await_notices_of(&shell, "backup")?;
        }
        shell.run(&format!("steward put-via {url} --overrule"))?;
        hand_over_backups(&shell)?;
    }
    Ok(())
}

#[test]
fn announce_seals_a_revocation_that_was_made_without_a_quorum() -> Result<()> {
    let (network, shell) = backed_up()?;
    for _ in 0..2 {
        offline(&shell, "steward revoke ben --yes --dir backup")?;
    }
    let nodes = network.nodes()?;
    end_quorum(&network)?;
    assert!(says(&shell, "steward revoke thief --yes --patience 5", UNCONFIRMED));
    network.restart(&nodes[2..])?;
    network.settle()?;
    shell.run("steward announce steward/notice")?;
    hand_over_backups(&shell)?;
    await_refusal(&shell, "thief")
}

#[test]
fn an_offline_folder_goes_on_revoking_while_another_copy_delivers_the_roots_notices() -> Result<()>
{
    let (_network, shell) = backed_up()?;
    for grant in ["thief", "ben"] {
        shell.carries(&format!("revoke {grant} --yes"), "backup")?;
        await_refusal(&shell, grant)?;
        shell.script("cp backup/notice* steward/; sectionstore steward contacts 127.0.0.1:9")?;
        let [online, offline] = [notices_in(&shell, "steward")?, notices_in(&shell, "backup")?];
        assert_eq!(online.versions().steward, offline.versions().steward, "it was sealed unasked");
        shell.script("cp steward/notice* backup/")?;
    }
    Ok(())
}

/// To the root key, a file that was dropped is like one that only the absent nodes have.
#[test]
fn without_a_quorum_the_root_key_skips_its_last_file_only_if_it_is_told_to() -> Result<()> {
    let (network, shell) = backed_up()?;
    shell.run("steward contacts 127.0.0.1:9 --gather draft")?;
    shell.run("steward sign draft --yes")?;
    end_quorum(&network)?;
    let line =
        "steward replace-key service --yes --dir backup --root-key steward/root-key --patience 1";
    assert!(says(&shell, line, "the last that this key has signed, and have no quorum"));
    assert!(says(&shell, &format!("{line} --overrule"), UNCONFIRMED));
    Ok(())
}
