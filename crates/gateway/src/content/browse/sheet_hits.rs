//! Which sheet each hit of a search is, and what may be shown of that sheet.

use std::collections::{BTreeMap, HashMap};

use futures_util::TryStreamExt;
use futures_util::future::join_all;
use sectionstore_client::sheets::{ABOUT, About, Belonging, MOST_ABOUT_BYTES};
use sectionstore_client::{Link, text};

use super::optional;
use crate::content::inside::Inside;
use crate::problem::Problem;

/// The volumes that one search has met, by the folders of its hits.
pub(super) struct Volumes<'a> {
    top: &'a Inside,
    /// None for a folder that lies under no usable table.
    met: HashMap<String, Option<Belonging>>,
}

/// What a hit shows of its volume and its sheet. Paths are from the top.
#[derive(Default)]
pub(super) struct Shown {
    pub volume: String,
    pub title: Option<String>,
    /// Its number from 1, and its label.
    pub sheet: Option<(usize, String)>,
    /// The form whose page is the sheet's, unless that is the hit itself.
    pub image: Option<String>,
    pub thumbnail: Option<String>,
}

fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').unwrap_or_default().0
}

/// The place of the file's sheet. A file of many sheets is a hit of its own.
fn place(file: &Belonging) -> Option<usize> {
    let mut sheets = file.sheets();
    sheets.next().filter(|_| sheets.next().is_none()).map(|it| it.0)
}

impl<'a> Volumes<'a> {
    pub fn new(top: &'a Inside) -> Self {
        Self { top, met: HashMap::new() }
    }

    /// Looks for the tables above those `paths` whose folders are new.
    pub async fn meet(&mut self, paths: &[String]) {
        let mut new = BTreeMap::from_iter(paths.iter().map(|it| (folder_of(it), it)));
        new.retain(|folder, _| !self.met.contains_key(*folder));
        let looks = Vec::from_iter(new.values().map(|path| optional(self.top.belonging(path))));
        for (folder, found) in new.keys().zip(join_all(looks).await) {
            self.met.insert((*folder).into(), found.flatten().filter(|it| it.volume.is_ok()));
        }
    }

    fn belonging(&self, path: &str) -> Option<Belonging> {
        let other = self.met.get(folder_of(path))?.as_ref()?;
        let within = path.strip_prefix(&other.path(""))?.into();
        Some(Belonging { within, ..other.clone() })
    }

    /// The same for all forms of one sheet. The `path` has been [met](Self::meet).
    pub fn sheet_of(&self, path: &str) -> Option<(String, usize)> {
        let file = self.belonging(path)?;
        place(&file).map(|place| (file.folder, place))
    }

    /// For each of the `paths` that lies in a volume.
    pub async fn show(&self, paths: &[String]) -> Vec<Option<Shown>> {
        let files = Vec::from_iter(paths.iter().map(|it| self.belonging(it)));
        let abouts = BTreeMap::from_iter(files.iter().flatten().map(|it| (&it.folder, it)));
        let titles = join_all(Vec::from_iter(abouts.values().map(|it| optional(self.title(it)))));
        let sheets = join_all(Vec::from_iter(files.iter().map(|it| self.sheet(it.as_ref()))));
        let (titles, mut sheets) = tokio::join!(titles, sheets);
        let titles = HashMap::<_, _>::from_iter(abouts.into_keys().zip(titles));
        for shown in sheets.iter_mut().flatten() {
            shown.title = titles[&shown.volume].clone().flatten();
        }
        sheets
    }

    async fn title(&self, file: &Belonging) -> Result<Option<String>, Problem> {
        let Some(about) = self.top.admit(&file.path(ABOUT)).await? else { return Ok(None) };
        let Link::File(link) = &about.link else { return Ok(None) };
        if link.bytes() > MOST_ABOUT_BYTES {
            return Ok(None);
        }
        let bytes = about.reader.read(link, 0..link.bytes()).map_ok(Vec::from).try_concat().await?;
        Ok(About::parse(&text::from_bytes(&bytes).0).0.title)
    }

    async fn sheet(&self, file: Option<&Belonging>) -> Option<Shown> {
        let file = file?;
        let mut shown = Shown { volume: file.folder.clone(), ..Shown::default() };
        let (Some(place), Ok(volume)) = (place(file), &file.volume) else { return Some(shown) };
        let sheet = &volume.sheets[place];
        let public = async |path: &Option<String>| {
            let path = file.path(path.as_ref()?);
            optional(self.top.admit(&path)).await?.map(|_| path)
        };
        let (image, thumbnail) = tokio::join!(public(&sheet.image), public(&sheet.thumbnail));
        // A thumbnail shows its image, also if that alone was taken down.
        shown.thumbnail = thumbnail.filter(|_| image.is_some() == sheet.image.is_some());
        shown.image =
            image.filter(|_| sheet.image.iter().all(|it| volume.sheets_of(it).len() == 1));
        shown.sheet = Some((place + 1, sheet.label.clone()));
        Some(shown)
    }
}
