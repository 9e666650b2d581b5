//! `steward refound`: the last resort for sections whose quorum is gone for good.
//!
//! It gathers consents, signs, and delivers. Only signing needs the root key, and only the other two
//! need the network, so each can also be done alone, with a file between them. A section that is not
//! ready holds up no other. What is gathered are only offers: the new elders consent when the order is delivered.

mod gather;
mod missed;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use sectionstore_client::Client;
use sectionstore_protocol::history::{Entry, RefoundingProposal, Section, Summons};
use sectionstore_protocol::release::PROTOCOL;
use sectionstore_protocol::wire::{ConsentStatus, Reply, Request, Response};
use sectionstore_protocol::{Contact, Notices, Peer, Prefix, PublicKey, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::sleep;

use self::gather::{Gatherer, SECTIONS_AT_ONCE, ask};
use super::folder::{RootKey, Steward, StewardDir};
use super::sign::Sign;
use super::steps;
use crate::access::Access;
use crate::console::{Console, count, note, program, quoted};
use crate::secret;
use crate::words;

/// The kinds of word in the file, before and after it is signed.
const GATHERED: &str = "consents";
const SIGNED: &str = "summoning";
/// In the steward's folder: the highest number that has been signed, delivered or not.
const NUMBER_FILE: &str = "refoundings";
/// A fresh node may have yet to learn the splits that made its prefix, which takes a lookup or two.
const DELIVERIES: u32 = 10;
/// Every new elder must answer, so one lost call must not fail the order.
const SUMMONINGS: u32 = 3;
const BETWEEN_DELIVERIES: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// The sections, as `status` shows them: /01, or / for the root. Several that are stopped
    /// become one if you name the prefix that they share
    #[arg(
        value_name = "SECTION",
        required_unless_present_any = ["all", "sign", "deliver"],
        value_parser = super::section,
    )]
    sections: Vec<Prefix>,
    /// Every section that has no quorum, or of which no node answers
    #[arg(long, conflicts_with_all = ["sections", "force"])]
    all: bool,
    /// Nodes to seat besides the members that are left: each one's folder, or a copy of the
    /// status.json in it
    #[arg(long, value_name = "PATH", num_args = 1..)]
    fresh: Vec<PathBuf>,
    /// Replace elders that still answer, as they lie, and seat only the nodes of --fresh. Those must
    /// run with --refound-after 0
    #[arg(long)]
    force: bool,
    /// Go on although a section may have merged with its sibling among the absent nodes. If it has, and
    /// they return, the merged section stops until it is re-founded too
    #[arg(long)]
    unmerged: bool,
    #[command(flatten)]
    folder: StewardDir,
    #[command(flatten)]
    root: RootKey,
    /// The network's ticket, or a file that holds it [default: the one in the steward's folder]
    #[arg(long, env = "SECTIONSTORE_TICKET", hide_env_values = true)]
    ticket: Option<String>,
    /// Sign. Without this, the command only says what would happen
    #[arg(long)]
    yes: bool,
    /// Only gather the consents into this file. Needs no key
    #[arg(long, value_name = "FILE", group = "part")]
    gather: Option<PathBuf>,
    /// Only sign the consents in this file, in place. Needs no network
    #[arg(long, value_name = "FILE", group = "part")]
    sign: Option<PathBuf>,
    /// Only deliver this signed file. Needs no key
    #[arg(long, value_name = "FILE", group = "part")]
    deliver: Option<PathBuf>,
}

/// One section's re-founding: a [`RefoundingProposal`] until it is signed, and then an [`Order`].
#[derive(Serialize, Deserialize)]
struct Plan<T> {
    what: T,
    /// The lowest number that the network has not used.
    least_number: u32,
    /// Of the new section's members.
    contacts: Vec<Contact>,
    /// The old members, who must yield, and the sibling's elders, who must absorb no old seal.
    others: Vec<Peer>,
    /// The newest that the new members have. Once it is signed: those that they have missed.
    notices: Notices,
}

/// A signed re-founding, which no node obeys yet.
#[derive(Serialize, Deserialize)]
struct Order {
    entry: Entry,
    /// For each new elder.
    summonses: Vec<(PublicKey, Summons)>,
}

/// Each section's plan, or why it has none.
type Plans<T> = Vec<(Prefix, Result<Plan<T>>)>;

/// Whether `file` has consents that wait to be signed.
pub fn has_gathered(file: &Path) -> bool {
    words::read(file).is_ok_and(|word| word.starts_with(GATHERED))
}

