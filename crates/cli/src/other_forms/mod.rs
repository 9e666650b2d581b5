//! What `steward withdraw` and `deny add` take along with a file, or a folder within a volume: the other forms of its sheet, as its volume's table
//! states them.
//!
//! A table is any publisher's data. So it can only add files from its own folder, each of which is shown, and whatever
//! is wrong with it ends in a warning. `journal/sheet-takedowns.md` has the reasons for each rule.

mod wholes;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use sectionstore_client::sheets::{Belonging, Role, TABLE, Volume};
use sectionstore_client::{Client, FileLink, Link, Name, Reader, Reference, Root, spelling};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

pub use self::wholes::wholes;
use crate::console::{count, quoted};

/// A takedown may be urgent, and waits no longer for all its tables.
const PATIENCE: Duration = Duration::from_secs(30);
const NEWEST_PATIENCE: Duration = Duration::from_secs(10);
/// The sheets that one warning names.
const SHEETS_SHOWN: usize = 10;
pub const KEPT_VOLUMES_BYTES: u64 = 64 << 20;
const FILES_AT_ONCE: usize = 16;

#[derive(Clone, Copy, clap::Args)]
pub struct OnlyFile {
    /// Leave the other forms of a file's sheet, which the volume's sheets.csv names
    #[arg(long)]
    pub only_file: bool,
}

/// A file that a person has named, or a folder, which stands for its files.
pub struct NamedFile {
    /// As it is shown.
    pub at: Reference,
    /// Where its path starts.
    pub top: Link,
}

/// The tops of the newest versions of some names. A name that could not be looked up has none.
#[derive(Default)]
pub struct Newest(HashMap<Name, Option<Link>>);

impl Newest {
    /// For the names among the `roots`.
    pub async fn of(client: &Client, roots: impl Iterator<Item = Root>) -> Self {
        let (mut found, deadline) = (HashMap::new(), Instant::now() + NEWEST_PATIENCE);
        for root in roots {
            if let Root::Name(name, _) = root
                && !found.contains_key(&name)
            {
                let top = Reference::new(Root::Name(name.clone(), None), "");
                // The warning for a failure comes with each volume that it concerns.
                let top =
                    timeout_at(deadline, client.resolve(&top)).await.ok().and_then(Result::ok);
                found.insert(name, top.map(|it| it.link));
            }
        }
        Self(found)
    }

    /// None unless a later version than the `file`'s may be the newest, and then that one's top, if it is known.
    fn beside(&self, file: &NamedFile) -> Option<Option<&Link>> {
        let Root::Name(name, _) = &file.at.root else { return None };
        self.0.get(name).map(Option::as_ref).filter(|it| *it != Some(&file.top))
    }
}

/// What becomes of a sheet's other form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    Taken,
    /// Only the named file was asked for.
    Unasked,
    /// A sheet that stays has the same bytes in a file of its own, and would lose that. Such a file is mostly blank.
    Alike,
    /// The list of takedowns has no room for it.
    TooLarge,
    /// A folder on the way to it is taken down.
    Hidden,
    /// It has been removed, or the table has a slip.
    Missing,
}

pub struct OtherForm {
    pub at: Reference,
    pub link: Option<Link>,
    pub fate: Fate,
    role: Role,
    /// The sheets that stay, and are in this very file.
    holds: usize,
}

/// What a table says of one named file.
#[derive(Default)]
pub struct OtherForms {
    /// The places of the sheets that go with it.
    places: BTreeSet<usize>,
    pub forms: Vec<OtherForm>,
    pub warnings: Vec<String>,
    stated: Option<Belonging>,
    /// The same volume in the newest version, if the file is an earlier one's.
    newest: Option<Arc<Volume>>,
    /// The forms that the newest version has too, of sheets that only a replaced master has brought.
    spared: HashSet<FileLink>,
}

