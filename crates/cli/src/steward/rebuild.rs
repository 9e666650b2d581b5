//! Making a lost steward's folder again from what the network shows. `replace-key steward` then gives it a key.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::{Network, Ticket, codec};

use super::announce::Announcement;
use super::census::{self, Census};
use super::folder::{NOTICE_FILE, NOTICE_WORD, TICKET_FILE};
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
        let census = census::take(client, may_be_partial, *lift).await?;
        Ok((census, client.notices_of_network().await?, client.ticket().await?.peers))
    };
    let (census, theirs, peers) = access.run(look).await?;
    let notices = if *lift { theirs.root_alone() } else { theirs };

    describe(&census);
    notices.steward().relays.iter().for_each(|it| note(format_args!("relay   {}", it.socket)));
    note(
        "Invites that have not been used lately cannot be found, nor grants that have published to no name or \
         register. Those become void, and must be issued again.",
    );
    if *lift {
        note(
            "--lift also drops the relays, the zones, the home region and the gateway for `put`: name those again.",
        );
    }
    ensure!(agrees, "nothing is made yet: if there is no backup of the folder, add --yes");

    let listed = |list| notices.items(list).map(|item| census::line("unknown", *item));
    let revoked = listed(&notices.steward().revoked)
        .map(|it| Issued { revoked: Some(ledger::today()), ..it });
    let lines =
        Vec::from_iter(listed(&notices.root().kept).chain(census.into_values()).chain(revoked));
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
    secret::create(&draft.join(NOTICE_FILE), &codec::to_word(NOTICE_WORD, &notices))?;
    sectionstore_os::rename(&draft, &dir).with_context(cannot)
}

/// Adds to the ledger in `dir` what it lacks of `census`, if the steward `agrees`.
pub fn complete_ledger(dir: &Path, census: &Census, agrees: bool) -> Result<()> {
    let mut lacking = census.clone();
    ledger::scan(dir, |entry| {
        lacking.remove(&entry.item());
        Ok(())
    })?;
    describe(&lacking);
    ensure!(agrees, "nothing is replaced yet: add --yes");
    ledger::append(dir, &Vec::from_iter(lacking.into_values()))
}

fn describe(found: &Census) {
    let grants = Vec::from_iter(found.values().filter(|entry| entry.kind == "grant"));
    note(format_args!(
        "The ledger gets {} and {} from the network. If the old key was stolen, some may be its thief's: \
         revoke those afterwards.",
        count(found.len() - grants.len(), "invite"),
        count(grants.len(), "grant")
    ));
    grants.into_iter().for_each(note);
}
