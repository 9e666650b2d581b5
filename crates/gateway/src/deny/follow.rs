//! Reads the deny list's file, follows its lines down to their chunks, and says what each does.
//!
//! A line's paths are refused as soon as it has been read. A line that has been taken out stays in
//! force until every line of the file is well formed and leads to something, as a slip of the hand
//! must not bring a record back. Whatever could not be read from the network is tried again, and
//! the lines are followed again when a name has moved.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_client::cover::{self, LineOutcome, TakedownLine, Target};
use sectionstore_client::{Error, Reader, Reference, Root};
use sectionstore_protocol::Address;
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, info};

use super::named::{Expansion, NamedLine};
use super::{DenyList, saved};
use crate::metrics::Metrics;
use crate::names::Names;
use crate::place::Location;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Before manifests that could not be read are tried again.
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// The pause is also this many times the last attempt, or one lost manifest would have a large
/// collection searched without a break.
const PAUSE_PER_ATTEMPT: u32 = 4;
const RESOLVED_AT_ONCE: usize = 32;
/// The chunks of one new line that are held back while the collection is searched: 8 MiB of
/// addresses. A stranger's folder that lists the whole collection must not fill the memory.
const MOST_UNDECIDED: usize = 200_000;

pub(super) struct DenyFollower<'a> {
    list: &'a DenyList,
    reader: Reader,
    names: &'a Names,
    metrics: &'a Metrics,
    /// Those in force. Each knows the chunks that it covers.
    lines: Vec<TakedownLine>,
    /// Those that are in the file, with their numbers there.
    listed: HashMap<Location, usize>,
    /// Those in force that start with a name, each with its number if it is in the file.
    named: HashMap<NamedLine, (Option<usize>, Expansion)>,
    /// How many others in the file are malformed.
    malformed: usize,
    /// Those whose chunks need not be held back during the next search.
    followed: HashSet<Location>,
}

/// The lines of the file that are well formed, with their numbers, and what is wrong with the others.
#[derive(Default)]
pub(super) struct ParsedList {
    pub places: HashMap<Location, usize>,
    pub named: HashMap<NamedLine, usize>,
    pub mistakes: Vec<String>,
}

impl<'a> DenyFollower<'a> {
    pub fn new(list: &'a DenyList, reader: Reader, names: &'a Names, metrics: &'a Metrics) -> Self {
        let (lines, listed, followed) =
            (list.denied().lines.clone(), HashMap::new(), HashSet::new());
        let named =
            list.denied().named.iter().map(|line| (line.clone(), Default::default())).collect();
        Self { list, reader, names, metrics, lines, listed, named, malformed: 0, followed }
    }

    pub async fn watch(&mut self, file: &Path) -> Infallible {
        loop {
            let (seen, path) = (stamp(file).await, file.to_owned());
            let ParsedList { places, named, mistakes } =
                (tokio::task::spawn_blocking(move || read(&path)).await)
                    .expect("reading does not panic");
            mistakes.iter().for_each(|mistake| error!("{mistake}; no line is lifted"));
            self.named.values_mut().for_each(|(number, _)| *number = None);
            for (line, number) in named {
                self.named.entry(line).or_default().0 = Some(number);
            }
            (self.listed, self.malformed) = (places, mistakes.len());
            self.enforce_listed();
            let changed = async {
                while stamp(file).await == seen {
                    sleep(LOOK_EVERY).await;
                }
            };
            tokio::select! {
                never = self.follow() => return never,
                () = changed => {}
            }
        }
    }

    /// Puts in force every line of the file, and those that its lines with names stand for.
    fn enforce_listed(&mut self) {
        for (number, found) in self.named.values() {
            self.listed.extend(found.places.iter().filter_map(|at| Some((at.clone(), (*number)?))));
        }
        let in_force: HashSet<_> = self.lines.iter().map(place).collect();
        let new = self.listed.keys().filter(|place| !in_force.contains(place));
        self.lines
            .extend(new.map(|place| TakedownLine::new(place.root.clone(), place.path.clone())));
        self.publish_paths();
    }

