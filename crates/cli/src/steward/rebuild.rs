//! Making a lost steward's folder again from what the network shows. `replace-key steward` then gives it a key.
//!
//! Members are kept as they are found. A grant is kept only if staff name or show it.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use sectionstore_client::Client;
use sectionstore_protocol::notice::Item;
use sectionstore_protocol::{Grant, Network, PublicKey, Ticket};
use sectionstore_steward::grants::{self, Known};

use super::announce::Announcement;
use super::census::{self, Census};
use super::folder::{NOTICE_FILE, TICKET_FILE, notice_text};
use super::ledger::{self, Issued};
use super::steps::RootSteps;
use crate::access::Access;
use crate::console::{count, note};
use crate::{secret, words};

/// The ledger's label for a grant that was found in the network, and that staff have not named. No new key keeps it.
pub const UNCLAIMED: &str = "found in the network, and not kept";

/// What the steward has told the command.
#[derive(Clone, Copy)]
pub struct Told<'a> {
    /// Those of `--keep-grant`.
    pub grants: &'a [String],
    pub may_be_partial: bool,
    pub agrees: bool,
}

/// Makes the folder that `announcement` names, if the steward `agrees`. It appears whole or not at all.
pub async fn folder(
    announcement: &Announcement,
    root: &RootSteps,
    Told { grants, may_be_partial, agrees }: Told<'_>,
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
    let network = Network::new(given.genesis.clone())?;
    let opened = root.open(dir, &network)?;
    ensure!(opened.gathered().is_none(), "name the folder that has gathered that file, with --dir");
    let look = async |client: &Client| {
        Ok((census::take(client, may_be_partial, *lift).await?, client.ticket().await?.peers))
    };
    let ((census, notices), peers) = access.run(look).await?;

    // The root's last list has the terms of what is on it.
    let is_new = |item: &&Item| notices.contains(&notices.root().kept, item) != Some(true);
    allow_unsure(census.unsure.iter().filter(is_new).count(), may_be_partial)?;
    let mut found = census.found;
    disown(found.iter_mut().filter(|(item, _)| is_new(item)).map(|(_, entry)| entry));
    let claimed = claim(&network, &found, grants)?;
    found.extend(claimed);
    describe(&found);
    notices.steward().relays.iter().for_each(|it| note(format_args!("relay   {}", it.socket)));
    note(
        "Invites that have not been used lately cannot be found. Those become void, and must be issued again.",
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
    let lines =
        Vec::from_iter(listed(&notices.root().kept).chain(found.into_values()).chain(revoked));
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

/// The lines that the ledger in `dir` lacks of `census` and of the steward's grants. Some may be a thief's, so they enter
/// it only with the key that keeps them.
pub fn lacking(
    dir: &Path,
    network: &Network,
    census: &Census,
    Told { grants, may_be_partial, agrees }: Told,
) -> Result<Vec<Issued>> {
    let mut lacking = census.found.clone();
    ledger::scan(dir, |entry| {
        lacking.remove(&entry.item());
        Ok(())
    })?;
    allow_unsure(
        census.unsure.iter().filter(|it| lacking.contains_key(*it)).count(),
        may_be_partial,
    )?;
    disown(lacking.values_mut());
    let mut all = lacking.clone();
    all.extend(claimable(dir)?);
    lacking.extend(claim(network, &all, grants)?);
    if !lacking.is_empty() {
        describe(&lacking);
        ensure!(agrees, "nothing is replaced yet: add --yes");
    }
    Ok(lacking.into_values().collect())
}

/// Fails if the ledger in `dir`, with `more` lines, has yet to get one of the `grants`, when it is too late for that.
pub fn ensure_claimed(
    dir: &Path,
    more: &[Issued],
    network: &Network,
    grants: &[String],
) -> Result<()> {
    if grants.is_empty() {
        return Ok(());
    }
    let mut all = claimable(dir)?;
    all.extend(more.iter().map(|entry| (entry.item(), entry.clone())));
    ensure!(
        claim(network, &all, grants)?.is_empty(),
        "that file would end a grant of --keep-grant: gather again with it"
    );
    Ok(())
}

/// The lines of the ledger in `dir` that [`claim`] must know.
fn claimable(dir: &Path) -> Result<BTreeMap<Item, Issued>> {
    let listed = ledger::read(dir, |entry| entry.kind == "grant" || entry.revoked.is_some())?;
    Ok(listed.into_iter().map(|entry| (entry.item(), entry)).collect())
}

/// Marks the grants among `entries` as [`UNCLAIMED`].
fn disown<'a>(entries: impl Iterator<Item = &'a mut Issued>) {
    entries.filter(|it| it.kind == "grant").for_each(|it| it.label = Some(UNCLAIMED.into()));
}

/// The ledger's new lines for the grants that are `given`, but for those that `entries` keep or revoke already.
fn claim(
    network: &Network,
    entries: &BTreeMap<Item, Issued>,
    given: &[String],
) -> Result<BTreeMap<Item, Issued>> {
    let found = entries.values().filter(|it| it.kind == "grant").map(|it| Known {
        key: PublicKey(it.item()),
        name: it.name.as_ref().and_then(|name| name.parse().ok()),
    });
    let (found, mut claimed) = (Vec::from_iter(found), BTreeMap::new());
    for given in given {
        let Known { key, name } = match words::parse::<Grant>("grant", given) {
            Ok(grant) => {
                ensure!(grant.is_genuine(network), "that grant is another network's, or forged");
                Known { key: grant.public(), name: grant.name().cloned() }
            }
            // It may be a secret that was cut short.
            Err(_) => grants::named(&found, given).with_context(|| format!("{given:.20}"))?,
        };
        if entries.get(&key.0).is_none_or(|it| it.is_unclaimed() && it.revoked.is_none()) {
            let name = name.map(|name| name.to_string());
            claimed.insert(key.0, Issued { name, ..census::line("grant", key.0) });
        }
    }
    Ok(claimed)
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
    let void = grants.iter().filter(|grant| grant.is_unclaimed()).count();
    note(format_args!(
        "The ledger gets {} and {}. If the old key was stolen, some invites may be its thief's: revoke those \
         afterwards.",
        count(found.len() - grants.len(), "invite"),
        count(grants.len(), "grant")
    ));
    grants.iter().for_each(note);
    if void > 0 {
        note(format_args!(
            "The new key ends {} that you have not named. What those have saved stays. Add --keep-grant for each \
             that you know to be yours, or give its publisher a new one afterwards.",
            count(void, "grant")
        ));
    }
}
