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

/// Kills the steward's `action` as it writes the ticket in `backup` for the `when`-th time. A command stores three
/// notices, and writes the ticket before and after it delivers each.
#[cfg(target_os = "linux")]
fn kill_backups(shell: &Shell, action: &str, when: u32) {
    let inject = format!("-e trace=/^rename -e inject=/^rename:signal=KILL:when={when}");
    let line = format!("strace -f -P $PWD/backup/ticket {inject} sectionstore steward {action}");
    let killed = shell.script(&line);
    assert!(killed.is_err_and(|it| it.to_string().contains("killed by SIGKILL")), "at {when}");
}

#[cfg(target_os = "linux")]
#[test]
fn a_backups_command_that_is_killed_at_any_of_its_notices_undoes_no_later_one() -> Result<()> {
    let (_network, shell) = backed_up()?;
    for when in 1..=6 {
        shell.script("rm -r backup; cp -aL steward backup")?;
        kill_backups(&shell, "revoke ben --yes --dir $PWD/backup", when);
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

#[cfg(target_os = "linux")]
#[test]
#[should_panic(expected = "the other copy's notice outranks the finished one")]
fn a_killed_seal_in_a_copy_undoes_no_later_notice_of_the_offline_folder() {
    let (_network, shell) = backed_up().unwrap();
    offline(&shell, "steward revoke thief --yes").unwrap();
    shell.script("rm -r backup; cp -aL steward backup").unwrap();
    // `announce` writes the ticket only after its first delivery, so its first seal is stored by then.
    kill_backups(&shell, "announce $PWD/backup/notice", 2);
    shell.carries("revoke ben --yes", "steward").unwrap();
    hand_over_backups(&shell).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
#[should_panic(expected = "the other copy's notice outranks the finished one")]
fn a_killed_command_with_a_copy_of_the_root_key_undoes_no_later_signed_file() {
    let (_network, shell) = backed_up().unwrap();
    kill_backups(&shell, "replace-key service --yes --dir $PWD/backup", 1);
    let steps = "sectionstore steward contacts 127.0.0.1:9 --gather draft
                 sectionstore steward sign draft --yes
                 sectionstore steward contacts 127.0.0.1:9 --deliver draft";
    shell.script(steps).unwrap();
    hand_over_backups(&shell).unwrap();
}

/// Each file that is gathered raises the rank of the folder's next notice, as it may have been signed.
#[test]
#[should_panic(expected = "the other copy's notice outranks the finished one")]
fn a_copy_of_the_root_key_undoes_no_sealed_command_after_many_dropped_files() {
    let (_network, shell) = backed_up().unwrap();
    for _ in 0..5 {
        offline(&shell, "steward contacts --none --dir backup --gather draft").unwrap();
    }
    offline(&shell, "steward contacts --none --dir backup").unwrap();
    shell.run("steward contacts 127.0.0.1:9").unwrap();
    hand_over_backups(&shell).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn an_undo_of_a_purge_that_is_killed_before_the_roots_seals_signs_them_at_its_next_run()
-> Result<()> {
    let (_network, shell) = backed_up()?;
    shell.run(&format!("steward withdraw {} --yes --dir backup", save(&shell, "ada")?))?;
    shell.run("steward purge 1 --yes --dir backup")?;
    let rank = || notices_in(&shell, "backup").map(|it| it.root().purges);
    let purged = rank()?;
    // The steward's notice and its seals come first.
    kill_backups(&shell, "purge --undo 1 --yes --dir $PWD/backup", 8);
    assert_eq!(rank()?, purged + 1);
    shell.run("steward purge --undo 1 --yes --dir backup")?;
    assert_eq!(rank()?, purged + 5, "it has ended well without its seals");
    await_notices_of(&shell, "backup")
}

#[test]
fn an_offline_folder_goes_on_with_the_seals_that_announce_has_signed_in_its_copy() -> Result<()> {
    let (_network, shell) = backed_up()?;
    offline(&shell, "steward revoke thief --yes --dir backup")?;
    let said = shell.script("cp -a backup copy; sectionstore steward announce copy/notice 2>&1")?;
    assert!(said.contains("take `notice` and `notice.past` back"), "{said}");
    shell.script("cp copy/notice copy/notice.past backup/")?;
    shell.carries("revoke ben --yes", "backup")?;
    ["thief", "ben"].into_iter().try_for_each(|grant| await_refusal(&shell, grant))
}

/// The same command could not be run again, as its withdrawal is gone.
#[cfg(target_os = "linux")]
#[test]
fn an_undo_whose_seal_reaches_no_node_says_that_it_is_delivered_and_how_to_finish() -> Result<()> {
    let (network, shell) = backed_up()?;
    shell.run(&format!("steward withdraw {} --yes --dir backup", save(&shell, "ada")?))?;
    // Its first notice is stored before and after its delivery.
    let nodes = network.nodes()?;
    let kill = || nodes.iter().try_for_each(|node| network.kill(node));
    let job = sign_at_once(&shell, ("withdraw --undo 1 --yes", "3"), kill)?;
    assert!(job.says("ended ")?.contains("ended ill"));
    assert_eq!(job.count("the notice is delivered, but not sealed"), 1);
    assert_eq!(job.count("steward announce"), 1);

    network.restart(&nodes)?;
    network.settle()?;
    shell.run("steward announce backup/notice")?;
    assert!(notices_in(&shell, "backup")?.versions().steward.is_sealed());
    await_notices_of(&shell, "backup")
}
