//! Turns a record that an operator names into the links and chunks of a [`Denial`], once.
//!
//! The record's *targets* are what its path leads to: in every version so far, if it has a name without a number. They
//! are denied wherever they lie. So is all within them, except what a collection reaches without passing through any
//! denial's target. That is *spared*, so that denying one bag leaves `bagit.txt` in the others.
//!
//! The record's own path in its name's newest version spares no file, or adding a file to a denied folder would bring
//! the others back. A link has no such path, and only a person can tell whether its folder is a stranger's copy or an
//! earlier state of the collection's own. So that is asked.
//!
//! A name's targets and what it spares come from one version. In a later one the folder may have grown, be no target, and
//! so spare all its files. A folder that has only spared files is not denied, as the next bag that is uploaded file by file
//! passes through the same state. Nor is a chunk of one repeated byte, which says nothing of any record.
//!
//! What cannot be read spares nothing, and makes the denial incomplete. Only the steward can read a withdrawn page, and
//! nobody a purged one, but both can come back. What lies under such a page is taken down too, or was spared. So the denial
//! takes all chunks that are taken down, and says what that leaves out.

use std::collections::{BTreeSet, HashMap, HashSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::{Error, FolderLink, Link, Reader, Reference, Root, Unread, Visitor};
use sectionstore_protocol::Address;
use sectionstore_protocol::names::Head;
use sectionstore_protocol::notice::{Takedown, Takedowns};

use super::file::{Denial, Denials};
use super::unless_withdrawn;

/// Each takes a few reads in a row, and a busy name gains 3,600 an hour.
const VERSIONS_AT_ONCE: usize = 32;
/// The links and chunks of one denial. So many nearly fill a list's file.
const MOST_ITEMS: usize = 2_000_000;
const UNKNOWN_FILES: &str = "its files are NOT denied where another folder has them, nor those that the \
                             takedown has spared; meanwhile all that is withdrawn now, or purged, stays \
                             refused by its own link";

/// A record on its way to a denial.
pub struct Finding {
    /// As the operator gave it.
    pub record: Reference,
    /// It has no targets if the record leads nowhere.
    pub denial: Denial,
    /// Why the denial may cover too little or too much, each as a part of a sentence.
    pub problems: Vec<String>,
    /// A path to each file that is spared, sorted.
    pub spared: Vec<String>,
    /// The paths at which the collections have a target, sorted.
    pub places: Vec<String>,
    /// Whether it is a link's folder which no collection has, although one has some of its files. Those are spared.
    pub is_in_doubt: bool,
    /// Chunks that an earlier release has denied for it. A link that names only such chunks is not spared either.
    pub never_spared: HashSet<Address>,
    /// The versions, or the link, in which its path leads somewhere, the earliest first.
    pub found_in: Vec<(Root, Link)>,
    /// Whether a page within its targets is taken down, and may come back.
    has_hidden_page: bool,
    /// What its path leads to in the newest version.
    later_states: Vec<(String, Link)>,
    /// Its name, and the newest version from which its targets come.
    newest: Option<(String, Result<Link, Error>)>,
    /// What its path leads to in the last version in which that is not empty.
    last_states: Vec<Link>,
}

impl Finding {
    /// What can be denied before the search. A folder's earlier state may turn out to have only spared files.
    pub fn interim(&self) -> Denial {
        let mut denial = self.denial.clone();
        denial.targets.retain(|it| matches!(it, Link::File(_)) || self.last_states.contains(it));
        denial
    }
}

/// What spares the files and chunks that it reaches.
#[derive(Default)]
pub struct Sparing {
    /// Each with the name by which it is shown, and its link or why that cannot be read.
    pub collections: Vec<(String, Result<Link, Error>)>,
    /// Whether `LINK` spares for a record `LINK/path`.
    pub has_own_links: bool,
}

/// Reads the network for denials.
pub struct Resolver {
    reader: Reader,
    takedowns: Takedowns,
    are_purges_final: bool,
}

impl Resolver {
    /// The `takedowns` tell what is withdrawn from what is lost.
    pub fn new(reader: &Reader, takedowns: Takedowns) -> Self {
        Self {
            reader: unless_withdrawn(reader, takedowns.clone()),
            takedowns,
            are_purges_final: false,
        }
    }

    /// The same for a `reader` with the steward's key, to which nodes give what is withdrawn.
    pub fn for_steward(reader: &Reader, takedowns: Takedowns) -> Self {
        let own = takedowns.clone();
        let check = move |it| if own.is_purged(&it) { Err(Error::TakenDown(it)) } else { Ok(()) };
        Self { reader: reader.clone().with_filter(check), takedowns, are_purges_final: false }
    }

    /// Takes the operator's word for whether what is purged will never come back.
    #[must_use]
    pub fn with_final_purges(self, are_purges_final: bool) -> Self {
        Self { are_purges_final, ..self }
    }

    /// It fails at once for what this resolver cannot read.
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// Whether `page` is taken down, and may come back.
    fn is_hidden(&self, page: &Address) -> bool {
        self.takedowns
            .of(page)
            .is_some_and(|it| it == Takedown::Withdrawn || !self.are_purges_final)
    }

    /// Finds the targets of `record`, which takes only a few reads. If it has a name, that is at `head`.
    pub async fn find(&self, record: Reference, head: Option<Head>) -> Finding {
        let mut finding = Finding {
            denial: Denial { record: record.to_string(), ..Denial::default() },
            record,
            problems: Vec::new(),
            spared: Vec::new(),
            places: Vec::new(),
            is_in_doubt: false,
            never_spared: HashSet::new(),
            found_in: Vec::new(),
            has_hidden_page: false,
            later_states: Vec::new(),
            newest: None,
            last_states: Vec::new(),
        };
        if let (Root::Name(name, _), Some(head)) = (&finding.record.root, head) {
            let newest = self.reader.version(head.record).await;
            finding.newest = Some((name.to_string(), newest.map(|it| it.link().clone())));
        }
        if let Err(cause) = self.find_targets(&mut finding, head).await {
            finding.problems.push(cause.to_string());
        }
        let is_found = !finding.denial.targets.is_empty();
        finding.denial.targets.retain(|link| !is_empty(link));
        if finding.denial.targets.is_empty() && finding.problems.is_empty() {
            finding.problems.push(match is_found {
                true => "it is empty, and all that are have one link: remove it with `rm`".into(),
                false if self.are_purges_final => {
                    "its path leads nowhere, or into what is purged".into()
                }
                false => Error::NoSuchPath(finding.record.path.clone()).to_string(),
            });
        }
        finding
    }

    async fn find_targets(&self, finding: &mut Finding, head: Option<Head>) -> Result<(), Error> {
        let (reader, Reference { root, path }) = (&self.reader, &finding.record);
        let starts = match (root, head) {
            (Root::Link(link), _) => vec![(root.clone(), Ok(link.clone()))],
            (Root::Name(name, _), None) => return Err(Error::NoSuchName(name.clone())),
            (Root::Name(name, None), Some(head)) => {
                let links = reader.links_of_versions(&head).await?.into_iter();
                links.map(|(number, link)| (Root::Name(name.clone(), Some(number)), link)).collect()
            }
            (Root::Name(name, Some(number)), Some(head)) => {
                let newest = reader.version(head.record).await?;
                if !path.is_empty() {
                    // If this cannot be read, neither can the search for what is spared.
                    let twins = reader.resolve_twins(newest.link(), path).await.into_iter();
                    let found =
                        twins.filter_map(|(at, it)| Some((format!("{name}/{at}"), it.ok()?)));
                    finding.later_states.extend(found);
                }
                let version = reader.version_before(&newest, *number).await?;
                vec![(root.clone(), Ok(version.link().clone()))]
            }
        };
        let follow = |(start, link): (Root, Result<Link, Error>)| async move {
            match link {
                Ok(link) => (start, Some(link.clone()), reader.resolve_twins(&link, path).await),
                Err(cause) => (start, None, vec![(String::new(), Err(cause))]),
            }
        };
        let mut found = stream::iter(starts).map(follow).buffered(VERSIONS_AT_ONCE);
        while let Some((start, top, twins)) = found.next().await {
            let is_found = twins.iter().any(|it| it.1.is_ok());
            finding.found_in.extend(top.filter(|_| is_found).map(|top| (start.clone(), top)));
            let states = twins.iter().filter_map(|it| it.1.clone().ok());
            let states = Vec::from_iter(states.filter(|it| !is_empty(it)));
            if !states.is_empty() {
                finding.last_states = states;
            }
            for (_, target) in twins {
                match target {
                    Ok(link) => _ = finding.denial.targets.insert(link),
                    Err(cause) => finding.problems.extend(self.problem(&start.to_string(), &cause)),
                }
            }
        }
        Ok(())
    }

    /// None for what nobody will ever read.
    fn problem(&self, path: &str, cause: &Error) -> Option<String> {
        match cause {
            Error::Flawed(..) => None,
            Error::TakenDown(it) if self.takedowns.is_purged(it) => self.is_hidden(it).then(|| {
                format!(
                    "{path:?} cannot be read while it is purged (add --steward once the purge is undone, \
                     or --purged-for-good if it never will be)"
                )
            }),
            Error::TakenDown(_) => Some(format!(
                "{path:?} cannot be read while it is withdrawn (add --steward, or wait for an undo)"
            )),
            _ => Some(format!("{path:?} cannot be read ({cause})")),
        }
    }

    /// Finds what lies within the targets, and searches the collections once for what they spare of all `findings`.
    /// The targets in `list` spare nothing either. Findings with the same name must be from the same head.
    pub async fn finish(&self, findings: &mut [Finding], list: &Denials, sparing: &Sparing) {
        let mut blanks = Blanks::new(self.reader.chunk_bytes());
        for finding in &mut *findings {
            let name = finding.record.to_string();
            let tops = finding.denial.targets.iter().map(|link| (name.clone(), link.clone()));
            let tops = Vec::from_iter(tops);
            self.reader.visit(&tops, &mut Within { resolver: self, finding }).await;
            blanks.remove_from(&mut finding.denial);
        }
        let denials = findings.iter().map(|it| &it.denial);
        let targets = denials.clone().chain(list.all()).flat_map(|it| &it.targets);
        let later_states = Vec::from_iter(findings.iter().flat_map(|it| it.later_states.clone()));
        let sought = Sought {
            targets: targets.cloned().collect(),
            later_states: later_states.iter().map(|(_, link)| link.clone()).collect(),
            links: denials.clone().flat_map(|it| it.links.iter().cloned()).collect(),
            chunks: denials.flat_map(|it| it.chunks.iter().copied()).collect(),
        };
        let mut reached = Reached::new(&sought);
        let heads = HashMap::<_, _>::from_iter(findings.iter().filter_map(|it| it.newest.clone()));
        let is_sought = !sought.chunks.is_empty() || !sought.links.is_empty();
        for (name, link) in sparing.collections.iter().filter(|_| is_sought) {
            match heads.get(name).unwrap_or(link) {
                Ok(link) => self.reader.visit(&[(name.clone(), link.clone())], &mut reached).await,
                Err(cause) => reached.unread(name, cause.clone()),
            }
        }
        // A correction that is served keeps the chunks that it shares, so that its own link is served too.
        reached.is_in_later_states = true;
        if !sparing.collections.is_empty() {
            self.reader.visit(&later_states, &mut reached).await;
        }
        for finding in findings.iter_mut().filter(|it| !it.denial.targets.is_empty()) {
            reached.spare(finding);
            if let Root::Link(root) = finding.record.root.clone() {
                finding.is_in_doubt = finding.places.is_empty() && !finding.spared.is_empty();
                let is_searched =
                    sparing.collections.iter().any(|it| it.1.as_ref().ok() == Some(&root));
                if sparing.has_own_links && !is_searched && !finding.record.path.is_empty() {
                    let mut own = Reached::new(&sought);
                    self.reader.visit(&[(root.to_string(), root)], &mut own).await;
                    own.spare(finding);
                }
            }
            self.spare_folders(finding).await;
            let Finding { denial, problems, has_hidden_page, .. } = finding;
            let has_read_it =
                |old: &Denial| old.is_complete && old.targets.is_superset(&denial.targets);
            if *has_hidden_page && !list.all().iter().any(has_read_it) {
                denial.chunks.extend(self.takedowns.all(Takedown::Withdrawn));
                denial
                    .chunks
                    .extend(self.takedowns.all(Takedown::Purged).filter(|it| self.is_hidden(it)));
                // Only the first few are shown.
                problems.insert(problems.len().min(1), UNKNOWN_FILES.into());
            }
            denial.is_complete = problems.is_empty();
        }
    }

    /// Takes the folders out that have no denied file. The record's last state stays, as the operator has named it.
    async fn spare_folders(&self, finding: &mut Finding) {
        let Finding { record, denial, spared, last_states, problems, .. } = finding;
        let folders = denial.all_links().filter(|it| !spared.is_empty() || it.bytes() == 0);
        let folders = Vec::from_iter(folders.filter_map(|link| match link {
            Link::Folder(folder) => Some(*folder),
            Link::File(_) => None,
        }));
        let judge = |folder| {
            let denial = &*denial;
            async move { (folder, self.has_denied_file(folder, denial).await) }
        };
        let judged = stream::iter(folders).map(judge).buffer_unordered(VERSIONS_AT_ONCE);
        let (mut harmless, mut problem) = (HashSet::new(), None);
        for (folder, has_denied_file) in judged.collect::<Vec<_>>().await {
            match has_denied_file {
                Ok(true) => {}
                Ok(false) => _ = harmless.insert(Link::Folder(folder)),
                Err(cause) => problem = problem.or(self.problem(&record.to_string(), &cause)),
            }
        }
        // What lies under an unread page is not known to be denied.
        problems.extend(problem.filter(|_| problems.is_empty()));
        if !problems.is_empty() {
            return;
        }
        harmless.retain(|it| !last_states.contains(it));
        for folder in harmless {
            denial.chunks.remove(&folder.top()[0]);
            denial.links.remove(&folder);
            denial.spared_targets.extend(denial.targets.take(&folder));
        }
    }

    async fn has_denied_file(&self, top: FolderLink, denial: &Denial) -> Result<bool, Error> {
        let (mut left, mut seen) = (vec![top], HashSet::new());
        while let Some(folder) = left.pop() {
            let mut entries = self.reader.list(&folder);
            while let Some(entry) = entries.try_next().await? {
                let is_denied =
                    denial.links.contains(&entry.link) || denial.targets.contains(&entry.link);
                match entry.link {
                    _ if !is_denied => {}
                    Link::File(_) => return Ok(true),
                    Link::Folder(inner) => left.extend(seen.insert(inner).then_some(inner)),
                }
            }
        }
        Ok(false)
    }
}

/// The addresses of chunks of one repeated byte. They are worked out, so that no chunk has to be read.
struct Blanks {
    chunk_bytes: u64,
    lengths: HashSet<u64>,
    chunks: HashSet<Address>,
}

impl Blanks {
    fn new(chunk_bytes: usize) -> Self {
        Self { chunk_bytes: chunk_bytes as u64, lengths: HashSet::new(), chunks: HashSet::new() }
    }

    /// A file's last chunk may have any length, so there it knows only silence, black and white.
    fn remove_from(&mut self, denial: &mut Denial) {
        for file in denial.all_links().filter(|it| matches!(it, Link::File(_))) {
            for len in [file.bytes().min(self.chunk_bytes), file.bytes() % self.chunk_bytes] {
                if self.lengths.insert(len) {
                    let bytes = (0..=u8::MAX)
                        .filter(|it| len == self.chunk_bytes || [0, u8::MAX].contains(it));
                    self.chunks
                        .extend(bytes.map(|byte| Address::of_chunk(&vec![byte; len as usize])));
                }
            }
        }
        denial.chunks.retain(|chunk| !self.chunks.contains(chunk));
    }
}

/// All empty files have one link, as do all empty folders.
fn is_empty(link: &Link) -> bool {
    link.bytes() == 0 && link.entries() == 0
}

/// Collects what lies within a finding's targets.
struct Within<'a> {
    resolver: &'a Resolver,
    finding: &'a mut Finding,
}

