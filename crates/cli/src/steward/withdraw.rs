//! Taking records down: `steward withdraw`, which can be undone, and `steward purge`, which cannot.
//!
//! Both work out what all withdrawals cover together, show it, and sign only after the steward's word.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use sectionstore_client::cover::{Cover, LineOutcome, TakedownLine};
use sectionstore_client::{Client, Error, Link, Reference, Root, audit};
use sectionstore_protocol::notice::{List, Takedown};
use sectionstore_protocol::{Address, PublicKey};
use serde_json::json;

use super::folder::{RootKey, Steward, StewardDir, lock};
use super::ledger;
use super::withdrawals::{Withdrawal, Withdrawals};
use crate::access::Access;
use crate::console::{self, Console, count, note, program};

/// What stands for chunks in the notice of which the steward's folder has no record.
const UNRECORDED: &str = "chunks that were withdrawn with another copy of this folder";

#[derive(clap::Args)]
pub struct Withdraw {
    #[command(flatten)]
    action: Action,
    /// Spare what this collection reaches too. Those with a name always spare
    #[arg(long, value_name = "LINK")]
    spare: Vec<Link>,
    /// Sign even if the network has a later notice than this folder. What that withdraws stays so
    #[arg(long)]
    overrule: bool,
    /// Go on although a collection cannot be read. The files that it shares with these are then hidden too
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    common: SharedFlags,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Action {
    /// A link, NAME or NAME@VERSION, each with a /path if need be, or a gateway's URL
    what: Vec<Reference>,
    /// All that this grant has written and no collection uses. Give the grant, its file, its label, or its key as `log` shows it
    #[arg(long, value_name = "GRANT")]
    written_by: Option<String>,
    /// Show the withdrawals with their numbers
    #[arg(long)]
    list: bool,
    /// Let readers have this withdrawal's records again
    #[arg(long, value_name = "NUMBER")]
    undo: Option<u64>,
    /// Sign all withdrawals again, as is needed if `--list` finds some that nodes still serve
    #[arg(long)]
    again: bool,
}

#[derive(clap::Args)]
pub struct Purge {
    /// The withdrawals, as `steward withdraw --list` shows them
    #[arg(value_name = "NUMBER", required = true)]
    numbers: Vec<u64>,
    #[command(flatten)]
    root_key: RootKey,
    #[command(flatten)]
    common: SharedFlags,
}

#[derive(clap::Args)]
struct SharedFlags {
    #[command(flatten)]
    folder: StewardDir,
    #[command(flatten)]
    access: Access,
    /// Do not ask before it acts
    #[arg(long)]
    yes: bool,
}

impl SharedFlags {
    /// Runs `work` with a client that may read withdrawn chunks, and has the network's notices.
    async fn run(
        &self,
        work: impl AsyncFnOnce(&Client, Steward, Withdrawals) -> Result<()>,
    ) -> Result<()> {
        let (dir, _lock) = (&self.folder.dir, lock(&self.folder.dir)?);
        let mut steward = Steward::open(dir)?;
        steward.ensure_own(&self.access.ticket()?)?;
        let access = self.access.clone().with_key(steward.key.secret.clone());
        let work = async |client: &Client| {
            client.fetch_notices().await?;
            steward.take_roots(&client.notices().await?);
            work(client, steward, Withdrawals::load(dir)?).await
        };
        access.run(work).await
    }
}

impl Withdraw {
    pub async fn run(self, console: Console) -> Result<()> {
        let work = async |client: &Client, steward, withdrawals| match self.action.list {
            true => list(client, &withdrawals, console).await,
            false => self.change(client, steward, withdrawals, console).await,
        };
        self.common.run(work).await
    }

