//! Which folders of a tree are volumes, and which files each has. In order of precedence, a file belongs to:
//!
//! 1. the nearest folder whose table names files of its folder;
//! 2. the nearest bag or folder with METS, unless one that has been prepared is nearer;
//! 3. its own folder, or the one above if that is named for a form, as `tif` and `ocr` are, or has no scans
//!    and numbered files with the names of the scans above.
//!
//! Nothing is written into a bag's `data`, so a bag is one volume however many folders it has.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use rayon::prelude::*;
use sectionstore_client::sheets::{TABLE, Table};
use sectionstore_client::{PREPARING, spelling};

use crate::names::{self, Hint, Kind, Words, is_litter, join, split, upwards};
use crate::{MADE, Remark, mets};

pub const BAG: &str = "bagit.txt";

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Volume {
    /// The files that staff have put there, from its folder.
    pub files: BTreeSet<String>,
    /// Those of them that are METS with pages, or seem meant to be.
    pub mets: Vec<String>,
    pub is_bag: bool,
    /// What is there and could not be listed, so that files in it may only seem to have gone.
    pub unlisted: Vec<String>,
}

/// The volumes among `paths`, by their folders. `read` gives a file's first bytes, or none.
pub fn find(
    paths: &[String],
    read: impl Fn(&str, usize) -> Vec<u8> + Sync,
) -> (BTreeMap<String, Volume>, Vec<Remark>) {
    let (mut files, mut prepared) = (Vec::new(), HashSet::new());
    for path in paths {
        let is_ours = |it: &&str| [MADE, PREPARING].contains(&split(it).1);
        match upwards(path).filter(is_ours).last() {
            Some(ours) => _ = prepared.insert(split(ours).0),
            None if path.split('/').any(is_litter) => {}
            None => files.push(&**path),
        }
    }
    let called = |name: &'static str| {
        files.iter().map(|it| split(it)).filter(move |it| it.1 == name).map(|it| it.0)
    };
    let bags = HashSet::<_>::from_iter(called(BAG));
    // What was prepared before it was bagged must still lose its outdated files.
    let is_free =
        |it: &&str| prepared.contains(it) || !upwards(it).skip(1).any(|it| bags.contains(it));
    let mut tables = Vec::from_iter(called(TABLE).filter(is_free));
    tables.sort_by_key(|it| it.len());
    let mut claims = HashMap::new();
    for root in &tables {
        let table = Table::parse(&read(&join(root, TABLE), usize::MAX)).unwrap_or_default();
        for (_, path) in table.sheets.iter().flat_map(|it| it.forms()) {
            claims.insert(spelling::canonical(&join(root, split(path).0)).into_owned(), *root);
        }
    }
    let mets = find_mets(&files, &read);
    let with_mets = mets.iter().map(|it| split(it).0);
    let wholes = HashSet::<_>::from_iter(bags.iter().copied().chain(with_mets).filter(is_free));
    let stated = HashSet::<_>::from_iter(prepared.iter().copied().chain(tables.iter().copied()));
    let layout = Layout::of(&files);
    let root_of = |folder| {
        let claim = claims.get(&*spelling::canonical(folder)).copied();
        let is_stated = |it: &&str| stated.contains(it) || wholes.contains(it);
        let (nearest, natural) = (upwards(folder).find(is_stated), layout.root(folder));
        let is_within = |it: &&str| wholes.contains(it) || it.len() >= natural.len();
        let whole = || upwards(folder).find(|it| wholes.contains(it));
        claim
            .filter(|it| Some(*it) == nearest)
            .or(nearest.filter(is_within))
            .or_else(whole)
            .unwrap_or(natural)
    };
    let roots = HashMap::<_, _>::from_iter(layout.keys.keys().map(|it| (*it, root_of(it))));
    let mut volumes =
        BTreeMap::from_iter(stated.iter().map(|it| (it.to_string(), Volume::default())));
    for path in files {
        let root = roots[split(path).0];
        let volume = volumes.entry(root.to_owned()).or_default();
        let within = path[root.len()..].trim_start_matches('/');
        volume.is_bag = bags.contains(root);
        volume.mets.extend(mets.contains(path).then(|| within.to_owned()));
        volume.files.insert(within.to_owned());
    }
    let mut remarks = Vec::new();
    volumes.retain(|root, volume| {
        volume.mets.sort();
        // Transkribus puts a volume's PDF beside its folder.
        let is_a_copy = |it: &&String| Kind::of(it) == Kind::Pdf && wholes.contains(&*join(root, names::stem(it)));
        let has_sheets = volume.files.iter().any(|it| Kind::of(it) <= Kind::Pdf && !is_a_copy(&it));
        let is_volume = has_sheets || stated.contains(&**root) || !volume.mets.is_empty();
        let copies = volume.files.iter().filter(|it| !is_volume && is_a_copy(it));
        let text = "lies outside its volume, where no redaction or takedown of a sheet reaches it: move it into the \
                    folder of its name";
        remarks.extend(copies.map(|it| Remark::problem(&join(root, it), text)));
        let is_of_texts = |it: &&str| Words::of(it).hint == Some(Hint::Text);
        if !is_volume
            && let Some(texts) = volume.files.iter().map(|it| split(it).0).find(is_of_texts)
        {
            let text = "has texts, and no folder beside it has their scans by the same names";
            remarks.push(Remark::notice(&join(root, texts), text));
        }
        is_volume
    });
    (volumes, remarks)
}

