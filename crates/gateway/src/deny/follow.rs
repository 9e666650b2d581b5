//! Watches the deny list's file, follows its lines down to their chunks, and says what each does.
//!
//! A line's paths are refused as soon as it has been read. A line that has been taken out stays in
//! force until every line of the file is well formed and leads to something, as a slip of the hand
//! must not bring a record back. What a faulty line may have meant is in force in the same way. Whatever could not be read from the network is tried again, and
//! the lines are followed again when a name has moved, or the steward's takedowns have changed.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use sectionstore_client::cover::{self, LineOutcome, TakedownLine, Target};
use sectionstore_client::{Error, Link, Reader, Reference, Root, spelling};
use sectionstore_protocol::Address;
use sectionstore_protocol::notice::Takedowns;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, info, warn};

use super::list::ParsedList;
use super::named::{Expansion, LeadsTo, NamedLine};
use super::{DenyList, Reach, Walk, saved, unless_withdrawn};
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
const EXPLORED_AT_ONCE: usize = 4;
/// The chunks of one new line that are held back while the collection is searched: 8 MiB of
/// addresses. A stranger's folder that lists the whole collection must not fill the memory.
const MOST_UNDECIDED: usize = 200_000;

pub(super) struct DenyFollower<'a> {
    list: &'a DenyList,
    reader: Reader,
    /// Those that one attempt goes by, from its start to its end.
    takedowns: Takedowns,
    names: &'a Names,
    metrics: &'a Metrics,
    /// Those in force. Each knows the chunks that it covers.
    lines: Vec<TakedownLine>,
    /// Those that are in the file, with their numbers there.
    listed: HashMap<Location, usize>,
    /// The lines of the file that start with a link, as they are written there.
    written: HashMap<Location, usize>,
    /// The stored paths that such a line stands for, if it has accents: one, or one for each twin. With each, whether
    /// all folders on the way could be read.
    stored: HashMap<Location, (Vec<Location>, bool)>,
    /// Those of the stored paths that may have a twin in a page that is unavailable.
    unspelt: HashSet<Location>,
    /// What else each line of the file may have meant, unless that has been put in force.
    parts: HashMap<usize, Vec<Reference>>,
    /// Those in force that start with a name, each with its number if it is in the file.
    named: HashMap<NamedLine, (Option<usize>, Expansion)>,
    /// How many lines of the file are malformed or in doubt.
    malformed: usize,
    /// Those whose chunks need not be held back during the next search.
    followed: HashSet<Location>,
}

impl<'a> DenyFollower<'a> {
    pub fn new(list: &'a DenyList, reader: Reader, names: &'a Names, metrics: &'a Metrics) -> Self {
        let (lines, listed, followed) =
            (list.denied().lines.clone(), HashMap::new(), HashSet::new());
        let named = list
            .denied()
            .named
            .iter()
            .map(|(line, _)| (line.clone(), Default::default()))
            .collect();
        let takedowns = list.takedowns();
        Self {
            list,
            reader,
            takedowns,
            names,
            metrics,
            lines,
            listed,
            written: HashMap::new(),
            stored: HashMap::new(),
            unspelt: HashSet::new(),
            parts: HashMap::new(),
            named,
            malformed: 0,
            followed,
        }
    }

