//! One withdrawal, as the steward's folder records it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::SystemTime;

use sectionstore_client::cover::{LineOutcome, TakedownLine, Target};
use sectionstore_client::{Link, Root};
use sectionstore_protocol::notice::{Takedown, Takedowns};
use sectionstore_protocol::{Address, Notices, PublicKey};
use serde::{Deserialize, Serialize};

/// What stands for chunks in the notice of which the steward's folder has no record.
pub const UNRECORDED: &str = "chunks that were withdrawn with another copy of this folder";
/// How a withdrawal of lost chunks begins to describe itself. No name has a space.
pub const LOST: &str = "chunks by address";

/// What the steward has asked for, and the chunks that this has come to.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Withdrawal {
    /// By which commands name it.
    pub number: u64,
    /// What the steward has asked for.
    pub what: String,
    /// The link, the path in it and what that leads to. None if it is only a set of chunks.
    pub place: Option<(Link, String, Link)>,
    /// Whether this command was given it as `NAME/path`. A version that comes meanwhile then spares nothing there.
    #[serde(skip)]
    pub is_of_newest: bool,
    /// Whether it has only ever been given as `NAME@VERSION/path`. Releases up to 0.5.0 have not noted that, so
    /// their withdrawals name no other version.
    #[serde(default = "in_doubt")]
    pub is_of_one_version: bool,
    /// The withdrawals that have brought it along, as another form of their sheets. None if a person has named it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub form_of: BTreeSet<u64>,
    /// Where releases up to 0.4.0 have kept the links that are spared.
    #[serde(default, skip_serializing)]
    pub spare: Vec<Link>,
    /// Whether such a release seems to have withdrawn this link after it had spared it. Its file cannot prove that
    /// order, so the link stays spared until this very withdrawal is purged.
    #[serde(default)]
    pub follows_old_spare: bool,
    /// Its chunks that nodes keep, and refuse to readers.
    pub withdrawn: BTreeSet<Address>,
    /// Those that they delete.
    pub purged: BTreeSet<Address>,
    /// The grant, if this is all that one has written.
    #[serde(default)]
    pub written_by: Option<PublicKey>,
    /// The newest version of that grant's register, if the grant is revoked. With that withdrawn, nothing that
    /// the register lists is due. It is in no [line](Self::line), as no other takedown can cover a version.
    #[serde(default)]
    pub register: Option<Address>,
    /// The number of that register's newest version when this was last asked for. A grant that is not revoked lists
    /// further records, and those spare like any other. Releases up to 0.6.0 have not noted it.
    #[serde(default = "all_versions")]
    pub listed_until: u64,
    /// The grants that have saved it, as a purge has found them. A later one could no longer tell.
    #[serde(default)]
    pub savers: BTreeSet<PublicKey>,
    /// Where releases up to 0.6.0 have kept what is now in the [catalog](crate::catalog).
    #[serde(default, skip_serializing)]
    pub copy: Option<PathBuf>,
    /// In a copy or the catalog: the chunks of its records that the purge has left, as others have them too. With its
    /// pages purged, nothing else shows that an undo needs these.
    #[serde(default)]
    pub relies_on: BTreeSet<Address>,
    /// Whether a chunk under it may have been purged, or a page could not be read, when it was last asked for. Releases up to 0.6.0 have
    /// not noted that.
    #[serde(default = "in_doubt")]
    pub may_have_more: bool,
    /// Whether an undo of its purge has begun, and has not yet saved all chunks again.
    #[serde(default)]
    pub is_returning: bool,
    /// The highest number that any withdrawal had when this one was last asked for.
    #[serde(default)]
    pub asked_after: u64,
    /// When it was last signed, until a purge has waited for it to be known. No rule goes by the time itself.
    #[serde(default)]
    pub signed_at: Option<SystemTime>,
}

fn all_versions() -> u64 {
    u64::MAX
}

fn in_doubt() -> bool {
    true
}

impl Withdrawal {
    /// How `--json` shows it.
    pub fn describe(&self, spared: impl Serialize) -> serde_json::Value {
        let hex = |all: &BTreeSet<Address>| Vec::from_iter(all.iter().map(Address::to_string));
        serde_json::json!({
            "number": self.number, "what": self.what, "spared": spared, "form_of": self.form_of,
            "withdrawn": hex(&self.withdrawn), "purged": hex(&self.purged),
        })
    }

    /// As readers meet it, after the purges of other copies of the folder too.
    pub fn under(&self, takedowns: &Takedowns) -> Self {
        let mut now = self.clone();
        now.purged.extend(now.withdrawn.extract_if(.., |chunk| takedowns.is_purged(chunk)));
        now
    }

    /// Notes the `outcome` of its walk, when it is asked for. Of its chunks that are not yet `recorded`, it then keeps
    /// only those that the caller takes from the cover.
    pub fn note_walk(
        &mut self,
        outcome: &LineOutcome,
        recorded: &BTreeSet<Address>,
        takedowns: &Takedowns,
    ) {
        let is_lost = self.is_lost();
        self.withdrawn.retain(|chunk| is_lost || recorded.contains(chunk));
        // A purged chunk has no stamp, so any may be a grant's.
        let is_purged = match self.written_by {
            Some(_) => takedowns.all(Takedown::Purged).next().is_some(),
            None => outcome.covered.iter().any(|chunk| takedowns.is_purged(chunk)),
        };
        self.may_have_more = outcome.unread.is_some() || is_purged;
    }

    /// Its grant, with the last version of that grant's register that it has taken down.
    pub fn disowned(&self) -> Option<(PublicKey, u64)> {
        self.written_by.zip(Some(if self.register.is_some() {
            u64::MAX
        } else {
            self.listed_until
        }))
    }

