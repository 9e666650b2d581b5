//! The steward's commands with a wrong ticket or key, at a bad moment, or twice.

use anyhow::Result;
use sectionstore_protocol::notice::List;
use sectionstore_protocol::relays::Relay;
use sectionstore_protocol::{Hash, Network, Notices, SecretKey, Ticket, codec};

use super::{Staff, founded};
use crate::by_hand::join;
use crate::shell::Shell;

fn notices_in(shell: &Shell, dir: &str) -> Result<Notices> {
    Ok(codec::from_word("notice", &shell.script(&format!("cat {dir}/notice"))?)?)
}

#[test]
fn no_other_networks_founder_is_retired_and_one_that_was_does_not_spare_ours() -> Result<()> {
    let (staff, stranger) = (Staff::new()?, founded()?);
    let ticket = staff.network.dev()?.ticket;
    let error = stranger.run(&format!("steward clear-alarm --ticket {ticket} --yes")).unwrap_err();
    assert!(error.to_string().contains("another network's"), "{error}");

    let network = Network::new(ticket.parse::<Ticket>()?.genesis)?;
    let key = codec::from_word("rootkey", &staff.safe.script("cat root-key")?)?;
    let (mut notices, foreign) = (staff.notices()?, Hash([7; 32]));
    notices.amend_root(&network, &key, |notice| notice.founding.retired.push(foreign))?;
    staff.office.write("steward/notice", codec::to_word("notice", &notices));
    staff.office.run("steward announce steward/notice")?;
    staff.in_three_steps("clear-alarm", "The founder's key is retired")?;
    let retired = staff.notices()?.root().founding.retired.clone();
    assert!(!retired.is_empty() && !retired.contains(&foreign));
    Ok(())
}

#[test]
fn nobody_is_counted_as_unused_on_the_word_of_a_minority() -> Result<()> {
    let staff = Staff::new()?;
    staff.network.settle()?;
    let before = staff.office.script("cat steward/notice")?;
    staff.network.nodes()?[2..].iter().try_for_each(|node| staff.network.kill(node))?;
    staff.office.script("cp -a steward backup; cp -a steward overruling")?;
    std::thread::scope(|scope| {
        for action in [
            "revoke desk --unused --yes --patience 1",
            "replace-key steward --overrule --dir rebuilt --gather one",
            "replace-key steward --dir backup --gather other",
            "replace-key steward --overrule --dir overruling --gather third",
        ] {
            let office = &staff.office;
            scope.spawn(move || {
                let error = office.run(&format!("steward {action}")).unwrap_err().to_string();
                assert!(error.contains("that a quorum confirms"), "{error}");
            });
        }
    });
    assert_eq!(staff.office.script("test ! -e rebuilt; cat steward/notice")?, before);
    Ok(())
}

#[test]
fn revoking_a_nodes_key_removes_it_and_no_lift_in_a_backup_that_has_taken_that_over_ends_it()
-> Result<()> {
    let staff = Staff::new()?;
    let office = &staff.office;
    let key = office.run("node key --dir eve")?;
    let _eve = join(office, "eve", &office.run("steward invite --label Eve")?);
    staff.await_adults(6)?;
    office.script("cp -a steward backup")?;
    office.run(&format!("steward revoke {key} --yes"))?;
    assert!(office.run("steward ledger Eve")?.contains("REVOKED"));
    staff.await_adults(5)?;

    let revoked = staff.notices()?.steward().revoked.clone();
    office.script("rm -r steward; mv backup steward")?;
    office.run("steward relays --none --overrule")?;
    staff.in_three_steps("replace-key steward --lift", "BECOMES number 2")?;
    assert_eq!(staff.notices()?.steward().revoked, revoked);
    assert!(office.run("steward ledger Eve")?.contains("REVOKED"));
    Ok(())
}

#[test]
fn a_new_key_keeps_what_the_folders_notice_revokes_whatever_the_ledger_says() -> Result<()> {
    let shell = founded()?;
    shell.script(
        "sectionstore steward grant --label Eve; cp steward/ledger .
         sectionstore steward revoke Eve --yes; cp ledger steward
         sectionstore steward replace-key steward --lift --yes",
    )?;
    let notices = notices_in(&shell, "steward")?;
    let grant = notices.items(&notices.steward().revoked).next().expect("it is lifted");
    assert_eq!(notices.contains(&notices.root().kept, grant), Some(false));
    Ok(())
}