/// An XML file with the stem of a scan is that scan's text, so most need not be opened.
fn find_mets<'a>(
    files: &[&'a str],
    read: &(impl Fn(&str, usize) -> Vec<u8> + Sync),
) -> HashSet<&'a str> {
    let scans = files.iter().filter(|it| Kind::of(it).is_sheet());

    let stems = HashSet::<_>::from_iter(scans.map(|it| names::stem(it)));
    let is_mets = |path: &&str| {
        let is_named_so = split(path).1.eq_ignore_ascii_case("mets.xml");
        ["xml", "mets"].contains(&&*names::extension(path).to_lowercase())
            && (is_named_so
                || !stems.contains(names::stem(path))
                    && mets::begins(&read(path, mets::HEAD_BYTES)))
            && !mets::parse(&read(path, usize::MAX)).is_ok_and(|it| it.pages.is_empty())
    };
    files.par_iter().copied().filter(is_mets).collect()
}

/// What the names of folders say.
struct Layout<'a> {
    /// Of the files in each folder that has any.
    keys: HashMap<&'a str, BTreeSet<String>>,
    /// The folders that hold one form of the sheets of the folder above.
    forms: HashSet<&'a str>,
    /// Those of them that stand beside another, as in `tif/1881` and `ocr/1881`. All below them is one form.
    branches: HashSet<&'a str>,
}

