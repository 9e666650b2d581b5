//! `prepare`, and what `put` says of folders on disk that need it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use sectionstore_client::{Listing, spelling};
use sectionstore_prepare::{Checked, Inspection, Remark, Summary, Survey, Watcher};

use crate::console::{self, Console, count, note, program, quoted};

/// The steps of the progress bar.
const STEPS: f64 = 1e12;

#[derive(clap::Args)]
pub struct Args {
    /// The folder of one volume, or one with volumes at any depth
    dir: PathBuf,
    /// Let the forms be published that an earlier run has named, although a scan of their sheet has changed or gone,
    /// and take a table that it has named as it stands
    #[arg(long)]
    keep_named: bool,
}

struct Terminal<'a> {
    dir: &'a Path,
    bar: ProgressBar,
}

impl Watcher for Terminal<'_> {
    fn advance(&self, share: f64) {
        self.bar.inc((share * STEPS) as u64);
    }

    fn remark(&self, Remark { path, text, is_problem }: Remark) {
        let (start, path) = (if is_problem { "" } else { "note: " }, self.dir.join(path));
        console::above_progress(|| note(format_args!("{start}{path:?} {text}.")));
    }
}

impl Args {
    pub fn run(self, console: Console) -> Result<()> {
        let dir = &self.dir;
        let terminal =
            Terminal { dir, bar: console::progress("preparing {wide_bar} {percent}%, {eta} left") };
        terminal.bar.set_length(STEPS as u64);
        let summary =
            sectionstore_prepare::prepare(dir, cache().as_deref(), self.keep_named, &terminal);
        drop(terminal);
        let summary = summary.with_context(|| format!("cannot prepare {dir:?}"))?;
        let Summary { volumes, sheets, made, removed, remarks, missing } = &summary;
        let [volumes, sheets, made] =
            [(volumes, "volume"), (sheets, "sheet"), (made, "file")].map(|it| count(it.0, it.1));
        console.report(
            &summary,
            format_args!("{volumes} with {sheets}: {made} made, {removed} removed"),
        )?;
        ensure!(missing.is_empty(), "{}", Vec::from_iter(missing.iter().copied()).join(". Also "));
        let problems = remarks.iter().filter(|it| it.is_problem).count();
        ensure!(
            problems == 0,
            "all else is prepared, but see to the {} above",
            count(problems, "problem")
        );
        ensure!(summary.sheets + removed > 0, "{dir:?} has no scans, PDFs, films or recordings");
        note(format_args!("To publish it: {} put {} --into NAME/PATH", program(), quoted(dir)));
        Ok(())
    }
}

fn cache() -> Option<PathBuf> {
    dirs::cache_dir().map(|it| it.join("sectionstore").join("prepare"))
}

/// Refuses JPEGs and texts from before a redaction, and points out tables and scans that readers could not use.
/// A mirror goes back as it is.
pub async fn check(path: &Path, listing: &Listing) -> Result<Checked> {
    let is_a_mirror = sectionstore_prepare::mirror_around(path).is_some();
    if let Some(volume) = sectionstore_prepare::volume_around(path) {
        sound_inspection(&volume, Survey::of_top(), is_a_mirror).await?;
    }
    let mut survey = Survey::default();
    listing.for_each_file(|path| survey.add(path));
    let (unseen, command) = (survey.unseen(), command_for(path));
    let Inspection { bad_tables, mut named, checked, .. } =
        sound_inspection(path, survey, is_a_mirror).await?;
    listing.for_each_file(|path| _ = named.remove(&*spelling::canonical(path)));
    if let Some((table, why)) = bad_tables.first_key_value() {
        note(format_args!(
            "warning: {table:?} cannot be used, as {why}. Readers will get the volume as plain \
             files, and a takedown may miss a sheet's other forms."
        ));
    } else if let Some(first) = named.first() {
        note(format_args!(
            "warning: {first:?} is in its volume's sheets.csv, but is not saved. Readers will not \
             see a sheet that lacks its scan."
        ));
    } else if unseen > 0 && !is_a_mirror {
        note(format_args!(
            "Browsers cannot show {} here: {command} adds JPEGs and thumbnails.",
            count(unseen, "scan")
        ));
    }
    Ok(checked)
}

fn command_for(path: &Path) -> String {
    format!("`{} prepare {}`", program(), quoted(path))
}

/// Fails if a volume that `survey` has found below `top` has forms from before a redaction.
async fn sound_inspection(top: &Path, survey: Survey, is_a_mirror: bool) -> Result<Inspection> {
    let (command, top) = (command_for(top), top.to_owned());
    let look = move || sectionstore_prepare::inspect(&top, &survey, cache().as_deref());
    let found =
        tokio::task::spawn_blocking(look).await?.context("cannot check what prepare has made")?;
    let fault = if let Some(first) = found.outdated.first() {
        format!("{first:?} has changed or gone since it was prepared, so")
    } else if let Some(first) = found.doubted.first() {
        format!("{first:?} may show what has been redacted in another form of its sheet, so")
    } else if let Some(first) = found.unnoted.first() {
        format!(
            "{first:?} has lost its hidden .note (delete that folder if the volume has its masters), so"
        )
    } else {
        return Ok(found);
    };
    ensure!(is_a_mirror, "not saved: {fault} run {command}");
    note(format_args!(
        "warning: {fault} check that volume later, in a copy. The mirror is saved as it is."
    ));
    Ok(found)
}