/// It has opened the folder, and waits for its ticket.
#[test]
fn no_invite_is_printed_whose_key_has_been_replaced_meanwhile() -> Result<()> {
    let shell = founded()?;
    let said = shell.script(
        "mkfifo pipe; sectionstore steward invite --ticket pipe 2>&1 &
         { sectionstore steward replace-key steward --yes >&2; cat steward/ticket; } > pipe; wait",
    )?;
    assert!(said.starts_with("error: the steward's key has just been replaced"), "{said:.80}");
    Ok(())
}

#[test]
fn a_label_that_was_once_misread_stops_no_command() -> Result<()> {
    let shell = founded()?;
    shell.run("steward invite --label M\u{fffd}ller")?;
    assert_eq!(shell.run("steward revoke M\u{fffd}ller --yes")?, "revoked 1 key");
    Ok(())
}

#[test]
fn naming_the_same_relay_twice_does_not_forget_the_former_one() -> Result<()> {
    let shell = founded()?;
    let [old, new] = [1, 2].map(|number| Relay {
        key: SecretKey::from([number; 32]).public(),
        socket: std::net::SocketAddrV4::new([127, 0, 0, number].into(), 9),
    });
    shell.script(&format!(
        "for it in {old} {new} {new}; do sectionstore steward relays $it; done"
    ))?;
    assert_eq!(notices_in(&shell, "steward")?.steward().former_relays, [old]);
    Ok(())
}

#[test]
fn no_command_brings_back_the_settings_of_a_backup_that_has_outnumbered_the_network() -> Result<()>
{
    let staff = Staff::new()?;
    let office = &staff.office;
    std::fs::copy(staff.safe.path("root-key"), office.path("steward/root-key"))?;
    let offline = |action: &str| {
        office.script(&format!("env -u SECTIONSTORE_TICKET sectionstore steward {action}"))
    };
    for (set, other, setting) in [
        ("put-via http://127.0.0.1:9", "home --abroad far", "(the gateway for `put`)"),
        ("contacts 127.0.0.1:9", "require-protocol 4", "(the stable contacts)"),
    ] {
        office.script("cp -a steward old")?;
        // The newest folder may be several notices ahead.
        offline(other)?;
        office.carries(set, "steward")?;
        (0..3).try_for_each(|_| offline(&format!("{other} --dir old")).map(drop))?;
        staff.fails("steward announce old/notice", setting);
        staff.fails(&format!("steward {other} --dir old"), setting);
        staff.notices()?;
        let said =
            office.script(&format!("sectionstore steward {other} --dir old --overrule 2>&1"))?;
        assert!(said.contains("this folder's settings replace"), "{said}");
        office.script("rm -r steward; mv old steward")?;
    }
    office.script("cp -a steward old")?;
    office.carries("require-protocol 5", "steward")?;
    offline("resize --elders 7 --split-at 30 --dir old")?;
    staff.fails("steward announce old/notice", "(the least protocol,");
    Ok(())
}

#[test]
fn the_folders_notice_has_the_mark_that_keeps_the_program_of_0_3_0_from_signing() -> Result<()> {
    let shell = founded()?;
    for action in ["ledger", "home --abroad far"] {
        shell.run(&format!("steward {action}"))?;
        assert!(shell.script("cat steward/notice")?.starts_with("\u{feff}notice1"));
    }
    Ok(())
}

/// Leaves the folder as a purge does that is killed before any node has it.
fn store_a_purge(staff: &Staff) -> Result<()> {
    let network = Network::new(staff.network.dev()?.ticket.parse::<Ticket>()?.genesis)?;
    let key = codec::from_word("rootkey", &staff.safe.script("cat root-key")?)?;
    let (mut notices, (purged, pieces)) = (staff.notices()?, List::new([[7; 32]]));
    notices.amend_root(&network, &key, |notice| notice.purged = purged)?;
    notices.add_pieces(&pieces);
    staff.office.write("steward/notice", codec::to_word("notice", &notices));
    Ok(())
}

