//! `steward withdraw --list`, which compares the folder's record with what the network has taken down.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::Address;
use sectionstore_protocol::notice::Takedown;
use serde_json::json;

use super::withdrawals::{UNRECORDED, Withdrawal, Withdrawals};
use crate::console::{Console, count, note, program};
use crate::steward::folder::{NOTICE_FILE, read_notices};

pub async fn list(
    client: &Client,
    dir: &Path,
    withdrawals: &Withdrawals,
    console: Console,
) -> Result<()> {
    let row = |Withdrawal { number, what, withdrawn, purged, form_of, .. }: &Withdrawal| {
        let form_of = String::from_iter(form_of.iter().map(|it| format!(", a form of {it}")));
        format!(
            "{number:>4}  {what}: {} withdrawn, {} purged{form_of}",
            count(withdrawn.len(), "chunk"),
            purged.len()
        )
    };
    // This folder may be a backup, and the network's notice is what readers meet.
    let takedowns = client.takedowns().await?;
    let all = Vec::from_iter(withdrawals.all.iter().map(|it| it.under(&takedowns)));
    let mut rows = Vec::from_iter(all.iter().map(row));
    rows.extend(withdrawals.set_aside.iter().map(|Withdrawal { number, what, .. }| {
        let is_part = withdrawals.all.iter().any(|rest| rest.number == *number);
        let part = if is_part { "partly " } else { "" };
        format!("{number:>4}  {what}: {part}undone from elsewhere, until --again takes it down")
    }));
    let all = Vec::from_iter(all.iter().map(|it| it.describe(None::<u64>)));
    let mut recorded = &withdrawals.withdrawn() | &withdrawals.purged();
    if !withdrawals.is_behind(&client.notices().await?) {
        // An undo takes a withdrawal off the record, with what it has had purged.
        let stored = read_notices(&dir.join(NOTICE_FILE))?;
        recorded.extend(stored.items(&stored.root().purged).map(|item| Address(*item)));
    }
    let [withdrawn, purged] = [Takedown::Withdrawn, Takedown::Purged].map(|which| {
        let listed = takedowns.all(which).filter(|c| takedowns.of(c) == Some(which));
        BTreeSet::from_iter(listed.filter(|chunk| !recorded.contains(chunk)))
    });
    let unrecorded = Withdrawal { what: UNRECORDED.into(), withdrawn, purged, ..<_>::default() };
    if !unrecorded.withdrawn.is_empty() || !unrecorded.purged.is_empty() {
        rows.push(row(&unrecorded).replacen('0', "-", 1));
        note(format_args!(
            "The network has taken down more than this folder knows of. To see which records, use the \
             newest copy of the folder. If that is lost, `{} steward withdraw --again --overrule` gives what is \
             withdrawn a number here.",
            program()
        ));
    }
    if !client.notices().await?.has_takedown_lists() {
        rows.push("The network's newest list has not come, and may have more.".into());
    }
    let text = if rows.is_empty() { "Nothing is withdrawn.".to_owned() } else { rows.join("\n") };
    let unrecorded = unrecorded.describe(None::<u64>);
    let unrecorded =
        json!({ "withdrawn": unrecorded["withdrawn"], "purged": unrecorded["purged"] });
    console.report(&json!({ "withdrawals": all, "unrecorded": unrecorded }), text)?;
    for Withdrawal { number, is_returning, written_by, .. } in &withdrawals.all {
        let program = program();
        if *is_returning {
            note(format_args!("To finish an undo: {program} steward purge --undo {number}"));
        } else if written_by.is_some() {
            note(format_args!(
                "To see a grant's versions and links: {program} steward withdraw --list {number}"
            ));
        }
    }
    super::copy::remind(withdrawals.copies.entries());
    let served = withdrawals.withdrawn().iter().filter(|c| takedowns.of(c).is_none()).count();
    ensure!(
        served == 0,
        "nodes still serve {} of these: run this with --again",
        count(served, "chunk")
    );
    Ok(())
}