impl From<Sign> for Args {
    fn from(Sign { file, root, folder, yes, .. }: Sign) -> Self {
        let (sections, fresh, sign) = (Vec::new(), Vec::new(), Some(file));
        let (all, force, unmerged, ticket, gather, deliver) = <_>::default();
        Self {
            sections,
            all,
            fresh,
            force,
            unmerged,
            folder,
            root,
            ticket,
            yes,
            gather,
            sign,
            deliver,
        }
    }
}

impl Args {
    pub async fn run(self, console: Console) -> Result<()> {
        if let Some(file) = &self.gather {
            steps::ensure_replaceable(file, [GATHERED, SIGNED])?;
            let plans = self.access()?.run(async |client| self.gather(client).await).await?;
            self.save(file, GATHERED, &plans, "on the steward's machine", "--yes --sign")?;
            report(console, "gathered", plans)
        } else if let Some(file) = &self.sign {
            let plans = self.approve(self.read(GATHERED, file)?)?;
            self.save(file, SIGNED, &plans, "with the network", "--ticket TICKET --deliver")?;
            report(console, "signed", plans)
        } else {
            if self.deliver.is_none() {
                Steward::open(&self.folder.dir)?.ensure_own(&self.access()?.ticket()?)?;
            }
            let plans = self.access()?.run(async |client| self.refound(client).await).await?;
            report(console, "refounded", plans)
        }
    }

    fn ticket(&self) -> Result<String> {
        let stewards = || Steward::open(&self.folder.dir).map(|steward| steward.ticket.to_string());
        let ticket = self.ticket.clone().map_or_else(stewards, Ok);
        ticket.context("give the network's ticket with --ticket")
    }

    /// It keeps no map: one that had followed the old elders further would not ask the others.
    fn access(&self) -> Result<Access> {
        Ok(Access::forgetful(self.ticket()?))
    }

    async fn gather(&self, client: &Client) -> Result<Plans<RefoundingProposal>> {
        let mut gatherer = Gatherer::new(client, &self.fresh, self.force).await?;
        gatherer.lists = Steward::open(&self.folder.dir).map(|it| it.notices).unwrap_or_default();
        gatherer.load_known(&Access::new(self.ticket()?)).await?;
        let prefixes = if self.all { gatherer.stopped()? } else { self.sections.clone() };
        let overlap = |(at, one): (usize, &Prefix)| prefixes[..at].iter().any(|p| p.overlaps(*one));
        ensure!(!prefixes.iter().enumerate().any(overlap), "name each section only once");
        let gatherer = &gatherer;
        let plan = async |prefix| {
            let plan = gatherer.plan(prefix).await?;
            self.check_unmerged(gatherer, prefix).await.map(|()| plan)
        };
        let plans = stream::iter(prefixes).map(async |prefix| (prefix, plan(prefix).await));
        Ok(plans.buffered(SECTIONS_AT_ONCE).collect().await)
    }

    async fn check_unmerged(&self, gatherer: &Gatherer<'_>, prefix: Prefix) -> Result<()> {
        if self.unmerged { Ok(()) } else { gatherer.check_unmerged(prefix).await }
    }

    async fn refound(&self, client: &Client) -> Result<Plans<Order>> {
        let plans = if let Some(file) = &self.deliver {
            // The elders may have come back since the consents were gathered, and may even have merged.
            let (plans, now) = (self.read(SIGNED, file)?, Gatherer::new(client, &[], self.force));
            let now = now.await?;
            let check = async |prefix| {
                now.parts(prefix)?;
                self.check_unmerged(&now, prefix).await
            };
            let checked = stream::iter(plans)
                .map(async |(prefix, plan)| (prefix, check(prefix).await.and(plan)));
            checked.buffered(SECTIONS_AT_ONCE).collect().await
        } else {
            self.approve(self.gather(client).await?)?
        };
        let deliver = async |plan: Result<Plan<Order>>| deliver(client, plan?).await;
        let delivered =
            stream::iter(plans).map(async |(prefix, plan)| (prefix, deliver(plan).await));
        Ok(delivered.buffered(SECTIONS_AT_ONCE).collect().await)
    }