impl OnlyFile {
    /// For each of the `files`. The forms that are taken have up to `room` bytes in all.
    pub async fn find(
        self,
        (reader, newest): (&Reader, &Newest),
        files: &[NamedFile],
        mut room: u64,
    ) -> Vec<OtherForms> {
        let reader = &reader.clone().with_kept_volumes(KEPT_VOLUMES_BYTES);
        let (deadline, mut all) = (Instant::now() + PATIENCE, Vec::new());
        for files in files.chunks(FILES_AT_ONCE) {
            all.extend(
                join_all(files.iter().map(|it| OtherForms::look(reader, (it, newest), deadline)))
                    .await,
            );
        }
        // By the volumes' tops and folders.
        let mut going = HashMap::<_, (&Volume, HashSet<usize>)>::new();
        for (file, found) in files.iter().zip(&all) {
            if let Some((stated, volume)) = found.volume() {
                let key = (&file.top, stated.folder.clone());
                going.entry(key).or_insert((volume, HashSet::new())).1.extend(&found.places);
            }
        }
        let staying =
            HashMap::<_, HashSet<_>>::from_iter(going.iter().map(|(key, (volume, going))| {
                let files =
                    volume.files().filter(|(_, of)| !of.iter().any(|it| going.contains(it)));
                (key.clone(), files.map(|it| it.0.clone()).collect())
            }));
        let going = HashMap::<_, _>::from_iter(going.into_iter().map(|(key, it)| (key, it.1)));
        let named = HashSet::<_>::from_iter(files.iter().map(|it| it.at.to_string()));
        let mut counted = HashSet::new();
        for (file, found) in files.iter().zip(&mut all) {
            if let Some((stated, _)) = found.volume() {
                found.decide(file, &staying[&(&file.top, stated.folder.clone())]);
            }
            found.forms.retain(|form| !named.contains(&form.at.to_string()));
            for form in found.forms.iter_mut().filter(|it| it.fate == Fate::Taken) {
                let new = form.link.as_ref().filter(|it| !counted.contains(*it));
                match room.checked_sub(new.map_or(0, Link::bytes)) {
                    _ if self.only_file => form.fate = Fate::Unasked,
                    Some(left) => {
                        room = left;
                        counted.extend(form.link.clone());
                    }
                    None => form.fate = Fate::TooLarge,
                }
            }
            let folder = found.stated.as_ref().map(|it| it.folder.clone());
            let told = newest.beside(file).flatten().zip(folder).and_then(|it| going.get(&it));
            found.warnings.extend(found.losses(file, told));
        }
        all
    }
}

impl OtherForms {
    async fn look(
        reader: &Reader,
        (file, newest): (&NamedFile, &Newest),
        deadline: Instant,
    ) -> Self {
        let why = match timeout_at(deadline, reader.belonging(&file.top, &file.at.path)).await {
            Ok(Ok(Some(Belonging { folder, volume: Err(why), .. }))) => {
                format!("the {TABLE} in {folder:?} cannot be used, as {why}")
            }
            Ok(Ok(None)) => return Self::default(),
            Ok(Ok(Some(stated))) => {
                let mut found = Self::of(stated, file);
                if let Some(top) = newest.beside(file) {
                    found.meet_newest(reader, (file, top), deadline).await;
                }
                return found;
            }
            Ok(Err(cause)) => format!("a {TABLE} could not be looked for or read: {cause}"),
            Err(_) => format!("looking for a {TABLE} took too long"),
        };
        let warning = format!("no other form of {:?} is taken, as {why}.", file.at.to_string());
        Self { warnings: vec![warning], ..Self::default() }
    }

    fn of(stated: Belonging, file: &NamedFile) -> Self {
        let (what, named) = (file.at.to_string(), spelling::canonical(&stated.within));
        let Ok(volume) = &stated.volume else { return Self::default() };
        // All that is made of a scan shows it. A text or a PDF of many sheets does not say which of them is meant.
        let is_meant = |(role, path): (Role, &str)| {
            is_at(path, &named)
                && (matches!(role, Role::Image | Role::Master) || volume.sheets_of(path).len() == 1)
        };
        let places = volume.sheets.iter().enumerate().filter(|it| it.1.forms().any(is_meant));
        let (places, labels): (BTreeSet<_>, Vec<_>) =
            places.map(|(at, it)| (at, &it.label)).unzip();
        let sheets = stated.sheets().count();
        let fault = stated.volume.iter().flat_map(|it| &it.fault).map(|why| {
            format!(
                "the {TABLE} in {:?} is followed only as far as it can be, as {why}.",
                stated.folder
            )
        });
        let shared = (places.len() < sheets).then(|| {
            format!(
                "{what:?} holds {}, whose own files stay public. To take a sheet down, name a file that it has alone.",
                count(sheets - places.len(), "sheet")
            )
        });
        let label = labels.iter().any(|it| !it.is_empty()).then(|| {
            format!(
                "a sheet's label stays public in {TABLE}, and in any METS. If it must go too, correct those files, \
                 and take the old ones down."
            )
        });
        let warnings = fault.chain(shared).chain(label).collect();
        Self { places, forms: Vec::new(), warnings, stated: Some(stated), ..Self::default() }
    }

