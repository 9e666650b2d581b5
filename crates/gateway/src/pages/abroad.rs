//! The network page's figure for the chunks that lack their copies abroad.
//!
//! No member knows that, so the gateway samples it while the page is open: one section at a time, and of a large
//! section only a slice. `audit` counts them all.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use maud::Markup;
use sectionstore_client::audit::{LackingAbroad, glance};
use sectionstore_protocol::history::Section;
use sectionstore_protocol::map::Anchor;
use sectionstore_protocol::{Address, Hash, Prefix};
use tokio::time::Instant;

use super::{Site, figure, number};
use crate::health::NetworkHealth;

/// The most copies in a sample. Their lists are 280 KB in all, and each member's fits one answer.
const SAMPLE_COPIES: u64 = 8192;
/// Longer than a glance waits for the silent, so one sample is taken at a time.
const SAMPLE_EVERY: Duration = Duration::from_secs(5);
/// An older sample no longer counts.
const SAMPLE_LASTS: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct Sampler(Mutex<Samples>);

#[derive(Default)]
struct Samples {
    by_section: BTreeMap<Prefix, Sample>,
    begun: u64,
    last_begun: Option<Instant>,
}

struct Sample {
    at: Instant,
    /// How many slices of this size the section has.
    stands_for: usize,
    lacking: LackingAbroad,
}

impl Sampler {
    fn samples(&self) -> MutexGuard<'_, Samples> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// The figure, if the network has a home region. This begins the next sample if one is due.
pub(super) fn lacking(site: &Arc<Site>, health: &NetworkHealth) -> Option<Markup> {
    let sections = health.map.anchors().values().filter_map(Anchor::section);
    let sections = Vec::from_iter(sections.filter(|section| section.has_home_region()));
    sections.first()?;
    let mut samples = site.abroad.samples();
    let is_fresh = |sample: &Sample| sample.at.elapsed() < SAMPLE_LASTS;
    samples.by_section.retain(|prefix, it| health.sections.contains_key(prefix) && is_fresh(it));

    let dice = Address(Hash::of("sample", &samples.begun).0);
    let copies = |section: &Section| health.sections.get(&section.prefix())?.tally.copies().known();
    let counted = sections.into_iter().filter_map(|section| Some((section, copies(section)?)));
    let next = counted.min_by_key(|(section, _)| {
        let last = samples.by_section.get(&section.prefix()).map(|sample| sample.at);
        (last, section.prefix().first().distance(&dice))
    });
    let is_due = samples.last_begun.is_none_or(|at| at.elapsed() >= SAMPLE_EVERY);
    if let Some((section, copies)) = next.filter(|_| is_due) {
        (samples.begun, samples.last_begun) = (samples.begun + 1, Some(Instant::now()));
        tokio::spawn(take_sample(site.clone(), section.clone(), copies, dice));
    }
    Some(show(&samples.by_section, health.sections.len()))
}

async fn take_sample(site: Arc<Site>, section: Section, copies: u64, dice: Address) {
    let (mut slice, mut stands_for) = (section.prefix(), 1);
    for side in dice.0.into_iter().rev() {
        let is_large = copies / stands_for as u64 > SAMPLE_COPIES;
        let Some(halves) = slice.children().filter(|_| is_large) else { break };
        (slice, stands_for) = (halves[usize::from(side % 2)], usize::saturating_mul(stands_for, 2));
    }
    let client = &site.shared.monitor.client;
    if let Some(lacking) = glance::lacking_abroad(client, &section, slice).await {
        let sample = Sample { at: Instant::now(), stands_for, lacking };
        site.abroad.samples().by_section.insert(section.prefix(), sample);
    }
}

fn show(samples: &BTreeMap<Prefix, Sample>, sections: usize) -> Markup {
    const TITLE: &str = "Short abroad";
    if samples.is_empty() {
        return figure(TITLE, "unknown", "the first section is being counted");
    }
    let total = |count: fn(&LackingAbroad) -> usize| {
        let sampled = samples.values().map(|it| count(&it.lacking) as u64 * it.stands_for as u64);
        number(sampled.sum::<u64>() * sections as u64 / samples.len() as u64)
    };
    let is_exact = samples.len() == sections && samples.values().all(|it| it.stands_for == 1);
    let (about, basis) = if is_exact { ("", "") } else { ("about ", ", by a sample") };
    let (short, bare) = (total(|it| it.short), total(|it| it.none));
    let note = format!("chunks lack their four copies abroad; {bare} have none{basis}");
    figure(TITLE, format!("{about}{short}"), note)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_is_scaled_to_the_network_and_called_one() {
        let shown = |stands_for, sections| {
            let lacking = LackingAbroad { short: 3, none: 1 };
            let sample = Sample { at: Instant::now(), stands_for, lacking };
            show(&[(Prefix::ROOT, sample)].into(), sections).into_string()
        };
        assert!(shown(1, 1).contains(">3<") && !shown(1, 1).contains("sample"));
        assert!(
            shown(8, 2).contains("about 48") && shown(8, 2).contains("16 have none, by a sample")
        );
    }
}
