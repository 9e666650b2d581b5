//! How long repair took and what it moved, from each second's look at the disks and from the
//! history. These figures judge nothing: a look sees only names, and it is a census that hashes.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use sectionstore_protocol::Address;
use serde_json::{Value, json};

use super::HOLDERS;
use super::chains::Chains;
use super::facts::Facts;
use super::outages::Outages;
use super::section::Head;
use crate::content;
use crate::record::{Event, Holdings, Millis, Span};

const STEP_MS: Millis = 1000;
/// A home link in bytes a second: 20 Mbit/s up and 100 down.
const UPLOAD: f64 = 2.5e6;
const DOWNLOAD: f64 = 12.5e6;

/// The nodes that have each chunk.
type Copies = HashMap<Address, BTreeSet<Address>>;

struct Repair<'a> {
    chains: &'a Chains,
    outages: &'a Outages,
    /// In the order of their times.
    looks: Vec<&'a Holdings>,
    /// When each chunk was saved, and its length. Those saved after the last fault are left out.
    chunks: BTreeMap<Address, (Millis, usize)>,
    /// Each chunk of a generation with its holders, kept because sorting is most of the work.
    holders: BTreeMap<Head, Vec<(Address, Vec<Address>)>>,
}

/// The time of the first fault, and the figures from then to the `end`. None for a run without
/// faults, or whose disks were not watched.
pub fn measure(
    facts: &Facts,
    chains: &Chains,
    outages: &Outages,
    end: Millis,
) -> Option<(Millis, Value)> {
    let first = facts.faults.iter().map(|(fault, _)| fault.span.start).min()?;
    let last = facts.calm_since(end);
    let mut looks = Vec::from_iter(facts.events.iter().filter_map(|event| match event {
        Event::Holdings(look) => Some(look),
        _ => None,
    }));
    looks.sort_by_key(|look| look.at);
    looks.first()?;
    let saved = facts.saved.values().filter(|(write, _)| write.span.end <= last);
    let chunks = saved.map(|(w, chunk)| (*chunk, (w.span.end, content::length(w.seed)))).collect();
    let mut repair = Repair { chains, outages, looks, chunks, holders: BTreeMap::new() };

    let short = repair.short(Span { start: first, end });
    // A chunk may be whole and then short again, when the next entry gives it another holder.
    let whole = short.iter().rev().take_while(|(time, short)| *time >= last && *short == 0).last();
    let whole = whole.map(|(time, _)| *time);
    let until = whole.unwrap_or(end);
    let figures = json!({
        "chunks": repair.chunks.len(),
        "first_to_last_fault_s": (last - first) / 1000,
        "last_fault_to_five_holders_s": whole.map(|time| (time - last).div_ceil(1000)),
        "last_fault_to_end_s": (end - last) / 1000,
        "short_chunks_every_10_s": Vec::from_iter(short.iter().step_by(10).map(|(_, n)| n)),
        "home_links_allow": {
            "from_first_fault": repair.least_time(first, until),
            "from_last_fault": repair.least_time(last, until),
        },
        "moved_until_five_holders": repair.moved(facts, Span { start: first, end: until }),
        "moved_until_end": repair.moved(facts, Span { start: first, end }),
    });
    Some((first, figures))
}

fn apply(copies: &mut Copies, look: &Holdings) {
    for chunk in &look.gained {
        copies.entry(*chunk).or_default().insert(look.node);
    }
    for chunk in &look.lost {
        copies.entry(*chunk).or_default().remove(&look.node);
    }
}

