//! A local network's folder, and the `dev.json` in it.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sectionstore_node::Status;
use sectionstore_protocol::node::Standing;
use serde::{Deserialize, Serialize};

use super::abroad::NodesAbroad;
use crate::console::{program, quoted};
use crate::gateway::s3_keys::Pair;
use crate::limits::LimitFlags;
use crate::secret;

/// The folder of a local network. Its path is absolute.
#[derive(Clone)]
pub struct NetworkDir(PathBuf);

impl NetworkDir {
    /// The folder at `dir`, which must hold a network.
    pub fn open(dir: &Path) -> Result<Self> {
        let home = dir.canonicalize().ok().map(Self).filter(|home| home.roster().exists());
        home.with_context(|| {
            format!("there is no local network in {}: check --dir, or run `dev`", dir.display())
        })
    }

    /// The folder at `dir`, made if need be.
    pub fn create(dir: &Path) -> Result<Self> {
        secret::create_dir(dir)?;
        Ok(Self(dir.canonicalize()?))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn roster(&self) -> PathBuf {
        self.0.join("dev.json")
    }

    pub fn steward(&self) -> PathBuf {
        self.0.join("steward")
    }

    pub fn node(&self, index: usize) -> PathBuf {
        self.0.join(format!("nodes/{index}"))
    }

    /// Invites are kept outside the nodes' folders, so that a wiped node keeps its address.
    pub fn invite(&self, index: usize) -> PathBuf {
        self.0.join(format!("invites/{index}"))
    }

    /// What its nodes would otherwise leave in the user's home. Scripts take all that is in `nodes` for a node.
    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn gateway(&self, index: usize) -> PathBuf {
        self.0.join(format!("gateways/{index}"))
    }

    pub fn desk(&self) -> PathBuf {
        self.0.join("desk")
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.0.join(format!("logs/{name}.log"))
    }

    /// Makes the folders that all these are in.
    pub fn furnish(&self) -> Result<()> {
        let parts = ["nodes", "invites", "gateways", "logs"];
        parts.iter().try_for_each(|part| secret::create_dir(&self.0.join(part)))
    }

    /// The right to run this network, unless another process has it.
    pub fn try_lock(&self) -> Result<Option<File>> {
        let folder = File::open(&self.0)?;
        match folder.try_lock() {
            Ok(()) => Ok(Some(folder)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).context("cannot lock the folder"),
        }
    }

    /// What to type to run `dev` with `arguments` on this network.
    pub fn command(&self, arguments: &str) -> String {
        format!("{} {arguments} --dir {}", program(), typed(&self.0))
    }
}

/// The shortest way to type an absolute path.
pub fn typed(path: &Path) -> String {
    let here = std::env::current_dir().ok();
    let relative = here.and_then(|here| path.strip_prefix(here).ok());
    quoted(relative.filter(|relative| !relative.as_os_str().is_empty()).unwrap_or(path))
}

/// What `dev.json` holds. Only the holder of the folder's lock writes it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub ticket: String,
    pub grant: String,
    pub token: String,
    /// None until a gateway has been started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub s3: Option<S3>,
    pub gateways: Vec<Gateway>,
    pub nodes: Vec<NodeProcess>,
    pub settings: Settings,
    /// The page at which volunteers enrol.
    pub desk: Option<String>,
    pub desk_process: Option<Process>,
}

/// The first gateway's S3. The others take the same keys.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct S3 {
    pub url: String,
    #[serde(flatten)]
    pub keys: Pair,
}

/// What the last `dev` asked for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// To start with; the roster may list more.
    pub nodes: usize,
    pub gateways: usize,
    pub zones: Option<u16>,
    #[serde(default)]
    pub abroad: NodesAbroad,
    pub cache_mib: Option<usize>,
    pub limits: LimitFlags,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct NodeProcess {
    pub index: usize,
    #[serde(flatten)]
    pub process: Process,
    pub address: String,
    #[serde(default)]
    pub abroad: bool,
    /// Those that `dev add` gave it. They come before the network's.
    #[serde(default)]
    pub limits: LimitFlags,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Gateway {
    pub url: String,
    #[serde(flatten)]
    pub process: Process,
}

/// A node's or a gateway's latest process.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    /// It is on the process's command line, which tells it from a later one with the same pid.
    pub dir: PathBuf,
    pub log: PathBuf,
    pub state: ProcessState,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ProcessState {
    Running,
    Paused,
    /// A signal ended it, or it left.
    Killed,
    /// It ended with an error, which is in its log.
    Failed,
}

impl Process {
    pub fn exists(&self) -> bool {
        matches!(self.state, ProcessState::Running | ProcessState::Paused)
    }
}

impl NodeProcess {
    /// Its status, if it runs and takes itself for an adult.
    pub fn as_adult(&self) -> Option<Status> {
        let Process { pid, dir, state, .. } = &self.process;
        // There is no status, or the last run's, until the node has started.
        let status = (*state == ProcessState::Running).then(|| Status::read(dir).ok())??;
        let is_adult = matches!(status.standing, Standing::Adult | Standing::Elder);
        (status.pid == *pid && is_adult).then_some(status)
    }
}

impl Roster {
    pub fn load(home: &NetworkDir) -> Result<Self> {
        let path = home.roster();
        let text = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_slice(&text)
            .with_context(|| format!("{} is damaged or of another version", path.display()))
    }

    pub fn save(&self, home: &NetworkDir) -> Result<()> {
        secret::replace(&home.roster(), &serde_json::to_string_pretty(self)?)
    }

    pub fn processes(&mut self) -> impl Iterator<Item = &mut Process> {
        let nodes =
            self.nodes.iter_mut().map(|node| &mut node.process).chain(&mut self.desk_process);
        nodes.chain(self.gateways.iter_mut().map(|gateway| &mut gateway.process))
    }
}

/// What a process said last, which for one that has failed is why.
pub fn last_words(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let line = text.lines().last().unwrap_or("it left no message");
    format!("{} (see {})", line.trim_start_matches("error: "), log.display())
}