impl Within<'_> {
    fn has_room(&mut self) -> bool {
        let Finding { denial, problems, .. } = self.finding;
        let has_room = denial.links.len() + denial.chunks.len() < MOST_ITEMS;
        const TOO_LARGE: &str = "it has too many files and chunks: have the steward withdraw it";
        if !has_room && !problems.iter().any(|it| it == TOO_LARGE) {
            problems.push(TOO_LARGE.into());
        }
        has_room
    }
}

impl Visitor for Within<'_> {
    fn enters(&mut self, _: &str, link: &Link) -> bool {
        let enters = !is_empty(link) && self.has_room();
        if enters && !self.finding.denial.targets.contains(link) {
            self.finding.denial.links.insert(link.clone());
        }
        enters
    }

    fn chunk(&mut self, chunk: Address) {
        if self.has_room() {
            self.finding.denial.chunks.insert(chunk);
        }
    }

    fn unread(&mut self, path: &str, cause: Error) {
        if let Error::TakenDown(page) | Error::Unavailable(page) = &cause {
            self.finding.has_hidden_page |= self.resolver.is_hidden(page);
        }
        self.finding.problems.extend(self.resolver.problem(path, &cause));
    }
}

/// What a search of the collections looks for, and where it must not go.
struct Sought {
    targets: HashSet<Link>,
    later_states: HashSet<Link>,
    links: HashSet<Link>,
    chunks: HashSet<Address>,
}