    pub async fn watch(&mut self, file: &Path) -> Infallible {
        let mut known = match &self.list.saved_in {
            Some(saved) => saved::load_unended(saved).await,
            None => Vec::new(),
        };
        loop {
            let (seen, path) = (stamp(file).await, file.to_owned());
            let collection = self.names.collection_name().cloned();
            let earlier = known.clone();
            let read = move || ParsedList::read(&path, collection.as_ref(), &earlier);
            let ParsedList {
                places,
                named,
                parts,
                mistakes,
                is_unclear,
                doubts,
                mentions,
                unended,
            } = tokio::task::spawn_blocking(read).await.expect("reading does not panic");
            mistakes.iter().chain(&doubts).for_each(|it| error!("{it}; no line is lifted"));
            if is_unclear {
                error!("no record is served until the deny list is mended, as any may be meant");
            }
            mentions.iter().for_each(|mention| warn!("{mention}"));
            self.named.values_mut().for_each(|(number, _)| *number = None);
            for (line, number) in named {
                self.named.entry(line).or_default().0 = Some(number);
            }
            self.stored.retain(|place, _| places.contains_key(place));
            (self.written, self.malformed) = (places, mistakes.len() + doubts.len());
            self.parts = parts;
            self.enforce_listed();
            self.list.denied_mut().is_unclear = is_unclear;
            if let Some(saved) = self.list.saved_in.as_ref().filter(|_| unended != known)
                && let Err(cause) = saved::save_unended(saved, &unended).await
            {
                error!("cannot write beside {saved:?}: {cause}");
            }
            known = unended;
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
        self.listed.clear();
        for (place, number) in &self.written {
            let stored =
                self.stored.get(place).map(|(all, _)| &all[..]).filter(|it| !it.is_empty());
            let stored = stored.unwrap_or(std::slice::from_ref(place));
            self.listed.extend(stored.iter().map(|at| (at.clone(), *number)));
        }
        for (number, found) in self.named.values() {
            self.listed.extend(found.places.iter().filter_map(|at| Some((at.clone(), (*number)?))));
        }
        let in_force: HashSet<_> = self.lines.iter().map(place).collect();
        // A line that has been taken out, and is still in force, holds in new versions too.
        let named = self.named.values().flat_map(|(_, found)| &found.places);
        let new: HashSet<_> =
            self.listed.keys().chain(named).filter(|at| !in_force.contains(at)).collect();
        let new = new.into_iter();
        self.lines
            .extend(new.map(|place| TakedownLine::new(place.root.clone(), place.path.clone())));
        self.publish_paths();
    }

    /// Puts in force the parts of each line that is malformed or leads nowhere, and says whether there are any.
    /// They are not in the file, so they are lifted once that has no mistake.
    fn enforce_parts(&mut self) -> bool {
        let places = self.lines.iter().filter(|line| line.target != Target::Absent);
        let named = self.named.values().filter(|(_, found)| !found.places.is_empty());
        let sound: HashSet<_> = (places.filter_map(|line| self.listed.get(&place(line)).copied()))
            .chain(named.filter_map(|(number, _)| *number))
            .collect();
        let due = Vec::from_iter(self.parts.extract_if(|number, _| !sound.contains(number)));
        let mut in_force: HashSet<_> = self.lines.iter().map(place).collect();
        for (number, part) in due.iter().flat_map(|(at, all)| all.iter().map(move |it| (at, it))) {
            error!("line {number} of the deny list may have meant {part}, which is denied for now");
            let Reference { root, path } = part.clone();
            match root {
                Root::Name(name, number) => {
                    self.named.entry(NamedLine { name, number, path }).or_default();
                }
                Root::Link(root) => {
                    let line = TakedownLine::new(root, path);
                    self.lines.extend(in_force.insert(place(&line)).then_some(line));
                }
            }
        }
        self.publish_paths();
        !due.is_empty()
    }

    async fn follow(&mut self) -> Infallible {
        let mut moved = self.names.watch();
        loop {
            let began = Instant::now();
            moved.mark_unchanged();
            self.takedowns = self.list.takedowns();
            let mut unresolved = self.resolve().await;
            if unresolved > 0 && self.enforce_parts() {
                unresolved = self.resolve().await;
            }
            // The search may take long, and the alert must not wait for it or lapse during it.
            let gauge = &self.metrics.deny_mistakes;
            gauge.set(gauge.get().max(unresolved as i64));
            let (list, names, reader) = (self.list, self.names, &self.reader());
            let named = self.named.iter().map(|(line, (_, found))| (line.clone(), found.clone()));
            let mut named = Vec::from_iter(named);
            let search = async {
                // Other records wait for this, so a sighting must not have it begin again.
                self.hold_back_new_lines().await;
                tokio::select! {
                    biased;
                    () = list.sighted_anew.notified() => {}
                    () = self.search_and_rest(began, unresolved, &mut moved) => {}
                }
            };
            tokio::select! {
                biased;
                () = search => {}
                // The search begins again, as nothing else is served until the new chunks are held back.
                () = list.until_a_line_grows(&mut named, names, reader) => {}
                () = list.keep_sparing(names, reader) => {}
            }
            for (line, found) in named {
                self.named.entry(line).and_modify(|(_, known)| *known = found);
            }
        }
    }

    /// Ends when the next attempt is due.
    async fn search_and_rest(
        &mut self,
        began: Instant,
        unresolved: usize,
        moved: &mut watch::Receiver<Option<Link>>,
    ) {
        let (mistakes, must_retry) = self.cover().await.unwrap_or_else(|cause| {
            error!("cannot find the chunks under the deny list's lines: {cause}");
            (1, true)
        });
        self.note_tried();
        self.metrics.deny_mistakes.set((unresolved + mistakes) as i64);
        let is_done = !must_retry
            && self.lines.iter().all(|line| line.target != Target::Unknown)
            && self.stored.values().all(|(_, is_whole)| *is_whole)
            && (unresolved == 0 || self.named.is_empty());
        let pause = PAUSE_PER_ATTEMPT * began.elapsed();
        let patience = if is_done { Duration::MAX } else { RETRY_AFTER.saturating_sub(pause) };
        let due = async {
            sleep(pause).await;
            timeout(patience, moved.changed()).await.ok();
        };
        let taken_down = async {
            while self.list.takedowns() == self.takedowns {
                self.list.taken_down_anew.notified().await;
            }
        };
        tokio::select! {
            () = due => {}
            () = taken_down => {}
        }
    }

    fn reader(&self) -> Reader {
        unless_withdrawn(&self.reader, self.takedowns.clone())
    }

    /// Finds how the paths of the lines with links are stored, and counts those that may have unknown twins.
    async fn find_spellings(&mut self) -> usize {
        let reader = &self.reader();
        let due = self.written.iter().filter(|(place, _)| {
            spelling::may_vary(&place.path) && !self.stored.get(place).is_some_and(|it| it.1)
        });
        let searches = due.map(|(place, number)| async move {
            let (mut all, mut unspelt, mut is_whole) = (Vec::new(), Vec::new(), true);
            for (path, link) in reader.resolve_twins(&place.root, &place.path).await {
                let at = Location { root: place.root.clone(), path };
                if let Err(cause) = link {
                    // Nobody can read what lies behind a withdrawn page.
                    unspelt.extend((!matches!(cause, Error::TakenDown(_))).then(|| at.clone()));
                    error!("line {number} of the deny list cannot be followed in every spelling yet: {cause}");
                    is_whole = false;
                }
                all.push(at);
            }
            ((place.clone(), (all, is_whole)), unspelt)
        });
        let searches = stream::iter(Vec::from_iter(searches)).buffer_unordered(RESOLVED_AT_ONCE);
        let (found, unspelt): (Vec<_>, Vec<_>) = searches.unzip().await;
        self.unspelt = unspelt.into_iter().flatten().collect();
        self.stored.extend(found);
        self.stored.values().filter(|(_, is_whole)| !is_whole).count()
    }

    /// Finds what the lines with names stand for, and counts those in the file that lead to nothing.
    async fn expand(&mut self) -> usize {
        let (list, names, reader) = (self.list, self.names, &self.reader());
        let expansions = self.named.iter_mut().map(|(line, (number, found))| async move {
            let last = list.denied().last_walk(&line.url()).cloned();
            let (walk, result) = line.expand((found, last), names, reader).await;
            let failure = number.zip(result.err());
            if let Some((number, cause)) = &failure {
                error!("line {number} of the deny list cannot be followed, and no line is lifted until it can: {cause}");
            }
            (failure.is_some(), walk.map(|walk| (line.url(), walk)))
        });
        let expansions =
            stream::iter(Vec::from_iter(expansions)).buffer_unordered(RESOLVED_AT_ONCE);
        let (failed, walked): (Vec<bool>, Vec<_>) = expansions.unzip().await;
        // First, so that there is no moment at which all lines seem to be walked.
        self.enforce_listed();
        self.note_walked(walked.into_iter().flatten());
        failed.into_iter().filter(|has_failed| *has_failed).count()
    }

    /// Finds what each line leads to, and counts those in the file that lead to nothing. If there are
    /// none, it drops the lines that have been taken out.
    async fn resolve(&mut self) -> usize {
        let unexpanded = self.find_spellings().await + self.expand().await;
        let (reader, listed) = (&self.reader(), &self.listed);
        let resolving =
            Vec::from_iter(self.lines.iter_mut().map(|line| resolve(line, reader, listed)));
        let hidden: Vec<_> =
            stream::iter(resolving).buffer_unordered(RESOLVED_AT_ONCE).collect().await;
        let blocked: HashMap<_, _> = hidden.into_iter().flatten().collect();
        let walk = |page: &Address| Walk { reach: Reach::Whole, hidden: vec![*page] };
        self.note_walked(blocked.iter().map(|(url, page)| (url.clone(), walk(page))));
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

    fn note_walked(&self, lines: impl Iterator<Item = (String, Walk)>) {
        let mut denied = self.list.denied_mut();
        lines.for_each(|(url, walk)| denied.note_walked(url, walk));
        denied.find_unwalked();
    }

    fn note_tried(&self) {
        let mut denied = self.list.denied_mut();
        let named = self.named.iter().filter(|(line, _)| {
            denied.standings.get(&line.name).is_none_or(|it| it.head.is_none())
        });
        let in_names: HashSet<_> = self.named.values().flat_map(|(_, it)| &it.places).collect();
        let is_outside =
            |at: &Location| !in_names.contains(at) && denied.collection.as_ref() != Some(&at.root);
        let places = self.lines.iter().map(place).filter(is_outside).map(|at| at.url());
        denied.tried = places.chain(named.map(|(line, _)| line.url())).collect();
        denied.find_unwalked();
    }

    /// Holds back all chunks of each new line that is small and can be read. Other records are then
    /// served while the collection is searched, which may take long.
    async fn hold_back_new_lines(&self) {
        let (list, reader) = (self.list, &self.reader());
        let hold_back = async |line: &TakedownLine| {
            let url = place(line).url();
            if let Target::Found(link) = &line.target
                && !self.unspelt.contains(&place(line))
                && !list.denied().is_walked(&url, Reach::Whole)
                && !list.denied().held_back.contains(&url)
                && let Ok(chunks) = reader.explore(link, MOST_UNDECIDED).await
                && chunks.len() < MOST_UNDECIDED
            {
                let mut denied = list.denied_mut();
                denied.undecided.extend(chunks);
                denied.held_back.insert(url);
            }
        };
        stream::iter(Vec::from_iter(self.lines.iter().map(hold_back)))
            .buffer_unordered(EXPLORED_AT_ONCE)
            .count()
            .await;
        let mut denied = list.denied_mut();
        denied.has_held_back = true;
        denied.find_unwalked();
    }

    /// Finds the chunks that the lines cover, and has them refused. Gives the number of mistakes, and
    /// whether another attempt may find more.
    async fn cover(&mut self) -> Result<(usize, bool), Error> {
        let room = |line| if self.followed.contains(&place(line)) { 0 } else { MOST_UNDECIDED };
        let room = Vec::from_iter(self.lines.iter().map(room).map(AtomicUsize::new));
        let (list, hidden) = (self.list, Mutex::new(vec![HashSet::new(); self.lines.len()]));
        let hold_back = |line: usize, chunk| {
            if self.takedowns.of(&chunk).is_some() {
                hidden.lock().expect("nothing panics under this lock")[line].insert(chunk);
            }
            if room[line].load(Relaxed) > 0 && list.denied_mut().undecided.insert(chunk) {
                room[line].fetch_sub(1, Relaxed);
            }
        };
        let collection = list.denied().collection.clone();
        // These cover a path, and no chunk.
        let unsparing = Vec::from_iter(list.denied().changed_folders().filter_map(|path| {
            let line = TakedownLine::new(collection.clone()?, path.clone());
            Some(TakedownLine { target: Target::Absent, ..line })
        }));
        let lines = [&self.lines[..], &unsparing].concat();
        let cover =
            cover::compute(&self.reader(), &lines, collection.as_slice(), &hold_back).await?;
        drop(lines);

        let (mut mistakes, mut must_retry) = (0, false);
        if let Some(cause) = &cover.unread {
            error!("a part of the collection cannot be read, and spares nothing for now: {cause}");
            (mistakes, must_retry) = (1, true);
        }
        self.followed.clear();
        let (hidden, mut walked) =
            (hidden.into_inner().expect("nothing panics under this lock"), Vec::new());
        for ((line, outcome), hidden) in self.lines.iter_mut().zip(cover.lines).zip(hidden) {
            let is_known = line.target != Target::Unknown && !self.unspelt.contains(&place(line));
            if is_known && outcome.unread.is_none() {
                walked.push((
                    place(line).url(),
                    Walk { reach: Reach::Whole, hidden: Vec::from_iter(hidden) },
                ));
            }
            if matches!(line.target, Target::Found(_)) {
                mistakes += usize::from(!report(&name(line, &self.listed), &outcome));
                // Otherwise each retry would hold back what is known to be spared.
                let is_followed = outcome.unread.is_none() || outcome.spared > 0;
                self.followed.extend(is_followed.then(|| place(line)));
            }
            must_retry |= outcome.unread.is_some();
            (line.known, line.known_spared) = (outcome.covered, outcome.spared_chunks);
        }
        let (chunks, spared) = covered_and_spared(&self.lines);
        let walked = {
            let mut denied = list.denied_mut();
            denied.edition += u64::from(denied.chunks != chunks);
            (denied.chunks, denied.undecided, denied.held_back) =
                (chunks, HashSet::new(), HashSet::new());
            denied.is_searched = denied.collection == collection;
            (denied.spared, denied.sparing) = (spared, collection.clone());
            walked.into_iter().for_each(|(url, walk)| denied.note_walked(url, walk));
            denied.find_unwalked();
            if denied.has_unwalked {
                error!(
                    "only the collection is served, until each line of the deny list has once been followed to its end; replace one that cannot be with its files' own links"
                );
            }
            denied.walked.clone()
        };
        list.covered_anew.notify_one();
        if let Some(file) = &list.saved_in
            && let Err(cause) =
                saved::save(file.clone(), &self.lines, &walked, collection.as_ref()).await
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
        let held =
            |(line, (_, found)): (&NamedLine, &(_, Expansion))| (line.clone(), found.leads_to());
        let mut denied = self.list.denied_mut();
        let before = Vec::from_iter(denied.urls());
        denied.lines = self.lines.iter().map(bare).collect();
        denied.named = self.named.iter().map(held).collect();
        let folders = denied.named.iter().filter(|(line, leads_to)| {
            *leads_to == LeadsTo::Folder && line.number.is_some() && !line.path.is_empty()
        });
        denied.numbered_folders = folders.map(|(line, _)| line.clone()).collect();
        // A line that is lifted forgets its chunks, and is new if it comes back.
        let in_force: HashSet<_> = denied.urls().collect();
        if !before.iter().all(|url| in_force.contains(url)) {
            (denied.edition, denied.is_searched) = (denied.edition + 1, false);
        }
        denied.walked.retain(|url, _| in_force.contains(url));
        denied.tried.retain(|url| in_force.contains(url));
        let in_names: HashSet<_> = self.named.values().flat_map(|(_, it)| &it.places).collect();
        let linked = self.lines.iter().filter(|line| match &line.target {
            _ if in_names.contains(&place(line)) => false,
            Target::Found(link) => link.entries() > 0,
            target => *target == Target::Unknown,
        });
        let linked: HashMap<_, _> = linked.map(|line| (place(line).url(), bare(line))).collect();
        denied.sightings.retain(|url, _| linked.contains_key(url));
        denied.linked = linked;
        denied.find_paths();
    }
}

/// If a withdrawn manifest is in the way, the line has been followed as far as anyone can, and this gives that manifest.
async fn resolve(
    line: &mut TakedownLine,
    reader: &Reader,
    listed: &HashMap<Location, usize>,
) -> Option<(String, Address)> {
    let (resolved, name) = (line.resolve(reader).await, name(line, listed));
    if let Err(cause) = &resolved {
        error!("{name} cannot be followed yet, and no line is lifted until it can: {cause}");
    } else if line.target == Target::Absent && listed.contains_key(&place(line)) {
        error!("{name} names a path that its folder does not have; no line is lifted");
    }
    let Err(Error::TakenDown(chunk)) = resolved else { return None };
    Some((place(line).url(), chunk))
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

/// The chunks that `lines` are known to cover, and those that are spared, both sorted.
pub(super) fn covered_and_spared(lines: &[TakedownLine]) -> (Vec<Address>, Vec<Address>) {
    let sorted = |of: fn(&TakedownLine) -> &Vec<Address>| {
        let mut chunks = Vec::from_iter(lines.iter().flat_map(of).copied());
        chunks.sort_unstable();
        chunks
    };
    (sorted(|line| &line.known), sorted(|line| &line.known_spared))
}

pub(super) fn place(line: &TakedownLine) -> Location {
    Location { root: line.root.clone(), path: line.path.clone() }
}

/// How the log calls a line.
fn name(line: &TakedownLine, listed: &HashMap<Location, usize>) -> String {
    let place = place(line);
    match listed.get(&place) {
        Some(number) => format!("line {number} of the deny list ({})", place.url()),
        None => format!("a former or guessed line of the deny list ({})", place.url()),
    }
}

/// What changes when the file does, or who may read it.
async fn stamp(file: &Path) -> Option<impl PartialEq + use<>> {
    Some(sectionstore_os::revision(&tokio::fs::metadata(file).await.ok()?))
}
