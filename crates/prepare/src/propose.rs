//! The sheets that a volume's METS and names give, before anything is made for them.
//!
//! An address in METS is never opened. It is only looked up among the volume's own files, so it cannot lead to
//! another folder or to the network. A page also gets the files that pair by name with its own.

use std::collections::{BTreeMap, HashMap, HashSet};

use percent_encoding::percent_decode_str;
use sectionstore_client::sheets::{About, Sheet};
use sectionstore_client::spelling;

use crate::Remark;
use crate::mets::{Mets, Page};
use crate::names::{self, Hint, Kind, Words, join, ranked, split};
use crate::pair::{File, Pairing, pair};
use crate::volumes::Volume;

#[derive(Debug, Default)]
pub struct Proposal {
    /// One for each file with many pages, too.
    pub sheets: Vec<Sheet>,
    /// The PDFs and plain texts that are no single sheet's form, and whether METS or its name calls each the whole.
    pub loose: Vec<(String, bool)>,
    pub about: About,
    pub remarks: Vec<Remark>,
}

pub fn propose(volume: &Volume, mets: &[(&str, Mets)]) -> Proposal {
    let is_content = |it: &&String| {
        (!volume.is_bag || it.starts_with("data/"))
            && !volume.mets.contains(it)
            && !["sheets.csv", "about.txt"].contains(&&*it.to_lowercase())
    };
    let files = File::all(volume.files.iter().filter(is_content).map(|it| &**it));
    let Pairing { sheets, mut remarks } = pair(&files);
    let groups = if mets.is_empty() {
        let has_parts = sheets.iter().any(|it| it[0].part != sheets[0][0].part);
        Vec::from_iter(sheets.into_iter().map(|it| (label(&it, has_parts), it)))
    } else {
        follow(mets, &files, &sheets, &mut remarks)
    };
    // Goobi exports all volumes into one folder, where their files have equal names.
    if let Some((_, first)) = mets.first().filter(|_| groups.is_empty())
        && mets
            .iter()
            .any(|it| split(it.0).0 == split(mets[0].0).0 && it.1.about.title != first.about.title)
    {
        let text = "shares its folder with another volume's METS: move each into a folder of its own, with its scans";
        let remarks = mets.iter().map(|it| Remark::problem(it.0, text)).collect();
        return Proposal { remarks, ..Proposal::default() };
    }
    let used = HashSet::<_>::from_iter(groups.iter().flat_map(|it| &it.1).map(|it| it.path));
    let is_bound =
        |it: &&File| it.kind == Kind::Pdf || names::extension(it.path).eq_ignore_ascii_case("txt");
    let loose = Vec::from_iter(files.iter().filter(|it| is_bound(it) && !used.contains(it.path)));
    let pdfs = HashSet::<_>::from_iter(
        loose.iter().filter(|it| it.kind == Kind::Pdf).map(|it| names::stem(it.path)),
    );
    let loose = loose.iter().map(|file| {
        let hrefs =
            mets.iter().filter(|it| is_below(file, split(it.0).0)).flat_map(|it| &it.1.wholes);
        let name = fold(split(file.path).1);
        // Such as `fulltext.txt`, or `book.txt` beside `book.pdf`.
        let says_so = file.kind == Kind::Text
            && (file.hint == Hint::Text && file.words.key.is_empty()
                || pdfs.contains(names::stem(file.path)));
        (
            file.path.to_owned(),
            says_so || hrefs.flat_map(|it| spellings(it)).any(|it| split(&it).1 == name),
        )
    });
    let loose = loose.collect();
    // Copies of one METS lie side by side, and the issues in a bag do not.
    let is_one = mets.iter().all(|it| split(it.0).0 == split(mets[0].0).0);
    let about = mets.iter().map(|it| it.1.about.clone()).find(|it| is_one && it.title.is_some());
    let about =
        about.or(mets.first().filter(|_| is_one).map(|it| it.1.about.clone())).unwrap_or_default();
    Proposal {
        sheets: groups.into_iter().map(|(label, it)| sheet(label, it)).collect(),
        loose,
        about,
        remarks,
    }
}

fn label(files: &[File], has_parts: bool) -> String {
    let file = files.iter().min_by_key(|it| (!it.is_scan(), it.kind)).expect("a sheet has a file");
    let name = match file.words.key.parse::<u64>() {
        Ok(number) => number.to_string(),
        Err(_) => names::stem(file.path).to_owned(),
    };
    let folders = split(file.path).0.split('/');
    let folders = folders.filter(|it| has_parts && *it != "data" && !Words::of(it).key.is_empty());
    Vec::from_iter(folders.chain([&*name])).join(", ")
}