    /// Spares the sheets that only a shared master brings, and that the newest version has under another.
    async fn meet_newest(
        &mut self,
        reader: &Reader,
        (file, top): (&NamedFile, Option<&Link>),
        deadline: Instant,
    ) {
        let Some(stated) = self.stated.clone() else { return };
        let (Ok(volume), named) = (&stated.volume, spelling::canonical(&stated.within)) else {
            return;
        };
        let look =
            async { timeout_at(deadline, reader.belonging(top?, &file.at.path)).await.ok()?.ok() };
        let Some(later) = look.await else {
            return self.warnings.push(format!(
                "the newest version of {:?} could not be read. Any of these files that it has go there too.",
                stated.folder
            ));
        };
        self.newest = later.filter(|it| it.folder == stated.folder).and_then(|it| it.volume.ok());
        let Some(newest) = &self.newest else { return };
        let kept = HashSet::<_>::from_iter(newest.files().map(|it| it.0));
        // A master that was replaced or deleted alone has left its old pages in the files that were made of it.
        let is_remade = |at: &usize| volume.own_files(*at).any(|it| !kept.contains(it.2));
        if !self.places.iter().any(is_remade) {
            return;
        }
        let (before, spared) = (self.places.len(), &mut self.spared);
        self.places.retain(|at| {
            let is_replaced = |path: &str| volume.link(path).is_some_and(|it| !kept.contains(it));
            let mut by = volume.sheets[*at].forms().filter(|it| is_at(it.1, &named));
            let mut own = volume.own_files(*at);
            if !by.all(|it| volume.sheets_of(it.1).len() > 1 && is_replaced(it.1))
                || !own.next().is_some_and(|it| it.0 == Role::Image && kept.contains(it.2))
            {
                return true;
            }
            // Its text alone may have been redacted.
            let has_changed = own.any(|it| !kept.contains(it.2));
            spared.extend(
                volume
                    .own_files(*at)
                    .map(|it| it.2)
                    .filter(|it| has_changed && kept.contains(it))
                    .cloned(),
            );
            has_changed
        });
        let staying = before - self.places.len();
        self.warnings.extend((staying > 0).then(|| {
            format!(
                "{:?} also holds {} that the newest version has unchanged, whose own files stay public.",
                file.at.to_string(),
                count(staying, "sheet")
            )
        }));
    }

    /// The warning for the newest version's sheets that go with an earlier version's `file`, but for those that are `told`.
    fn losses(&self, file: &NamedFile, told: Option<&HashSet<usize>>) -> Option<String> {
        let (stated, newest) = (self.stated.as_ref()?, self.newest.as_ref()?);
        let (volume, named) = (stated.volume.as_ref().ok()?, spelling::canonical(&stated.within));
        let paths = volume.sheets.iter().flat_map(|it| it.forms()).filter(|it| is_at(it.1, &named));
        let mut going = HashSet::<_>::from_iter(
            paths.filter_map(|it| volume.link(it.1)).cloned().map(Link::File),
        );
        going.extend(self.taken().map(|it| it.1.clone()));
        let is_lost = |at: &usize| {
            let mut scans =
                newest.own_files(*at).filter(|it| matches!(it.0, Role::Image | Role::Master));
            scans.any(|it| going.contains(&Link::File(it.2.clone())))
                && told.is_none_or(|it| !it.contains(at))
        };
        let lost = Vec::from_iter((0..newest.sheets.len()).filter(is_lost));
        let words = |at: &usize| format!("{} ({:?})", at + 1, newest.sheets[*at].label);
        let shown = Vec::from_iter(lost.iter().take(SHEETS_SHOWN).map(words)).join(", ");
        let moved = match !lost.is_empty() && volume.across(newest).has_moved {
            true => format!(
                " Sheets have moved since, so look whether {:?} is the one that you mean.",
                file.at.to_string()
            ),
            false => String::new(),
        };
        let more = if lost.len() > SHEETS_SHOWN { ", ..." } else { "" };
        (!lost.is_empty()).then(|| {
            format!(
                "the newest version has the same scans, and loses {} unless those are spared: {shown}{more}.{moved}",
                count(lost.len(), "sheet")
            )
        })
    }

    /// None unless a sheet goes with the file.
    pub fn volume(&self) -> Option<(&Belonging, &Volume)> {
        let stated = self.stated.as_ref().filter(|_| !self.places.is_empty())?;
        Some((stated, stated.volume.as_deref().ok()?))
    }

