//! The steward's commands, run from an old copy of the folder.

mod seals;

use anyhow::Result;
use sectionstore_lab::{Network, wait_until};
use sectionstore_protocol::{Invite, Notices, Ticket, codec};

use crate::shell::Shell;
use crate::start;

/// A network with the grants `thief`, `ada` and `ben`, and a `backup` of its folder `steward`.
fn backed_up() -> Result<(Network, Shell)> {
    let network = start("--nodes 5 --elders 4 --gateways 0");
    let shell = Shell::of(&network);
    shell.script(&format!("ln -s {}/steward steward", network.dir().display()))?;
    for grant in ["thief", "ada", "ben"] {
        shell.write(grant, shell.run(&format!("steward grant --label {grant}"))?);
    }
    shell.script("cp -aL steward backup")?;
    Ok((network, shell))
}

fn offline(shell: &Shell, line: &str) -> Result<String> {
    shell.script(&format!("env -u SECTIONSTORE_TICKET sectionstore {line}"))
}

fn says(shell: &Shell, line: &str, text: &str) -> bool {
    shell.run(line).is_err_and(|error| error.to_string().contains(text))
}

fn save(shell: &Shell, grant: &str) -> Result<String> {
    shell.script(&format!("date +%s%N > new; sectionstore put new --grant {grant}"))
}

fn await_refusal(shell: &Shell, grant: &str) -> Result<()> {
    let is_refused = || save(shell, grant).is_err_and(|e| e.to_string().contains("been revoked"));
    wait_until("the grant is refused", || Ok(is_refused()))
}

fn await_takedown(shell: &Shell, link: &str) -> Result<()> {
    wait_until("the takedown", || Ok(says(shell, &format!("get {link} -o -"), "taken down")))
}

fn notices_in(shell: &Shell, dir: &str) -> Result<Notices> {
    Ok(codec::from_word("notice", &shell.script(&format!("cat {dir}/notice"))?)?)
}

/// Waits until the network goes by what `dir` has signed. That is for ever if it has taken a later notice.
fn await_notices_of(shell: &Shell, dir: &str) -> Result<()> {
    let own = notices_in(shell, dir)?.brief();
    let fresh = || Ok(shell.run("status --fresh-ticket")?.parse::<Ticket>()?.notices == own);
    wait_until("the network has the folder's notices", fresh)
}

/// Gives the backup's root notice a higher number than the network's.
fn outnumber_root(shell: &Shell) -> Result<()> {
    let line = "steward contacts --none --dir backup";
    (0..3).try_for_each(|_| offline(shell, line).map(drop))
}

#[test]
fn root_notice_rolled_back() -> Result<()> {
    let (_network, shell) = backed_up()?;
    shell
        .write("stolen", shell.script("cp -a backup loot; sectionstore steward grant --dir loot")?);
    let illegal = save(&shell, "stolen")?;
    shell.script("cp new illegal")?;
    shell.run("steward replace-key steward --yes")?;
    outnumber_root(&shell)?;
    assert!(says(&shell, "steward announce backup/notice", "later notice"));
    shell.run("status --ticket backup/ticket")?;
    await_notices_of(&shell, "steward")?;
    await_refusal(&shell, "stolen")?;

    shell.script("rm -r backup; cp -aL steward backup")?;
    shell.run(&format!("steward withdraw {illegal} --yes"))?;
    shell.run("steward purge 1 --yes")?;
    outnumber_root(&shell)?;
    shell.script("cp -a backup old; cp -a backup rekeyed")?;
    offline(&shell, "steward replace-key steward --dir rekeyed --yes")?;
    for dir in ["backup", "rekeyed"] {
        for flag in ["--lift".to_owned(), format!("--ticket {dir}/ticket")] {
            let line = format!("steward announce {dir}/notice {flag}");
            assert!(says(&shell, &line, "later notice"), "{line}");
        }
        shell.run(&format!("status --ticket {dir}/ticket"))?;
    }
    await_notices_of(&shell, "steward")?;

    // With a ticket, each builds on the network's notice.
    let purged = notices_in(&shell, "steward")?.root().purged.clone();
    for line in [
        "contacts --none --overrule",
        "withdraw --again --overrule --yes",
        "withdraw --again --overrule --yes --ticket backup/ticket",
        "replace-key service --yes",
        "replace-key steward --lift --yes",
    ] {
        shell.script("rm -r backup; cp -a old backup")?;
        shell.run(&format!("steward {line} --dir backup"))?;
        let own = notices_in(&shell, "backup")?;
        assert_eq!(own.root().purged, purged, "{line}");
        let fresh = || anyhow::Ok(shell.run("status --fresh-ticket")?.parse::<Ticket>()?.notices);
        wait_until("the root's notice", || Ok(fresh()?.root() == own.root()))?;
    }
    // The steward's key is now another than that copy's, which must first take over its own notice.
    shell.script("rm -r backup; cp -a old backup")?;
    let service = "steward replace-key service --yes --dir backup";
    assert!(says(&shell, service, "run `steward replace-key steward` first"));
    shell.run("steward replace-key steward --lift --yes --dir backup")?;
    shell.run(service)?;
    let own = notices_in(&shell, "backup")?;
    assert_eq!(own.root().purged, purged);
    await_notices_of(&shell, "backup")?;
    assert!(says(&shell, "put illegal --grant ada", "taken down"));
    Ok(())
}