/// The pages of the METS files, each with its label and files.
fn follow<'a>(
    mets: &[(&str, Mets)],
    files: &[File<'a>],
    by_name: &[Vec<File<'a>>],
    remarks: &mut Vec<Remark>,
) -> Vec<(String, Vec<File<'a>>)> {
    let (index, mut pages, mut missing) = (Index::of(files), Vec::new(), Vec::new());
    let mut named = HashSet::new();
    let has_parts = mets.iter().any(|it| split(it.0).0 != split(mets[0].0).0);
    for (path, Mets { about, pages: stated, .. }) in mets {
        let (home, earlier) = (split(path).0, named.clone());
        let is_below = |it: &&Vec<File>| names::upwards(it[0].path).any(|it| it == home);
        // Goobi's working copy may name no files, and then means the scans in their order.
        let is_bare = stated.iter().all(|it| it.hrefs.is_empty());
        let in_order = Vec::from_iter(by_name.iter().filter(|it| is_bare && is_below(it)));
        let twice = named_twice(stated);
        for (number, page) in (1..).zip(stated) {
            let mut found = Vec::<File>::new();
            for (href, hint) in &page.hrefs {
                let file = index
                    .find(home, href, &twice)
                    .filter(|it| found.iter().all(|of| of.path != it.path));
                found.extend(file.map(|it| File { hint: hint.unwrap_or(it.hint), ..it.clone() }));
            }
            if found.is_empty() && in_order.len() == stated.len() {
                found.clone_from(in_order[number - 1]);
            } else if found.is_empty() {
                found.extend(
                    page.hrefs.iter().find_map(|it| index.guess(home, &it.0, &twice)).cloned(),
                );
            }
            // Chronicling America has a second, signed copy of each METS.
            if !found.iter().any(|it| it.kind <= Kind::Pdf && earlier.contains(it.path)) {
                let label = page.label.clone().unwrap_or_else(|| number.to_string());
                let title = about.title.as_deref().filter(|_| has_parts);
                named.extend(found.iter().map(|it| it.path));
                pages.push((Vec::from_iter(title.into_iter().chain([&*label])).join(", "), found));
                let text = format!("has no scan here for its page {number}");
                // A newspaper's METS also lists the pages that were never filmed.
                missing.push(match page.hrefs.is_empty() && !is_bare {
                    true => Remark::notice(path, text + ", and names none"),
                    false => Remark::problem(path, text + ": add that, or take the page out"),
                });
            }
        }
    }
    let sheet_of = by_name.iter().flat_map(|sheet| sheet.iter().map(move |it| (it.path, sheet)));
    let (sheet_of, mut missing) = (HashMap::<_, _>::from_iter(sheet_of), missing.into_iter());
    let mut used = HashSet::new();
    pages.retain_mut(|(_, files)| {
        let alike =
            Vec::from_iter(files.iter().filter_map(|it| sheet_of.get(it.path).copied()).flatten());
        files.extend(alike.into_iter().filter(|it| named.insert(it.path)).cloned());
        let has_a_scan = files.iter().any(|it| it.kind <= Kind::Pdf);
        used.extend(files.iter().filter(|_| has_a_scan).map(|it| it.path));
        remarks.extend(missing.next().filter(|_| !has_a_scan));
        has_a_scan
    });
    remarks.retain(|it| !used.contains(&*it.path));
    let strays = by_name.iter().flatten().filter(|it| !used.contains(it.path));
    let why = "is on no page of the METS: remove it, or name it there or in sheets.csv";
    remarks.extend(strays.map(|it| Remark::problem(it.path, why)));
    pages
}

/// The stems of the names that several `pages` have in different folders. Such a name alone does not say which is meant.
fn named_twice(pages: &[Page]) -> HashSet<String> {
    let mut first = HashMap::<_, (usize, HashSet<_>)>::new();
    let mut twice = HashSet::new();
    for (at, page) in pages.iter().enumerate() {
        for [_, href] in page.hrefs.iter().map(|it| spellings(&it.0)) {
            let (page, hrefs) =
                first.entry(split(&href).1.to_owned()).or_insert((at, HashSet::new()));
            if *page == at {
                hrefs.insert(href);
            } else if !hrefs.contains(&href) {
                twice.insert(names::stem(&href).to_owned());
            }
        }
    }
    twice
}

/// A volume's files, to look addresses up in.
struct Index<'a, 'b> {
    by_name: HashMap<String, Vec<&'b File<'a>>>,
    scans_by_stem: HashMap<String, Vec<&'b File<'a>>>,
}

impl<'a, 'b> Index<'a, 'b> {
    fn of(files: &'b [File<'a>]) -> Self {
        let mut index = Self { by_name: HashMap::new(), scans_by_stem: HashMap::new() };
        for file in files {
            index.by_name.entry(fold(split(file.path).1)).or_default().push(file);
            if file.is_scan() {
                index.scans_by_stem.entry(fold(names::stem(file.path))).or_default().push(file);
            }
        }
        index
    }

    /// The one file below `home` whose path ends most like `href`. Exports keep the addresses of their servers.
    fn find(&self, home: &str, href: &str, twice: &HashSet<String>) -> Option<&'b File<'a>> {
        spellings(href).into_iter().find_map(|href| {
            let mut scored = BTreeMap::<_, Vec<_>>::new();
            let exact = join(&fold(home), href.trim_start_matches("./"));
            for file in self.by_name.get(split(&href).1)?.iter().filter(|it| is_below(it, home)) {
                let path = fold(file.path);
                let common =
                    path.rsplit('/').zip(href.rsplit('/')).take_while(|(a, b)| a == b).count();
                // `THUMBS/7.jpg` must not pass for a `DEFAULT/7.jpg` that is not there, but for `guess`.
                let [ours, theirs] = [&path, &href].map(|it| Words::of(split(split(it).0).1).hint);
                let may_be = match twice.contains(names::stem(&href)) {
                    // Nor `January/tif/7.tif` for `February/tif/7.tif`.
                    true => path
                        .rsplit('/')
                        .take(common)
                        .skip(1)
                        .any(|it| !Words::of(it).key.is_empty()),
                    false => common > 1 || ours.is_none() || ours == theirs,
                };
                if path == exact || may_be {
                    scored.entry((path == exact, common)).or_default().push(*file);
                }
            }
            scored.pop_last().and_then(|(_, best)| (best.len() == 1).then(|| best[0]))
        })
    }

    /// A scan with the stem of a name in `href`, which an image server has in the middle.
    fn guess(&self, home: &str, href: &str, twice: &HashSet<String>) -> Option<&'b File<'a>> {
        let [_, href] = spellings(href);
        let mut names = href.rsplit(['/', '=', '&', '?']).enumerate();
        names.find_map(|(from_end, name)| {
            let is_a_file = from_end == 0 || Kind::of(name).is_sheet() || name.len() > 3;
            let scans = self
                .scans_by_stem
                .get(names::stem(name))
                .filter(|_| is_a_file && !twice.contains(names::stem(name)))?;
            let scans = Vec::from_iter(scans.iter().filter(|it| is_below(it, home)));
            scans
                .first()
                .filter(|first| scans.iter().all(|it| it.part == first.part))
                .map(|it| **it)
        })
    }
}

