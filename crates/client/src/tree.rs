//! Files and folders as one tree of chunks, for the walks that visit all of them.

use std::collections::HashSet;
use std::sync::Mutex;

use sectionstore_protocol::{Address, Hash};

use crate::file::{Shape, Span};
use crate::folder::{Page, Run};
use crate::manifest::Manifest;
use crate::{Error, Flaw, FolderEntry, Link};

/// A walk remembers at least so many manifests, in two tables of 8 MiB at most.
const GENERATION: usize = 200_000;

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

/// The manifests that a walk has met lately. Manifests may share their children, so without this a
/// few chunks could keep a walk busy for ever. One that has been forgotten is only walked again.
///
/// It keeps two generations, which take no memory until they are used.
#[derive(Default)]
pub(crate) struct SeenManifests(Mutex<[HashSet<Hash>; 2]>);

impl SeenManifests {
    pub fn is_new(&self, branch: &Branch) -> bool {
        let [young, old] = &mut *self.0.lock().expect("nothing panics under this lock");
        if young.len() == GENERATION {
            *old = std::mem::take(young);
        }
        let identity = branch.identity();
        young.insert(identity) && !old.contains(&identity)
    }
}
