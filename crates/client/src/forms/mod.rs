//! The files that may be one record in several forms: a master, its JPEG, its thumbnail and its text.
//!
//! Where no [table](crate::sheets) states which these are, [`Reader::forms`] goes by names, and says [how sure](Kinship) it is of each.
//! A takedown should name them all. A page must not lead to another sheet, and takes only [`Reader::scans`].
//! `journal/forms.md` has the layouts that were considered.

mod names;
mod series;
#[cfg(test)]
mod tests;
mod volume;

use std::collections::{BTreeMap, HashMap};

use self::names::{Title, is_among, is_number, without_zeros};
pub use self::names::{is_image, split};
use self::series::{Series, Tally};
use self::volume::{Place, Volume, join, parent};
use crate::{Error, FolderEntry, Link, Reader, spelling};

/// Files of these types hold many sheets.
const BOUND: &str = "djvu docx epub odt pdf tar zip";
/// So may these, as a METS file or a volume's whole text does.
const DESCRIPTIONS: &str = "hocr html mets tei txt xml";
/// The stems of texts that say nothing of any sheet.
const NOTES: &str = "about bag-info bagit readme";
/// More files than this, with names of one pattern in one folder, are sheets themselves.
const MOST_PARTS: usize = 8;
/// The most files that are found for one record. No real one comes near it.
const MOST_FORMS: usize = 256;

/// Why a file may be the same record as another, the surest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kinship {
    /// It has the same stem in the same folder, as `7.tif` has for `7.jpg`. A file is this to itself.
    Beside,
    /// Its path differs only in words for forms and in leading zeros, as `master/0007_master.tif` does from `ocr/7.txt`.
    Likely,
    /// It only has the same number, or lies in a folder nearby. It may well be another sheet.
    Possible,
}

/// A file that may be the same record as another.
#[derive(Clone, Debug)]
pub struct Form {
    /// From the root, and spelt as it is stored.
    pub path: String,
    /// Its content.
    pub link: Link,
    /// Why it may be.
    pub kinship: Kinship,
    /// Whether its folder counts the sheets from another number, so that the true form may be a neighbour.
    pub is_shifted: bool,
    /// The numbered files of its type in its folder.
    series: Series,
    is_thumbnail: bool,
}

/// What has been found for some files of one folder.
#[derive(Debug, Default)]
pub struct Forms {
    /// For each of the files, in their order, the forms in the order of their kinship and paths.
    pub of_each: Vec<Vec<Form>>,
    /// The files that may hold any sheet of the volume, such as its PDF and its METS, each likely or possible.
    pub wholes: BTreeMap<String, (Link, Kinship)>,
    /// The volume's other folders, such as `tif` beside `jpg`, and those that possibly are, such as `ocr` beside `Bilder`.
    pub folders: BTreeMap<String, (Link, Kinship)>,
    /// Why some may be missing. It is [`Error::TakenDown`] only if there is no other cause.
    pub gap: Option<Error>,
}

/// A file's name, taken apart.
struct Name<'a> {
    stem: &'a str,
    /// The last part of its extension, in lower case.
    kind: String,
    title: Title,
}

impl<'a> Name<'a> {
    fn of(name: &'a str) -> Self {
        let (stem, extension) = split(name);
        let kind = extension.rsplit('.').next().unwrap_or_default().to_ascii_lowercase();
        Self { stem, kind, title: Title::of(stem) }
    }

    /// All the names that may be of one record have the same.
    fn key(&self) -> String {
        self.title.numbers().next().cloned().unwrap_or_else(|| self.title.words.join(" "))
    }

    /// What `other` is to this file. The two have the same key.
    fn kinship(&self, other: &Name, place: Place) -> Option<Kinship> {
        let (own, theirs) = (&self.title, &other.title);
        let has_the_stem = spelling::same(self.stem, other.stem);
        let is_alike = has_the_stem || !own.words.is_empty() && own.words == theirs.words;
        let has_the_numbers = own.numbers().next().is_some()
            && own.numbers().zip(theirs.numbers()).all(|(a, b)| a == b);
        // Two files of one type in one folder are two sheets, unless a name says which form it is.
        let may_share_a_folder = self.kind != other.kind || own.names_a_form != theirs.names_a_form;
        // As `ocr.txt` and `image.jpg` are, where each sheet has a folder.
        let are_only_forms = own.names_only_a_form() && theirs.names_only_a_form();
        match place {
            Place::Own if has_the_stem => Some(Kinship::Beside),
            Place::Own if is_alike && may_share_a_folder => Some(Kinship::Likely),
            Place::Volume if is_alike => Some(Kinship::Likely),
            Place::Own | Place::Volume if are_only_forms => Some(Kinship::Possible),
            Place::Own => {
                let may_be =
                    is_alike || has_the_numbers && own.up_to_number() == theirs.up_to_number();
                may_be.then_some(Kinship::Possible)
            }
            Place::Volume | Place::Near | Place::Outside => {
                (is_alike || has_the_numbers).then_some(Kinship::Possible)
            }
        }
    }

