//! The programs of libvips and poppler.
//!
//! libvips gets a file as its standard input, and poppler by its absolute path, so no name is taken for an option.
//! What they make comes back through a pipe, so it is whole before it is written anywhere.
//! Both succeed on many a damaged file, and only complain. So a complaint about pixels or a page's content is a failure.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use super::probe::{self, Format, Picture, Profile};
use crate::Product;

/// The longer side of an image. A newspaper's small print is legible at this size.
const IMAGE_PIXELS: f64 = 4000.0;
/// The longer side of a thumbnail: 160 points on a dense screen.
const THUMBNAIL_PIXELS: f64 = 320.0;
/// The longer side of a PDF's page, which has no size in pixels: A4 at 250 dpi.
const PDF_PIXELS: &str = "3000";
/// Without any metadata, which can hold a preview from before a redaction. What is transparent becomes white.
const JPEG: &str = ".jpg[Q=85,strip,background=255]";
const INPUT: &str = "[descriptor=0]";
/// For one call. A map of a gigapixel takes minutes on a slow machine.
const PATIENCE: Duration = Duration::from_secs(1800);
/// A damaged file may have a complaint for each line.
const MOST_SAID_BYTES: u64 = 1 << 20;
/// What libvips's libraries say of damaged pixels, in lower case. Their other warnings are of metadata.
const OF_PIXELS: [&str; 7] =
    [" line ", "scanline", " of strip", " of tile", "in tile", "corrupt jpeg", "premature"];
