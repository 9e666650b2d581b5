//! What happened, as a hash and as lines to read.

use std::fmt;

use sectionstore_protocol::Time;
use sectionstore_protocol::history::{Batch, Change, Intent};
use sectionstore_protocol::{Address, Network};

/// How much of a run is printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    /// Nothing.
    Nothing,
    /// Faults, entries, standings and clients' operations.
    Story,
    /// Every message and all work on chunks as well.
    Messages,
}

pub struct Trace {
    detail: Detail,
    hash: u64,
}

impl Trace {
    /// Keeps a message that carries a whole section to a line or two.
    const LINE_CHARS: usize = 400;

    pub fn new(detail: Detail) -> Self {
        Self { detail, hash: 0 }
    }

    pub fn hash(&self) -> u64 {
        self.hash
    }

    /// Makes the hash depend on `values` and their order. This is FNV-1a over words.
    pub fn mix<const N: usize>(&mut self, values: [u64; N]) {
        for value in values {
            self.hash = (self.hash ^ value).wrapping_mul(0x100_0000_01b3);
        }
    }

    pub fn tell(&self, detail: Detail, now: Time, line: fmt::Arguments) {
        if detail <= self.detail {
            println!("{:10.3} {:.*}", now.0.as_secs_f64(), Self::LINE_CHARS, line.to_string());
        }
    }

    pub fn tells(&self, detail: Detail) -> bool {
        detail <= self.detail
    }
}

/// A change in a few words, with each address as `name` gives it.
pub fn describe(network: &Network, change: &Change, name: impl Fn(&Address) -> String) -> String {
    let names = |addresses: &mut dyn Iterator<Item = &Address>| {
        addresses.map(&name).collect::<Vec<_>>().join(" ")
    };
    match change {
        Change::Batch(batch) => format!("batch [{}]", list(network, batch, &name).join(", ")),
        Change::Handover { ready } => format!("handover to {}", names(&mut ready.keys())),
        Change::Split { ready, .. } => format!("split to {}", names(&mut ready.keys())),
        Change::PrepareMerge { depth, .. } => format!("prepare to merge up to depth {depth}"),
        Change::Seal { .. } => "seal".into(),
        Change::CommitMerge { sealed, .. } => format!("absorb {:?}", sealed.prefix()),
        Change::Refound(state) => format!("re-found by {}", names(&mut state.members.keys())),
    }
}

fn list(network: &Network, batch: &Batch, name: impl Fn(&Address) -> String) -> Vec<String> {
    use sectionstore_protocol::history::Observation::{Inactive, Refuses, Unreachable};

    let joins =
        batch.joins.iter().map(|j| format!("admit {}", name(&j.invitation.address(network))));
    let member_requests =
        batch.member_requests.iter().map(|member_request| match member_request.intent {
            Intent::Serve(radius) => {
                format!("{} serves with {radius:?}", name(&member_request.address))
            }
            Intent::Trim(radius) => {
                format!("{} trims to {radius:?}", name(&member_request.address))
            }
            Intent::Leave => format!("let go {}", name(&member_request.address)),
        });
    let bans = batch.bans.iter().map(|ban| format!("ban key {:?}", ban.voter()));
    let observations = batch.observations.iter().map(|observation| match observation {
        Unreachable(address) => format!("remove {}", name(address)),
        Refuses(address) => format!("demote {}", name(address)),
        Inactive(address) => format!("rank last {}", name(address)),
        other => format!("{other:?}"),
    });
    let versions =
        batch.versions.iter().map(|v| format!("{}@{}", v.version.name, v.version.number));
    joins.chain(member_requests).chain(bans).chain(observations).chain(versions).collect()
}
