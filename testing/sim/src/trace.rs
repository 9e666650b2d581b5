//! What happened, as a hash and as lines to read.

use std::fmt;

use sectionstore_protocol::Time;
use sectionstore_protocol::history::{Batch, Change, Wish};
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
        Change::Pledge { depth, .. } => format!("pledge to merge up to depth {depth}"),
        Change::Seal { .. } => "seal".into(),
        Change::Absorb { sealed, .. } => format!("absorb {:?}", sealed.prefix()),
        Change::Refound(state) => format!("re-found by {}", names(&mut state.members.keys())),
    }
}

fn list(network: &Network, batch: &Batch, name: impl Fn(&Address) -> String) -> Vec<String> {
    use sectionstore_protocol::history::Finding::{Refuses, Unfit, Unreachable};

    let joins =
        batch.joins.iter().map(|j| format!("admit {}", name(&j.invitation.address(network))));
    let petitions = batch.petitions.iter().map(|petition| match petition.wish {
        Wish::Serve(radius) => format!("{} serves with {radius:?}", name(&petition.address)),
        Wish::Leave => format!("let go {}", name(&petition.address)),
    });
    let bans = batch.bans.iter().map(|ban| format!("ban key {:?}", ban.voter()));
    let findings = batch.findings.iter().map(|finding| match finding {
        Unreachable(address) => format!("remove {}", name(address)),
        Refuses(address) => format!("demote {}", name(address)),
        Unfit(address) => format!("rank last {}", name(address)),
        other => format!("{other:?}"),
    });
    let versions =
        batch.versions.iter().map(|v| format!("{}@{}", v.version.name, v.version.number));
    joins.chain(petitions).chain(bans).chain(findings).chain(versions).collect()
}