#[test]
fn clearing_an_alarm_delivers_no_purge_that_was_killed_before_any_node_had_it() -> Result<()> {
    let staff = Staff::new()?;
    store_a_purge(&staff)?;
    staff.in_three_steps("clear-alarm", "The founder's key is retired")?;
    assert_eq!(staff.notices()?.root().purged, List::default());
    Ok(())
}

#[test]
fn a_folder_can_withdraw_after_a_killed_purge_and_an_offline_notice() -> Result<()> {
    let staff = with_old_copy()?;
    store_a_purge(&staff)?;
    staff.office.script("env -u SECTIONSTORE_TICKET sectionstore steward contacts 127.0.0.1:9")?;
    staff.fails("steward announce steward/notice", "never delivered");
    let withdraw = "sectionstore steward withdraw $(sectionstore put steward/ticket) --yes 2>&1";
    let said = staff.office.script(withdraw)?;
    assert!(said.contains("(the stable contacts): repeat any command"), "{said}");
    assert_eq!(networks(&staff)?.root().purged, List::default());
    staff.office.run("steward contacts 127.0.0.1:9")?;
    let theirs = networks(&staff)?;
    assert_eq!(theirs.root().contacts, ["127.0.0.1:9"]);
    assert_eq!(theirs.root().purged, List::default());
    assert_ne!(*theirs.withdrawn(), List::default());
    Ok(())
}

#[test]
fn keys_can_be_replaced_after_a_killed_purge() -> Result<()> {
    let staff = with_old_copy()?;
    store_a_purge(&staff)?;
    let offline = |whose| {
        let line = format!("sectionstore steward replace-key {whose} --yes");
        staff.office.script(&format!("env -u SECTIONSTORE_TICKET {line}"))
    };
    offline("service")?;
    let error = offline("steward").unwrap_err().to_string();
    assert!(error.contains("run this with --ticket"), "{error}");
    let said = staff.office.script("sectionstore steward replace-key steward --yes 2>&1")?;
    assert!(said.contains("(the service's keys): repeat any command"), "{said}");
    staff.office.run("steward replace-key service --yes")?;
    let theirs = networks(&staff)?;
    assert!(theirs.root().steward.is_some() && theirs.root().service.is_some());
    assert_eq!(theirs.root().purged, List::default());
    offline("steward").map(drop)
}

fn networks(staff: &Staff) -> Result<Notices> {
    Ok(staff.office.run("status --fresh-ticket")?.parse::<Ticket>()?.notices)
}

/// A network whose folder has the root key, and a copy of that in `old`.
fn with_old_copy() -> Result<Staff> {
    let staff = Staff::new()?;
    std::fs::copy(staff.safe.path("root-key"), staff.office.path("steward/root-key"))?;
    staff.office.script("cp -a steward old").map(|_| staff)
}

#[test]
fn a_backup_that_has_dropped_a_file_does_not_undo_the_founders_retirement() -> Result<()> {
    let staff = with_old_copy()?;
    // The offline key does not seal, so the backup can outrank it.
    staff.in_three_steps("clear-alarm", "founder's key is retired")?;
    staff.office.script(
        "unset SECTIONSTORE_TICKET
         sectionstore steward contacts --none --dir old --gather dropped
         for it in 30 31; do sectionstore steward resize --elders 7 --split-at $it --dir old; done",
    )?;
    staff.fails("steward replace-key steward --overrule --yes --dir old", "founder's retirement");
    Ok(())
}

#[test]
fn a_backups_purge_brings_back_no_setting() -> Result<()> {
    let staff = with_old_copy()?;
    staff.office.script(
        "sectionstore steward withdraw $(sectionstore put steward/ticket) --yes --dir old
         rm -r steward; cp -a old steward
         env -u SECTIONSTORE_TICKET sectionstore steward require-protocol 4 --dir old",
    )?;
    staff.office.carries("contacts 127.0.0.1:9", "steward")?;
    staff.fails("steward purge 1 --yes --dir old", "the stable contacts");
    Ok(())
}