    /// Gives each its own number, and writes the last one down before anybody can see it: two
    /// re-foundings of one address with one number would be a fork.
    fn approve(&self, plans: Plans<RefoundingProposal>) -> Result<Plans<Order>> {
        let (steward, path) = (Steward::open(&self.folder.dir)?, self.folder.dir.join(NUMBER_FILE));
        let root = self.root.read(&self.folder.dir, &steward.network)?;
        let informed = |plan: Plan<_>| match self.force {
            true => Ok(plan),
            false => missed::ensure_same_key(&steward, &plan.notices).map(|()| plan),
        };
        let plans = Plans::from_iter(plans.into_iter().map(|(at, it)| (at, it.and_then(informed))));
        let ready = || plans.iter().filter_map(|(_, plan)| plan.as_ref().ok());
        let used = steps::read_count(&path)?;
        let mut number =
            ready().map(|plan| plan.least_number.saturating_sub(1)).fold(used, u32::max);

        ready().for_each(|plan| explain(&plan.what));
        if ready().next().is_some() {
            note(
                "A re-founding cannot be undone, and is outside the promises of one history and no \
                 stale authority: whatever the old elders\nhave decided since is dropped, and chunks \
                 that only absent nodes have are missing until they return.",
            );
            note(
                "Upgrade every publisher and gateway that still runs 0.5.0 first: it cannot give a new \
                 collection its first version there.",
            );
            ensure!(self.yes, "nothing was signed: if the elders will never return, add --yes");
        }
        let mut sign = |plan: Plan<RefoundingProposal>| {
            let Plan { what, least_number, contacts, others, notices: theirs } = plan;
            // The revocation may have come since the consents were gathered, or have reached no node.
            let Steward { notices, network, .. } = &steward;
            let mut invites =
                what.candidates.iter().map(|it| it.join.invitation.credential(network));
            ensure!(
                invites.all(|invite| notices.is_live(invite, notices) != Some(false)),
                "it would seat a node whose invite is revoked: announce that, and gather again"
            );
            ensure!(
                contacts.iter().all(|contact| contact.release.knows_rules(PROTOCOL)),
                "it would seat a node of an earlier release: gather again with this program"
            );
            number = number.checked_add(1).context("the numbers are used up")?;
            let entry = what
                .approve(network, &root, number)
                .context("the consents do not hold for this network: gather again")?;
            let offers = what.candidates.iter().map(|it| (it.join.key, it.consent));
            let summonses = offers
                .filter(|(key, _)| entry.header().authority.has(key))
                .map(|(key, offer)| (key, Summons::new(network, &root, key, offer.slot)));
            let what = Order { summonses: summonses.collect(), entry };
            let notices = missed::notices(&steward, &theirs);
            Ok(Plan { what, least_number, contacts, others, notices })
        };
        let signed = plans.into_iter().map(|(prefix, plan)| (prefix, plan.and_then(&mut sign)));
        let signed = signed.collect();
        secret::replace(&path, &number.to_string())?;
        Ok(signed)
    }

    /// Writes the plans that are ready, if there are any, and says what to type next.
    fn save<T: Serialize>(
        &self,
        file: &Path,
        kind: &'static str,
        plans: &Plans<T>,
        place: &str,
        flags: &str,
    ) -> Result<()> {
        let ready = plans.iter().filter_map(|(prefix, plan)| Some((prefix, plan.as_ref().ok()?)));
        let ready = Vec::from_iter(ready);
        if !ready.is_empty() {
            secret::replace(file, &codec::to_word(kind, &ready))?;
            let (program, file) = (program(), quoted(file));
            let force = if self.force { "--force " } else { "" };
            let unmerged = if self.unmerged { "--unmerged " } else { "" };
            note(format_args!(
                "Next, {place}:\n  {program} steward refound {force}{unmerged}{flags} {file}"
            ));
        }
        Ok(())
    }

    /// The plans in `file`: those of the sections that are named, or else all.
    fn read<T: DeserializeOwned>(&self, kind: &'static str, file: &Path) -> Result<Plans<T>> {
        let name = file.display();
        let mut plans: Vec<(Prefix, Plan<T>)> = steps::read(kind, file)?;
        plans.retain(|(prefix, _)| self.sections.is_empty() || self.sections.contains(prefix));
        ensure!(plans.len() >= self.sections.len(), "{name} is for other sections: name none");
        Ok(plans.into_iter().map(|(prefix, plan)| (prefix, Ok(plan))).collect())
    }
}

