//! `chunks/notices`: the signed lists of takedowns, kept beside the chunks that they are about.
//!
//! A node never reads it for itself. It is for a rescue from a folder that has lost its journal, or of which only
//! `chunks/` was copied. It appears with the first takedown, and never goes back to earlier notices.

use std::path::Path;
use std::{fs, io};

use sectionstore_protocol::notice::Takedowns;
use sectionstore_protocol::{Genesis, Network, Notices, codec};

use crate::chunks::DRAFT;
use crate::files;

pub const FILE: &str = "notices";

/// The network that the node's folder `dir` names, and those of the notices there that it has signed.
pub fn read(dir: &Path) -> Option<(Network, Notices)> {
    let (genesis, notices): (Genesis, Notices) =
        codec::decode(&fs::read(dir.join("chunks").join(FILE)).ok()?).ok()?;
    let network = Network::new(genesis).ok()?;
    let signed = Notices::newest(&network, [&notices]);
    // A rotten genesis looks like another network's, but that one has signed nothing.
    (signed != Notices::default()).then_some((network, signed))
}

/// Brings the file in `dir` up to the node's `notices`, once their lists are whole.
pub fn keep(dir: &Path, network: &Network, notices: &Notices) -> io::Result<()> {
    let kept = read(dir).map(|(_, kept)| kept);
    let newest = Notices::newest(network, kept.iter().chain([notices]));
    let mut takedowns = Takedowns::default();
    takedowns.follow(&newest);
    let is_behind = |kept: Notices| kept.brief() != newest.brief() || !kept.has_takedown_lists();
    let is_news = kept.map_or(!takedowns.is_empty(), is_behind);
    if !is_news || !newest.has_takedown_lists() {
        return Ok(());
    }
    let temporary = dir.join("tmp").join(FILE).with_extension(DRAFT);
    let draft = files::stage(&temporary, &[&codec::encode(&(network.genesis(), newest))])?;
    // A sync of `chunks/` from here could swallow the failure that a chunk's write must hear of. The next
    // chunk's sync covers this name, and a start writes the file again if a loss of power has undone it.
    draft.finish(|draft| fs::rename(draft, dir.join("chunks").join(FILE)))
}
