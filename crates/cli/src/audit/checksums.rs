//! A list of checksums as `sha256sum` writes it.
//!
//! An earlier list may be all that is left to check a recovered file by. So only a whole list replaces it, in one step.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::path::Path;

use same_file::Handle;
use sectionstore_client::mirror::{checksum_line, escape};
use sectionstore_os::durable::Draft;

pub struct ChecksumList<'a> {
    path: &'a Path,
    /// It may be a pipe.
    out: File,
    /// Whether `out` is also the command's output or log, and so holds no list.
    is_shared: bool,
    pub has_earlier: bool,
    lines: BufWriter<File>,
    /// The earlier list's lines that are to stay, by their escaped names.
    kept: BTreeMap<String, String>,
}

/// The standard stream that is `file`, if any. Writes that go past it would be overwritten by its own.
fn standard_stream(file: &File) -> Option<File> {
    let file = Handle::from_file(file.try_clone().ok()?).ok()?;
    let mut streams = [Handle::stdout(), Handle::stderr()].into_iter().flatten();
    streams.find(|stream| *stream == file)?.as_file().try_clone().ok()
}

impl<'a> ChecksumList<'a> {
    /// Begins the list for `path`. Earlier lines stay if it `keeps` their [escaped](escape) names, and has no new ones.
    pub fn begin(path: &'a Path, keeps: impl Fn(&str) -> bool) -> io::Result<Self> {
        let out = File::options().append(true).create(true).open(path)?;
        let shared = standard_stream(&out);
        let (is_shared, out) = (shared.is_some(), shared.unwrap_or(out));
        let has_earlier = !is_shared && out.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
        let mut kept = BTreeMap::new();
        if has_earlier {
            for line in BufReader::new(File::open(path)?).split(b'\n') {
                let line = String::from_utf8_lossy(&line?).trim_end_matches('\r').to_owned();
                // A space or a star comes before the name.
                let name = line.split_once(' ').and_then(|(_, rest)| rest.get(1..));
                if let Some(name) = name.filter(|name| keeps(name)) {
                    kept.insert(name.to_owned(), line);
                }
            }
        }
        let lines = BufWriter::new(tempfile::tempfile()?);
        Ok(Self { path, out, is_shared, has_earlier, lines, kept })
    }

    pub fn add(&mut self, name: &str, sum: &str) -> io::Result<()> {
        self.kept.remove(&escape(name));
        writeln!(self.lines, "{}", checksum_line(name, sum))
    }

    /// Gives the number of earlier lines that have stayed.
    pub fn finish(mut self) -> io::Result<usize> {
        self.kept.values().try_for_each(|line| writeln!(self.lines, "{line}"))?;
        let mut lines = self.lines.into_inner()?;
        lines.rewind()?;
        if self.has_earlier {
            let path = self.path.canonicalize()?;
            let mut draft = Draft::beside(&path)?;
            // FAT has neither to set, and only root may give a file away.
            let earlier = self.out.metadata()?;
            #[cfg(unix)]
            {
                use std::os::unix::fs::{MetadataExt, fchown};
                fchown(draft.file(), Some(earlier.uid()), Some(earlier.gid())).ok();
            }
            draft.file().set_permissions(earlier.permissions()).ok();
            drop(self.out);
            io::copy(&mut lines, &mut draft)?;
            draft.replace(&path)?;
        } else if self.is_shared {
            io::copy(&mut lines, &mut self.out)?;
        } else {
            io::copy(&mut lines, &mut self.out).inspect_err(|_| _ = self.out.set_len(0))?;
        }
        Ok(self.kept.len())
    }
}
