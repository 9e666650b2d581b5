//! A volume's sheets as readers may see them, for its page, theirs and its manifest.
//!
//! A thumbnail, a label and a transcript all show something of the scan. So a sheet counts as taken down once its
//! image is, or a master that is only its own. Any other form that is taken down is just left out.
//!
//! A sheet also stays away once its scan is removed. Any other missing file is just left out, as some archives keep
//! their masters elsewhere.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use sectionstore_client::sheets::{BadTable, Role, TABLE, Volume, sound};
use sectionstore_client::{FileLink, FolderEntry, FolderLink, Link, Reference, Root, escape};

use super::PageRequest;
use crate::content::THUMBNAIL;
use crate::content::inside::Inside;
use crate::content::media::{self, PICTURES};
use crate::problem::Problem;
use crate::proxy::url;

/// Some exports have a folder for each sheet.
const FOLDERS_AT_ONCE: usize = 32;
/// A larger picture is no thumbnail: a page of them would make its reader bulk.
const MOST_THUMBNAIL_BYTES: u64 = 256 << 10;

/// A volume whose table is served.
pub(super) struct Sheets {
    /// Its folder.
    pub inside: Inside,
    pub volume: Arc<Volume>,
}

/// A sheet that is not taken down.
pub(super) struct Sheet<'a> {
    /// Counted from 1.
    pub number: usize,
    label: &'a str,
    /// Those that are served, of which there is at least one.
    pub forms: Vec<Form<'a>>,
}

pub(super) struct Form<'a> {
    pub role: Role,
    /// From the volume's folder.
    pub path: &'a str,
    pub file: &'a FileLink,
    /// Whether it holds other sheets too.
    pub is_shared: bool,
}

impl PageRequest<'_> {
    /// What the table in the requested `folder` states, if it has one.
    pub(super) async fn volume(
        &self,
        folder: FolderLink,
    ) -> Result<Option<Result<Arc<Volume>, BadTable>>, Problem> {
        let Some(stated) = self.admitted.reader.volume(folder).await? else { return Ok(None) };
        let is_served = self.inside().admit(TABLE).await?.is_some();
        Ok(Some(if is_served { sound(stated) } else { Err(BadTable::TakenDown) }))
    }
}

impl Sheets {
    pub fn count(&self) -> usize {
        self.volume.sheets.len()
    }

    /// The sheets at these `places`, with None for each that is taken down.
    pub async fn judge(&self, places: Range<usize>) -> Result<Vec<Option<Sheet<'_>>>, Problem> {
        let stated = &self.volume.sheets[places.clone()];
        let folders = stated.iter().flat_map(|it| it.forms()).map(|(_, path)| parent(path).0);
        let mut admissions = Vec::new();
        for folder in BTreeSet::from_iter(folders) {
            admissions.push(async move { self.inside.admit(folder).await.map(|it| (folder, it)) });
        }
        let folders: HashMap<_, _> =
            stream::iter(admissions).buffer_unordered(FOLDERS_AT_ONCE).try_collect().await?;
        let mut sheets = Vec::new();
        for (at, sheet) in places.zip(stated) {
            tokio::task::consume_budget().await;
            let (mut forms, mut is_gone) = (Vec::new(), false);
            for (role, path) in Vec::from_iter(sheet.forms()) {
                let (folder, name) = parent(path);
                let is_shared = self.volume.sheets_of(path).len() > 1;
                if let (Some(folder), Some(file)) = (&folders[folder], self.volume.link(path))
                    && let entry =
                        (FolderEntry { name: name.into(), link: Link::File(file.clone()) })
                    && folder.serves(&entry).await?
                {
                    forms.push(Form { role, path, file, is_shared });
                } else if self.volume.lacks(path) {
                    is_gone |= sheet.scan() == Some(path);
                } else {
                    is_gone |= role == Role::Image || role == Role::Master && !is_shared;
                }
            }
            let is_served = !is_gone && !forms.is_empty();
            sheets.push(is_served.then(|| Sheet { number: at + 1, label: &sheet.label, forms }));
        }
        Ok(sheets)
    }

    /// Whether the sheet `at` this place, which is not shown, has been removed and not just taken down.
    pub fn is_missing(&self, at: usize) -> bool {
        let first = self.volume.sheets[at].forms().find(|it| it.0 != Role::Thumbnail);
        first.is_some_and(|(_, path)| self.volume.lacks(path))
    }

    /// The URL of the volume's folder under `root`, with its final slash.
    pub fn url(&self, root: &Root) -> String {
        url(&Reference::new(root.clone(), &self.inside.place.path).url()) + "/"
    }
}

pub(super) fn escape_path(path: &str) -> String {
    Vec::from_iter(path.split('/').map(escape)).join("/")
}

fn parent(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

impl<'a> Sheet<'a> {
    /// As the table has it, or else its number.
    pub fn label(&self) -> String {
        if self.label.is_empty() { self.number.to_string() } else { self.label.into() }
    }

    /// The label, for where a bare number would say too little.
    pub fn heading(&self) -> String {
        let label = self.label();
        let is_number = label.starts_with(|c: char| c.is_ascii_digit()) && !label.contains(' ');
        if is_number { format!("Sheet {label}") } else { label }
    }

    pub fn form(&self, role: Role) -> Option<&Form<'a>> {
        self.forms.iter().find(|it| it.role == role)
    }

    /// What stands for the sheet: its image, or else a master that is only its own.
    pub fn scan(&self) -> Option<&Form<'a>> {
        self.form(Role::Image).or(self.form(Role::Master).filter(|it| !it.is_shared))
    }

    /// What follows the volume's URL to make that of the sheet's page.
    pub fn href(&self) -> String {
        match self
            .forms
            .iter()
            .filter(|it| !it.is_shared)
            .min_by_key(|it| it.role == Role::Thumbnail)
        {
            Some(form) => form.href() + "?view",
            None => format!("{}?view&sheet={}", self.forms[0].href(), self.number),
        }
    }

    /// The same for a small picture of it, with its type.
    pub fn thumbnail(&self) -> Option<(String, &'static str)> {
        self.form(Role::Thumbnail).into_iter().chain(self.scan()).find_map(|form| {
            let is_small = form.file.bytes() <= MOST_THUMBNAIL_BYTES;
            let mime = media::by_name(form.path).filter(|it| is_small && PICTURES.contains(it))?;
            Some((format!("{}?{THUMBNAIL}", form.href()), mime))
        })
    }

    /// Each file that a reader may want, once.
    pub fn downloads(&self) -> impl Iterator<Item = &Form<'a>> {
        let forms = || self.forms.iter().filter(|it| it.role != Role::Thumbnail);
        let is_first = move |at, form: &Form| forms().take(at).all(|it| it.path != form.path);
        forms().enumerate().filter(move |(at, form)| is_first(*at, form)).map(|it| it.1)
    }
}

impl Form<'_> {
    /// What follows the volume's URL to make that of its bytes.
    pub fn href(&self) -> String {
        escape_path(self.path)
    }

    pub fn name(&self) -> &str {
        parent(self.path).1
    }
}
