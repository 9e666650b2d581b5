//! Which files are one sheet, by their names alone.
//!
//! Files pair if their paths are equal but for words that name forms, leading zeros and extensions. A *series* is
//! the files of one folder with one extension, and the *lead* is the folder with the most scans. A series in a folder
//! for another form pairs by its last numbers, if it has no name in common with the lead, exactly the lead's numbers, and
//! no PDFs. One that is numbered from
//! 0 beside a lead from 1, or the other way round, does not pair at all.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crate::Remark;
use crate::names::{self, Hint, Kind, Words, split};

const UNPAIRED: &str = "pairs with no scan: rename or remove it, or name it in sheets.csv";
const SHIFTED: &str = "is in a series that is numbered one apart from the scans: rename those, or name them in \
                       sheets.csv";
const LEFT: &str =
    "is no sheet's form, so it stays an ordinary file. Redact or withdraw it separately";

#[derive(Clone, Debug)]
pub struct File<'a> {
    pub path: &'a str,
    pub kind: Kind,
    pub hint: Hint,
    /// The key of its folder. A bag may have several.
    pub part: String,
    pub words: Words,
}

impl<'a> File<'a> {
    /// A word such as `TN` makes files thumbnails only if some of them have the names of scans, or if a folder is
    /// called just that.
    pub fn all(paths: impl Iterator<Item = &'a str>) -> Vec<Self> {
        let mut files = Vec::from_iter(paths.map(|path| {
            let (folder, words) = (Words::of(split(path).0), Words::of(names::stem(path)));
            let hint =
                names::strongest(folder.hint.into_iter().chain(words.hint)).unwrap_or(Hint::Plain);
            Self { path, kind: Kind::of(path), hint, part: folder.key, words }
        }));
        // A bag has both `Maps` and `Large maps`.
        let mut namesakes = HashMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
        for file in files.iter().filter(|it| it.kind.is_sheet()) {
            let (folder, end) = (split(file.path).0, names::extension(file.path).to_lowercase());
            if !Words::of(split(folder).1).key.is_empty() {
                namesakes
                    .entry((split(folder).0, &file.part))
                    .or_default()
                    .entry(folder)
                    .or_default()
                    .insert(end);
            }
        }
        let apart = namesakes.into_values().filter(|all| {
            names::are_apart(&Vec::from_iter(
                all.iter().map(|(it, ends)| (split(it).1, ends.clone())),
            ))
        });
        let apart = HashSet::<_>::from_iter(apart.flat_map(BTreeMap::into_keys));
        for file in files.iter_mut().filter(|it| apart.contains(split(it.path).0)) {
            file.part = format!("{} /{}", file.part, split(file.path).0);
        }
        let scans =
            HashSet::<_>::from_iter(files.iter().filter(|it| it.is_scan()).map(|it| &it.words.key));
        let is_for_thumbnails = |it: Words| it.is_only_a_form() && it.hint == Some(Hint::Thumbnail);
        let mut small =
            files.iter().filter(|it| it.hint == Hint::Thumbnail && it.kind == Kind::Picture);
        if !small.any(|it| {
            scans.contains(&it.words.key)
                || split(it.path).0.split('/').map(Words::of).any(is_for_thumbnails)
        }) {
            files
                .iter_mut()
                .filter(|it| it.hint == Hint::Thumbnail)
                .for_each(|it| it.hint = Hint::Plain);
        }
        files
    }

    pub fn is_scan(&self) -> bool {
        self.kind.is_sheet() && self.hint != Hint::Thumbnail
    }

    fn series(&self) -> (&'a str, &'a str, Hint) {
        (split(self.path).0, names::extension(self.path), self.hint)
    }
}

#[derive(Default)]
pub struct Pairing<'a> {
    /// In order, each with its files.
    pub sheets: Vec<Vec<File<'a>>>,
    pub remarks: Vec<Remark>,
}

pub fn pair<'a>(files: &[File<'a>]) -> Pairing<'a> {
    let has_scans = files.iter().any(File::is_scan);
    let is_sheet = |it: &File| if has_scans { it.is_scan() } else { it.kind <= Kind::Pdf };
    let with_sheets =
        BTreeSet::from_iter(files.iter().filter(|it| is_sheet(it)).map(|it| &*it.part));
    let keys =
        HashSet::<_>::from_iter(files.iter().filter(|it| is_sheet(it)).map(|it| &it.words.key));
    let (mut parts, mut pairing) = (BTreeMap::<_, Vec<_>>::new(), Pairing::default());
    for file in files {
        // Such as `thumbs/800`, `ocr` beside `Bilder`, or `Volltext` beside `tif`.
        let has_a_scans_name = file.words.last_number().is_some() && keys.contains(&file.words.key);
        let is_astray = !with_sheets.contains(&*file.part)
            && (file.hint >= Hint::Text || file.kind >= Kind::Text && has_a_scans_name);
        let only = with_sheets.first().filter(|_| is_astray && with_sheets.len() == 1);
        if is_astray && only.is_none() && has_a_scans_name && file.kind >= Kind::Text {
            pairing.remarks.push(Remark::problem(file.path, UNPAIRED));
            continue;
        }
        parts.entry(only.copied().unwrap_or(&file.part)).or_default().push(file);
    }
    parts.values().for_each(|files| pairing.add(files, &is_sheet));
    pairing
}