/// What such a search has found of that.
struct Reached<'a> {
    sought: &'a Sought,
    /// There, only what is not denied anyway spares its chunks.
    is_in_later_states: bool,
    places: HashMap<Link, BTreeSet<String>>,
    /// Each with its first path.
    links: HashMap<Link, String>,
    chunks: HashSet<Address>,
    unread: Option<String>,
}

impl<'a> Reached<'a> {
    fn new(sought: &'a Sought) -> Self {
        let (places, links, chunks) = Default::default();
        Self { sought, is_in_later_states: false, places, links, chunks, unread: None }
    }

    fn spare(&self, finding: &mut Finding) {
        let Finding { denial, spared, places, problems, never_spared, .. } = finding;
        let is_held = |link: &Link| link.top().iter().all(|top| never_spared.contains(top));
        let links = denial.links.extract_if(|link| self.links.contains_key(link) && !is_held(link));
        let files = links.filter(|link| matches!(link, Link::File(_)));
        spared.extend(files.map(|file| self.links[&file].clone()));
        spared.sort_unstable();
        denial.chunks.retain(|chunk| !self.chunks.contains(chunk) || never_spared.contains(chunk));
        places
            .extend(denial.targets.iter().filter_map(|it| self.places.get(it)).flatten().cloned());
        places.sort_unstable();
        problems.extend(self.unread.clone());
    }
}

impl Visitor for Reached<'_> {
    fn enters(&mut self, path: &str, link: &Link) -> bool {
        let Sought { targets, later_states, links, .. } = self.sought;
        if targets.contains(link) {
            self.places.entry(link.clone()).or_default().insert(path.into());
            return false;
        } else if self.is_in_later_states {
            return !links.contains(link);
        } else if later_states.contains(link) {
            return false;
        } else if links.contains(link) {
            let first = self.links.entry(link.clone()).or_insert_with(|| path.into());
            if path < first.as_str() {
                *first = path.into();
            }
        }
        true
    }

    fn chunk(&mut self, chunk: Address) {
        self.chunks.extend(self.sought.chunks.get(&chunk));
    }

    fn unread(&mut self, path: &str, cause: Error) {
        // No reader gets into those either.
        if !matches!(cause.unread(), Unread::Flawed | Unread::TakenDown) {
            self.unread.get_or_insert_with(|| {
                format!("{path:?} cannot be read ({cause}), so nothing that it shares is spared")
            });
        }
    }
}