/// The purge outranks its new key, and the stolen one must still go.
#[test]
fn a_backup_whose_change_of_key_a_purge_has_outranked_can_replace_the_key_again() -> Result<()> {
    let (_network, shell) = backed_up()?;
    shell
        .write("stolen", shell.script("cp -a backup loot; sectionstore steward grant --dir loot")?);
    let illegal = save(&shell, "stolen")?;
    shell.run(&format!("steward withdraw {illegal} --yes"))?;
    shell.run("steward purge 1 --yes")?;
    offline(&shell, "steward replace-key steward --dir backup --yes")?;
    assert!(says(&shell, "steward announce backup/notice --lift", "later notice"));

    shell.run("steward replace-key steward --dir backup --overrule --yes")?;
    await_notices_of(&shell, "backup")?;
    let notices = notices_in(&shell, "backup")?;
    assert_eq!(notices.items(&notices.root().purged).count(), 1);
    await_refusal(&shell, "stolen")
}

#[test]
fn revocations_lost() -> Result<()> {
    let (_network, shell) = backed_up()?;
    shell.script("cp -a backup second")?;
    shell.carries("revoke thief --yes", "steward")?;
    let revoked = |dir| notices_in(&shell, dir).map(|it| it.items(&it.steward().revoked).count());

    // Signed offline, until its number is the higher one.
    for _ in 0..3 {
        offline(&shell, "steward revoke ben --dir backup --yes")?;
    }
    for line in ["announce backup/notice", "relays --none --dir backup"] {
        assert!(says(&shell, &format!("steward {line}"), "leaves out 1 key revoked"), "{line}");
    }
    await_notices_of(&shell, "steward")?;

    // A ledger that is restored by itself.
    shell.script("cp second/ledger steward/ledger")?;
    shell.run("steward revoke ada --yes")?;
    assert_eq!(revoked("steward")?, 2);

    let private = save(&shell, "ben")?;
    shell.run(&format!("steward withdraw {private} --dir second --overrule --yes"))?;
    assert_eq!(revoked("second")?, 2);
    shell.run("steward relays --none --dir backup --overrule")?;
    assert_eq!(revoked("backup")?, 3);
    await_notices_of(&shell, "backup")?;
    await_refusal(&shell, "thief")?;
    await_takedown(&shell, &private)
}

#[test]
fn replace_key_from_backup() -> Result<()> {
    let (_network, shell) = backed_up()?;
    shell.script("cp -a backup second")?;
    let private = save(&shell, "ada")?;
    shell.run("steward revoke thief --yes")?;
    shell.run(&format!("steward withdraw {private} --yes"))?;

    let lifted = "1 key revoked, and 1 chunk withdrawn";
    offline(&shell, "steward replace-key steward --dir second --yes")?;
    assert!(says(&shell, "steward announce second/notice", lifted));
    let replace = "steward replace-key steward --dir backup";
    assert!(says(&shell, replace, "  thief, issued") && says(&shell, replace, lifted));
    assert!(says(&shell, &format!("{replace} --yes"), lifted));
    shell.script("cmp backup/key steward/key")?;
    await_notices_of(&shell, "steward")?;

    shell.run(&format!("{replace} --yes --overrule"))?;
    await_notices_of(&shell, "backup")?;
    assert!(says(&shell, "steward announce second/notice --lift", ""));
    await_refusal(&shell, "thief")?;
    await_takedown(&shell, &private)?;
    await_notices_of(&shell, "backup")
}

