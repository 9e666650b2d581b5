//! One picture of the network: the verified map, judged by what its members have said.

use std::collections::{BTreeMap, HashMap, HashSet};

use sectionstore_protocol::history::Section;
use sectionstore_protocol::map::{Anchor, Map};
use sectionstore_protocol::wire::custody::Stats;
use sectionstore_protocol::{Prefix, PublicKey};

/// The latest answer of each member that has been asked; None for silence.
pub(crate) type Answers = HashMap<PublicKey, Option<Stats>>;

/// How a section is doing, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    /// It has two certified histories.
    Forked,
    /// Too many of its elders are silent for it to decide anything.
    NoQuorum,
    /// Some of its chunks have fewer than five copies.
    Short,
    /// Members are silent, or spares and newcomers are fetching.
    Mending,
    /// It has not been reached, or its members have not been asked yet.
    Unknown,
    Sound,
}

impl Condition {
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

/// Sums over members. Several may lack one chunk, so these count copies and not chunks.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tally {
    pub members: usize,
    pub silent: usize,
    pub copies: u64,
    pub bytes: u64,
    /// Copies that members want and lack.
    pub wanted: u64,
    /// Those of them whose chunks have fewer than five.
    pub short: u64,
}

impl Tally {
    fn of_member(answer: Option<&Option<Stats>>) -> Self {
        let Stats { chunks, bytes, wanted, short, .. } =
            answer.copied().flatten().unwrap_or_default();
        let silent = matches!(answer, Some(None)).into();
        Self { members: 1, silent, copies: chunks, bytes, wanted, short }
    }

    /// A member may say any number.
    fn plus(self, other: Self) -> Self {
        Self {
            members: self.members + other.members,
            silent: self.silent + other.silent,
            copies: self.copies.saturating_add(other.copies),
            bytes: self.bytes.saturating_add(other.bytes),
            wanted: self.wanted.saturating_add(other.wanted),
            short: self.short.saturating_add(other.short),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Verdict {
    pub condition: Condition,
    pub tally: Tally,
}

pub(crate) struct Health {
    pub map: Map,
    pub answers: Answers,
    /// One for each anchor of the map.
    pub sections: BTreeMap<Prefix, Verdict>,
    /// With elders that still sit although they have gone.
    pub members: HashSet<PublicKey>,
    pub total: Tally,
    /// The most that `total.wanted` has been since it was last zero: the size of this repair.
    pub most_wanted: u64,
}

impl Health {
    pub fn new(map: Map, answers: Answers, wanted_before: u64) -> Self {
        let judge = |(prefix, anchor): (&Prefix, &Anchor)| {
            let unknown = Verdict { condition: Condition::Unknown, tally: Tally::default() };
            let mut verdict = anchor.section().map_or(unknown, |section| judge(section, &answers));
            if map.rivals().any(|rivals| rivals.prefix.overlaps(*prefix)) {
                verdict.condition = Condition::Forked;
            }
            (*prefix, verdict)
        };
        let sections: BTreeMap<_, _> = map.anchors().iter().map(judge).collect();
        let members = map.anchors().values().filter_map(Anchor::section).flat_map(|s| s.keys());
        let members = members.collect();
        let total = sections.values().map(|v| v.tally).fold(Tally::default(), Tally::plus);
        let most_wanted = if total.wanted == 0 { 0 } else { wanted_before.max(total.wanted) };
        Self { map, answers, sections, members, total, most_wanted }
    }

    pub fn is_silent(&self, member: &PublicKey) -> bool {
        self.answers.get(member) == Some(&None)
    }

    /// How many sections are in this condition.
    pub fn count(&self, condition: Condition) -> usize {
        self.sections.values().filter(|verdict| verdict.condition == condition).count()
    }
}

fn judge(section: &Section, answers: &Answers) -> Verdict {
    let heard = section.members.values().map(|member| answers.get(&member.key));
    let tally = heard.clone().map(Tally::of_member).fold(Tally::default(), Tally::plus);
    let seats = section.authority.seats.iter();
    let present = seats.filter(|seat| answers.get(&seat.key) != Some(&None)).count();
    let condition = if present < section.authority.quorum() {
        Condition::NoQuorum
    } else if tally.short > 0 {
        Condition::Short
    } else if tally.silent > 0 || tally.wanted > 0 {
        Condition::Mending
    } else if heard.flatten().count() * 2 < tally.members {
        Condition::Unknown
    } else {
        Condition::Sound
    };
    Verdict { condition, tally }
}