    /// How sure it is that this file holds the `sheets`. Their `volume` has these words in its name.
    fn may_hold(&self, sheets: &[Name], place: Place, volume: &[String]) -> Option<Kinship> {
        let has_its_name = !volume.is_empty() && volume == self.title.words;
        let is_bound = is_among(BOUND, &self.kind);
        if !is_bound && (!is_among(DESCRIPTIONS, &self.kind) || is_among(NOTES, self.stem)) {
            // As `seq-3.jp2` is beside `seq-3/ocr.txt`.
            return (has_its_name && place == Place::Outside).then_some(Kinship::Likely);
        }
        if has_its_name {
            return Some(Kinship::Likely);
        }
        let is_like = |sheet: &Name| {
            sheet.title.pattern() == self.title.pattern() && (!is_bound || sheet.kind == self.kind)
        };
        let is_sheet =
            |it: &Name| it.title.numbers().next().is_some() || !is_among(BOUND, &it.kind);
        if sheets.iter().any(is_like) || !(sheets.is_empty() || sheets.iter().any(is_sheet)) {
            return None;
        }
        // `mets.xml` beside `Bilder` may describe it, but `1891.pdf` beside `1881` is another volume.
        let is_another = self.title.numbers().next().is_some()
            && volume.iter().any(|it| is_number(it))
            && !self.title.words.starts_with(volume);
        match place {
            Place::Own | Place::Volume => Some(Kinship::Likely),
            Place::Outside if !is_another => Some(Kinship::Possible),
            Place::Outside | Place::Near => None,
        }
    }
}

impl Reader {
    /// All that may be the same record as each of the files with these `names`, in `folder` under `root`.
    ///
    /// It lists `most_entries` of the folders around. Beyond those it finds only files with the very same stem, and
    /// says so in [`Forms::gap`]. It takes much longer if it `wants_wholes`.
    pub async fn forms(
        &self,
        root: &Link,
        (folder, names): (&str, &[&str]),
        most_entries: usize,
        wants_wholes: bool,
    ) -> Result<Forms, Error> {
        let volume = Volume::around(self, (root, folder), true, most_entries).await?;
        Ok(gather(volume, names, wants_wholes).await)
    }

    /// For each of the same files, the images that are surely its scan. There are none if it might have another.
    pub async fn scans(
        &self,
        root: &Link,
        (folder, names): (&str, &[&str]),
        most_entries: usize,
    ) -> Result<Vec<Vec<Form>>, Error> {
        // Only a folder that says that it has texts can have their scans elsewhere.
        let has_texts = folder.split('/').any(|name| Title::of(name).names_a_text);
        let volume = Volume::around(self, (root, folder), has_texts, most_entries).await?;
        let Forms { of_each, gap, .. } = gather(volume, names, false).await;
        let may_lie_apart = has_texts && gap.is_none();
        Ok(of_each.into_iter().zip(names).map(|(it, name)| sure(it, name, may_lie_apart)).collect())
    }
}