    async fn change(
        &self,
        client: &Client,
        mut steward: Steward,
        mut withdrawals: Withdrawals,
        console: Console,
    ) -> Result<()> {
        steward.catch_up(&client.notices().await?, self.overrule)?;
        let (takedowns, recorded) = (client.takedowns().await?, withdrawals.withdrawn());
        let undone = self.action.undo.map(|number| withdrawals.index(number)).transpose()?;
        let undone = undone.map(|index| withdrawals.all.remove(index));
        let new = self.asked_for(client).await?;
        let new = Vec::from_iter(new.into_iter().map(|new| withdrawals.add(new)));
        let cover = client.cover(&withdrawals.lines(), &withdrawals.spare()).await?;
        // Any publisher can make a collection that cannot be read, and must not stop a takedown so.
        // A version that a section without a quorum may hide is no worse than one published tomorrow.
        let stops = |cause: &&Error| !self.force && !matches!(cause, Error::Unconfirmed { .. });
        if let Some(cause) = cover.unread.as_ref().filter(stops) {
            bail!(
                "nothing is signed, as it is not known what the collections share with this ({cause}): \
                 try again, or add --force to hide that too"
            );
        }
        withdrawals.take(&cover, &undone.clone().unwrap_or_default().withdrawn);

        // A folder that has come from an old backup must not bring records back.
        let (before, now) = (takedowns.all(Takedown::Withdrawn), withdrawals.withdrawn());
        let withdrawn = before.filter(|chunk| !recorded.contains(chunk) && !now.contains(chunk));
        let withdrawn = BTreeSet::from_iter(withdrawn.filter(|chunk| !takedowns.is_purged(chunk)));
        if !withdrawn.is_empty() {
            withdrawals.add(Withdrawal {
                what: UNRECORDED.into(),
                withdrawn,
                ..Withdrawal::default()
            });
        }
        let mut after = withdrawals.withdrawn();
        after.retain(|chunk| !takedowns.is_purged(chunk));

        let mut text =
            Vec::from_iter(new.iter().map(|at| effect(&withdrawals.all[*at], &cover.lines[*at])));
        text.extend(undone.iter().map(|undone| {
            let (number, stay) = (undone.number, undone.withdrawn.intersection(&after).count());
            format!(
                "Undoing withdrawal {number} ({}) gives back {}. Other withdrawals cover {stay}, and {} are purged.",
                undone.what,
                count(undone.withdrawn.len() - stay, "chunk"),
                undone.purged.len()
            )
        }));
        text.push(format!("In all, {} will be withdrawn.", count(after.len(), "chunk")));
        let shown = new.iter().map(|at| describe(&withdrawals.all[*at], cover.lines[*at].spared));
        let warnings = new.iter().flat_map(|at| warnings(&withdrawals.all[*at], &cover.lines[*at]));
        let unread = cover.unread.iter().map(|cause| {
            format!("less may be spared than should be, as a collection is not all known: {cause}")
        });
        let warnings = Vec::from_iter(warnings.chain(unread));
        text.extend(warnings.iter().map(|warning| format!("Careful: {warning}")));
        let json = json!({
            "withdrawals": Vec::from_iter(shown), "withdrawn_chunks": after.len(), "warnings": warnings,
        });
        console.report(&json, text.join("\n"))?;
        console::confirm(self.common.yes, "readers will notice this at once").await?;

        let (list, pieces) = List::new(after.iter().map(|chunk| chunk.0));
        let Steward { key, network, notices, .. } = &mut steward;
        notices.amend_steward(network, &key.secret, |notice| notice.withdrawn = list)?;
        notices.add_pieces(&pieces);
        announce(client, steward, &self.common.folder.dir).await?;
        withdrawals.save(&self.common.folder.dir)?;
        if !new.is_empty() {
            note(format_args!(
                "Nodes and gateways refuse it within seconds. Clear the cache of any proxy in front of them.\n\
                 To undo it: {program} steward withdraw --undo NUMBER\n\
                 To delete the copies for good: {program} steward purge NUMBER",
                program = program()
            ));
        }
        Ok(())
    }