impl<'a> Pairing<'a> {
    fn add(&mut self, files: &[&File<'a>], is_sheet: &dyn Fn(&File) -> bool) {
        let mut folders = BTreeMap::<_, BTreeMap<_, _>>::new();
        for file in files.iter().filter(|it| is_sheet(it)) {
            folders.entry(split(file.path).0).or_default().insert(&*file.words.key, *file);
        }
        let weight =
            |it: &BTreeMap<_, &File>| (it.len(), it.values().any(|it| it.kind == Kind::Scan));
        let (home, lead) = folders.into_iter().max_by_key(|it| weight(&it.1)).unwrap_or_default();
        let numbers =
            BTreeMap::from_iter(lead.iter().map(|(key, it)| (it.words.last_number(), *key)));
        let patterns = HashSet::<_>::from_iter(lead.values().map(|it| it.words.pattern()));
        let mut all = BTreeMap::<_, Vec<_>>::new();
        files.iter().for_each(|it| all.entry(it.series()).or_default().push(*it));
        let mut sheets = BTreeMap::<&str, Vec<&File>>::new();
        for ((folder, ..), series) in all {
            let keys = BTreeSet::from_iter(series.iter().map(|it| &*it.words.key));
            let own = BTreeSet::from_iter(series.iter().map(|it| it.words.last_number()));
            let may_differ = folder != home || !is_sheet(series[0]);
            if may_differ && is_shifted(&keys, &BTreeSet::from_iter(lead.keys().copied())) {
                self.remarks.extend(series.iter().map(|it| Remark::problem(it.path, SHIFTED)));
                continue;
            }
            let by_number = folder != home
                && series[0].kind != Kind::Pdf
                && (series[0].hint != Hint::Plain || Words::of(split(folder).1).hint.is_some())
                && !own.contains(&None)
                && [series.len(), lead.len()] == [own.len(); 2]
                && own.iter().eq(numbers.keys())
                && keys.iter().all(|it| !lead.contains_key(it));
            for file in series {
                let key =
                    if by_number { numbers[&file.words.last_number()] } else { &file.words.key };
                sheets.entry(key).or_default().push(file);
            }
        }
        // A cover may lie above the folders of forms.
        let stands = |it: &&File| is_sheet(it) && [home, ""].contains(&split(it.path).0);
        for sheet in sheets.into_values().flat_map(tell_apart) {
            if sheet.iter().any(stands) {
                self.sheets.push(sheet.into_iter().cloned().collect());
                continue;
            }
            for file in sheet {
                let is_in_a_series = file.words.last_number().is_some()
                    && (file.hint == Hint::Text || patterns.contains(&file.words.pattern()));
                if file.kind.is_sheet() || file.kind != Kind::Unknown && is_in_a_series {
                    self.remarks.push(Remark::problem(file.path, UNPAIRED));
                } else if file.kind == Kind::Pdf
                    || file.kind == Kind::Text
                        && (file.hint == Hint::Text || file.words.last_number().is_some())
                {
                    self.remarks.push(Remark::notice(file.path, LEFT));
                }
            }
        }
    }
}

/// Whether each has one name more than they share, at opposite ends.
fn is_shifted(a: &BTreeSet<&str>, b: &BTreeSet<&str>) -> bool {
    let follows =
        |a: &BTreeSet<&str>, b: &BTreeSet<&str>| a.iter().skip(1).eq(b.iter().take(b.len() - 1));
    a.len() == b.len() && a.len() > 1 && (follows(a, b) || follows(b, a))
}

/// `page 1.tif` and `scan 1.tif` have one key, and are two sheets. Then only equal stems pair.
fn tell_apart<'a, 'b>(files: Vec<&'b File<'a>>) -> Vec<Vec<&'b File<'a>>> {
    let mut seen = HashSet::new();
    let is_first = |it: &&File<'a>| {
        // `small map.tif` is no form of `large map.tif`.
        let is_master = it.kind == Kind::Scan && it.hint == Hint::Small;
        seen.insert(
            File { hint: if is_master { Hint::Plain } else { it.hint }, ..(*it).clone() }.series(),
        )
    };
    if files.iter().filter(|it| it.kind <= Kind::Pdf).all(is_first) {
        return vec![files];
    }
    let mut by_stem = BTreeMap::<_, Vec<_>>::new();
    files.into_iter().for_each(|it| by_stem.entry(names::stem(it.path)).or_default().push(it));
    by_stem.into_values().collect()
}
