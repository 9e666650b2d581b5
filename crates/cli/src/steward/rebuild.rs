//! Making a lost steward's folder again from what the network shows. `replace-key steward` then gives it a key.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::notice::Item;
use sectionstore_protocol::{Network, Ticket};

use super::announce::Announcement;
use super::census::{self, Census};
use super::folder::{NOTICE_FILE, TICKET_FILE, notice_text};
use super::ledger::{self, Issued};
use super::steps::RootSteps;
use crate::access::Access;
use crate::console::{count, note};
use crate::secret;

/// Makes the folder that `announcement` names, if the steward `agrees`. It appears whole or not at all.
pub async fn folder(
    announcement: &Announcement,
    root: &RootSteps,
    may_be_partial: bool,
    agrees: bool,
) -> Result<()> {
    let Announcement { dir, overrule, lift, .. } = announcement;
    let advice = format!(
        "{} is no steward's folder: name one with --dir, or restore a backup. If there is none, --ticket \
         and --overrule make it again from the network",
        dir.display()
    );
    let ticket = announcement.ticket.clone().filter(|_| *overrule || *lift).context(advice)?;
    let access = Access::forgetful(ticket).quiet(&<_>::default())?;
    let given = access.ticket()?;
    let opened = root.open(dir, &Network::new(given.genesis.clone())?)?;
    ensure!(opened.gathered().is_none(), "name the folder that has gathered that file, with --dir");
    let look = async |client: &Client| {
        Ok((census::take(client, may_be_partial, *lift).await?, client.ticket().await?.peers))
    };
    let ((census, notices), peers) = access.run(look).await?;

    // The root's last list has the terms of what is on it.
    let is_new = |item: &&Item| notices.contains(&notices.root().kept, item) != Some(true);
    allow_unsure(census.unsure.iter().filter(is_new).count(), may_be_partial)?;
    describe(&census.found);
    notices.steward().relays.iter().for_each(|it| note(format_args!("relay   {}", it.socket)));
    note(
        "Invites that have not been used lately cannot be found, nor grants that have published to no name or \
         register. Those become void, and must be issued again.",
    );
    if !notices.root().kept.pieces().is_empty() {
        note(
            "But all that an earlier replacement of the key has kept stays good, used or not. The ledger gets no \
             labels for those: `steward revoke` takes the invite or grant itself.",
        );
    }
    if *lift {
        note(
            "--lift also drops the relays, the zones, the home region and the gateway for `put`: name those again.",
        );
    }
    ensure!(agrees, "nothing is made yet: if there is no backup of the folder, add --yes");

    let listed = |list| notices.items(list).map(|item| census::line("unknown", *item));
    let revoked = listed(&notices.steward().revoked)
        .map(|it| Issued { revoked: Some(ledger::today()), ..it });
    let lines = Vec::from_iter(
        listed(&notices.root().kept).chain(census.found.into_values()).chain(revoked),
    );
    let (first, rest) = lines.split_first().context("every member is revoked: add --lift")?;
    let dir = std::path::absolute(dir)?;
    let parent = dir.parent().context("name a new folder with --dir")?;
    secret::create_dir(parent)?;
    let cannot = || format!("cannot make the folder {}", dir.display());
    let scratch = tempfile::tempdir_in(parent).with_context(cannot)?;
    let draft = scratch.path().join("steward");
    secret::create_dir(&draft)?;
    ledger::create(&draft, first)?;
    ledger::append(&draft, rest)?;
    let ticket = Ticket { peers, notices: notices.brief(), ..given };
    secret::create(&draft.join(TICKET_FILE), &ticket.to_string())?;
    secret::create(&draft.join(NOTICE_FILE), &notice_text(&notices))?;
    sectionstore_os::rename(&draft, &dir).with_context(cannot)
}

/// Adds to the ledger in `dir` what it lacks of `census`, if the steward `agrees`.
pub fn complete_ledger(
    dir: &Path,
    census: &Census,
    may_be_partial: bool,
    agrees: bool,
) -> Result<()> {
    let mut lacking = census.found.clone();
    ledger::scan(dir, |entry| {
        lacking.remove(&entry.item());
        Ok(())
    })?;
    allow_unsure(
        census.unsure.iter().filter(|it| lacking.contains_key(*it)).count(),
        may_be_partial,
    )?;
    describe(&lacking);
    ensure!(agrees, "nothing is replaced yet: add --yes");
    ledger::append(dir, &Vec::from_iter(lacking.into_values()))
}

/// So many `invites` stay good only if they name no zone and no node's key.
fn allow_unsure(invites: usize, may_be_partial: bool) -> Result<()> {
    let gap = format!(
        "the terms of {} whose nodes joined long ago and are off now",
        count(invites, "invite")
    );
    census::allow((invites > 0).then_some(gap).as_slice(), may_be_partial)
}

fn describe(found: &BTreeMap<Item, Issued>) {
    let grants = Vec::from_iter(found.values().filter(|entry| entry.kind == "grant"));
    note(format_args!(
        "The ledger gets {} and {} from the network. If the old key was stolen, some may be its thief's: \
         revoke those afterwards.",
        count(found.len() - grants.len(), "invite"),
        count(grants.len(), "grant")
    ));
    grants.iter().for_each(note);
    if grants.iter().any(|grant| grant.name.is_none()) {
        note(
            "The network shows a grant's name only once it has published there. Grants that are listed with none \
             lose their name, if they had one: give those publishers a new grant.",
        );
    }
}