fn explain(RefoundingProposal { prefix, stopped, candidates, .. }: &RefoundingProposal) {
    let keys = || candidates.iter().map(|candidate| &candidate.join.key);
    let left = |section: &Section| {
        let members = keys().filter_map(|key| section.member_with(key));
        members.map(|(address, _)| *address).collect::<std::collections::BTreeSet<_>>()
    };
    let members: usize = stopped.iter().map(|section| section.members.len()).sum();
    let kept: usize = stopped.iter().map(|section| left(section).len()).sum();
    let fresh = count(candidates.len() - kept, "fresh node");
    if stopped.is_empty() {
        note(format_args!(
            "/{prefix}: no node of it answers, and its last state is not known. It starts again with \
             {fresh}, and without its names and bans."
        ));
    } else {
        note(format_args!(
            "/{prefix} starts again with {kept} of its {members} members, and {fresh}."
        ));
    }
    if stopped.iter().any(|section| section.may_have_gone_on(&left(section))) {
        note("  Its absent elders are a quorum, and may be at work elsewhere.");
    }
    note(
        "  Its collections skip the numbers that the old elders may give unseen: the next version of each is above a thousand million.",
    );
}

/// Succeeds once a member has accepted it, as the others then hear of it from that one.
async fn deliver(client: &Client, plan: Plan<Order>) -> Result<Plan<Order>> {
    let Plan { what, contacts, others, notices, .. } = &plan;
    let entry = with_consents(client, what, contacts).await?;
    entry.verify(client.network()).context("the file is another network's")?;
    let request = Request::Refound { entry: entry.clone(), contacts: contacts.clone() };
    let members = Vec::from_iter(contacts.iter().map(|contact| contact.peer.clone()));
    if *notices != Notices::default() {
        let handed = client.announce_to(notices.clone(), Some(members.clone())).await;
        handed.context("no node has taken the notices that it has missed: try again")?;
    }
    let accepts = |(_, reply): &(Peer, Reply)| reply.tip.generation >= entry.header().generation;
    for _ in 0..DELIVERIES {
        if ask(client, &members, &request).await.iter().any(accepts) {
            ask(client, others, &request).await;
            return Ok(plan);
        }
        sleep(BETWEEN_DELIVERIES).await;
    }
    bail!("no node has accepted the re-founding: see `status` before you try again")
}

/// The entry of `order`, once each of its elders has answered its summons.
async fn with_consents(client: &Client, order: &Order, contacts: &[Contact]) -> Result<Entry> {
    let (network, mut entry, mut left) =
        (client.network(), order.entry.clone(), order.summonses.clone());
    ensure!(left.iter().all(|(key, it)| it.verify(network, *key)), "the file is another network's");
    let summon = async |(key, summons): &(PublicKey, Summons)| {
        let peer = contacts.iter().find(|contact| contact.peer.key == *key)?.peer.clone();
        match ask(client, &[peer], &Request::ConsentTo(*summons)).await.pop()?.1.response {
            Response::ConsentStatus(ConsentStatus::Consents(said)) => {
                Some((*key, said.0.consent)).filter(|(key, consent)| consent.verify(network, key))
            }
            _ => None,
        }
    };
    for _ in 0..SUMMONINGS {
        for (key, consent) in join_all(left.iter().map(summon)).await.into_iter().flatten() {
            entry.add_consent(&key, consent);
            left.retain(|it| it.0 != key);
        }
    }
    // A liar can offer and never consent, and would be seated by each new order.
    let section = entry.refounded().context("that file has no re-founding")?;
    let absent = left.iter().filter_map(|(key, _)| section.member_with(key));
    let absent = Vec::from_iter(absent.map(|(address, _)| format!("{:.16}", address.to_string())));
    ensure!(
        left.is_empty(),
        "nothing is delivered, as these new elders no longer consent, or do not answer: {}. If they were only out \
         of reach, deliver again. If they are gone or have restarted, or the section has gone on, gather again. If \
         one of them fails every order, `steward revoke` it first",
        absent.join(", ")
    );
    Ok(entry)
}

/// Says what was `done`, and fails if any section was left out.
fn report<T>(console: Console, done: &str, plans: Plans<T>) -> Result<()> {
    let (mut sections, mut lines, mut failures) = (Vec::new(), Vec::new(), Vec::new());
    for (prefix, plan) in plans {
        match plan.map(|plan| plan.contacts.len()) {
            Ok(adults) => {
                sections.push(json!({ "prefix": prefix.to_string(), "adults": adults }));
                lines.push(format!("/{prefix}: {done}, with {}", count(adults, "adult")));
            }
            Err(why) => failures.push(format!("/{prefix}: {why:#}")),
        }
    }
    if !lines.is_empty() {
        console.report(&json!({ "done": done, "sections": sections }), lines.join("\n"))?;
    }
    ensure!(failures.is_empty(), failures.join("\n"));
    Ok(())
}