    /// Notes that a purge deletes what `goes`, and gives its own chunks among that.
    pub fn note_purge(&mut self, goes: &BTreeSet<Address>) -> BTreeSet<Address> {
        let gone = BTreeSet::from_iter(self.withdrawn.extract_if(.., |chunk| goes.contains(chunk)));
        self.purged.extend(&gone);
        self.is_returning = false;
        gone
    }

    /// Whether `other` is this one, asked for again.
    pub fn is_same(&self, other: &Self) -> bool {
        self.place == other.place && self.what == other.what
    }

    /// The chunks on the nodes that an undo of it, or of its purge, would need. The root's list has those that are `purged`.
    pub(crate) fn needs(&self, purged: &BTreeSet<Address>) -> BTreeSet<Address> {
        let is_purged = !self.purged.is_disjoint(purged);
        self.withdrawn.iter().chain(self.relies_on.iter().filter(|_| is_purged)).copied().collect()
    }

    /// Whether its chunks were given up as lost.
    pub fn is_lost(&self) -> bool {
        self.what.starts_with(LOST)
    }

    /// Whether nodes serve any of its chunks, if their notices are `theirs`.
    pub fn is_ended_by(&self, theirs: &Notices) -> bool {
        self.withdrawn.iter().any(|chunk| is_served(theirs, chunk))
    }

    /// Whether more is ended than the chunks that another's undo has freed.
    pub fn is_wholly_ended_by(&self, theirs: &Notices) -> bool {
        let tops = self.top().iter().filter(|top| self.withdrawn.contains(top));
        tops.chain(&self.register).any(|chunk| is_served(theirs, chunk))
            || self.withdrawn.iter().all(|chunk| is_served(theirs, chunk))
    }

    /// The chunks without which no reader gets what was asked for.
    pub fn top(&self) -> &[Address] {
        self.place.as_ref().map_or(&[], |(.., link)| link.top())
    }

    /// Whether a second walk may find more chunks under it.
    pub fn is_open(&self) -> bool {
        self.may_have_more && self.place.is_some()
    }

    /// Whether all of the `other` lies under it.
    pub fn contains(&self, other: &Self) -> bool {
        let has = |top| self.withdrawn.contains(top) || self.purged.contains(top);
        !other.top().is_empty() && other.top().iter().all(has)
    }

    /// The version or the link in which its path begins.
    pub fn root(&self) -> Option<Root> {
        self.named().or(self.place.as_ref().map(|(root, ..)| Root::Link(root.clone())))
    }

    /// Its paths, and the chunks that it has withdrawn. No others are looked for if it `is_closed`.
    pub fn line(&self, is_closed: bool) -> TakedownLine {
        let known = Vec::from_iter(self.withdrawn.iter().copied());
        let Some((root, path, link)) = self.place.clone() else {
            return TakedownLine::of_chunks(known);
        };
        let named = match self.named() {
            Some(Root::Name(name, _)) if self.is_of_newest => Some(Root::Name(name, None)),
            named => named,
        };
        TakedownLine {
            named,
            target: Target::Found(link),
            known,
            is_closed,
            ..TakedownLine::new(root, path)
        }
    }

    /// Its link, if it was asked for by that alone.
    pub fn own_link(&self) -> Option<&Link> {
        let (root, path, _) = self.place.as_ref()?;
        (self.named().is_none() && path.split('/').all(str::is_empty)).then_some(root)
    }

    /// The version by which its [place](Self::place) was given, if not by a link.
    pub fn named(&self) -> Option<Root> {
        self.what.split('/').next()?.parse().ok().filter(|start| matches!(start, Root::Name(..)))
    }
}

/// Takes out of what `goes` the chunks that an undo of the `others`, or of their purges, would need. Gives the numbers
/// of those that do. The root's list has the chunks that are `purged`.
pub fn leave_what_others_need<'a>(
    others: impl Iterator<Item = &'a Withdrawal>,
    goes: &mut BTreeSet<Address>,
    purged: &BTreeSet<Address>,
) -> BTreeSet<u64> {
    let (mut numbers, mut needed) = (BTreeSet::new(), BTreeSet::new());
    for other in others {
        let shared = &other.needs(purged) & goes;
        numbers.extend((!shared.is_empty()).then_some(other.number));
        needed.extend(shared);
    }
    goes.retain(|chunk| !needed.contains(chunk));
    numbers
}

/// Whether nodes give readers `chunk`, if their notices are `theirs`.
pub fn is_served(theirs: &Notices, chunk: &Address) -> bool {
    let lists = [theirs.withdrawn(), &theirs.root().purged];
    lists.iter().all(|it| theirs.contains(it, &chunk.0) == Some(false))
}

#[test]
fn a_purge_leaves_what_another_withdrawal_has_and_what_a_copy_in_force_relies_on() {
    let chunks = |all: &[u8]| BTreeSet::from_iter(all.iter().map(|it| Address([*it; 32])));
    let copied = |number, purged, shared| Withdrawal {
        number,
        purged: chunks(&[purged]),
        relies_on: chunks(&[shared]),
        ..<_>::default()
    };
    // The third has been undone, or was never signed.
    let withdrawn = Withdrawal { number: 1, withdrawn: chunks(&[1, 7]), ..<_>::default() };
    let others = [withdrawn, copied(2, 8, 2), copied(3, 9, 3)];
    let mut goes = chunks(&[1, 2, 3, 4]);
    assert_eq!(leave_what_others_need(others.iter(), &mut goes, &chunks(&[8])), [1, 2].into());
    assert_eq!(goes, chunks(&[3, 4]));
}
