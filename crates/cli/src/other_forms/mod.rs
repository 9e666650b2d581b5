//! What `steward withdraw` and `deny add` take along with a file: the other forms of its sheet, as its volume's table
//! states them, and the volume's [`pdfs`].
//!
//! A table is any publisher's data. So it can only add files from its own folder, each of which is shown, and whatever
//! is wrong with it ends in a warning. `journal/sheet-takedowns.md` has the reasons for each rule.

mod pdfs;

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use sectionstore_client::sheets::{Belonging, Form, Role, Sheet, TABLE};
use sectionstore_client::{Link, Reader, Reference, spelling};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};

use crate::console::count;

/// A takedown may be urgent, and waits no longer for all its tables.
const PATIENCE: Duration = Duration::from_secs(30);
const KEPT_VOLUMES_BYTES: u64 = 64 << 20;
const FILES_AT_ONCE: usize = 16;

#[derive(Clone, Copy, clap::Args)]
pub struct OnlyFile {
    /// Leave the other forms of a file's sheet, which the volume's sheets.csv names
    #[arg(long)]
    pub only_file: bool,
}

/// A file that a person has named.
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
}

pub struct OtherForm {
    pub at: Reference,
    pub link: Option<Link>,
    pub fate: Fate,
    /// None for the volume's PDF.
    role: Option<Role>,
    /// The other sheets that are in this very file.
    holds: usize,
}