    /// The volume's sheets that the command leaves have files with the `staying` contents.
    fn decide(&mut self, file: &NamedFile, staying: &HashSet<FileLink>) {
        let Some((stated, volume)) = self.volume() else { return };
        let named = spelling::canonical(&stated.within);
        let (mut forms, mut seen, mut is_alike) = (Vec::new(), BTreeSet::new(), false);
        for (role, path) in self.places.iter().flat_map(|at| volume.sheets[*at].forms()) {
            let link = volume.link(path);
            if link.is_some_and(|it| it.bytes() == 0 || self.spared.contains(it))
                || !seen.insert(spelling::canonical(path))
            {
                continue;
            }
            let fate = match link {
                None if volume.lacks(path) => Fate::Missing,
                None => Fate::Hidden,
                Some(link) if staying.contains(link) => Fate::Alike,
                Some(_) => Fate::Taken,
            };
            if is_at(path, &named) {
                is_alike |= fate == Fate::Alike && spelling::same(path, &named);
                continue;
            }
            let at = Reference::new(file.at.root.clone(), &stated.path(path));
            let holds =
                volume.sheets_of(path).iter().filter(|it| !self.places.contains(it)).count();
            forms.push(OtherForm { at, link: link.cloned().map(Link::File), fate, role, holds });
        }
        self.forms = forms;
        self.warnings.extend(is_alike.then(|| {
            format!(
                "another sheet has a file with the same bytes as {:?}. Both stay, or both go.",
                file.at.to_string()
            )
        }));
    }

    /// The sheets that go, in words.
    fn sheets(&self) -> Option<String> {
        let (_, volume) = self.volume()?;
        let place = *self.places.first()?;
        Some(match &*volume.sheets[place].label {
            _ if self.places.len() > 1 => format!("a form of {} sheets", self.places.len()),
            "" => format!("sheet {}", place + 1),
            label => format!("sheet {} ({label:?})", place + 1),
        })
    }

    pub fn taken(&self) -> impl Iterator<Item = (&Reference, &Link)> {
        let taken = self.forms.iter().filter(|it| it.fate == Fate::Taken);
        taken.filter_map(|it| Some((&it.at, it.link.as_ref()?)))
    }

    /// Whether the table gives this very file to any sheet.
    pub fn is_stated(&self, path: &str, link: &Link) -> bool {
        self.stated.as_ref().is_some_and(|stated| {
            let within = path.strip_prefix(&stated.path("")).unwrap_or_default();
            matches!((link, &stated.volume), (Link::File(file), Ok(it)) if it.link(within) == Some(file))
        })
    }

    /// The lines that show each form. `number` says under which a taken one is recorded.
    pub fn text(
        &self,
        named: &Reference,
        number: impl Fn(&Reference) -> Option<u64>,
    ) -> Vec<String> {
        let mut lines = Vec::new();
        if let Some(sheets) = self.sheets().filter(|_| !self.forms.is_empty()) {
            lines.push(format!("{:?} is {sheets} in {TABLE}. Its other forms:", named.to_string()));
        }
        for OtherForm { at, fate, role, holds, .. } in &self.forms {
            let end = match fate {
                Fate::Taken => number(at)
                    .map_or("goes too".into(), |it| format!("goes too, as withdrawal {it}")),
                Fate::Unasked => "is LEFT, as --only-file is given".into(),
                Fate::Alike => {
                    "is LEFT, as another sheet has the same bytes. Look whether it is blank".into()
                }
                Fate::TooLarge => {
                    "is LEFT, as it may be too large for the list of takedowns".into()
                }
                Fate::Hidden => {
                    "is LEFT, as its folder is taken down. It comes back with that".into()
                }
                Fate::Missing => "is not there. Look whether it has another name".into(),
            };
            let holds = (*holds > 0 && *fate != Fate::Missing).then(|| {
                format!(" It also holds {}, whose own files stay.", count(*holds, "other sheet"))
            });
            lines.push(format!(
                "  {:?} ({}) {end}.{}",
                at.to_string(),
                word(*role),
                holds.unwrap_or_default()
            ));
        }
        lines
    }

    pub fn json(
        &self,
        named: &Reference,
        number: impl Fn(&Reference) -> Option<u64>,
    ) -> Vec<Value> {
        let row = |OtherForm { at, fate, role, holds, .. }: &OtherForm| {
            let is_taken = *fate == Fate::Taken;
            json!({
                "what": at.to_string(), "of": named.to_string(), "role": word(*role), "taken": is_taken,
                "other_sheets": holds, "withdrawal": number(at).filter(|_| is_taken),
            })
        };
        self.forms.iter().map(row).collect()
    }
}

/// Whether `path` is the `named` one, which is spelt canonically, or lies under that.
fn is_at(path: &str, named: &str) -> bool {
    let path = spelling::canonical(path);
    path.strip_prefix(named).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// For a command that is printed. Any publisher chooses names. In a URL's path, none can steer a terminal or a shell.
pub fn argument(at: &Reference) -> String {
    let is_plain = |c: char| c.is_alphanumeric() || " /@._-".contains(c);
    let text = at.to_string();
    if text.chars().all(is_plain) { quoted(Path::new(&text)) } else { at.url() }
}

fn word(role: Role) -> &'static str {
    match role {
        Role::Image => "image",
        Role::Thumbnail => "thumbnail",
        Role::Master => "master",
        Role::Text => "text",
        Role::Other => "other",
    }
}