fn is_below(file: &File, home: &str) -> bool {
    names::upwards(file.path).any(|it| it == home)
}

fn fold(text: &str) -> String {
    spelling::canonical(text).to_lowercase()
}

/// Some exports escape their addresses, and some do not.
fn spellings(href: &str) -> [String; 2] {
    [href, &percent_decode_str(href).decode_utf8_lossy()].map(|it| fold(it).replace('\\', "/"))
}

/// Gives each file its column.
fn sheet(label: String, mut files: Vec<File>) -> Sheet {
    // `7.tif.xml` is mostly a scanner's notes, and a text in a folder of an unknown name may be anything.
    let is_about = |it: &File| {
        ranked(it.path) > ranked("_.txt")
            && Kind::of(it.path.rsplit_once('.').unwrap_or_default().0).is_sheet()
    };
    let part = files.iter().find(|it| it.is_scan()).map(|it| it.part.clone()).unwrap_or_default();
    files.sort_by_key(|it| {
        (
            it.kind,
            is_about(it),
            it.kind == Kind::Text && it.hint != Hint::Text && it.part != part,
            ranked(it.path),
            it.hint,
            it.path,
        )
    });
    let has_a_scan = files.iter().any(|it| it.is_scan() && it.kind == Kind::Scan);
    let mut take = |rank: &dyn Fn(&File) -> Option<(Kind, Hint)>| {
        let ranks = files.iter().enumerate().filter_map(|(at, it)| Some((rank(it)?, at)));
        ranks.min().map(|(_, at)| files.remove(at).path.to_owned())
    };
    let when = |wanted: bool, it: &File| wanted.then_some((it.kind, Hint::Plain));
    let thumbnail = take(&|it| when(it.kind == Kind::Picture && it.hint == Hint::Thumbnail, it));
    let is_shown = |it: &File| {
        it.kind <= Kind::Picture && it.is_scan() && !(has_a_scan && names::is_sound(it.path))
    };
    let image = take(&|it| is_shown(it).then_some((it.kind, it.hint)));
    let scans = |it: &File| it.is_scan() && it.kind >= Kind::Scan;
    let master = take(&|it| {
        scans(it)
            .then_some((it.kind, if it.hint == Hint::Master { Hint::Access } else { Hint::Plain }))
    })
    .or_else(|| take(&|it| when(it.is_scan() && it.hint == Hint::Master, it)))
    .or_else(|| take(&|it| when(image.is_none() && it.kind == Kind::Pdf, it)));
    let text = take(&|it| when(it.kind == Kind::Text, it));
    let others = files.into_iter().map(|it| it.path.to_owned()).collect();
    Sheet { label, image, thumbnail, master, text, others }
}
