//! One picture of the network: the verified map, judged by what its members have said.
//!
//! What has not been said is not known. So a sum over members is a [`Sum`], which knows if it lacks some
//! of them, and a section is sound only by the word of all its members.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use sectionstore_protocol::history::Section;
use sectionstore_protocol::map::{Anchor, Map};
use sectionstore_protocol::release::Outdated;
use sectionstore_protocol::wire::custody::Stats;
use sectionstore_protocol::{Params, Prefix, PublicKey, Release};
use tokio::time::Instant;

/// The part of its disks that a section's planned copies take when it begins to refuse publishers.
const PLANNED_FILL: f64 = 0.8;

/// Only the most common are shown, so that liars cannot fill the page or the metrics.
const MOST_RELEASES: usize = 16;

/// The latest answer of each member that has been asked; None for silence.
pub(crate) type MemberAnswers = HashMap<PublicKey, Option<Stats>>;

/// How a section is doing, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SectionCondition {
    /// It has two certified histories.
    Forked,
    /// Too many of its elders are silent for it to decide anything.
    NoQuorum,
    /// Some of its chunks have fewer than five copies.
    Short,
    /// Members are silent, new or have just gone, or spares and newcomers are fetching.
    Mending,
    /// It has not been reached, or its members have not answered yet.
    Unknown,
    Sound,
}

impl SectionCondition {
    pub const ALL: [Self; 6] =
        [Self::Forked, Self::NoQuorum, Self::Short, Self::Mending, Self::Unknown, Self::Sound];

    /// In metrics and styles.
    pub fn name(self) -> &'static str {
        match self {
            Self::Forked => "forked",
            Self::NoQuorum => "no_quorum",
            Self::Short => "short",
            Self::Mending => "mending",
            Self::Unknown => "unknown",
            Self::Sound => "sound",
        }
    }
}

/// A figure to which every member adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sum {
    Exactly(u64),
    /// It is above zero, though not all members have been heard.
    AtLeast(u64),
    Unknown,
}

impl Sum {
    pub fn new(value: u64, is_whole: bool) -> Self {
        match value {
            _ if is_whole => Self::Exactly(value),
            0 => Self::Unknown,
            _ => Self::AtLeast(value),
        }
    }

    pub fn known(self) -> Option<u64> {
        match self {
            Self::Exactly(value) | Self::AtLeast(value) => Some(value),
            Self::Unknown => None,
        }
    }
}

/// Sums over members. Several may lack one chunk, so these count copies and not chunks.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct MemberSums {
    /// In the sections that have been reached.
    pub members: usize,
    pub answered: usize,
    silent: usize,
    copies: u64,
    bytes: u64,
    wanted: u64,
    short: u64,
    /// Some section has not been reached, so not all members are known.
    is_unreached: bool,
    /// Some member has gone so lately that the others may not yet say what they lack.
    pub is_unsettled: bool,
    /// Members that have no room for chunks that they should hold.
    pub full: usize,
}

impl MemberSums {
    fn of_member(answer: Option<&Option<Stats>>) -> Self {
        let Stats { chunks, bytes, wanted, short, lacks_room, .. } =
            answer.copied().flatten().unwrap_or_default();
        let silent = matches!(answer, Some(None)).into();
        let (answered, full) = (matches!(answer, Some(Some(_))).into(), lacks_room.into());
        Self {
            members: 1,
            answered,
            silent,
            copies: chunks,
            bytes,
            wanted,
            short,
            full,
            ..Self::default()
        }
    }

    pub fn members(&self) -> Sum {
        Sum::new(self.members as u64, !self.is_unreached)
    }

    pub fn silent(&self) -> Sum {
        Sum::new(
            self.silent as u64,
            !self.is_unreached && self.answered + self.silent == self.members,
        )
    }

    pub fn copies(&self) -> Sum {
        Sum::new(self.copies, self.have_all_answered())
    }

    pub fn bytes(&self) -> Sum {
        Sum::new(self.bytes, self.have_all_answered())
    }

    /// Copies that members want and lack.
    pub fn wanted(&self) -> Sum {
        Sum::new(self.wanted, self.have_all_answered() && !self.is_unsettled)
    }

    /// The wanted copies whose chunks have fewer than five.
    pub fn short(&self) -> Sum {
        Sum::new(self.short, self.have_all_answered() && !self.is_unsettled)
    }