/// The other copy signs while the command waits for "yes". With one notice of its own, either could win.
#[cfg(target_os = "linux")]
#[test]
fn withdrawal_reported_but_lost() -> Result<()> {
    let (_network, shell) = backed_up()?;
    let private = save(&shell, "ada")?;
    for others in [&["ada", "ben"][..], &["thief"]] {
        shell.script("rm -f answer log; mkfifo answer; cp backup/notice steward/")?;
        let line =
            format!("script -qec 'sectionstore steward withdraw {private}' /dev/null <>answer");
        let job =
            shell.start(shell.bash(&format!("{line} && echo ended well || echo ended ill")), "log");
        job.says("Type yes")?;
        for other in others {
            shell.run(&format!("steward revoke {other} --dir backup --yes"))?;
        }
        shell.script("echo yes > answer")?;
        assert!(job.says("ended ")?.contains("ended ill"));
        assert_eq!(job.count("has signed meanwhile"), 1);
        await_notices_of(&shell, "backup")?;
    }
    Ok(())
}

/// The same, but the command's folder has the higher number already.
#[cfg(target_os = "linux")]
#[test]
fn a_copy_that_has_signed_offline_undoes_no_withdrawal_that_comes_while_it_waits() -> Result<()> {
    let (_network, shell) = backed_up()?;
    let (ours, theirs) = (save(&shell, "ada")?, save(&shell, "ada")?);
    for _ in 0..2 {
        offline(&shell, "steward revoke ben --dir backup --yes")?;
    }
    shell.script("mkfifo answer")?;
    let withdraw = format!("sectionstore steward withdraw {theirs} --dir backup");
    let line = format!("script -qec '{withdraw}' /dev/null <>answer");
    let job =
        shell.start(shell.bash(&format!("{line} && echo ended well || echo ended ill")), "log");
    job.says("Type yes")?;
    shell.run(&format!("steward withdraw {ours} --yes"))?;
    shell.script("echo yes > answer")?;
    assert!(job.says("ended ")?.contains("ended ill"));
    assert_eq!(job.count("nothing is signed"), 1);
    await_notices_of(&shell, "steward")
}

