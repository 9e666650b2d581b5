//! Volumes: folders whose `sheets.csv` states their sheets, in order, and the files that are each sheet's forms.
//!
//! Pages, search, IIIF, citations and takedowns all ask [`Reader::belonging`]. Where it finds no [`Table`],
//! they go by the guesses of [`forms`](crate::forms). Readers get those too for a table that is not [`sound`], but a
//! takedown follows whatever that states. A volume's title is in its [`About`].

mod about;
mod across;
mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};

pub use self::about::{ABOUT, About, MOST_ABOUT_BYTES};
pub use self::across::Across;
pub use self::table::{BadTable, MOST_BYTES, MOST_FORMS, MOST_SHEETS, Role, Sheet, TABLE, Table};
use crate::{Error, FileLink, FolderLink, Link, Reader, spelling};

/// The folder in which `prepare` keeps its note, and a folder for each kind of file that it makes.
pub const MADE: &str = "sheets.files";
/// The folders that are looked into at once. Some exports have one for each sheet.
const FOLDERS_AT_ONCE: usize = 64;
/// The parts of one folder that are looked into at once.
const PAGES_AT_ONCE: usize = 8;
/// What a kept volume takes for a sheet, and for a file beside its path and addresses.
const ITEM_BYTES: usize = 192;

/// A table, and what is at its paths.
#[derive(Debug)]
pub struct Volume {
    /// Their paths start from the volume's folder, and are spelt as in the table.
    pub sheets: Vec<Sheet>,
    /// Why readers are not shown these sheets. There may then be more, or they may have more forms.
    pub fault: Option<BadTable>,
    /// By the canonical spellings of their paths.
    files: HashMap<String, File>,
}

#[derive(Debug, Default)]
struct File {
    link: Option<FileLink>,
    is_missing: bool,
    sheets: Vec<usize>,
}

impl Volume {
    /// The places in [`Self::sheets`] of those that have the file at `path` as a form.
    pub fn sheets_of(&self, path: &str) -> &[usize] {
        self.files.get(&*spelling::canonical(path)).map_or(&[], |file| &file.sheets)
    }

    /// The content of each file, and the places of its sheets.
    pub fn files(&self) -> impl Iterator<Item = (&FileLink, &[usize])> {
        self.files.values().filter_map(|it| Some((it.link.as_ref()?, &*it.sheets)))
    }

    /// Whether the table names `path` and there is no such file, as after a takedown and its `rm`.
    pub fn lacks(&self, path: &str) -> bool {
        self.files.get(&*spelling::canonical(path)).is_some_and(|it| it.is_missing)
    }

    /// The content of a form. None if it is missing, or a folder on the way to it is taken down. The form itself may
    /// be, too.
    pub fn link(&self, path: &str) -> Option<&FileLink> {
        self.files.get(&*spelling::canonical(path))?.link.as_ref()
    }
}

/// A folder's volume, or why its table cannot be used.
pub type Stated = Result<Arc<Volume>, BadTable>;

/// The volume as readers may be shown it.
pub fn sound(stated: Stated) -> Stated {
    stated.and_then(|volume| volume.fault.clone().map_or(Ok(volume), Err))
}

/// The volume that a file lies in.
#[derive(Clone, Debug)]
pub struct Belonging {
    /// The path of the volume's folder from the root, which is empty for the root itself.
    pub folder: String,
    /// The path of the file from that folder.
    pub within: String,
    /// What the table states.
    pub volume: Stated,
}

/// A file that a table names.
#[derive(Clone, Debug, PartialEq)]
pub struct Form {
    /// From the root.
    pub path: String,
    /// Its column.
    pub role: Role,
    /// None if it is missing, or a folder on the way to it is taken down.
    pub link: Option<FileLink>,
    /// How many sheets it holds. A many-paged master holds several.
    pub sheets: usize,
}

impl Belonging {
    /// The sheets that the file is a form of, each with its place in the volume. There are none if the table cannot
    /// be used or does not name the file, and several for a many-paged file.
    pub fn sheets(&self) -> impl Iterator<Item = (usize, &Sheet)> {
        let volume = self.volume.iter();
        volume.flat_map(|it| it.sheets_of(&self.within).iter().map(|at| (*at, &it.sheets[*at])))
    }

