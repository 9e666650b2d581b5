//! What `steward withdraw` and `deny add` take along with a file, or a folder within a volume: the other forms of its sheet, as its volume's table
//! states them.
//!
//! A table is any publisher's data. So it can only add files from its own folder, each of which is shown, and whatever
//! is wrong with it ends in a warning. `journal/sheet-takedowns.md` has the reasons for each rule.

mod wholes;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

use futures_util::future::join_all;
use sectionstore_client::sheets::{Belonging, Role, TABLE, Volume};
use sectionstore_client::{FileLink, Link, Reader, Reference, spelling};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

pub use self::wholes::wholes;
use crate::console::{count, quoted};

/// A takedown may be urgent, and waits no longer for all its tables.
const PATIENCE: Duration = Duration::from_secs(30);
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
}

impl OnlyFile {
    /// For each of the `files`. The forms that are taken have up to `room` bytes in all.
    pub async fn find(
        self,
        reader: &Reader,
        files: &[NamedFile],
        mut room: u64,
    ) -> Vec<OtherForms> {
        let reader = &reader.clone().with_kept_volumes(KEPT_VOLUMES_BYTES);
        let (deadline, mut all) = (Instant::now() + PATIENCE, Vec::new());
        for files in files.chunks(FILES_AT_ONCE) {
            all.extend(
                join_all(files.iter().map(|it| OtherForms::look(reader, it, deadline))).await,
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
            HashMap::<_, HashSet<_>>::from_iter(going.into_iter().map(|(key, (volume, going))| {
                let files =
                    volume.files().filter(|(_, of)| !of.iter().any(|it| going.contains(it)));
                (key, files.map(|it| it.0.clone()).collect())
            }));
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
        }
        all
    }
}

impl OtherForms {
    async fn look(reader: &Reader, file: &NamedFile, deadline: Instant) -> Self {
        let why = match timeout_at(deadline, reader.belonging(&file.top, &file.at.path)).await {
            Ok(Ok(Some(Belonging { folder, volume: Err(why), .. }))) => {
                format!("the {TABLE} in {folder:?} cannot be used, as {why}")
            }
            Ok(Ok(stated)) => return stated.map(|it| Self::of(it, file)).unwrap_or_default(),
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
        Self { places, forms: Vec::new(), warnings, stated: Some(stated) }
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
            if link.is_some_and(|it| it.bytes() == 0) || !seen.insert(spelling::canonical(path)) {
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
        self.volume().is_some_and(|(stated, volume)| {
            let within = path.strip_prefix(&stated.path("")).unwrap_or_default();
            matches!(link, Link::File(file) if volume.link(within) == Some(file))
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
