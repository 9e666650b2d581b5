//! A denied file's [other forms](crate::other_forms), which become targets of the same denial.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use sectionstore_client::{Client, Reader, Reference};
use sectionstore_gateway::Finding;
use serde_json::Value;
use tokio::time::{Instant, timeout_at};

use crate::other_forms::{NamedFile, Newest, OnlyFile, argument, wholes};

/// Half of what a denial can hold.
const MOST_CHUNKS: u64 = 1_000_000;
/// For the files that may hold whole volumes, which are only named.
const PATIENCE: Duration = Duration::from_secs(10);

/// What the tables have added to one denial.
#[derive(Default)]
pub struct Sheets {
    pub text: Vec<String>,
    pub json: Vec<Value>,
    pub warnings: BTreeSet<String>,
    /// The paths of the forms, each from its name or link.
    shown: HashSet<String>,
}

impl Sheets {
    /// For each of the `findings`, it goes by the table of each version that has the file.
    pub async fn bring(
        (reader, flag): (&Reader, OnlyFile),
        findings: &mut [Finding],
        client: &Client,
    ) -> Vec<Self> {
        let newest = Newest::of(client, findings.iter().map(|it| it.record.root.clone())).await;
        let chunk_bytes = client.network().params().chunk_bytes();
        // The newest come first, as the time for tables may run out.
        let files = findings.iter().enumerate().flat_map(|(nth, it)| {
            it.found_in.iter().rev().map(move |(root, top)| {
                let at = Reference::new(root.clone(), &it.record.path);
                (nth, NamedFile { at, top: top.clone() })
            })
        });
        let (owners, files): (Vec<_>, Vec<_>) = files.unzip();
        let found = flag.find((reader, &newest), &files, MOST_CHUNKS * chunk_bytes as u64).await;
        let mut all = Vec::from_iter(findings.iter().map(|_| Self::default()));
        let (mut seen, mut has_warned) = (HashSet::new(), HashSet::new());
        let (deadline, mut listed) = (Instant::now() + PATIENCE, HashSet::new());
        for ((nth, file), mut found) in owners.into_iter().zip(&files).zip(found) {
            let (finding, sheets) = (&mut findings[nth], &mut all[nth]);
            let root = &finding.record.root;
            if let Some((stated, _)) = found.volume()
                && listed.insert((root.to_string(), stated.folder.clone()))
            {
                let listing = timeout_at(deadline, wholes(reader, &file.top, stated)).await;
                sheets.warnings.extend(match listing {
                    Ok(Ok(all)) => (!all.is_empty()).then(|| {
                        let all = all.iter().map(|it| argument(&Reference::new(root.clone(), &it.0)));
                        format!(
                            "no row names these, which may hold the whole volume. To deny them, give `deny add`: {}",
                            Vec::from_iter(all).join(" ")
                        )
                    }),
                    _ => Some(format!("not all of {:?} could be listed, so its PDF may stay public.", stated.folder)),
                });
            }
            // Most versions have the same forms.
            found
                .forms
                .retain(|it| seen.insert((nth, it.at.path.clone(), it.link.clone(), it.fate)));
            for (at, link) in found.taken() {
                finding.denial.targets.insert(link.clone());
                let root = finding.record.root.to_string();
                sheets.shown.insert(format!(
                    "{}/{}",
                    root.split('@').next().unwrap_or(&root),
                    at.path
                ));
            }
            sheets.text.extend(found.text(&file.at, |_| None));
            sheets.json.extend(found.json(&file.at, |_| None));
            let own = format!("{:?}", file.at.to_string());
            let is_new = |it: &String| has_warned.insert((nth, it.replace(&own, "")));
            sheets.warnings.extend(found.warnings.into_iter().filter(is_new));
        }
        all
    }

    pub fn has_shown(&self, place: &str) -> bool {
        self.shown.contains(place)
    }
}