    /// The forms of one of the volume's sheets, in the order of the [`Role`]s. A file in two columns comes twice.
    pub fn forms<'a>(&'a self, sheet: &'a Sheet) -> impl Iterator<Item = Form> + 'a {
        self.volume.iter().flat_map(move |volume| {
            sheet.forms().map(move |(role, path)| Form {
                path: self.path(path),
                role,
                link: volume.link(path).cloned(),
                sheets: volume.sheets_of(path).len(),
            })
        })
    }

    /// How many sheets have the file at `path`, which is from the root.
    pub fn count_at(&self, path: &str) -> usize {
        let within = path.strip_prefix(&self.path("")).unwrap_or_default();
        self.volume.as_ref().map_or(0, |it| it.sheets_of(within).len())
    }

    /// From the root, for a path from the volume's folder.
    pub fn path(&self, within: &str) -> String {
        if self.folder.is_empty() { within.into() } else { format!("{}/{within}", self.folder) }
    }
}

/// By the links of their folders, which never change their content.
pub(crate) type KeptVolumes = Cache<FolderLink, Stated, ByBytes>;

#[derive(Clone)]
pub(crate) struct ByBytes;

impl Weighter<FolderLink, Stated> for ByBytes {
    fn weight(&self, _: &FolderLink, kept: &Stated) -> u64 {
        let Ok(volume) = kept else { return 4096 };
        let sheets = volume.sheets.iter().map(|it| {
            ITEM_BYTES + it.label.len() + it.forms().map(|(_, path)| path.len()).sum::<usize>()
        });
        let files = volume.files.iter().map(|(path, file)| {
            let top = file.link.as_ref().map_or(0, |it| size_of_val(&*it.top));
            ITEM_BYTES + path.len() + top + size_of_val(&*file.sheets)
        });
        (ITEM_BYTES + sheets.chain(files).sum::<usize>()) as u64
    }
}

impl Reader {
    /// Keeps about so many `bytes` of volumes, for a reader that asks about many files. The source is still asked
    /// for each table, so a filter has its say each time. It has none on the links in a kept volume.
    #[must_use]
    pub fn with_kept_volumes(mut self, bytes: u64) -> Self {
        // With more shards, one volume could have only a part of the room.
        let mut options = OptionsBuilder::new();
        let options = options.shards(1).weight_capacity(bytes).estimated_items_capacity(1024);
        let options = options.build().expect("both capacities are set");
        let hasher = DefaultHashBuilder::default();
        self.volumes =
            Some(Arc::new(Cache::with_options(options, ByBytes, hasher, Default::default())));
        self
    }

    /// The volume of the nearest folder above `path` that has a table. None if no folder from `root` down has one.
    /// The file at `path` need not exist.
    pub async fn belonging(&self, root: &Link, path: &str) -> Result<Option<Belonging>, Error> {
        let names = Vec::from_iter(path.split('/').filter(|name| !name.is_empty()));
        let (mut above, mut link) = (Vec::new(), Some(root.clone()));
        while above.len() < names.len()
            && let Some(Link::Folder(folder)) = link.take()
        {
            above.push(folder);
            if above.len() < names.len() {
                link = self.find(folder, names[above.len() - 1]).await?.map(|entry| entry.link);
            }
        }
        for (depth, folder) in above.into_iter().enumerate().rev() {
            if let Some(volume) = self.volume(folder).await? {
                let (folder, within) = (names[..depth].join("/"), names[depth..].join("/"));
                return Ok(Some(Belonging { folder, within, volume }));
            }
        }
        Ok(None)
    }

