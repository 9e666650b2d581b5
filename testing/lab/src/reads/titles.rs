//! The row of pages that draw on many uncached chunks: a listing with 200 titles, a volume's thumbnails, and a sheet.

use std::fs;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::stage::Stage;
use super::tally::Tally;
use crate::Gateway;
use crate::load::Trace;
use crate::process::output;
use crate::wait::await_spares;

/// As many as one page lists.
const VOLUMES: usize = 200;
const SHEETS: usize = 2000;
/// Each is at a new gateway.
const VIEWS: usize = 5;
const CACHE_MIB: u32 = 512;

pub fn play(stage: &Stage, cores: Option<u16>, tally: &mut Tally) -> Result<()> {
    let save = |fill: fn(&Path, u64) -> Result<()>| {
        let folder = stage.folder(&[])?;
        fill(folder.path(), fastrand::u64(..))?;
        let saved = output(stage.publisher("put --json")?.arg(folder.path()))?;
        let saved: Value = serde_json::from_str(&saved)?;
        anyhow::Ok(format!("/a/{}/", saved["link"].as_str().context("`put` gives no link")?))
    };
    let (links, _) = stage.during(|| {
        let links = [save(shelf)?, save(volume)?, save(volume)?];
        await_spares(|line| output(&mut stage.command(line)?)).map(|()| links)
    })?;
    eprintln!("the volumes are saved");
    let [shelf, volume, other] = links;
    let (shelf, volume, sheet) = (shelf + "?view", volume + "?view", other + "jpg/1.jpg?view");
    for _ in 0..VIEWS {
        let (gateway, _) = stage.gateway(&stage.new_map()?, CACHE_MIB, cores)?;
        let ((), carried) = stage.during(|| {
            let failures = gateway.http.check(&stage.small);
            ensure!(failures.is_empty(), "cannot warm the gateway up: {}", failures[0]);
            let view = |url: &String, wanted| view(&gateway.http, url.clone(), wanted);
            tally.traces.push(view(&shelf, ("Register ", VOLUMES))?);
            for (part, url, wanted) in [
                ("cached titles", &shelf, ("Register ", VOLUMES)),
                ("volume", &volume, ("?thumbnail", VOLUMES)),
                ("cached volume", &volume, ("?thumbnail", VOLUMES)),
                ("first sheet", &sheet, ("Baptised", 1)),
                ("cached sheet", &sheet, ("Baptised", 1)),
            ] {
                tally.part(part).traces.push(view(url, wanted)?);
            }
            Ok(())
        })?;
        tally.carried.add(carried);
        gateway.stop()?;
    }
    Ok(())
}

fn shelf(dir: &Path, seed: u64) -> Result<()> {
    for number in 0..VOLUMES {
        let volume = dir.join(format!("PR-{number}"));
        fs::create_dir(&volume)?;
        fs::write(volume.join("About.txt"), format!("Title: Register {number} of {seed}\n"))?;
    }
    Ok(())
}

/// A page reads no image, so those of one folder are all the same.
fn volume(dir: &Path, seed: u64) -> Result<()> {
    let forms = [("jpg", "jpg"), ("thumbs", "jpg"), ("tif", "tif"), ("ocr", "txt")];
    let mut table = "label,image,thumbnail,master,text".to_owned();
    for number in 1..=SHEETS {
        table += &format!("\n{number} of {seed}");
        for (folder, end) in forms {
            let path = format!("{folder}/{number}.{end}");
            fs::create_dir_all(dir.join(folder))?;
            fs::write(dir.join(&path), format!("Baptised {folder} {seed}"))?;
            table += &format!(",{path}");
        }
    }
    fs::write(dir.join("About.txt"), format!("Title: Register {seed}\n"))?;
    Ok(fs::write(dir.join("sheets.csv"), table)?)
}

/// A page that does not have the `words` so many times is a miss.
fn view(gateway: &Gateway, url: String, (words, times): (&str, usize)) -> Result<Trace> {
    let (due, began) = (SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64(), Instant::now());
    let page = gateway.download(&url);
    let ms = began.elapsed().as_secs_f64() * 1e3;
    let failure = match page.map(|it| String::from_utf8_lossy(&it).matches(words).count()) {
        Ok(found) => (found != times).then(|| format!("it has {words:?} {found} times")),
        Err(failure) => Some(failure.to_string()),
    };
    Ok(Trace { due, second: 0.0, ms, link: Some(url), failure })
}