    async fn asked_for(&self, client: &Client) -> Result<Vec<Withdrawal>> {
        let (mut all, blank) =
            (Vec::new(), Withdrawal { spare: self.spare.clone(), ..<_>::default() });
        for what in &self.action.what {
            let found = client.resolve(what).await?;
            let (root, link) = match (&what.root, found.version) {
                (_, Some(version)) => (version.root(), version.link().clone()),
                (Root::Link(link), None) => (what.root.clone(), link.clone()),
                (Root::Name(..), None) => unreachable!("a name resolves to a version"),
            };
            let place = Some((link, what.path.clone(), found.link));
            all.push(Withdrawal {
                what: Reference::new(root, &what.path).to_string(),
                place,
                ..blank.clone()
            });
        }
        let Some(given) = &self.action.written_by else { return Ok(all) };
        let issued = ledger::read(&self.common.folder.dir)?;
        let mut grants = ledger::find(&issued, client.network(), given)?;
        grants.retain(|entry| entry.kind != "invite");
        ensure!(!grants.is_empty(), "that is an invite, which writes nothing: give a grant");
        // A stamp says who has written a chunk, and not who needs it. So the list is of addresses.
        let stored = [TakedownLine::of_chunks(audit::stored(client).await?)];
        let Cover { lines, unread } = client.cover(&stored, &self.spare).await?;
        if let Some(cause) = unread {
            bail!("cannot tell what the collections use: {cause}");
        }
        for grant in grants {
            let publisher = PublicKey(grant.item());
            warn_of_what_stays(client, &grant).await?;
            let withdrawn = client.stamped_by(publisher, lines[0].covered.clone()).await?;
            all.push(Withdrawal {
                what: format!("what grant {publisher} has written and no collection uses"),
                withdrawn: withdrawn.into_iter().collect(),
                ..blank.clone()
            });
        }
        Ok(all)
    }
}

/// Says which of the two steps that should come first has been left out.
async fn warn_of_what_stays(client: &Client, grant: &ledger::Issued) -> Result<()> {
    let (publisher, program) = (PublicKey(grant.item()), program());
    if grant.revoked.is_none() {
        note(format_args!(
            "Careful: this folder has not revoked that grant. To stop it: {program} steward revoke {publisher}"
        ));
    }
    for (name, head) in client.sections().await?.iter().flat_map(|section| &section.names) {
        if client.reader().version(head.record).await?.publisher() == publisher {
            note(format_args!(
                "Careful: that grant has published the newest version of {name}, which spares all that is in it. \
                 If a thief has made it, see `{program} log {name}` and restore an earlier one first."
            ));
        }
    }
    Ok(())
}

async fn list(client: &Client, withdrawals: &Withdrawals, console: Console) -> Result<()> {
    let row = |Withdrawal { number, what, withdrawn, purged, .. }: &Withdrawal| {
        format!(
            "{number:>4}  {what}: {} withdrawn, {} purged",
            count(withdrawn.len(), "chunk"),
            purged.len()
        )
    };
    let rows = Vec::from_iter(withdrawals.all.iter().map(row));
    let all =
        Vec::from_iter(withdrawals.all.iter().map(|withdrawal| describe(withdrawal, None::<u64>)));
    let text = if rows.is_empty() { "Nothing is withdrawn.".to_owned() } else { rows.join("\n") };
    console.report(&json!({ "withdrawals": all }), text)?;
    let takedowns = client.takedowns().await?;
    let served = withdrawals.withdrawn().iter().filter(|c| takedowns.of(c).is_none()).count();
    ensure!(
        served == 0,
        "nodes still serve {} of these: run this with --again",
        count(served, "chunk")
    );
    Ok(())
}

impl Purge {
    pub async fn run(self, console: Console) -> Result<()> {
        let work = async |client: &Client, steward, withdrawals| {
            self.purge(client, steward, withdrawals, console).await
        };
        self.common.run(work).await
    }