async fn gather(mut volume: Volume<'_>, names: &[&str], wants_wholes: bool) -> Forms {
    let names = Vec::from_iter(names.iter().map(|it| Name::of(it)));
    let (stems, volume_name) = (
        Vec::from_iter(names.iter().map(|it| it.stem)),
        volume.names.last().cloned().unwrap_or_default(),
    );
    let has_unnumbered = names.iter().any(|it| it.title.numbers().next().is_none());
    let mut by_key = HashMap::<String, Vec<_>>::new();
    (0..names.len()).for_each(|at| by_key.entry(names[at].key()).or_default().push(at));
    let mut forms = Forms { of_each: vec![Vec::new(); names.len()], ..Forms::default() };
    let mut own_series = Vec::new();
    while let Some((folder, place)) = volume.next() {
        let has_thumbnails = folder.path.split('/').any(|it| Title::of(it).names_a_thumbnail);
        let (mut found, mut tallies) = (BTreeMap::new(), HashMap::<_, Tally>::new());
        let mut wholes = HashMap::<_, Vec<_>>::new();
        let each = |FolderEntry { name, link }| {
            let (start, end) = name.rsplit_once('.').unwrap_or((&name, ""));
            if start.contains(|c: char| c.is_ascii_digit()) {
                tallies.entry(end.to_ascii_lowercase()).or_default().add(&name);
            }
            // Taking a name apart costs far more than listing it.
            let mut numbers = name.split(|c: char| !c.is_ascii_digit()).filter(|it| !it.is_empty());
            let may_be_whole = wants_wholes
                && (place == Place::Outside || is_among(BOUND, end) || is_among(DESCRIPTIONS, end));
            if !(has_unnumbered
                || may_be_whole
                || numbers.any(|it| by_key.contains_key(without_zeros(it))))
            {
                return;
            }
            let (other, path) = (Name::of(&name), || join(&folder.path, &name));
            for at in by_key.get(&other.key()).into_iter().flatten() {
                if let Some(kinship) = names[*at].kinship(&other, place)
                    && (kinship == Kinship::Beside || found.len() < MOST_FORMS * names.len())
                {
                    let is_thumbnail = has_thumbnails || other.title.names_a_thumbnail;
                    let is_folder = matches!(link, Link::Folder(_));
                    let form = Form {
                        path: path(),
                        link: link.clone(),
                        kinship: if is_folder { Kinship::Possible } else { kinship },
                        is_shifted: false,
                        series: Series::default(),
                        is_thumbnail,
                    };
                    found.insert((*at, name.clone()), (form, other.kind.clone()));
                }
            }
            if may_be_whole && let Some(kinship) = other.may_hold(&names, place, &volume_name) {
                let parts = wholes.entry((other.title.pattern(), other.kind)).or_default();
                parts.extend((parts.len() <= MOST_PARTS).then(|| (path(), (link, kinship))));
            }
        };
        volume.list((&folder, place), &stems, each).await;
        let series_of = |kind: &String| tallies.get(kind).map(Tally::series).unwrap_or_default();
        if place == Place::Own {
            own_series = Vec::from_iter(names.iter().map(|it| series_of(&it.kind)));
        }
        for ((at, _), (form, kind)) in found {
            let series = series_of(&kind);
            let is_shifted = form.kinship <= Kinship::Likely && series.is_shifted(own_series[at]);
            forms.of_each[at].push(Form { series, is_shifted, ..form });
        }
        forms.wholes.extend(wholes.into_values().filter(|it| it.len() <= MOST_PARTS).flatten());
        let kinship = match place {
            Place::Volume => Kinship::Likely,
            Place::Outside if !tallies.is_empty() => Kinship::Possible,
            _ => continue,
        };
        forms.folders.insert(folder.path, (Link::Folder(folder.link), kinship));
    }
    for all in &mut forms.of_each {
        all.sort_by(|a, b| (a.kinship, &a.path).cmp(&(b.kinship, &b.path)));
    }
    Forms { gap: volume.gap, ..forms }
}

/// The images among the `forms` of the file `name` that cannot be another sheet's.
fn sure(forms: Vec<Form>, name: &str, may_lie_apart: bool) -> Vec<Form> {
    let is_own =
        |it: &&Form| it.kinship == Kinship::Beside && spelling::same(parent(&it.path).1, name);
    let Some(own) = forms.iter().find(is_own).filter(|_| !is_image(name)).cloned() else {
        return Vec::new();
    };
    let images = forms.into_iter().filter(|it| is_image(&it.path));
    let (beside, mut apart): (Vec<_>, Vec<_>) =
        images.partition(|it| it.kinship == Kinship::Beside);
    // `jones-1.jpg` is no rival of `smith-1.jpg` for `smith-1.txt`, but `smith-1v.jpg` is.
    let words = Name::of(name).title.words;
    let has_a_word = words.iter().any(|it| !is_number(it));
    let is_another = |it: &Form| !Name::of(parent(&it.path).1).title.words.starts_with(&words);
    apart.retain(|it| !(it.is_thumbnail || has_a_word && is_another(it)));
    if let Some(most) = beside.iter().map(|it| it.series.count).max() {
        // A cover or a few plates may lie among the texts of a longer series.
        let is_rival = |it: &Form| {
            it.kinship == Kinship::Likely && most < own.series.count && most < it.series.count
        };
        let is_in_doubt = apart.iter().any(is_rival) || beside.iter().any(|it| it.is_shifted);
        return if is_in_doubt { Vec::new() } else { beside };
    }
    let folder = |form: &Form| parent(&form.path).0.to_owned();
    let is_one_sheet = |a: &Form, b: &Form| {
        let has_one_stem = split(&a.path).0 == split(&b.path).0;
        let depth = |it: &Form| it.path.matches('/').count();
        a.series.count == b.series.count
            && depth(a) == depth(b)
            && (folder(a) != folder(b) || has_one_stem)
    };
    let is_sure = |it: &Form| {
        it.kinship == Kinship::Likely
            && it.series.count >= own.series.count
            && !it.is_shifted
            && !it.series.may_be_shifted(own.series)
            && apart.iter().all(|other| is_one_sheet(it, other))
    };
    if may_lie_apart && apart.iter().all(is_sure) { apart } else { Vec::new() }
}
