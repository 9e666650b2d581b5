//! Removing the outputs that are outdated, and making those that rows lack.

use std::collections::{HashMap, HashSet};
use std::io;

use rayon::prelude::*;
use sectionstore_client::sheets::Sheet;

use super::{READING, Run};
use crate::names::{self, Kind, is_litter, split};
use crate::note::{self, Entry, Made, NOTE};
use crate::rows::{Known, Row, Rows, is_output, pages};
use crate::{Facts, MADE, Product, Remark, hash};

impl Run<'_> {
    pub(super) fn sweep(&self) -> io::Result<()> {
        let mut outputs = self.folder.outputs()?;
        outputs.retain(|it| self.note.made.contains_key(it) || !is_litter(split(it).1));
        // A thumbnail's source may be an output.
        let (later, first) = outputs
            .into_iter()
            .partition::<Vec<_>, _>(|it| it.starts_with(&folder_of(Product::Thumbnail)));
        let share = READING / (first.len() + later.len()) as f64;
        let judge = |it: &String| self.judge(it).inspect(|()| self.watcher.advance(share));
        first.par_iter().try_for_each(judge).and_then(|()| later.par_iter().try_for_each(judge))
    }

    fn judge(&self, path: &str) -> io::Result<()> {
        let hash = self.folder.examine(path).map(|it| it.hash).unwrap_or_default();
        let Some(made) = self.note.made(path, &hash) else {
            let text = "was not made by prepare, and may be outdated: delete it, or move it away";
            self.problem(path, text);
            self.stock().barred.insert(path.into(), None);
            return Ok(());
        };
        let source = match self.volume.files.contains(&made.source) {
            true => self.folder.examine(&made.source).ok().map(|it| it.hash),
            false => self.stock().current.get(&made.source).map(|it| it.1.clone()),
        };
        let is_too_old =
            path.starts_with(&folder_of(Product::Text)) && !made.is_cropped && made.hash == hash;
        if source.as_ref() == Some(&made.source_hash) && !is_too_old {
            self.stock().current.insert(path.into(), (made.clone(), hash));
            return Ok(());
        }
        self.discard(path, made, &hash)
    }

    fn discard(&self, path: &str, made: &Made, hash: &str) -> io::Result<()> {
        if made.hash == hash {
            self.folder.remove(path)?;
            self.stock().counts.removed += 1;
        } else {
            self.stock().barred.insert(path.into(), Some((made.clone(), hash.into())));
        }
        Ok(())
    }

    /// Names the outdated outputs that staff have changed. Until now, the source of one may have been made again.
    pub(super) fn name_barred(&self) {
        for (path, barred) in &self.stock().barred {
            if let Some((Made { source, .. }, _)) = barred {
                self.problem(path, format!("is outdated, but has been changed since it was made from {source:?}: delete it"));
            }
        }
    }

    /// Puts outputs into the empty cells. The table has had the `earlier` sheets.
    pub(super) fn fill(&self, rows: &mut Rows, known: &Known, earlier: &[Sheet]) -> io::Result<()> {
        // A file that the pages of several masters share does not say whose text it has, unless it has done so before.
        let mut masters = HashMap::<_, HashSet<_>>::new();
        for Row { sheet, .. } in &rows.rows {
            for other in &sheet.others {
                masters.entry(other.clone()).or_default().insert(sheet.master.clone());
            }
        }
        let had = HashSet::<_>::from_iter(earlier.iter().map(|it| (&it.master, &it.text)));
        let is_its_own = |source: &String, master: &Option<String>, page| {
            let text = Some(path_of(Product::Text, source, page));
            masters.get(source).is_none_or(|it| it.len() == 1)
                || had.contains(&(master, &text))
                    && text.is_some_and(|it| self.stock().current.contains_key(&it))
        };
        let named = rows.paths();
        for (path, facts) in known.iter().filter(|it| named.contains(&**it.0)) {
            if let Err(why) = &facts.pages {
                self.problem(path, format!("cannot be read: {why}"));
            }
        }
        let share = (1.0 - 2.0 * READING) / rows.rows.len() as f64;
        // Two rows may need one output, which the first of them makes.
        let mut sources = HashSet::new();
        let (first, later) =
            rows.rows.iter_mut().partition::<Vec<_>, _>(|Row { sheet, page, .. }| {
                sources.insert((sheet.image.clone().or(sheet.master.clone()), *page))
            });
        for rows in [first, later] {
            rows.into_par_iter().with_max_len(1).try_for_each(|row| {
                self.fill_row(row, known, &is_its_own).inspect(|()| self.watcher.advance(share))
            })?;
        }
        let used = HashSet::<_>::from_iter(
            rows.rows.iter().flat_map(|it| it.sheet.forms()).map(|it| it.1),
        );
        let unused =
            Vec::from_iter(self.stock().current.extract_if(.., |path, _| !used.contains(&**path)));
        unused.iter().try_for_each(|(path, (made, hash))| self.discard(path, made, hash))
    }

    fn fill_row(
        &self,
        Row { sheet, page, .. }: &mut Row,
        known: &Known,
        is_its_own: &impl Fn(&String, &Option<String>, Option<usize>) -> bool,
    ) -> io::Result<()> {
        if sheet.master.is_none() {
            sheet.master = sheet.image.take_if(|it| Kind::of(it) >= Kind::Scan);
        }
        let name = sheet.image.clone().or(sheet.master.clone()).unwrap_or_default();
        let own_page = page.filter(|_| sheet.image.is_none());
        if let (None, Some(master)) = (&sheet.image, &sheet.master) {
            sheet.image = match (Kind::of(master), known.get(master)) {
                (Kind::Scan | Kind::Pdf, Some(facts)) => {
                    self.obtain(Product::Image, (&name, *page), (master, facts, *page))?
                }
                (Kind::Picture | Kind::Playable, _) => sheet.master.take(),
                (Kind::Raw, _) => {
                    self.problem(master, "is in a format that prepare does not read: put a TIFF or JPEG of it beside it");
                    None
                }
                (Kind::Unplayable, _) => {
                    let text = "is in a format that browsers do not play: put an MP4 or MP3 of it beside it";
                    self.watcher.remark(Remark::notice(master, text));
                    None
                }
                _ => None,
            };
        }
        if let (None, Some(image)) = (&sheet.thumbnail, &sheet.image)
            && Kind::of(image) == Kind::Picture
            // A drawing scales by itself, and may refer to other files.
            && !names::extension(image).eq_ignore_ascii_case("svg")
            && let Some(facts) = known.get(image).cloned().or_else(|| self.examine_output(image))
        {
            sheet.thumbnail =
                self.obtain(Product::Thumbnail, (&name, own_page), (image, &facts, None))?;
        }
        let count = sheet.master.as_ref().and_then(|it| pages(known, it)).unwrap_or(1);
        let has_the_text = |it: &&String| {
            let is_plain = page.is_some() && names::extension(it).eq_ignore_ascii_case("txt");
            (is_plain || Kind::of(it) == Kind::Pdf)
                && pages(known, it) == Some(count)
                && is_its_own(it, &sheet.master, *page)
        };
        // A PDF of OCR loses the lines of the plain text.
        let sources = sheet.master.iter().chain(&sheet.others).filter(has_the_text);
        if let (None, Some(source)) =
            (&sheet.text, sources.min_by_key(|it| Kind::of(it) == Kind::Pdf))
        {
            sheet.text =
                self.obtain(Product::Text, (source, *page), (source, &known[source], *page))?;
        }
        Ok(())
    }

    fn examine_output(&self, path: &str) -> Option<Facts> {
        let facts = is_output(path).then(|| self.folder.examine(path))?;
        facts.map_err(|why| self.problem(path, format!("cannot be read: {why}"))).ok()
    }

    /// The path of an output, which is made unless it is there. None if it cannot be, and staff are told why.
    pub(super) fn obtain(
        &self,
        product: Product,
        (name, number): (&str, Option<usize>),
        (source, facts, page): (&str, &Facts, Option<usize>),
    ) -> io::Result<Option<String>> {
        let path = path_of(product, name, number);
        let barred = self.stock().barred.get(&path).cloned().flatten();
        if let Some(again) =
            barred.filter(|it| it.0.source == source && it.0.source_hash == facts.hash)
        {
            self.stock().barred.remove(&path);
            self.stock().current.insert(path.clone(), again);
        }
        if self.stock().current.contains_key(&path) {
            return Ok(Some(path));
        } else if self.stock().barred.contains_key(&path) || facts.pages.is_err() {
            return Ok(None);
        }
        let bytes = match self.folder.make(product, source, facts, page.unwrap_or(1)) {
            Ok(bytes) => bytes,
            Err(why) => {
                let place = page.map(|it| format!(" at page {it}")).unwrap_or_default();
                self.problem(source, format!("cannot be read{place}: {why}"));
                return Ok(None);
            }
        };
        let made = Made {
            hash: hash(&bytes),
            source: source.into(),
            source_hash: facts.hash.clone(),
            is_cropped: product == Product::Text,
        };
        self.folder.append(NOTE, &note::lines([Entry::Made(path.clone(), made.clone())]))?;
        match self.folder.write(&path, &bytes) {
            Err(why) if why.kind() == io::ErrorKind::InvalidFilename => {
                self.problem(source, "has too long a name: shorten it");
                return Ok(None);
            }
            written => written?,
        }
        let mut stock = self.stock();
        stock.current.insert(path.clone(), (made.clone(), made.hash));
        stock.counts.made += 1;
        Ok(Some(path))
    }
}

/// Of the output for the file `name`, or for its page with this `number`.
pub fn path_of(product: Product, name: &str, number: Option<usize>) -> String {
    let number = number.map(|it| format!(".{it:04}")).unwrap_or_default();
    let end = if product == Product::Text { "txt" } else { "jpg" };
    format!("{}{name}{number}.{end}", folder_of(product))
}

fn folder_of(product: Product) -> String {
    let name = match product {
        Product::Image => "images",
        Product::Thumbnail => "thumbnails",
        Product::Text => "texts",
    };
    format!("{MADE}/{name}/")
}