    /// It deletes only what the steward's own record has. The notice's list may be a thief's.
    async fn purge(
        &self,
        client: &Client,
        mut steward: Steward,
        mut withdrawals: Withdrawals,
        console: Console,
    ) -> Result<()> {
        let dir = &self.common.folder.dir;
        let root_key = self.root_key.read(dir, &steward.network)?;
        let chosen = self.numbers.iter().map(|number| withdrawals.index(*number));
        let chosen = chosen.collect::<Result<BTreeSet<_>>>()?;
        ensure!(
            chosen.iter().all(|at| withdrawals.all[*at].what != UNRECORDED),
            "that withdrawal was not made in this folder, and may be a thief's: withdraw the records \
             that you mean by name, undo it, and purge those"
        );
        // A version that has come since the withdrawal may use some of its chunks.
        let cover = client.cover(&withdrawals.lines(), &withdrawals.spare()).await?;
        if let Some(cause) = &cover.unread {
            bail!("nothing is purged, as it is not known what the collections use: {cause}");
        }
        let notices = &mut steward.notices;
        let (last, mut purged) = (notices.root().purged.clone(), withdrawals.purged());
        purged.extend(notices.items(&last).map(|item| Address(*item)));
        ensure!(
            notices.missing().all(|piece| !last.pieces().contains(&piece))
                || List::new(purged.iter().map(|chunk| chunk.0)).0 == last,
            "the list of earlier purges has not come from the network: try again"
        );

        let others = withdrawals.all.iter().enumerate().filter(|(at, _)| !chosen.contains(at));
        let shared = BTreeSet::from_iter(others.flat_map(|(_, other)| other.withdrawn.clone()));
        let mut text = Vec::new();
        for at in &chosen {
            let (withdrawal, outcome) = (&mut withdrawals.all[*at], &cover.lines[*at]);
            let covered = outcome.covered.iter().filter(|chunk| !shared.contains(chunk));
            let goes = Vec::from_iter(covered.filter(|chunk| withdrawal.withdrawn.remove(chunk)));
            withdrawal.purged.extend(goes.iter().copied());
            text.push(format!(
                "Purging withdrawal {} ({}) deletes {}. {} stay withdrawn, as a collection or another withdrawal has them too.",
                withdrawal.number,
                withdrawal.what,
                count(goes.len(), "chunk"),
                withdrawal.withdrawn.len()
            ));
        }
        let shown =
            chosen.iter().map(|at| describe(&withdrawals.all[*at], cover.lines[*at].spared));
        console.report(&json!({ "withdrawals": Vec::from_iter(shown) }), text.join("\n"))?;
        console::confirm(
            self.common.yes,
            "this cannot be undone, and the same bytes can never be saved again",
        )
        .await?;

        purged.extend(withdrawals.purged());
        let (list, pieces) = List::new(purged.iter().map(|chunk| chunk.0));
        notices.amend_root(&steward.network, &root_key, |notice| notice.purged = list)?;
        notices.add_pieces(&pieces);
        // First, so that the same command can finish what a failure has left.
        withdrawals.save(dir)?;
        announce(client, steward, dir).await?;
        note(
            "Nodes delete their copies within seconds, and those that are off when they next start.",
        );
        Ok(())
    }
}

/// The notice is saved first, so that no number is ever signed twice.
async fn announce(client: &Client, mut steward: Steward, dir: &Path) -> Result<()> {
    steward.save_ticket(dir)?;
    Ok(client.announce(steward.notices).await.map(drop)?)
}

fn effect(withdrawal: &Withdrawal, outcome: &LineOutcome) -> String {
    let Withdrawal { number, what, place, withdrawn, .. } = withdrawal;
    let size = place.iter().map(|(.., link)| format!(", {}", ByteSize(link.bytes())));
    let mut text = format!(
        "Withdrawal {number} ({what}{}) covers {}",
        String::from_iter(size),
        count(withdrawn.len(), "chunk")
    );
    if outcome.spared > 0 {
        text += &format!(", and spares {} that collections reach by other paths", outcome.spared);
        text.extend(
            outcome.spared_by.iter().map(|path| format!(", as at {:?}", format!("/{path}"))),
        );
    }
    text + "."
}

fn warnings(withdrawal: &Withdrawal, outcome: &LineOutcome) -> Vec<String> {
    let what = &withdrawal.what;
    let readable = if withdrawal.withdrawn.is_empty() && outcome.spared > 0 {
        Some(format!(
            "all of {what} stays readable. Name those paths too, or the record's own link."
        ))
    } else {
        let other =
            format!("a collection has something else at the path of {what}, which stays readable.");
        outcome.has_namesake.then_some(other)
    };
    let unread = outcome.unread.iter().map(|cause| format!("{what} may have more chunks: {cause}"));
    readable.into_iter().chain(unread).collect()
}

fn describe(withdrawal: &Withdrawal, spared: impl serde::Serialize) -> serde_json::Value {
    let hex = |chunks: &BTreeSet<Address>| Vec::from_iter(chunks.iter().map(Address::to_string));
    json!({
        "number": withdrawal.number, "what": withdrawal.what, "spared": spared,
        "withdrawn": hex(&withdrawal.withdrawn), "purged": hex(&withdrawal.purged),
    })
}