    /// What the table in this very `folder` states, if there is one.
    pub async fn volume(&self, folder: FolderLink) -> Result<Option<Stated>, Error> {
        let Some(Link::File(table)) = self.find(folder, TABLE).await?.map(|it| it.link) else {
            return Ok(None);
        };
        let is_too_large = table.bytes() > MOST_BYTES as u64;
        let end = if is_too_large { table::START_BYTES as u64 } else { table.bytes() };
        let bytes = match self.read(&table, 0..end).try_collect::<Vec<_>>().await {
            Err(Error::TakenDown(_)) => return Ok(Some(Err(BadTable::TakenDown))),
            read => read?,
        };
        let start = bytes.iter().flat_map(|it| it.iter().copied()).take(table::START_BYTES);
        if !Table::is_meant(&Vec::from_iter(start)) {
            return Ok(None);
        }
        if is_too_large {
            return Ok(Some(Err(BadTable::TooLarge)));
        }
        let guard = match &self.volumes {
            Some(kept) => match kept.get_value_or_guard_async(&folder).await {
                Ok(volume) => return Ok(Some(volume)),
                Err(guard) => Some(guard),
            },
            None => None,
        };
        let table = crate::error::blocking(move || Ok(Table::salvage(&bytes.concat()))).await?;
        let volume = match table {
            (table, Some(why)) if table.sheets.is_empty() => Err(why),
            (table, fault) => Ok(Arc::new(self.find_files(folder, table, fault).await?)),
        };
        // A takedown may be undone.
        let is_known = |file: &File| file.link.is_some() || file.is_missing;
        let is_lasting = volume.iter().all(|it| it.files.values().all(is_known));
        if let Some(guard) = guard.filter(|_| is_lasting) {
            guard.insert(volume.clone()).ok();
        }
        Ok(Some(volume))
    }

    async fn find_files(
        &self,
        top: FolderLink,
        Table { sheets }: Table,
        fault: Option<BadTable>,
    ) -> Result<Volume, Error> {
        let mut files = HashMap::<String, File>::new();
        let mut folders = BTreeMap::<_, Vec<_>>::new();
        for (at, sheet) in sheets.iter().enumerate() {
            for (_, path) in sheet.forms() {
                let file = files.entry(spelling::canonical(path).into()).or_default();
                if file.sheets.is_empty() {
                    let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
                    folders.entry(folder).or_default().push((name, path));
                }
                if file.sheets.last() != Some(&at) {
                    file.sheets.push(at);
                }
            }
        }
        // Each page is decoded once, however many names are looked up in it.
        let reader = self.clone().with_decoded_pages(FOLDERS_AT_ONCE * PAGES_AT_ONCE);
        let looks = Vec::from_iter(folders.iter().map(|it| reader.find_all(top, it.0, it.1)));
        let mut looks = stream::iter(looks).buffered(FOLDERS_AT_ONCE);
        while let Some(found) = looks.next().await {
            let found = match found {
                Err(Error::TakenDown(_)) => continue,
                found => found?,
            };
            for (path, link) in found {
                let file = files.entry(spelling::canonical(path).into()).or_default();
                match link {
                    Some(Link::File(link)) => file.link = Some(link),
                    _ => file.is_missing = true,
                }
            }
        }
        drop(looks);
        let mut volume = Volume { sheets, fault, files };
        let scans = || volume.sheets.iter().filter_map(Sheet::scan);
        let first = scans().next().filter(|_| scans().all(|it| volume.lacks(it)));
        volume.fault = volume.fault.clone().or(first.map(|it| BadTable::Missing(it.into())));
        Ok(volume)
    }

    /// The links of the `names` in `folder`, each with the path that comes with its name. Those on a page that is
    /// taken down are left out.
    async fn find_all<'a>(
        &self,
        top: FolderLink,
        folder: &str,
        names: &[(&str, &'a str)],
    ) -> Result<Vec<(&'a str, Option<Link>)>, Error> {
        let folder = match self.resolve(&Link::Folder(top), folder).await {
            Ok(Link::Folder(folder)) => folder,
            Ok(Link::File(_)) | Err(Error::NoSuchPath(_)) => {
                return Ok(names.iter().map(|it| (it.1, None)).collect());
            }
            Err(cause) => return Err(cause),
        };
        let find_each = async |names: &[(&str, &'a str)]| {
            let mut found = Vec::new();
            for (name, path) in names {
                // Pages from a cache never make us wait, and others need this thread too.
                tokio::task::consume_budget().await;
                match self.find(folder, name).await {
                    Err(Error::TakenDown(_)) => {}
                    entry => found.push((*path, entry?.map(|it| it.link))),
                }
            }
            Ok::<_, Error>(found)
        };
        let parts = names.chunks(names.len().div_ceil(PAGES_AT_ONCE).max(100)).map(find_each);
        Ok(futures_util::future::try_join_all(Vec::from_iter(parts)).await?.concat())
    }
}