#[test]
fn a_backup_whose_first_look_fails_brings_back_no_setting() -> Result<()> {
    let staff = with_old_copy()?;
    let (office, nodes) = (&staff.office, staff.network.nodes()?);
    office.carries("put-via http://127.0.0.1:9", "steward")?;
    nodes.iter().try_for_each(|node| staff.network.pause(node))?;
    // It reads its ticket once for each look.
    office.script("mkfifo pipe")?;
    let job = office.spawn("steward revoke desk --yes --dir old --ticket pipe", "log");
    office.script("cat old/ticket > pipe")?;
    job.says("cannot compare")?;
    nodes.iter().try_for_each(|node| staff.network.resume(node))?;
    office.script("timeout 360 cp old/ticket pipe")?;
    assert!(job.says("notice is ")?.contains("(the gateway for `put`)"));
    Ok(())
}

#[test]
fn the_root_key_remembers_a_change_of_key_but_no_backup_holds_one_up() -> Result<()> {
    let staff = with_old_copy()?;
    staff.office.script(
        "env -u SECTIONSTORE_TICKET sectionstore steward contacts --none --dir old --root-key steward/root-key
         sectionstore steward replace-key steward --yes; unset SECTIONSTORE_TICKET
         sectionstore steward contacts --none --dir old --gather draft",
    )?;
    staff.fails("steward sign draft --yes", "would undo its later notice");
    Ok(())
}

#[test]
fn no_backups_ticket_undoes_a_setting_of_the_stewards_that_was_signed_with_a_ticket() -> Result<()>
{
    let Staff { office, network: _network, .. } = Staff::new()?;
    office.script(
        "cp -a steward old; sectionstore steward put-via http://127.0.0.1:9
         unset SECTIONSTORE_TICKET; for _ in 1 2 3; do sectionstore steward relays --none --dir old; done",
    )?;
    let serial = |dir: &str| {
        let ticket: sectionstore_protocol::Ticket =
            office.script(&format!("cat {dir}/ticket"))?.parse()?;
        anyhow::Ok(ticket.notices.versions().steward)
    };
    assert!(serial("old")? < serial("steward")?);
    Ok(())
}

#[test]
fn a_notice_that_the_folder_could_not_store_holds_up_no_other() -> Result<()> {
    let shell = founded()?;
    // With a long list, only the folder's files pass the limit of 1 KiB.
    shell.script("sectionstore steward contacts --none; cp steward.root-key.newest before")?;
    let cut = "trap '' XFSZ; ulimit -f 1; sectionstore steward contacts --none";
    shell.script("sectionstore steward home --abroad=far{10..60}")?;
    let error = shell.script(cut).unwrap_err().to_string();
    assert!(error.contains("File too large"), "{error}");
    shell
        .script("cmp before steward.root-key.newest; sectionstore steward contacts --none")
        .map(drop)
}

#[test]
fn a_backup_from_before_a_new_key_keeps_its_own_notice_for_the_next() -> Result<()> {
    let staff = with_old_copy()?;
    staff.office.script(
        "sectionstore steward home --abroad far
         sectionstore steward withdraw $(echo 1 | sectionstore put -) --yes
         rm -r old; cp -a steward old
         sectionstore steward replace-key steward --yes
         sectionstore steward withdraw $(echo 2 | sectionstore put -) --yes",
    )?;
    let (before, own) = (staff.notices()?, notices_in(&staff.office, "old")?);
    let invite = format!("invite --ticket {}", staff.office.run("status --fresh-ticket")?);
    for line in ["replace-key service --overrule --yes", "clear-alarm --yes", &invite] {
        staff.fails(&format!("steward {line} --dir old"), "run `steward replace-key steward`");
        assert!(notices_in(&staff.office, "old")? == own, "{line} erases the folder's notice");
    }
    for whose in ["steward", "service"] {
        staff.office.run(&format!("steward replace-key {whose} --overrule --yes --dir old"))?;
    }
    let after = notices_in(&staff.office, "old")?;
    assert_eq!(after.steward().abroad, before.steward().abroad);
    assert_eq!(after.withdrawn(), before.withdrawn());
    Ok(())
}
