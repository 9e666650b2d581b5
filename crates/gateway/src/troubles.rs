//! What the monitor has seen go wrong in the last day, though it may have been mended since.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use sectionstore_protocol::Prefix;
use tokio::time::Instant;

use crate::health::{NetworkHealth, SectionCondition};

const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
/// Losses within this time of the first share one count, which bounds the memory.
const TOGETHER: Duration = Duration::from_secs(600);

/// When, and in which section.
pub(crate) type Seen = (Instant, Prefix);

#[derive(Clone, Default)]
pub(crate) struct Troubles {
    /// The members that have gone: from when on, how many, and the last.
    gone: VecDeque<(Instant, usize, Seen)>,
    /// The last sight of each grave condition.
    pub conditions: BTreeMap<SectionCondition, Seen>,
}

impl Troubles {
    pub fn note_gone(&mut self, section: Prefix, members: usize) {
        let (now, open) =
            (Instant::now(), self.gone.pop_back_if(|(from, ..)| from.elapsed() < TOGETHER));
        let (from, count) = open.map_or((now, 0), |(from, count, _)| (from, count));
        self.gone.push_back((from, count + members, (now, section)));
    }

    pub fn note(&mut self, health: &NetworkHealth) {
        let grave =
            health.sections.iter().filter(|(_, it)| it.condition <= SectionCondition::Short);
        self.conditions.extend(grave.map(|(prefix, it)| (it.condition, (Instant::now(), *prefix))));
        self.conditions.retain(|_, (at, _)| at.elapsed() < KEPT_FOR);
        self.gone.retain(|(from, ..)| from.elapsed() < KEPT_FOR);
    }

    /// How many members have gone, and the last.
    pub fn gone(&self) -> Option<(usize, Seen)> {
        Some((self.gone.iter().map(|(_, count, _)| count).sum(), self.gone.back()?.2))
    }
}