/// What a table says of one named file.
#[derive(Default)]
pub struct OtherForms {
    /// Its sheet, in words.
    sheet: String,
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
        let sheets = files.iter().zip(&all).filter_map(|(file, it)| {
            let (stated, place, _) = it.only_sheet()?;
            Some((file.top.clone(), stated.folder.clone(), place))
        });
        let (going, mut counted) = (HashSet::<_>::from_iter(sheets), HashSet::new());
        let named = HashSet::<_>::from_iter(files.iter().map(|it| it.at.to_string()));
        let mut pdfs = HashMap::new();
        for (file, found) in files.iter().zip(&mut all) {
            found.decide(file, |folder, place| {
                going.contains(&(file.top.clone(), folder.into(), place))
            });
            found.add_pdfs((reader, deadline), file, &mut pdfs).await;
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
            Ok(Ok(stated)) => return Self { stated, ..Self::default() },
            Ok(Err(cause)) => format!("a {TABLE} could not be looked for or read: {cause}"),
            Err(_) => format!("looking for a {TABLE} took too long"),
        };
        let warning = format!("no other form of {:?} is taken, as {why}.", file.at.to_string());
        Self { warnings: vec![warning], ..Self::default() }
    }

    /// A file of many sheets does not say which of them is meant.
    fn only_sheet(&self) -> Option<(&Belonging, usize, &Sheet)> {
        let stated = self.stated.as_ref()?;
        let mut sheets = stated.sheets();
        let (place, sheet) = sheets.next().filter(|_| sheets.next().is_none())?;
        Some((stated, place, sheet))
    }

    /// `goes` says whether the same command takes the sheet at this place in this folder.
    fn decide(&mut self, file: &NamedFile, goes: impl Fn(&str, usize) -> bool) {
        let what = file.at.to_string();
        let Some((stated, place, sheet)) = self.only_sheet() else {
            let sheets = self.stated.iter().flat_map(Belonging::sheets).count();
            return self.warnings.extend((sheets > 1).then(|| {
                format!(
                    "{what:?} holds {sheets} sheets, whose own files stay public. To take a sheet down, name a \
                     file that it has alone."
                )
            }));
        };
        let Ok(volume) = stated.volume.as_ref().map(Arc::as_ref) else { return };
        let has_a_twin = |form: &Form| {
            let mut twins = volume.files().filter(|it| Some(it.0) == form.link.as_ref());
            twins.any(|(_, of)| {
                !of.contains(&place) && of.iter().any(|it| !goes(&stated.folder, *it))
            })
        };
        let (mut forms, mut seen, mut is_alike) = (Vec::new(), BTreeSet::new(), false);
        for form in stated.forms(sheet) {
            let is_empty = form.link.as_ref().is_some_and(|it| it.bytes() == 0);
            if is_empty || !seen.insert(spelling::canonical(&form.path).into_owned()) {
                continue;
            }
            let fate = match form.link {
                None => Fate::Hidden,
                Some(_) if has_a_twin(&form) => Fate::Alike,
                Some(_) => Fate::Taken,
            };
            if spelling::same(&form.path, &file.at.path) {
                is_alike = fate == Fate::Alike;
                continue;
            }
            let (at, link) =
                (Reference::new(file.at.root.clone(), &form.path), form.link.map(Link::File));
            forms.push(OtherForm { at, link, fate, role: Some(form.role), holds: form.sheets - 1 });
        }
        let label =
            if sheet.label.is_empty() { String::new() } else { format!(" ({:?})", sheet.label) };
        (self.sheet, self.forms) = (format!("sheet {}{label}", place + 1), forms);
        self.warnings.extend(is_alike.then(|| {
            format!(
                "another sheet has a file with the same bytes as {what:?}. Both stay, or both go."
            )
        }));
    }

    /// Those that are `known` are by the addresses of their volumes, which many files and versions share.
    async fn add_pdfs(
        &mut self,
        (reader, deadline): (&Reader, Instant),
        file: &NamedFile,
        known: &mut HashMap<usize, Option<Vec<(String, Link)>>>,
    ) {
        let Some((stated @ Belonging { volume: Ok(volume), .. }, ..)) = self.only_sheet() else {
            return;
        };
        let pdfs = match known.entry(Arc::as_ptr(volume).addr()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let found = timeout_at(deadline, pdfs::of(reader, &file.top, stated)).await;
                new.insert(found.ok().and_then(Result::ok))
            }
        };
        let forms = Vec::from_iter(pdfs.iter().flatten().map(|(path, link)| OtherForm {
            at: Reference::new(file.at.root.clone(), &stated.path(path)),
            link: Some(link.clone()),
            fate: Fate::Taken,
            role: None,
            holds: volume.sheets.len() - 1,
        }));
        let warning =
            format!("not all of {:?} could be listed, so its PDF may stay public.", stated.folder);
        self.warnings.extend(pdfs.is_none().then_some(warning));
        self.forms.extend(forms);
    }

    pub fn taken(&self) -> impl Iterator<Item = (&Reference, &Link)> {
        let taken = self.forms.iter().filter(|it| it.fate == Fate::Taken);
        taken.filter_map(|it| Some((&it.at, it.link.as_ref()?)))
    }

    /// Whether the table gives this very file to any sheet.
    pub fn is_stated(&self, path: &str, link: &Link) -> bool {
        self.only_sheet().is_some_and(|(stated, ..)| {
            let within = path.strip_prefix(&stated.path("")).unwrap_or_default();
            let own = stated.volume.iter().find_map(|it| it.link(within));
            matches!(link, Link::File(file) if own == Some(file))
        })
    }

    /// The lines that show each form. `number` says under which a taken one is recorded.
    pub fn text(
        &self,
        named: &Reference,
        number: impl Fn(&Reference) -> Option<u64>,
    ) -> Vec<String> {
        let mut lines = Vec::new();
        if !self.forms.is_empty() {
            lines.push(format!(
                "{:?} is {} in {TABLE}. Its other forms:",
                named.to_string(),
                self.sheet
            ));
        }
        for OtherForm { at, fate, role, holds, .. } in &self.forms {
            let fate = match fate {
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
            };
            let holds = (*holds > 0 || role.is_none()).then(|| {
                if role.is_none() {
                    return " No row names it, so it may hold every sheet.".into();
                }
                format!(" It also holds {}, whose own files stay.", count(*holds, "other sheet"))
            });
            lines.push(format!(
                "  {:?} ({}) {fate}.{}",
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

fn word(role: Option<Role>) -> &'static str {
    let Some(role) = role else { return "whole" };
    match role {
        Role::Image => "image",
        Role::Thumbnail => "thumbnail",
        Role::Master => "master",
        Role::Text => "text",
        Role::Other => "other",
    }
}