    async fn follow(&mut self) -> Infallible {
        let mut moved = self.names.watch();
        loop {
            let began = Instant::now();
            moved.mark_unchanged();
            let unresolved = self.resolve().await;
            // The search may take long, and the alert must not wait for it or lapse during it.
            let gauge = &self.metrics.deny_mistakes;
            gauge.set(gauge.get().max(unresolved as i64));
            let (mistakes, must_retry) = self.cover().await.unwrap_or_else(|cause| {
                error!("cannot find the chunks under the deny list's lines: {cause}");
                (1, true)
            });
            self.metrics.deny_mistakes.set((unresolved + mistakes) as i64);
            let is_done = !must_retry
                && self.lines.iter().all(|line| line.target != Target::Unknown)
                && (unresolved == 0 || self.named.is_empty());
            let pause = PAUSE_PER_ATTEMPT * began.elapsed();
            sleep(pause).await;
            let patience = if is_done { Duration::MAX } else { RETRY_AFTER.saturating_sub(pause) };
            timeout(patience, moved.changed()).await.ok();
        }
    }

    /// Finds what the lines with names stand for, and counts those in the file that lead to nothing.
    async fn expand(&mut self) -> usize {
        let (names, reader) = (self.names, &self.reader);
        let expansions = self.named.iter_mut().filter_map(|(line, (number, found))| {
            let number = (*number)?;
            Some(async move {
                let Err(cause) = line.expand(found, names, reader).await else { return 0 };
                error!("line {number} of the deny list cannot be followed, and no line is lifted until it can: {cause}");
                1
            })
        });
        let expansions =
            stream::iter(Vec::from_iter(expansions)).buffer_unordered(RESOLVED_AT_ONCE);
        let mistakes = expansions.collect::<Vec<usize>>().await.into_iter().sum();
        self.enforce_listed();
        mistakes
    }

    /// Finds what each line leads to, and counts those in the file that lead to nothing. If there are
    /// none, it drops the lines that have been taken out.
    async fn resolve(&mut self) -> usize {
        let unexpanded = self.expand().await;
        let (reader, listed) = (&self.reader, &self.listed);
        let resolve = |line| resolve(line, reader, listed);
        stream::iter(&mut self.lines).for_each_concurrent(RESOLVED_AT_ONCE, resolve).await;
        let is_listed = |line: &TakedownLine| self.listed.contains_key(&place(line));
        let is_found = |line: &TakedownLine| matches!(line.target, Target::Found(_));
        let lost = self.lines.iter().filter(|line| is_listed(line) && !is_found(line));
        let mistakes = self.malformed + unexpanded + lost.count();
        if mistakes == 0 {
            self.lines.retain(is_listed);
            self.named.retain(|_, (number, _)| number.is_some());
        }
        self.publish_paths();
        mistakes
    }

    /// Finds the chunks that the lines cover, and has them refused. Gives the number of mistakes, and
    /// whether another attempt may find more.
    async fn cover(&mut self) -> Result<(usize, bool), Error> {
        let room = |line| if self.followed.contains(&place(line)) { 0 } else { MOST_UNDECIDED };
        let room = Vec::from_iter(self.lines.iter().map(room).map(AtomicUsize::new));
        let list = self.list;
        let hold_back = |line: usize, chunk| {
            if room[line].load(Relaxed) > 0 && list.denied_mut().undecided.insert(chunk) {
                room[line].fetch_sub(1, Relaxed);
            }
        };
        let collection = list.denied().collection.clone();
        let cover =
            cover::compute(&self.reader, &self.lines, collection.as_slice(), &hold_back).await?;

        let (mut mistakes, mut must_retry) = (0, false);
        if let Some(cause) = &cover.unread {
            error!("a part of the collection cannot be read, and spares nothing for now: {cause}");
            (mistakes, must_retry) = (1, true);
        }
        self.followed.clear();
        for (line, outcome) in self.lines.iter_mut().zip(cover.lines) {
            if matches!(line.target, Target::Found(_)) {
                mistakes += usize::from(!report(&name(line, &self.listed), &outcome));
                // Otherwise each retry would hold back what is known to be spared.
                let is_followed = outcome.unread.is_none() || outcome.spared > 0;
                self.followed.extend(is_followed.then(|| place(line)));
            }
            must_retry |= outcome.unread.is_some();
            line.known = outcome.covered;
        }
        let chunks = covered(&self.lines);
        {
            let mut denied = list.denied_mut();
            (denied.chunks, denied.undecided) = (chunks, HashSet::new());
        }
        list.covered_anew.notify_one();
        if let Some(file) = &list.saved_in
            && let Err(cause) = saved::save(file.clone(), &self.lines).await
        {
            error!(
                "cannot write {file:?}, so a restart forgets what the deny list covers: {cause}"
            );
        }
        Ok((mistakes, must_retry))
    }

