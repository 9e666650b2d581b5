//! The verified map, and tickets made from it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use sectionstore_client::{Client, NetworkScan, Ticket};
use sectionstore_protocol::contact::{Book, Reach};
use sectionstore_protocol::history::{Role, Section};
use serde::Serialize;
use serde_json::json;

use crate::access::{Access, Unconfirmed, raise_alarm};
use crate::console::{Console, count, note};

#[derive(clap::Args)]
pub struct ShowStatus {
    #[command(flatten)]
    access: Access,
    /// List every member too
    #[arg(long)]
    members: bool,
    /// Print only a new ticket, which names nodes that are members now
    #[arg(long, conflicts_with = "members")]
    fresh_ticket: bool,
}

/// A section as scripts see it. They depend on these names.
#[derive(Serialize)]
struct Shown {
    prefix: String,
    generation: u64,
    hash: String,
    /// Whether a quorum of its elders has said, during this command, that it is current.
    confirmed: bool,
    /// Whether its proof starts from a checkpoint, and so rests on the service's key.
    from_checkpoint: bool,
    elders: BTreeSet<String>,
    adults: BTreeSet<String>,
    newcomers: BTreeSet<String>,
    /// Of the adults whose radius is limited: the greatest distance, as its leading 16 hex digits.
    radii: BTreeMap<String, String>,
    /// The protocol by whose rules it decides.
    protocol: u32,
    /// What each member says that it runs, in the contact that it has signed.
    releases: BTreeMap<String, String>,
    #[serde(skip)]
    remark: &'static str,
}

impl ShowStatus {
    pub async fn run(self, console: Console) -> Result<()> {
        let show = async |client: &Client| {
            let shown = if self.fresh_ticket {
                self.show_ticket(client, console).await
            } else {
                self.show_map(client, console).await
            };
            // A fork may also be why the map could not be fetched.
            raise_alarm(client).await.and(shown)
        };
        self.access.run(show).await
    }

    async fn show_ticket(&self, client: &Client, console: Console) -> Result<()> {
        let unconfirmed = Unconfirmed::ask(client).await?;
        let Ticket { peers, notices, .. } = client.ticket().await?;
        let ticket = Ticket { peers, notices, ..self.access.ticket()? }.to_string();
        unconfirmed.warn();
        console.report(&json!({ "ticket": ticket, "unconfirmed": unconfirmed }), &ticket)
    }

    /// Prints the sections that answer, and fails if there are others.
    async fn show_map(&self, client: &Client, console: Console) -> Result<()> {
        let NetworkScan { sections, unreached, unconfirmed } = client.scan_and_confirm().await?;
        let book = client.book().await?;
        let map = client.map().await?;
        warn_of_founder(client, &book).await?;
        let members = sections.iter().map(|section| section.members.len()).sum();
        lacks(members, &client.notices().await?).for_each(note);
        let show = |section: &Section| {
            let from_checkpoint = map.anchor(&section.prefix().first()).1.epoch.is_some();
            Shown::new(section, &book, !unconfirmed.contains(&section.prefix()), from_checkpoint)
        };
        let sections: Vec<_> = sections.iter().map(show).collect();
        let unconfirmed = Unconfirmed::new(&unconfirmed);
        unconfirmed.warn();
        let mut json = json!({ "sections": sections, "unconfirmed": unconfirmed });
        let prefixes: Vec<_> = unreached.keys().map(ToString::to_string).collect();
        let Some(cause) = unreached.into_values().next() else {
            return console.report(&json, self.table(client, &sections));
        };
        if sections.is_empty() {
            return Err(cause.into());
        }
        json["unreachable"] = json!(prefixes);
        console.report(&json, self.table(client, &sections))?;
        bail!("the map lacks /{}: {cause}", prefixes.join(", /"))
    }

    fn table(&self, client: &Client, sections: &[Shown]) -> String {
        let nodes: usize = sections.iter().map(|s| s.adults.len() + s.newcomers.len()).sum();
        let mut text = format!(
            "Network {:.8}: {} in {}\n\n{:<14}generation  hash      elders  adults  newcomers\n",
            client.network().id(),
            count(nodes, "node"),
            count(sections.len(), "section"),
            "section"
        );
        for section in sections {
            let Shown { prefix, generation, hash, elders, adults, newcomers, remark, .. } = section;
            let warning = if section.confirmed { "" } else { "  UNCONFIRMED: may be out of date" };
            let sizes = format!("{:>6}  {:>6}  {:>9}", elders.len(), adults.len(), newcomers.len());
            text +=
                &format!("/{prefix:<13}{generation:>10}  {hash:.8}  {sizes}{warning}{remark}\n");
            let roles = [("elder", elders), ("adult", &(adults - elders)), ("newcomer", newcomers)];
            for (role, members) in roles.iter().filter(|_| self.members) {
                text.extend(members.iter().map(|address| {
                    let release = section.releases.get(address).map_or("", String::as_str);
                    format!("  {address}  {role:<8}  {release}\n")
                }));
            }
        }
        text + &who_runs_what(sections)
    }
}

