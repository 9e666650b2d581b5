//! The programs of libvips and poppler.
//!
//! libvips gets a file as its standard input, and poppler by its absolute path, so no name is taken for an option.
//! What they make comes back through a pipe, so it is whole before it is written anywhere.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use super::probe::{self, Format};
use crate::{Facts, Product};

/// The longer side of an image. A newspaper's small print is legible at this size.
const IMAGE_PIXELS: &str = "4000";
/// The longer side of a thumbnail: 160 points on a dense screen.
const THUMBNAIL_PIXELS: &str = "320";
/// The longer side of a PDF's page, which has no size in pixels: A4 at 250 dpi.
const PDF_PIXELS: &str = "3000";
/// Without any metadata, which can hold a preview from before a redaction. What is transparent becomes white.
const JPEG: &str = ".jpg[Q=85,strip,background=255]";
const INPUT: &str = "[descriptor=0]";
const VIPS: &str = "install libvips: `apt install libvips-tools`, `brew install vips`, or on Windows put the bin \
                    folder from libvips.org on the PATH";
const POPPLER: &str = "install poppler: `apt install poppler-utils`, `brew install poppler`, or on Windows `winget \
                       install poppler`";

#[derive(Default)]
pub struct Tools {
    missing: Mutex<BTreeSet<&'static str>>,
}

impl Tools {
    pub fn missing(&self) -> BTreeSet<&'static str> {
        self.missing.lock().expect("a panic ends the program").clone()
    }

    fn run(&self, command: &mut Command) -> io::Result<Vec<u8>> {
        let name = command.get_program().to_string_lossy().into_owned();
        let output = command.output().map_err(|why| {
            if why.kind() != io::ErrorKind::NotFound {
                return why;
            }
            self.missing.lock().expect("a panic ends the program").insert(if name == "vips" {
                VIPS
            } else {
                POPPLER
            });
            io::Error::other(format!("{name} is not installed"))
        })?;
        if output.status.success() {
            return Ok(output.stdout);
        }
        let said = String::from_utf8_lossy(&output.stderr);
        let last = said.lines().rfind(|it| !it.trim().is_empty());
        Err(io::Error::other(
            last.map_or_else(|| format!("{name} has ended with {}", output.status), String::from),
        ))
    }

    pub fn count_pages(&self, path: &Path) -> io::Result<usize> {
        let said = self.run(Command::new("pdfinfo").arg(path))?;
        // A title with line breaks comes before the true line.
        let count = String::from_utf8_lossy(&said)
            .lines()
            .rev()
            .find_map(|it| it.strip_prefix("Pages:")?.trim().parse().ok());
        count.ok_or_else(|| io::Error::other("pdfinfo finds no pages"))
    }

    /// The picture or text of a page of the PDF at the absolute `path`. From its input poppler would read it all.
    pub fn of_pdf(&self, product: Product, path: &Path, page: usize) -> io::Result<Vec<u8>> {
        let (name, flags, end) = match product {
            Product::Text => ("pdftotext", "-enc UTF-8 -nopgbrk".into(), Some("-")),
            _ => (
                "pdftoppm",
                format!("-singlefile -cropbox -scale-to {PDF_PIXELS} -jpeg -jpegopt quality=85"),
                None,
            ),
        };
        self.run(
            Command::new(name)
                .args(format!("-f {page} -l {page} {flags}").split(' '))
                .arg(path)
                .args(end),
        )
    }

    /// A JPEG of the picture at `place` in `file`. It may use the name `draft` in the folder `work`.
    pub fn of_picture(
        &self,
        product: Product,
        (mut file, facts, place): (File, &Facts, u32),
        (work, draft): (&Path, &str),
    ) -> io::Result<Vec<u8>> {
        let format = probe::format(&mut file)?;
        // Left to choose, libvips takes a smaller picture in a TIFF for the same one, and 8.14 takes the smallest
        // level of a JPEG 2000. So those are unpacked first.
        let loader = match format {
            Format::Tiff if facts.has_several => Some("tiffload_source"),
            Format::Jpeg2000 => Some("jp2kload_source"),
            Format::Tiff | Format::Web | Format::Avif => None,
            Format::Other => return Err(io::Error::other("it is no picture")),
        };
        let vips = || {
            let mut vips = Command::new("vips");
            // Each core has a program of its own.
            vips.current_dir(work).env("VIPS_CONCURRENCY", "1").env("VIPS_WARNING", "0");
            // There it finds no plug-ins, which take a third of its start, and which only AVIF needs.
            vips.envs((format != Format::Avif).then_some(("VIPSHOME", work)));
            vips
        };
        let (name, mut shrink) = (format!("{draft}.v"), vips());
        let _unpacked = tempfile::TempPath::try_from_path(work.join(&name))?;
        if let Some(loader) = loader {
            let flags = format!(
                "{loader} {INPUT} {name} --page {place} --access sequential --fail-on error"
            );
            self.run(vips().args(flags.split(' ')).stdin(file))?;
            shrink.args(["thumbnail", &name]);
        } else {
            // The flag `--fail-on` does not reach the loader, and half a scan would pass.
            shrink
                .args(["thumbnail_source", INPUT, "--option-string", "fail_on=error"])
                .stdin(file);
        }
        let size = if product == Product::Image { IMAGE_PIXELS } else { THUMBNAIL_PIXELS };
        shrink.args([JPEG, size, "--size", "down"]);
        // Converting takes four times as long as all the rest.
        if facts.has_profile {
            shrink.args(["--export-profile", "srgb"]);
        }
        self.run(&mut shrink)
    }
}