/// Runs the steward's command `line` in `backup`, which is held up as it stores its notice. That is after
/// a withdrawal's last look at the network. It goes on once `meanwhile` has run. With `when` as `1+` it
/// is held up again after its delivery.
#[cfg(target_os = "linux")]
fn sign_at_once(
    shell: &Shell,
    (line, when): (&str, &str),
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<crate::shell::Job> {
    // With the same number, either notice could win.
    offline(shell, "steward revoke ben --dir backup --yes")?;
    let inject = format!("inject=/^rename:signal=STOP:when={when}");
    let strace = format!("strace -D -f -P $PWD/backup/notice -e trace=/^rename -e {inject}");
    let line = format!(
        "(echo $BASHPID > pid; exec {strace} sectionstore steward {line} --dir $PWD/backup)"
    );
    let job =
        shell.start(shell.bash(&format!("{line} && echo ended well || echo ended ill")), "log");
    job.says("stopped by SIGSTOP")?;
    let meanwhile = meanwhile();
    shell.script("kill -CONT $(cat pid)")?;
    meanwhile.map(|()| job)
}

/// Saves two records, and gives the commands that withdraw them, and their links.
#[cfg(target_os = "linux")]
fn two_withdrawals(shell: &Shell) -> Result<([String; 2], [String; 2])> {
    let links = [save(shell, "ada")?, save(shell, "ada")?];
    Ok((links.each_ref().map(|link| format!("withdraw {link} --yes")), links))
}

#[cfg(target_os = "linux")]
const SETTING: &str = "put-via http://127.0.0.1:9";
#[cfg(target_os = "linux")]
const REPLACED: &str = "has replaced one that another copy";
const UNCONFIRMED: &str = "delivered, but the first section has not confirmed it";

#[cfg(target_os = "linux")]
#[test]
fn of_two_copies_that_withdraw_at_once_the_one_that_finishes_first_stays_in_force() -> Result<()> {
    let (_network, shell) = backed_up()?;
    let ([ours, theirs], links) = two_withdrawals(&shell)?;
    let job =
        sign_at_once(&shell, (&theirs, "1"), || shell.run(&format!("steward {ours}")).map(drop))?;
    assert!(job.says("ended ")?.contains("ended ill"), "both have ended well");
    assert_eq!(job.count("the network has a later notice"), 1);
    await_notices_of(&shell, "steward")?;

    shell.run(&format!("steward {theirs} --dir backup --overrule"))?;
    await_notices_of(&shell, "backup")?;
    links.iter().try_for_each(|link| await_takedown(&shell, link))
}

#[cfg(target_os = "linux")]
#[test]
fn without_a_quorum_one_of_two_copies_that_sign_at_once_says_that_a_setting_is_lost() -> Result<()>
{
    let (network, shell) = backed_up()?;
    let (([_, theirs], _), nodes) = (two_withdrawals(&shell)?, network.nodes()?);
    let job = sign_at_once(&shell, (&format!("{theirs} --patience 5"), "1"), || {
        shell.carries(SETTING, "steward")?;
        end_quorum(&network)
    })?;
    let has_failed = job.says("ended ")?.contains("ended ill");
    assert!(has_failed, "both have ended well, and the setting is lost");
    assert_eq!(job.count(UNCONFIRMED), 1);

    // What it advises finishes the check.
    network.restart(&nodes[2..])?;
    network.settle()?;
    assert!(says(&shell, "steward announce backup/notice", REPLACED));
    shell.run("steward announce backup/notice").map(drop)
}

#[cfg(target_os = "linux")]
#[test]
fn a_copy_that_is_killed_after_its_delivery_says_at_its_next_run_that_a_setting_is_lost()
-> Result<()> {
    let (_network, shell) = backed_up()?;
    let ([_, theirs], links) = two_withdrawals(&shell)?;
    let ours = || shell.carries(SETTING, "steward");
    let job = sign_at_once(&shell, (&theirs, "1+"), ours)?;
    let delivered = await_takedown(&shell, &links[1]);
    shell.script("kill -KILL $(cat pid)")?;
    delivered.and(job.says("ended ill"))?;
    let again = shell.run(&format!("steward {theirs} --dir backup"));
    assert!(again.as_ref().is_err_and(|it| it.to_string().contains(REPLACED)), "{again:?}");
    Ok(())
}

#[cfg(target_os = "linux")]
#[test]
fn of_two_copies_that_sign_at_once_one_says_that_a_table_of_zones_is_lost() -> Result<()> {
    let (_network, shell) = backed_up()?;
    let theirs = format!("withdraw {} --yes", save(&shell, "ada")?);
    shell.write("table", "11.0.0.0/8,1\n");
    let job = sign_at_once(&shell, (&theirs, "1"), || shell.carries("zones table", "steward"))?;
    assert!(job.says("ended ")?.contains("ended ill"), "both have ended well");
    assert_eq!(job.count(REPLACED), 1);
    Ok(())
}

/// This command stores its notice between its first look and its last.
#[cfg(target_os = "linux")]
#[test]
fn a_copy_undoes_no_contacts_that_are_named_while_it_signs() -> Result<()> {
    let (_network, shell) = backed_up()?;
    outnumber_root(&shell)?;
    let ours = || shell.run("steward contacts 127.0.0.1:9").map(drop);
    let job = sign_at_once(&shell, ("contacts --none", "1"), ours)?;
    assert!(job.says("ended ")?.contains("ended ill"), "both have ended well");
    assert_eq!(job.count("has signed meanwhile"), 1);
    await_notices_of(&shell, "steward")
}

/// At least two of the four elders are among those that it kills.
fn end_quorum(network: &Network) -> Result<()> {
    network.settle()?;
    network.nodes()?[2..].iter().try_for_each(|node| network.kill(node))
}

#[test]
fn without_a_quorum_a_notice_gets_through_and_the_command_says_what_it_could_not_check()
-> Result<()> {
    let (network, shell) = backed_up()?;
    end_quorum(&network)?;
    assert!(says(&shell, "steward revoke thief --yes --patience 5", UNCONFIRMED));
    assert!(says(&shell, "steward relays --none --dir backup", "not signed in this folder"));
    Ok(())
}

/// Nodes take the notice with the higher number from any ticket, and nothing compares those.
#[test]
fn the_ticket_of_a_backup_that_has_signed_offline_lifts_no_revocation() {
    let run = || -> Result<bool> {
        let (_network, shell) = backed_up()?;
        shell.run("steward revoke thief --yes")?;
        await_refusal(&shell, "thief")?;
        for _ in 0..3 {
            offline(&shell, "steward relays --none --dir backup")?;
        }
        shell.run("status --ticket backup/ticket")?;
        Ok(is_later(&shell, "cat backup/ticket")? || save(&shell, "thief").is_ok())
    };
    assert!(!run().unwrap(), "the ticket has lifted the revocation");
}

/// Whether a node with the notices of the folder `steward` takes any from the ticket or invite that `line` prints.
fn is_later(shell: &Shell, line: &str) -> Result<bool> {
    let word = shell.script(&format!("unset SECTIONSTORE_TICKET; {line}"))?;
    let ticket = word.parse().or_else(|_| word.parse().map(|invite: Invite| invite.ticket))?;
    let network = sectionstore_protocol::Network::new(ticket.genesis)?;
    let own = notices_in(shell, "steward")?;
    Ok(Notices::newest(&network, [&own]).merge(&network, &ticket.notices))
}

#[test]
fn what_a_backup_revokes_or_replaces_offline_is_in_no_ticket_or_invite_until_it_is_announced()
-> Result<()> {
    let (_network, shell) = backed_up()?;
    shell.script("cp -a backup rekeyed")?;
    let private = save(&shell, "ada")?;
    shell.run(&format!("steward withdraw {private} --yes"))?;
    // A seal would outrank the other copy's change of key.
    shell.carries("replace-key service --yes", "steward")?;
    shell.write("fresh", shell.run("status --fresh-ticket")?);
    offline(&shell, "steward replace-key steward --dir rekeyed --yes")?;
    for _ in 0..3 {
        offline(&shell, "steward revoke ben --dir backup --yes")?;
    }
    for dir in ["backup", "rekeyed"] {
        for line in ["relays --none", "invite", "invite --ticket fresh"] {
            assert!(
                !is_later(&shell, &format!("sectionstore steward {line} --dir {dir}"))?,
                "{line}"
            );
            assert!(!is_later(&shell, &format!("cat {dir}/ticket"))?, "{line}");
        }
    }

    // The true folder, kept offline, gets its notices into its invites by way of the network.
    offline(&shell, "steward invite --ticket fresh")?;
    let carries_its_own = |line| {
        let invite: Invite = offline(&shell, line)?.parse()?;
        anyhow::Ok(invite.ticket.notices == notices_in(&shell, "steward")?.brief())
    };
    offline(&shell, "steward relays --none")?;
    assert!(carries_its_own("steward invite")?);
    offline(&shell, "steward revoke thief --yes")?;
    assert!(!carries_its_own("steward invite")?);
    shell.run("steward announce steward/notice")?;
    await_notices_of(&shell, "steward")?;
    wait_until("the invites have it", || {
        shell.write("fresh", shell.run("status --fresh-ticket")?);
        carries_its_own("steward invite --ticket fresh")
    })
}

#[test]
fn a_ticket_that_lacks_the_new_notice_is_not_said_to_spread_it() -> Result<()> {
    let shell = Shell::new();
    shell.run("steward init --address 127.0.0.1:9")?;
    let promises = |line: &str| {
        let said = shell.script(&format!("sectionstore steward {line} 2>&1"))?;
        anyhow::Ok(said.contains("ticket is used"))
    };
    assert!(promises("relays --none")?);
    shell.run("steward grant --label Ben")?;
    shell.run("steward revoke Ben --yes")?;
    let require = format!("require-protocol {}", sectionstore_protocol::release::PROTOCOL);
    assert!(!promises("relays --none")? && !promises(&require)?);
    Ok(())
}

#[test]
fn init_leaves_root_key() -> Result<()> {
    let (shell, init) = (Shell::new(), "steward init --address 127.0.0.1:9");
    shell.refuses(&format!("{init} --root-key ./steward/root"), "name a file outside it");
    shell.run(init)?;
    assert_eq!(shell.script("grep -rl rootkey1 .")?, "./steward.root-key");
    shell.script("cp -a steward backup")?;
    shell.refuses("steward contacts --none --dir backup", "needs the root key");
    shell.run("steward contacts --none --dir steward/").map(drop)
}

#[test]
fn an_invite_that_waits_for_its_ticket_undoes_no_notice_that_is_signed_meanwhile() -> Result<()> {
    let shell = Shell::new();
    shell.run("steward init --address 127.0.0.1:9")?;
    // The pipe opens once the invite reads from it.
    let script = "sectionstore steward grant --label Ben; cp steward/ticket fresh; mkfifo pipe
        sectionstore steward invite --ticket pipe &
        { sectionstore steward revoke Ben --yes >&2; cp steward/notice signed; cat fresh; } > pipe
        wait $!; cmp signed steward/notice";
    shell.script(script).map(drop)
}

/// It needs root.
#[cfg(feature = "system-tests")]
#[test]
fn announcing_another_users_notice_leaves_that_users_files_alone() -> Result<()> {
    let (_network, shell) = backed_up()?;
    offline(&shell, "steward revoke ben --dir backup --yes")?;
    shell.script("chown -R 12345 backup; sectionstore steward announce backup/notice")?;
    assert_eq!(shell.script("find backup ! -uid 12345")?, "");
    Ok(())
}
