//! All that a network is started from: the founder's folder, the invites, the ticket and a grant.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use sectionstore_checker::content::{self, CHUNK_KIB, SCANS};
use sectionstore_protocol::{Address, Grant, Invite, Network, Ticket};

use crate::process::output;

/// With 7 elders, at most two from each zone sit, so the loss of one zone leaves a quorum.
pub(crate) const ZONES: usize = 5;
/// Joins that are aimed at one section need many addresses to choose from.
pub const INVITES: usize = 5000;

/// Small sections, so that 200 nodes make a dozen of them.
pub const PARAMETERS: &str = "--elders 7 --split-at 12 --merge-at 10";

/// A founded network. To use it on other machines, copy its folder there.
pub struct Kit {
    pub(crate) dir: PathBuf,
    /// The `sectionstore` that founded it, if that was in this process.
    pub(crate) binary: PathBuf,
    pub(crate) network: Network,
    pub(crate) ticket: Ticket,
    pub(crate) grant: Grant,
    /// The invite at `i` is for zone `i % ZONES`. The founder is in zone 0.
    pub(crate) invites: Vec<Invite>,
}

impl Kit {
    /// Founds a network in `dir`, with `parameters` for `steward init`.
    pub fn found(
        binary: &Path,
        dir: &Path,
        founder: SocketAddr,
        parameters: &str,
        invites: usize,
    ) -> Result<Self> {
        fs::create_dir_all(dir)?;
        let binary = fs::canonicalize(binary).with_context(|| format!("no binary {binary:?}"))?;
        let steward = |line: &str| steward(&binary, dir, line);
        let mut init = format!("init --address {founder} --zone 0 {parameters}");
        if !parameters.contains("--chunk-kib") {
            init += &format!(" --chunk-kib {CHUNK_KIB}");
        }
        let each = invites.div_ceil(ZONES);
        fs::write(dir.join("ticket"), steward(&init)?)?;
        fs::write(dir.join("grant"), steward("grant")?)?;
        let zones = (0..ZONES).map(|z| steward(&format!("invite -n {each} --zone {z}")));
        let zones = zones.collect::<Result<Vec<_>>>()?;
        let mut zones: Vec<_> = zones.iter().map(|zone| zone.lines()).collect();
        let in_turn: Vec<_> = (0..).map_while(|i| zones[i % ZONES].next()).collect();
        fs::write(dir.join("invites"), in_turn.join("\n"))?;
        Ok(Self { binary, ..Self::open(dir)? })
    }

    /// Runs one of the steward's commands, and gives what it printed.
    pub(crate) fn steward(&self, line: &str) -> Result<String> {
        steward(&self.binary, &self.dir, line)
    }

    /// The same for one that hands a notice over. It is enough that it has, as only one copy of the folder signs.
    pub(crate) fn deliver(&self, line: &str) -> Result<String> {
        let line = format!("{line} --patience 20");
        let output = command(&self.binary, &self.dir, &line).output()?;
        let [out, err] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        let is_delivered = output.status.success() || err.contains("the notice is delivered, but");
        ensure!(is_delivered, "`steward {line}` has failed: {out}{err}");
        Ok(out.into_owned())
    }

    /// The network that was founded in `dir`.
    pub fn open(dir: &Path) -> Result<Self> {
        let read = |name| fs::read_to_string(dir.join(name)).context("that folder is no kit");
        let ticket: Ticket = read("ticket")?.trim().parse()?;
        Ok(Self {
            dir: dir.into(),
            binary: "sectionstore".into(),
            network: Network::new(ticket.genesis.clone())?,
            ticket,
            grant: read("grant")?.trim().parse()?,
            invites: read("invites")?.lines().map(str::parse).collect::<Result<_, _>>()?,
        })
    }

    /// Lists the addresses of the first `count` scans, so that no host has to make them all.
    pub fn list_scans(&self, count: u32) -> Result<()> {
        let addresses = content::addresses(&Vec::from_iter(SCANS.take(count as usize)));
        Ok(fs::write(self.dir.join("scans"), Vec::from_iter(addresses.iter().flat_map(|a| a.0)))?)
    }

    /// The first `count` of those.
    pub(crate) fn scans(&self, count: usize) -> Result<Vec<Address>> {
        let list = fs::read(self.dir.join("scans")).unwrap_or_default();
        let scans = list.as_chunks().0.get(..count);
        let scans = scans.with_context(|| format!("found the network with `--scans {count}`"))?;
        Ok(scans.iter().copied().map(Address).collect())
    }

    /// The founder's address, and then that of each invite.
    pub fn addresses(&self) -> impl Iterator<Item = Address> {
        let invited = self.invites.iter().map(|invite| invite.invitation().address(&self.network));
        [self.network.founder()].into_iter().chain(invited)
    }

    /// The address of node `index`.
    pub(crate) fn address(&self, index: usize) -> Address {
        match index {
            0 => self.network.founder(),
            _ => self.invites[index].invitation().address(&self.network),
        }
    }
}

fn steward(binary: &Path, dir: &Path, line: &str) -> Result<String> {
    output(&mut command(binary, dir, line))
}

fn command(binary: &Path, dir: &Path, line: &str) -> Command {
    let mut command = Command::new(binary);
    // A variable and no flag, as the binary may be of an older release.
    command.current_dir(dir).env("SECTIONSTORE_MAP_DIR", "map").env("SECTIONSTORE_TRIAL", "true");
    command.arg("steward").args(line.split_whitespace());
    command
}
