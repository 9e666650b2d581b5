//! A gateway's requests and metrics as lines of JSON, from which `times.py` makes its table.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use sectionstore_checker::record::{Answer, Millis, Read, now};
use serde_json::{Value, json};

use crate::lock;
use crate::process::Process;

#[derive(Clone)]
pub struct Times(Arc<Mutex<File>>);

impl Times {
    pub fn create(out: &Path) -> Result<Self> {
        Ok(Self(Arc::new(File::create(out.join("times.jsonl"))?.into())))
    }

    /// A request that has just ended.
    pub fn request(&self, kind: &str, due: Millis, miss: Option<&str>) {
        self.add(
            &json!({ "kind": kind, "due": due, "ms": now().saturating_sub(due), "miss": miss }),
        );
    }

    pub fn read(&self, kind: &str, read: &Read) {
        let miss = match &read.answer {
            Answer::Bytes { cut, .. } => cut.then_some("cut short"),
            Answer::NotFound => Some("not found"),
            Answer::TakenDown => Some("taken down"),
            Answer::Error(error) => Some(error.as_str()),
        };
        self.request(kind, read.span.start, miss);
    }

    /// Those of a gateway's `metrics` that are not kept for each route or section.
    pub fn metrics(&self, gateway: Process, metrics: &str) {
        let figures = metrics.lines().filter_map(|line| {
            let (name, value) = line.strip_prefix("sectionstore_")?.rsplit_once(' ')?;
            let is_wanted = !name.contains('{') || name.starts_with("refusals");
            Some((name, value.parse::<f64>().ok().filter(|_| is_wanted)?))
        });
        let figures = BTreeMap::from_iter(figures);
        self.add(&json!({ "kind": "metrics", "at": now(), "pid": gateway.0, "figures": figures }));
    }

    /// A hole would flatter the table, so this ends the process if it cannot write.
    fn add(&self, line: &Value) {
        if let Err(error) = lock(&self.0).write_all(format!("{line}\n").as_bytes()) {
            eprintln!("cannot write the times: {error}");
            std::process::abort();
        }
    }
}
