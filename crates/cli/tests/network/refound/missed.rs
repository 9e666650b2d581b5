//! The notices of a section that is re-founded from nodes that were off while the steward acted.

use anyhow::Result;
use sectionstore_lab::{wait_for, wait_until};
use sectionstore_protocol::{Notices, Ticket, codec};

use super::await_ticket_of;
use crate::shell::Shell;
use crate::start;

/// Signs offline, and announces a copy of the notice, so that the folder never learns of the delivery.
const CARRIED: &str = r#"carried() {
    env -u SECTIONSTORE_TICKET sectionstore steward "$@" --yes
    cp steward/notice steward/notice.past .; sectionstore steward announce notice
}"#;

/// Runs the script `seen` with all nodes, and `missed` without those that are left in the end. The folder
/// `signer` re-founds, which is `steward` unless a script replaces it.
fn assert_handed_over(seen: &str, missed: &str) -> Result<()> {
    let network = start("--nodes 11 --elders 4 --gateways 0 --refound-after 2");
    let (shell, steward) = (Shell::of(&network), network.dir().join("steward"));
    shell.script(&format!("ln -s {} steward; ln -s steward signer; {seen}", steward.display()))?;
    let old: Ticket = shell.script("cat steward/ticket")?.parse()?;
    // An undo reads the sample. Until spares have fetched a chunk, the five may have all of its copies.
    network.await_copies(&network.census()?.chunks(), 7)?;
    let side = network.settle_seats()?.sections.remove(0);
    let plain = side.adults.iter().filter(|adult| !side.elders.contains(adult));
    let few = plain.take(5).map(|adult| network.node(adult)).collect::<Result<Vec<_>>>()?;
    few.iter().try_for_each(|node| network.kill(node))?;
    wait_until("their removal", || Ok(network.map()?.adults().len() == 6))?;
    shell.script(&format!("{CARRIED}; {missed}"))?;
    network.nodes()?.iter().try_for_each(|node| network.kill(node))?;
    network.restart(&few)?;
    await_ticket_of(&network, &few)?;

    let ticket = Ticket { notices: old.notices, ..network.dev()?.ticket.parse()? };
    wait_for("consent", || {
        shell.run(&format!("steward refound / --dir signer --yes --ticket {ticket}"))
    })?;
    let own: Notices = codec::from_word("notice", &shell.script("cat steward/notice")?)?;
    wait_until("the folder's notices", || {
        let fresh = shell.run(&format!("status --fresh-ticket --ticket {ticket} --map-dir new"))?;
        Ok(fresh.parse::<Ticket>()?.notices == own.brief())
    })
}

#[test]
fn a_re_founding_keeps_revocations_that_follow_an_undone_withdrawal() -> Result<()> {
    assert_handed_over(
        "date > letter; sectionstore steward withdraw $(sectionstore put letter) --yes
         for it in first second; do sectionstore steward grant --label $it; done",
        "sectionstore steward withdraw --undo 1 --yes; sectionstore steward revoke first --yes
         carried revoke second",
    )
}

#[test]
fn a_re_founding_keeps_a_service_key_that_was_replaced_offline() -> Result<()> {
    assert_handed_over("true", "carried replace-key service")
}

#[test]
fn a_re_founding_keeps_a_halt() -> Result<()> {
    assert_handed_over(
        "mkdir faulty; echo faulty > faulty/linux-x86_64; sectionstore put faulty
         sectionstore steward release 9.0.0 faulty --yes",
        "sectionstore steward release --halt --yes",
    )
}

/// An earlier release keeps no `notice.past`.
#[test]
fn a_backup_that_has_replaced_a_key_offline_undoes_no_later_notice_by_re_founding() -> Result<()> {
    assert_handed_over(
        "rm signer; cp -aL steward signer; sectionstore steward require-protocol 4
         env -u SECTIONSTORE_TICKET sectionstore steward replace-key service --yes --dir signer
         rm signer/notice.past",
        "true",
    )
}
