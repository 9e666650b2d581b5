//! Files and folders as one tree of chunks, for the walks that visit all of them.

use std::collections::BTreeSet;
use std::sync::Mutex;

use sectionstore_protocol::{Address, Hash};

use crate::budget::Budget;
use crate::file::{Shape, Span};
use crate::folder::{Page, Run};
use crate::manifest::Manifest;
use crate::reader::walk;
use crate::sync::lock;
use crate::{Error, Flaw, FolderEntry, Link};

/// The most chunks that a walk collects: 16 TiB of full ones, whose addresses take about 1 GiB.
const MOST_COLLECTED: usize = if cfg!(test) { 1 << 18 } else { 1 << 24 };

/// A chunk in the tree of a file or of a folder, with what its parent says of it.
#[derive(Clone)]
pub(crate) enum Branch {
    Span(Span),
    Run(Run),
}

/// What a manifest holds.
pub(crate) enum Below {
    /// Further parts of the same file, or of the same folder's listing.
    Branches(Vec<Branch>),
    Entries(Vec<FolderEntry>),
}

impl Below {
    /// All that it names: for entries, their top rows.
    pub fn branches(self, shape: Shape) -> Result<Vec<Branch>, Error> {
        match self {
            Self::Branches(branches) => Ok(branches),
            Self::Entries(entries) => {
                let tops = entries.iter().map(|entry| Branch::top(shape, &entry.link));
                Ok(tops.collect::<Result<Vec<_>, _>>()?.concat())
            }
        }
    }
}

impl Branch {
    /// Those that `link` itself names.
    pub fn top(shape: Shape, link: &Link) -> Result<Vec<Self>, Error> {
        Ok(match link {
            Link::File(file) => shape.top(file)?.into_iter().map(Self::Span).collect(),
            Link::Folder(folder) => vec![Self::Run(Run::whole(*folder))],
        })
    }

    pub fn address(&self) -> Address {
        match self {
            Self::Span(span) => span.address,
            Self::Run(run) => run.link.page,
        }
    }

    /// Whether it is a file's own bytes, and so has nothing below it.
    pub fn is_data(&self) -> bool {
        matches!(self, Self::Span(span) if span.is_data())
    }

    /// Two branches with the same identity have the same chunks below them. The address alone would
    /// not show that. A file's bytes may equal a manifest, and two parents may describe one
    /// manifest differently, so that it is refused under one and read under the other.
    pub fn identity(&self) -> Hash {
        match self {
            Self::Span(span) => Hash::of("span", &(span.address, span.bytes, span.height)),
            Self::Run(run) => Hash::of("run", run),
        }
    }

    /// Checks its chunk, which must not be data.
    pub fn open(&self, shape: Shape, manifest: Manifest) -> Result<Below, Flaw> {
        Ok(match self {
            Self::Span(span) => Below::Branches(
                shape.children(span, manifest)?.into_iter().map(Self::Span).collect(),
            ),
            Self::Run(run) => match run.open(manifest)? {
                Page::Index(runs) => Below::Branches(runs.into_iter().map(Self::Run).collect()),
                Page::Entries(entries) => Below::Entries(entries),
            },
        })
    }
}

/// The [`Budget`] of a walk to which paths do not matter. Manifests may share their children, so without
/// it a few chunks could keep a walk busy for ever.
#[derive(Default)]
pub(crate) struct Bounds(pub Mutex<Budget>);

impl Bounds {
    /// Notes that a manifest names `branch`, and says whether that is a manifest which must be opened.
    pub fn meet(&self, branch: &Branch) -> bool {
        lock(&self.0).meet(branch, (&(), 0), 0)
    }

    /// Notes how that went. Fails once the walk has to end.
    pub fn opened<T>(&self, branch: &Branch, outcome: &Result<T, Error>) -> Result<(), Error> {
        lock(&self.0).opened(branch, 0, outcome.as_ref().err())
    }

    /// Adds `tops` and all under them to `chunks`, until those are `enough`. It goes on past a manifest that
    /// `open` fails on, if it `passes` that error.
    pub async fn collect<F: Future<Output = Result<Vec<Branch>, Error>>>(
        &self,
        tops: Vec<Branch>,
        (chunks, enough): (&mut BTreeSet<Address>, usize),
        passes: fn(&Error) -> bool,
        open: impl Fn(Branch) -> F,
    ) -> Result<(), Error> {
        let (chunks, open) = (&Mutex::new(chunks), &open);
        let meet = &|mut branches: Vec<Branch>| {
            let mut chunks = lock(chunks);
            for branch in &branches {
                if chunks.len() < enough {
                    chunks.insert(branch.address());
                }
            }
            branches.retain(|branch| self.meet(branch));
            (chunks.len() <= MOST_COLLECTED).then_some(branches).ok_or(Error::TooVast)
        };
        let visit = |branch: Branch| async move {
            if lock(chunks).len() >= enough {
                return Ok(Vec::new());
            }
            let below = open(branch.clone()).await;
            self.opened(&branch, &below)?;
            match below {
                Err(cause) if passes(&cause) => Ok(Vec::new()),
                below => meet(below?),
            }
        };
        walk(meet(tops)?, visit).await
    }
}