/// What the staff of a network with so many `members` have yet to set up.
fn lacks(
    members: usize,
    notices: &sectionstore_protocol::Notices,
) -> impl Iterator<Item = &'static str> {
    /// More than anyone starts for a trial.
    const LARGE: usize = 500;
    let zones = "warning: one provider counts as many zones, so its outage can stop sections: run `steward zones`";
    let checkpoint = "warning: there is no checkpoint, so new readers trust every elder there has been: run `checkpoint`";
    let all = [
        (notices.steward().zones.pieces().is_empty(), zones),
        (notices.service().checkpoint().is_none(), checkpoint),
    ];
    all.into_iter().filter(move |(is_lacking, _)| *is_lacking && members >= LARGE).map(|it| it.1)
}

/// Says if the founder's key still counts, unless the network is a trial on one machine.
async fn warn_of_founder(client: &Client, book: &Book) -> Result<()> {
    let notices = client.notices().await?;
    let founding = &notices.root().founding;
    let is_local = |reach: &Reach| {
        reach.relay.is_none() && reach.sockets.iter().all(|socket| socket.ip().is_loopback())
    };
    if founding.blocks_writes() {
        note(
            "The network takes no writes until `steward clear-alarm` has retired the founder's key.",
        );
    } else if founding.retired.is_empty()
        && client.network().params().elders > 1
        && !book.iter().all(|contact| is_local(&contact.peer.reach))
    {
        note(
            "warning: the founder's key can have writes lost until `steward clear-alarm` retires it",
        );
    }
    Ok(())
}

fn who_runs_what(sections: &[Shown]) -> String {
    let (mut releases, mut rules) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    for section in sections {
        *rules.entry(section.protocol).or_default() += 1;
        section.releases.values().for_each(|release| *releases.entry(release).or_default() += 1);
    }
    let releases = releases.iter().map(|(it, nodes)| format!("{it} on {}", count(*nodes, "node")));
    let rules = rules.iter().map(|(it, n)| format!("protocol {it} in {}", count(*n, "section")));
    let (releases, rules) = (Vec::from_iter(releases).join(", "), Vec::from_iter(rules).join(", "));
    format!("\nReleases: {releases}\nRules:    {rules}\n")
}

impl Shown {
    fn new(section: &Section, book: &Book, confirmed: bool, from_checkpoint: bool) -> Self {
        let with_role = |role| {
            let members = section.members.iter().filter(|(_, member)| member.role == role);
            members.map(|(address, _)| address.to_string()).collect()
        };
        let limited = section.places().filter(|(_, radius)| !radius.spans(section.prefix()));
        let releases = section.members.iter().filter_map(|(address, member)| {
            Some((address.to_string(), book.get(&member.key)?.release.to_string()))
        });
        Self {
            protocol: section.protocol,
            releases: releases.collect(),
            prefix: section.prefix().to_string(),
            generation: section.generation,
            hash: section.head().to_string(),
            confirmed,
            from_checkpoint,
            elders: section.authority.seats.iter().map(|seat| seat.address.to_string()).collect(),
            adults: with_role(Role::Adult),
            newcomers: with_role(Role::Newcomer),
            radii: limited.map(|(a, r)| (a.to_string(), format!("{:016x}", r.reach()))).collect(),
            remark: if section.sealed {
                "  sealed for a merge: takes no writes"
            } else if !section.takes_writes() {
                "  takes no writes until it has five adults"
            } else if section.prepared_merge.is_some() {
                "  about to merge"
            } else {
                ""
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::notice::List;
    use sectionstore_protocol::testing::Cast;
    use sectionstore_protocol::{Notices, Params};

    #[test]
    fn only_a_large_network_is_told_of_the_zones_and_checkpoints_that_it_lacks() {
        let (cast, mut notices) = (Cast::new(Params::default()), Notices::default());
        let advised = |members, notices: &Notices| {
            Vec::from_iter(super::lacks(members, notices).filter_map(|it| it.split('`').nth(1)))
        };
        assert_eq!(advised(499, &notices), [""; 0]);
        assert_eq!(advised(500, &notices), ["steward zones", "checkpoint"]);
        let zones = List::new([[1; 32]]).0;
        notices
            .amend_steward(&cast.network, &cast.steward().secret, |it| it.zones = zones)
            .unwrap();
        assert_eq!(advised(500, &notices), ["checkpoint"]);
    }
}