/// Those of poppler's errors that are not of a page's content, in lower case.
const OF_METADATA: [&str; 13] = [
    "fontconfig",
    "optional content",
    "marked content",
    "markinfo",
    "suspects",
    "structure",
    "hint",
    "lineariz",
    "outline",
    "destination",
    "annot",
    "reconstruct",
    "restoring state",
];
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
        self.run_within(command, PATIENCE)
    }

    fn run_within(&self, command: &mut Command, limit: Duration) -> io::Result<Vec<u8>> {
        let name = command.get_program().to_string_lossy().into_owned();
        let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
        let mut child = child.map_err(|why| {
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
        let (made, said) =
            (drain(child.stdout.take(), u64::MAX)?, drain(child.stderr.take(), MOST_SAID_BYTES)?);
        let Ok((made, said)) =
            made.recv_timeout(limit).and_then(|it| Ok((it, said.recv_timeout(limit)?)))
        else {
            child.kill().and_then(|()| child.wait())?;
            return Err(io::Error::other(format!(
                "{name} has not ended within {} minutes",
                limit.as_secs() / 60
            )));
        };
        let (status, said) = (child.wait()?, said?);
        let said = String::from_utf8_lossy(&said);
        // libvips puts its time and process before a warning.
        let mut lines = said.lines().map(|it| {
            it.split_once("**: ").and_then(|it| it.1.split_once(": ")).map_or(it, |it| it.1)
        });
        let why = match status.success() {
            true => lines
                .find(|it| is_of_content(&name, &it.to_lowercase()))
                .map(|it| format!("it is damaged: {it}")),
            false => lines
                .rfind(|it| !it.trim().is_empty())
                .map(String::from)
                .or(Some(format!("{name} has ended with {status}"))),
        };
        why.map_or(made, |it| Err(io::Error::other(it)))
    }

    pub fn count_pages(&self, path: &Path) -> io::Result<usize> {
        let said = self.run(program("pdfinfo").arg(path))?;
        // A title with line breaks comes before the true line.
        let count = String::from_utf8_lossy(&said)
            .lines()
            .rev()
            .find_map(|it| it.strip_prefix("Pages:")?.trim().parse().ok());
        count.ok_or_else(|| io::Error::other("pdfinfo finds no pages"))
    }

    /// The left, top, width and height of a page's crop box within its upright media box, in points.
    fn shown_area(&self, path: &Path, page: usize) -> io::Result<[f64; 4]> {
        let flags = format!("-box -f {page} -l {page}");
        let said = self.run(program("pdfinfo").args(flags.split(' ')).arg(path))?;
        let said = String::from_utf8_lossy(&said);
        let [media, crop, turn] = [" MediaBox:", " CropBox:", " rot:"].map(|key| {
            let rest = said.lines().rev().find_map(|it| it.strip_prefix("Page ")?.split_once(key));
            Vec::<f64>::from_iter(rest.unwrap_or_default().1.split(' ').flat_map(str::parse))
        });
        let (&[x0, y0, x1, y1], &[left, bottom, right, top]) = (&media[..], &crop[..]) else {
            return Err(io::Error::other("pdfinfo does not say how large it is"));
        };
        let (width, height) = (right - left, top - bottom);
        Ok(match turn[..] {
            [90.0] => [bottom - y0, left - x0, height, width],
            [180.0] => [x1 - right, bottom - y0, width, height],
            [270.0] => [y1 - top, x1 - right, height, width],
            _ => [left - x0, y1 - top, width, height],
        })
    }

    /// The picture or text of a page of the PDF at the absolute `path`. From its input poppler would read it all.
    pub fn of_pdf(&self, product: Product, path: &Path, page: usize) -> io::Result<Vec<u8>> {
        let (name, flags, end) = match product {
            Product::Text => {
                // Its own `-cropbox` leaves in the words that lie beside that box.
                let [x, y, width, height] =
                    self.shown_area(path, page)?.map(|it| it.round() as i32);
                let area = format!("-x {x} -y {y} -W {width} -H {height}");
                ("pdftotext", format!("-enc UTF-8 -nopgbrk {area}"), Some("-"))
            }
            _ => (
                "pdftoppm",
                format!("-singlefile -cropbox -scale-to {PDF_PIXELS} -jpeg -jpegopt quality=85"),
                None,
            ),
        };
        self.run(
            program(name)
                .args(format!("-f {page} -l {page} {flags}").split(' '))
                .arg(path)
                .args(end),
        )
    }

    /// A JPEG of the picture at `place` in `file`. It may use the name `draft` in the folder `work`.
    pub fn of_picture(
        &self,
        product: Product,
        (mut file, place): (File, u32),
        (work, draft): (&Path, &str),
    ) -> io::Result<Vec<u8>> {
        let format = probe::format(&mut file)?;
        let Picture { has_several, profile, bands, gain, shape } =
            probe::picture(&mut file, format, place)?;
        let vips = || {
            let mut vips = program("vips");
            // Each core has a program of its own.
            vips.current_dir(work).env("VIPS_CONCURRENCY", "1").env_remove("VIPS_WARNING");
            // There it finds no plug-ins, which take a third of its start, and which only AVIF needs.
            vips.envs((format != Format::Avif).then_some(("VIPSHOME", work)));
            vips
        };
        let names = ["v", "2.v", "icc"].map(|it| format!("{draft}.{it}"));
        let _drafts = names.each_ref().map(|it| tempfile::TempPath::try_from_path(work.join(it)));
        let [unpacked, mended, icc] = &names;
        let mending = bands.map(|it| format!("extract_band {unpacked} {mended} 0 --n {it}"));
        let mending =
            mending.or(gain.map(|it| format!("linear {unpacked} {mended} {it} 0.5 --uchar")));
        // Left to choose, libvips takes a smaller picture in a TIFF for the same one, and 8.14 takes the smallest
        // level of a JPEG 2000. So those are unpacked first.
        let start = if has_several || mending.is_some() || format == Format::Jpeg2000 {
            let loader = if format == Format::Tiff { "tiffload_source" } else { "jp2kload_source" };
            let flags = format!(
                "{loader} {INPUT} {unpacked} --page {place} --access sequential --fail-on error"
            );
            self.run(vips().args(flags.split(' ')).stdin(file.try_clone()?))?;
            if let Some(flags) = &mending {
                self.run(vips().args(flags.split(' ')))?;
            }
            format!("thumbnail {}", if mending.is_some() { mended } else { unpacked })
        } else {
            // The flag `--fail-on` does not reach the loader, and half a scan would pass.
            format!("thumbnail_source {INPUT} --option-string fail_on=error")
        };
        let most = if product == Product::Image { IMAGE_PIXELS } else { THUMBNAIL_PIXELS };
        let size = shape.map_or(format!("{most} --size down"), |shape| {
            let scale = (most / shape[0].max(shape[1])).min(1.0);
            let [width, height] = shape.map(|it| (it * scale).round().max(1.0));
            format!("{width} --height {height} --size force")
        });
        let mut shrink = |colours: &str| {
            file.rewind()?;
            let flags = format!("{start} {JPEG} {size} {colours}");
            self.run(vips().args(flags.split_whitespace()).stdin(file.try_clone()?))
        };
        // Converting takes four times as long as all the rest.
        let converted = match profile {
            None => return shrink(""),
            Some(Profile::Embedded) => shrink("--export-profile srgb"),
            Some(Profile::Unread(bytes)) => {
                std::fs::write(work.join(icc), bytes)?;
                shrink(&format!("--import-profile {icc} --export-profile srgb"))
            }
        };
        // A profile that does not fit, as one for RGB in a grey scan, is only faulty metadata.
        match converted {
            Err(why) if why.to_string().starts_with("icc_") => shrink(""),
            converted => converted,
        }
    }
}

fn program(name: &str) -> Command {
    let mut command = Command::new(name);
    command.stdin(Stdio::null());
    command
}

/// Whether this `line` of a `program` that has succeeded, in lower case, says that its result is wrong.
fn is_of_content(program: &str, line: &str) -> bool {
    match program {
        "vips" => OF_PIXELS.iter().any(|it| line.contains(it)) && !line.contains("exif"),
        "pdfinfo" => false,
        _ => line.contains("error") && !OF_METADATA.iter().any(|it| line.contains(it)),
    }
}

/// Gives the first `most` bytes of a `pipe`, once that has ended.
fn drain(
    pipe: Option<impl Read + Send + 'static>,
    most: u64,
) -> io::Result<mpsc::Receiver<io::Result<Vec<u8>>>> {
    let (mut pipe, (sender, receiver)) = (pipe.expect("it is piped"), mpsc::channel());
    let read = move || {
        let mut bytes = Vec::new();
        let read = pipe.by_ref().take(most).read_to_end(&mut bytes);
        // Nobody waits for a program that has taken too long.
        sender.send(read.and_then(|_| io::copy(&mut pipe, &mut io::sink())).map(|_| bytes)).ok();
    };
    std::thread::Builder::new().spawn(read).map(|_| receiver)
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_stray_operator_is_no_damage_to_a_page() {
        let stray = "syntax error: restoring state when no valid states to pop";
        assert!(!is_of_content("pdftoppm", stray));
        assert!(is_of_content("pdftoppm", "syntax error: bad block header in flate stream"));
    }

    #[test]
    fn a_program_that_does_not_end_is_ended() {
        let run = Tools::default()
            .run_within(Command::new("sleep").arg("3600"), Duration::from_millis(10));
        assert!(run.unwrap_err().to_string().contains("has not ended"));
    }
}
