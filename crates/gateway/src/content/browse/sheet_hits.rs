//! Which sheet each hit of a search is, and what may be shown of that sheet.

use std::collections::{BTreeMap, HashMap};

use futures_util::future::{join_all, try_join_all};
use sectionstore_client::sheets::{Belonging, Volume};

use super::sheets::Sheets;
use super::{PageRequest, optional};
use crate::content::inside::Inside;
use crate::place::Location;
use crate::problem::Problem;

/// A volume's folder from the top, and a sheet's place in it.
pub(super) type SheetPlace = (String, usize);

/// The volumes that one search has met. All paths are from the top.
pub(super) struct Volumes<'a> {
    visit: &'a PageRequest<'a>,
    top: &'a Inside,
    /// By the folders of the hits. None for one that lies under no usable table.
    met: HashMap<String, Option<Belonging>>,
    /// None for a sheet that is taken down.
    sheets: HashMap<SheetPlace, Option<ShownSheet>>,
}

#[derive(Clone)]
pub(super) struct ShownSheet {
    pub number: usize,
    pub label: String,
    pub heading: String,
    /// The URLs of its page and its thumbnail.
    pub page: String,
    pub thumbnail: Option<String>,
}

/// What a hit shows of the volume that it lies in.
pub(super) struct Shown {
    pub folder: String,
    pub title: Option<String>,
    pub sheet: Option<ShownSheet>,
}

fn folder_of(path: &str) -> &str {
    path.rsplit_once('/').unwrap_or_default().0
}

impl<'a> Volumes<'a> {
    pub fn new(visit: &'a PageRequest<'a>, top: &'a Inside) -> Self {
        Self { visit, top, met: HashMap::new(), sheets: HashMap::new() }
    }

    /// Looks for the tables above the `paths`, and judges their sheets.
    pub async fn meet(&mut self, paths: &[String]) -> Result<(), Problem> {
        let mut new = BTreeMap::from_iter(paths.iter().map(|it| (folder_of(it), it)));
        new.retain(|folder, _| !self.met.contains_key(*folder));
        let looks = Vec::from_iter(new.values().map(|path| optional(self.top.belonging(path))));
        for (folder, found) in new.keys().zip(join_all(looks).await) {
            self.met.insert((*folder).into(), found.flatten().filter(|it| it.volume.is_ok()));
        }
        let mut new =
            BTreeMap::from_iter(paths.iter().filter_map(|it| Some((self.sheet_of(it)?, it))));
        new.retain(|place, _| !self.sheets.contains_key(place));
        let judged = Vec::from_iter(new.iter().map(|(place, path)| self.judge(path, place.1)));
        let judged = try_join_all(judged).await?;
        self.sheets.extend(new.into_keys().zip(judged));
        Ok(())
    }

    fn volume_of(&self, path: &str) -> Option<&Belonging> {
        self.met.get(folder_of(path))?.as_ref()
    }

    /// The volume whose table names the file, with its folder and the places of the file's sheets.
    pub fn stated(&self, path: &str) -> Option<(&Volume, &String, &[usize])> {
        let found = self.volume_of(path)?;
        let volume = found.volume.as_ref().ok()?;
        let places = volume.sheets_of(path.strip_prefix(&found.path(""))?);
        (!places.is_empty()).then_some((volume, &found.folder, places))
    }

    /// The same for all forms of one sheet. A file of many sheets has none, and is a hit of its own.
    pub fn sheet_of(&self, path: &str) -> Option<SheetPlace> {
        let (_, folder, places) = self.stated(path)?;
        (places.len() == 1).then(|| (folder.clone(), places[0]))
    }

    /// Whether a text of many sheets adds nothing: each of them has a text of its own, and one `is_a_hit` already.
    pub fn repeats(&self, path: &str, is_a_hit: impl Fn(&SheetPlace) -> bool) -> bool {
        self.stated(path).is_some_and(|(volume, folder, places)| {
            let has_its_own = |at: &usize| {
                volume.sheets[*at].text.as_ref().is_some_and(|it| volume.sheets_of(it).len() == 1)
            };
            places.len() > 1
                && places.iter().all(has_its_own)
                && places.iter().any(|at| is_a_hit(&(folder.clone(), *at)))
        })
    }

    /// A text that is still served shows the words of its scan, so it is no hit either.
    pub fn is_taken_down(&self, place: &SheetPlace) -> bool {
        self.sheets.get(place).is_none_or(Option::is_none)
    }

    async fn judge(&self, path: &str, at: usize) -> Result<Option<ShownSheet>, Problem> {
        let Some(Belonging { folder, volume: Ok(volume), .. }) = self.volume_of(path) else {
            return Ok(None);
        };
        let place = Location { root: self.top.place.root.clone(), path: folder.clone() };
        let sheets =
            Sheets { inside: Inside { place, ..self.visit.inside() }, volume: volume.clone() };
        let (here, lasting) = (sheets.url(self.visit.root), sheets.url(&self.visit.lasting_root()));
        Ok(sheets.judge(at..at + 1).await?.pop().flatten().map(|sheet| ShownSheet {
            number: sheet.number,
            label: sheet.label(),
            heading: sheet.heading(),
            page: here + &sheet.href(),
            thumbnail: sheet.thumbnail().map(|(href, _)| lasting + &href),
        }))
    }

    /// For each of the `paths` that lies in a volume.
    pub async fn show(&self, paths: &[String]) -> Vec<Option<Shown>> {
        let show = async |path: &String| {
            let folder = self.volume_of(path)?.folder.clone();
            let title = match optional(self.top.admit(&folder)).await.flatten() {
                Some(admitted) => self.visit.about(&admitted).await.title,
                None => None,
            };
            let sheet = self.sheet_of(path).and_then(|place| self.sheets.get(&place)?.clone());
            Some(Shown { folder, title, sheet })
        };
        join_all(Vec::from_iter(paths.iter().map(show))).await
    }
}