    pub fn have_all_answered(&self) -> bool {
        !self.is_unreached && self.answered == self.members
    }

    /// A member may say any number.
    fn plus(self, other: Self) -> Self {
        Self {
            members: self.members + other.members,
            answered: self.answered + other.answered,
            silent: self.silent + other.silent,
            is_unreached: self.is_unreached || other.is_unreached,
            is_unsettled: self.is_unsettled || other.is_unsettled,
            copies: self.copies.saturating_add(other.copies),
            bytes: self.bytes.saturating_add(other.bytes),
            wanted: self.wanted.saturating_add(other.wanted),
            short: self.short.saturating_add(other.short),
            full: self.full + other.full,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct SectionHealth {
    pub condition: SectionCondition,
    pub tally: MemberSums,
    /// None until half of its adults have answered.
    pub room: Option<Capacity>,
}

/// The bytes of chunks that a section has, before copies are made, and about how many it can take.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Capacity {
    stored: f64,
    most: f64,
}

impl Capacity {
    /// From the capacity of each adult that has answered, and what its share takes.
    fn estimate(section: &Section, params: &Params, answers: &MemberAnswers) -> Option<Self> {
        let stats = section.adults().filter_map(|(_, adult)| *answers.get(&adult.key)?);
        let disks = Vec::from_iter(stats.map(|stats| {
            let capacity = stats.capacity.unwrap_or(u64::MAX) as f64;
            (capacity * PLANNED_FILL, capacity.min(stats.needed as f64))
        }));
        let adults = section.adults().count();
        // Those that have answered stand for all.
        let copies =
            (section.planned_copies(params).min(adults) * disks.len()) as f64 / adults as f64;
        let stored = disks.iter().map(|(_, needed)| needed).sum::<f64>() / copies;
        // A disk holds one copy of each chunk at most, so the largest count only up to the answer.
        let mut sizes = Vec::from_iter(disks.iter().map(|(size, _)| *size));
        sizes.sort_by(|a, b| b.total_cmp(a));
        let without_largest =
            |count: usize| sizes[count..].iter().sum::<f64>() / (copies - count as f64);
        let most = (0..copies.ceil() as usize).map(without_largest).reduce(f64::min)?;
        (2 * disks.len() >= adults).then_some(Self { stored, most })
    }

    pub fn percent_full(self) -> u64 {
        (100.0 * self.stored / self.most.max(1.0)).min(100.0) as u64
    }

    pub fn free_bytes(self) -> u64 {
        (self.most - self.stored) as u64
    }
}

pub(crate) struct NetworkHealth {
    pub map: Map,
    pub answers: MemberAnswers,
    /// One for each anchor of the map.
    pub sections: BTreeMap<Prefix, SectionHealth>,
    /// With elders that still sit although they have gone.
    pub members: HashSet<PublicKey>,
    pub total: MemberSums,
    /// The most that `total.wanted` has been since it was last zero: the size of this repair.
    pub most_wanted: u64,
    /// Why this gateway must be upgraded, if it must.
    pub outdated: Option<Outdated>,
    /// When the members with the oldest answers were asked.
    pub asked: Option<Instant>,
}

impl NetworkHealth {
    /// Under the prefixes that are `unsettled`, the answers may not yet tell of a member's loss.
    pub fn new(
        params: &Params,
        map: Map,
        answers: MemberAnswers,
        unsettled: &BTreeSet<Prefix>,
        wanted_before: u64,
    ) -> Self {
        let judge = |(prefix, anchor): (&Prefix, &Anchor)| {
            let unknown = SectionHealth {
                condition: SectionCondition::Unknown,
                tally: MemberSums { is_unreached: true, ..MemberSums::default() },
                room: None,
            };
            let is_unsettled = unsettled.iter().any(|other| other.overlaps(*prefix));
            let mut verdict = anchor
                .section()
                .map_or(unknown, |section| judge(section, params, &answers, is_unsettled));
            if map.forks().any(|fork| fork.prefix.overlaps(*prefix)) {
                verdict.condition = SectionCondition::Forked;
            }
            (*prefix, verdict)
        };
        let sections: BTreeMap<_, _> = map.anchors().iter().map(judge).collect();
        let members = map.anchors().values().filter_map(Anchor::section).flat_map(|s| s.keys());
        let members = members.collect();
        let total =
            sections.values().map(|v| v.tally).fold(MemberSums::default(), MemberSums::plus);
        let most_wanted = if total.wanted == 0 { 0 } else { wanted_before.max(total.wanted) };
        Self { map, answers, sections, members, total, most_wanted, outdated: None, asked: None }
    }

    pub fn is_silent(&self, member: &PublicKey) -> bool {
        self.answers.get(member) == Some(&None)
    }

    /// The section that will refuse publishers first, and its room. New chunks fall evenly on all
    /// addresses, so with it comes how many bytes of them the whole network takes until then.
    pub fn tightest(&self) -> Option<(Prefix, Capacity, u64)> {
        let rooms = self.sections.iter().filter_map(|(prefix, verdict)| {
            let sections = 2u64.saturating_pow(prefix.depth().into());
            Some((*prefix, verdict.room?, verdict.room?.free_bytes().saturating_mul(sections)))
        });
        rooms.min_by_key(|(_, _, bytes)| *bytes)
    }

    /// How many of the members that have answered run each release. A member may name any.
    pub fn releases(&self) -> BTreeMap<Release, usize> {
        let answers = self.answers.iter().filter(|(key, _)| self.members.contains(key));
        let mut counts =
            Vec::from_iter(count_each(answers.filter_map(|(_, it)| Some((*it)?.release))));
        counts.sort_by_key(|(_, nodes)| Reverse(*nodes));
        counts.into_iter().take(MOST_RELEASES).collect()
    }

    /// How many sections are under the rules of each protocol.
    pub fn rules(&self) -> BTreeMap<u32, usize> {
        count_each(self.map.anchors().values().filter_map(|it| Some(it.section()?.protocol)))
    }

    /// How many sections are in this condition.
    pub fn count(&self, condition: SectionCondition) -> usize {
        self.sections.values().filter(|verdict| verdict.condition == condition).count()
    }
}

fn count_each<T: Ord>(values: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1);
    counts
}

fn judge(
    section: &Section,
    params: &Params,
    answers: &MemberAnswers,
    is_unsettled: bool,
) -> SectionHealth {
    let heard = section.members.values().map(|member| answers.get(&member.key));
    let none = MemberSums { is_unsettled, ..MemberSums::default() };
    let tally = heard.map(MemberSums::of_member).fold(none, MemberSums::plus);
    let seats = section.authority.seats.iter();
    let present = seats.filter(|seat| answers.get(&seat.key) != Some(&None)).count();
    let condition = if present < section.authority.quorum() {
        SectionCondition::NoQuorum
    } else if tally.short > 0 {
        SectionCondition::Short
    } else if tally.silent > 0 || tally.wanted > 0 {
        SectionCondition::Mending
    } else if tally.answered * 2 < tally.members {
        SectionCondition::Unknown
    } else if tally.wanted() == Sum::Exactly(0) {
        SectionCondition::Sound
    } else {
        SectionCondition::Mending
    };
    SectionHealth { condition, tally, room: Capacity::estimate(section, params, answers) }
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::history::Member;
    use sectionstore_protocol::testing::Cast;

    use super::*;

    #[test]
    fn a_sections_room_is_bounded_by_its_small_disks_and_no_one_liar_moves_it_far() {
        let params = Params { spares: 2, ..Params::default() };
        let cast = Cast::new(params);
        let mut state = (*Section::genesis(&cast.network).state).clone();
        let member = *state.members.values().next().unwrap();
        let member = |n| {
            (sectionstore_protocol::Address([n; 32]), Member { key: PublicKey([n; 32]), ..member })
        };
        state.members = (0..20).map(member).collect();
        let section = Section { certified: None, state: state.into() };
        let room = |largest: u64| {
            let stats = |n| Stats {
                capacity: Some(if n == 0 { largest } else { 1000 }),
                needed: 350,
                ..Stats::default()
            };
            let answers = (0..20).map(|n| (PublicKey([n; 32]), Some(stats(n)))).collect();
            let room = Capacity::estimate(&section, &params, &answers).unwrap();
            (room.percent_full(), room.free_bytes())
        };
        assert_eq!(room(1000), (43, 1285));
        assert_eq!(room(u64::MAX), (39, 1533));
        assert_eq!(Capacity::estimate(&section, &params, &MemberAnswers::new()), None);
    }
}