impl<'a> Layout<'a> {
    fn of(files: &[&'a str]) -> Self {
        let mut keys = HashMap::<_, BTreeSet<_>>::new();
        for path in files {
            let key = (Kind::of(path) != Kind::Unknown).then(|| Words::of(names::stem(path)).key);
            keys.entry(split(path).0).or_default().extend(key);
        }
        let scans = files.iter().filter(|it| Kind::of(it) <= Kind::Pdf);
        let mut with_scans = HashMap::<_, BTreeSet<_>>::new();
        for (path, folder) in scans.flat_map(|it| upwards(it).map(move |folder| (it, folder))) {
            let end = Kind::of(path).is_sheet().then(|| names::extension(path).to_lowercase());
            with_scans.entry(folder).or_default().extend(end);
        }
        let mut families = HashMap::<_, HashMap<_, _>>::new();
        for folder in keys.keys().flat_map(|it| upwards(it)).filter(|it| !it.is_empty()) {
            let (above, name) = split(folder);
            families.entry(above).or_default().entry(folder).or_insert_with(|| Words::of(name));
        }
        let (mut forms, mut branches) = (HashSet::new(), HashSet::new());
        for family in families.values() {
            // An alphabet has a `P`.
            let is_pure =
                |folder: &str, words: &Words| words.is_only_a_form() && split(folder).1.len() > 1;
            let pure =
                Vec::from_iter(family.iter().filter(|it| is_pure(it.0, it.1)).map(|it| *it.0));
            let mut namesakes = HashMap::<_, Vec<_>>::new();
            for (folder, words) in family {
                let ends = with_scans.get(folder).cloned().unwrap_or_default();
                namesakes.entry(&words.key).or_default().push((split(folder).1, ends));
            }
            let has_their_names =
                |it| keys.contains_key(it) && pure.iter().any(|of| keys.get(of) == keys.get(it));
            let is_alone = family.len() == pure.len() + 1;
            for (folder, words) in family {
                let namesakes = &namesakes[&words.key];
                // `Bishop's transcripts` and `Small maps` are volumes, and `PR1_alto` and `PR1_media` are not.
                let hints = Vec::from_iter(namesakes.iter().filter_map(|it| Words::of(it.0).hint));
                let are_forms = namesakes.len() > 1
                    && !words.key.is_empty()
                    && !hints.is_empty()
                    && !hints.contains(&Hint::Small)
                    && !names::are_apart(namesakes);
                if is_pure(folder, words)
                    || words.hint == Some(Hint::Text) && !with_scans.contains_key(folder)
                    || are_forms
                    || is_alone && has_their_names(folder)
                {
                    forms.insert(*folder);
                }
            }
            branches.extend(pure.iter().filter(|_| pure.len() > 1));
        }
        let mut layout = Self { keys, forms, branches };
        // Such as `Volltext` or `json`. Else its files would be in no volume, and nobody would hear of them.
        let key =
            |path: &str| Some(Words::of(names::stem(path))).filter(|it| it.last_number().is_some());
        let scans = files.iter().filter(|it| Kind::of(it) <= Kind::Pdf);
        let scans = HashSet::<_>::from_iter(
            scans.filter_map(|it| Some((layout.root(split(it).0), key(it)?.key))),
        );
        let rest = files.iter().map(|it| (*it, layout.root(split(it).0)));
        let rest = rest.filter(|(path, root)| {
            !with_scans.contains_key(root)
                && key(path).is_some_and(|it| scans.contains(&(layout.root(split(root).0), it.key)))
        });
        let rest = Vec::from_iter(rest.map(|it| it.1));
        layout.forms.extend(rest);
        layout
    }

    fn root(&self, folder: &'a str) -> &'a str {
        let start = upwards(folder).find(|it| self.branches.contains(it)).unwrap_or(folder);
        upwards(start).find(|it| !self.forms.contains(it)).unwrap_or_default()
    }
}

/// What `put` should know of the files that it is about to save.
#[derive(Default)]
pub struct Survey {
    /// How many scans that browsers cannot show are in each folder.
    scans: HashMap<String, usize>,
    pub(crate) tables: HashSet<String>,
    /// All that have one of the files below them. Any may have a note, which `--exclude` may have left out.
    pub(crate) folders: BTreeSet<String>,
}

impl Survey {
    /// For a look at the top folder's note alone.
    pub fn of_top() -> Self {
        Self { folders: [String::new()].into(), ..Self::default() }
    }

    /// Takes the path of one of them.
    pub fn add(&mut self, path: &str) {
        let (folder, name) = split(path);
        if Kind::of(name) == Kind::Scan {
            *self.scans.entry(folder.into()).or_default() += 1;
        } else if name == TABLE {
            self.tables.insert(folder.into());
        }
        if !self.folders.contains(folder) {
            self.folders.extend(upwards(folder).map(String::from));
        }
    }

    /// The number of scans that browsers cannot show, and that lie in no volume.
    pub fn unseen(&self) -> usize {
        let is_bare = |folder: &str| !upwards(folder).any(|it| self.tables.contains(it));
        self.scans.iter().filter(|(folder, _)| is_bare(folder)).map(|(_, count)| count).sum()
    }
}