impl Repair<'_> {
    /// For each second, the chunks that are not on all five of their holders. A holder that is dead
    /// or off has nothing, and a chunk that no known section covers has no holders.
    fn short(&mut self, span: Span) -> Vec<(Millis, usize)> {
        let (mut copies, mut looks) = (Copies::new(), self.looks.iter().peekable());
        let mut short = Vec::new();
        for time in (span.start..span.end).step_by(STEP_MS as usize) {
            while let Some(look) = looks.next_if(|look| look.at <= time) {
                apply(&mut copies, look);
            }
            let mut placed = HashSet::new();
            for section in self.chains.at(time) {
                let out = section.members.keys().filter(|node| self.outages.is_out(node, time));
                let out = Vec::from_iter(out);
                let head = (section.slot.parent, section.prefix);
                let chunks = self.holders.entry(head).or_insert_with(|| {
                    let chunks = self.chunks.keys().filter(|chunk| section.prefix.covers(chunk));
                    let first = |order: Vec<Address>| order.iter().take(HOLDERS).copied().collect();
                    chunks.map(|chunk| (*chunk, first(section.order(chunk)))).collect()
                });
                for (chunk, holders) in chunks {
                    let Some(nodes) = copies.get(chunk) else { continue };
                    let have = holders.iter().filter(|h| nodes.contains(*h) && !out.contains(h));
                    placed.extend((have.count() == HOLDERS).then_some(*chunk));
                }
            }
            let saved = self.chunks.iter().filter(|(_, (saved, _))| *saved <= time);
            short.push((time, saved.filter(|(chunk, _)| !placed.contains(*chunk)).count()));
        }
        short
    }

    /// The bytes of the new copies of those chunks, and all that nodes sent, to readers too.
    fn moved(&self, facts: &Facts, span: Span) -> Value {
        let is_within = |time| (span.start..=span.end).contains(&time);
        let gained = self.looks.iter().filter(|look| is_within(look.at)).flat_map(|l| &l.gained);
        let stored: usize = gained.filter_map(|chunk| Some(self.chunks.get(chunk)?.1)).sum();
        let sent = facts.events.iter().filter_map(|event| match event {
            Event::Usage(used) if is_within(used.span.end) => {
                Some(used.sums.get("bytes_sent")? * (used.span.end - used.span.start) as f64 / 1e3)
            }
            _ => None,
        });
        json!({ "stored_bytes": stored, "sent_bytes": sent.sum::<f64>() as u64 })
    }

    /// What it takes to bring the copies that there were `from` then to the holders that there are
    /// `until` later, on home links that do nothing else. Only nodes that are still there send.
    fn least_time(&self, from: Millis, until: Millis) -> Value {
        let mut copies = Copies::new();
        self.looks.iter().filter(|look| look.at <= from).for_each(|look| apply(&mut copies, look));
        let (sections, mut transfers) = (self.chains.at(until), Vec::new());
        for (chunk, (_, length)) in self.chunks.iter().filter(|(_, (saved, _))| *saved <= from) {
            let mut sources = copies.remove(chunk).unwrap_or_default();
            sources.retain(|node| !self.outages.is_out(node, until));
            let section = sections.iter().find(|section| section.prefix.covers(chunk));
            let order = section.map(|section| section.order(chunk)).unwrap_or_default();
            for holder in order.into_iter().take(HOLDERS) {
                if !sources.is_empty() && !sources.contains(&holder) {
                    transfers.push((sources.clone(), holder, *length as f64));
                    sources.insert(holder);
                }
            }
        }
        let missing = transfers.iter().map(|(.., bytes)| *bytes as u64).sum::<u64>();
        json!({ "missing_bytes": missing, "seconds": least_seconds(transfers).round() })
    }
}

/// A lower bound on the time of `transfers`, each with its possible sources, its target and its bytes.
///
/// No node receives faster than its downlink, and the chunks that only some set of nodes can send
/// go no faster than those nodes' uplinks together. The most burdened set is sought by dropping
/// the least burdened thousandth again and again; missing it would only make the bound lower.
fn least_seconds(transfers: Vec<(BTreeSet<Address>, Address, f64)>) -> f64 {
    let mut receiving = BTreeMap::<Address, f64>::new();
    let mut sending = BTreeMap::<BTreeSet<Address>, f64>::new();
    for (sources, target, bytes) in transfers {
        *receiving.entry(target).or_default() += bytes;
        *sending.entry(sources).or_default() += bytes;
    }
    let mut time = receiving.into_values().fold(0.0, f64::max) / DOWNLOAD;
    loop {
        let mut burdens = BTreeMap::<Address, f64>::new();
        for (sources, bytes) in &sending {
            let part = bytes / sources.len() as f64;
            sources.iter().for_each(|source| *burdens.entry(*source).or_default() += part);
        }
        if burdens.is_empty() {
            return time;
        }
        time = time.max(sending.values().sum::<f64>() / burdens.len() as f64 / UPLOAD);
        let mut nodes = Vec::from_iter(burdens);
        nodes.sort_by(|a, b| a.1.total_cmp(&b.1));
        nodes.truncate(nodes.len().div_ceil(1000));
        let lightest = BTreeSet::from_iter(nodes.into_iter().map(|(node, _)| node));
        sending.retain(|sources, _| sources.is_disjoint(&lightest));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_links_allow_what_the_busiest_senders_or_the_busiest_receiver_can_carry() {
        let transfer = |sources: std::ops::Range<u8>, target: u8, bytes: f64| {
            (sources.map(|n| Address([n; 32])).collect(), Address([target; 32]), bytes)
        };
        let few = vec![transfer(0..2, 50, 50e6), transfer(2..12, 51, 50e6)];
        assert_eq!(least_seconds(few).round() as u64, 10);
        assert_eq!(least_seconds(vec![transfer(0..10, 50, 250e6)]).round() as u64, 20);
    }
}