    fn publish_paths(&self) {
        let bare = |line: &TakedownLine| TakedownLine {
            target: line.target.clone(),
            ..TakedownLine::new(line.root.clone(), line.path.clone())
        };
        let held = |(line, (_, found)): (&NamedLine, &(_, Expansion))| NamedLine {
            number: line.number.filter(|_| !found.places.is_empty()),
            ..line.clone()
        };
        let mut denied = self.list.denied_mut();
        denied.lines = self.lines.iter().map(bare).collect();
        denied.named = self.named.iter().map(held).collect();
        denied.find_paths();
    }
}

async fn resolve(line: &mut TakedownLine, reader: &Reader, listed: &HashMap<Location, usize>) {
    let (resolved, name) = (line.resolve(reader).await, name(line, listed));
    if let Err(cause) = resolved {
        error!("{name} cannot be followed yet, and no line is lifted until it can: {cause}");
    } else if line.target == Target::Absent && listed.contains_key(&place(line)) {
        error!("{name} names a path that its folder does not have; no line is lifted");
    }
}

/// Logs what a line covers and spares. Says whether that is what its author can have meant.
fn report(name: &str, outcome: &LineOutcome) -> bool {
    let LineOutcome { covered, spared, spared_by, has_namesake, unread, .. } = outcome;
    let example = spared_by.as_ref().map(|path| format!(", as at {:?}", format!("/{path}")));
    let effect = format!(
        "{name} covers {} chunks, and spares {spared} that the collection reaches by other paths{}",
        covered.len(),
        example.unwrap_or_default()
    );
    match unread {
        Some(cause) => error!("{effect}; there may be more, as a part cannot be read yet: {cause}"),
        None if covered.is_empty() && *spared > 0 => error!(
            "{effect}; so all of it is still served: deny those paths too, or the record's own link"
        ),
        None if *has_namesake && *spared > 0 => error!(
            "{effect}; the collection has another version at this path, which is served: deny that \
             too, or name only the files that are meant"
        ),
        None => {
            info!("{effect}");
            return true;
        }
    }
    false
}

/// The chunks that `lines` are known to cover, sorted.
pub(super) fn covered(lines: &[TakedownLine]) -> Vec<Address> {
    let mut chunks = Vec::from_iter(lines.iter().flat_map(|line| &line.known).copied());
    chunks.sort_unstable();
    chunks
}

pub(super) fn place(line: &TakedownLine) -> Location {
    Location { root: line.root.clone(), path: line.path.clone() }
}

/// How the log calls a line.
fn name(line: &TakedownLine, listed: &HashMap<Location, usize>) -> String {
    let place = place(line);
    match listed.get(&place) {
        Some(number) => format!("line {number} of the deny list ({})", place.url()),
        None => format!("a former line of the deny list ({})", place.url()),
    }
}

/// What changes when the file does, or who may read it.
async fn stamp(file: &Path) -> Option<impl PartialEq + use<>> {
    Some(sectionstore_os::revision(&tokio::fs::metadata(file).await.ok()?))
}

pub(super) fn read(file: &Path) -> ParsedList {
    let (mut listed, name) = (ParsedList::default(), file.display());
    let text = std::fs::read_to_string(file).unwrap_or_else(|cause| {
        listed.mistakes.push(format!("cannot read the deny list {name}: {cause}"));
        String::new()
    });
    let lines = text.lines().map(str::trim).zip(1..);
    for (line, at) in lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#')) {
        match line.parse() {
            Ok(Reference { root: Root::Link(root), path }) => {
                listed.places.insert(Location { root, path }, at);
            }
            // A mistyped link may well be a name, and would take nothing down.
            Ok(Reference { root: Root::Name(_, None), .. }) if !line.contains('/') => {
                listed
                    .mistakes
                    .push(format!("line {at} of {name} is no link: a whole collection is NAME/"));
            }
            Ok(Reference { root: Root::Name(name, number), path }) => {
                listed.named.insert(NamedLine { name, number, path }, at);
            }
            Err(cause) => listed.mistakes.push(format!("line {at} of {name}: {cause}")),
        }
    }
    listed
}
