//! The root key, and a note beside it of how far its notices have come.
//!
//! Each notice takes all over from the one that it follows. So one that follows an old notice brings back old
//! settings, and with no network only this note can tell. It cannot tell whether the last file that was signed
//! has been delivered, or dropped: a person says that with `--overrule`, and the next notice then voids it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sectionstore_protocol::{Network, Notices, SecretKey, codec};
use sectionstore_steward::files::purges_to_void;

use super::folder::RootKey;
use super::steps::{Draft, Signatures};
use crate::console::{note, quoted};
use crate::{secret, words};

/// The kind of word in the note, and the extension of its name.
const NEWEST: &str = "newest";

pub struct Signer {
    network: Network,
    pub key: SecretKey,
    /// None if the key comes through a pipe.
    file: Option<PathBuf>,
    /// The newest notice that some folder is known to have had.
    used: Notices,
    /// The last that was signed, and may have been dropped.
    signed: Notices,
}

impl Signer {
    /// For `network`, whose steward's folder is `dir`.
    pub fn open(root: &RootKey, dir: &Path, network: &Network) -> Result<Self> {
        let key = root.read(dir, network)?;
        let file = root.path(dir)?.canonicalize().ok().filter(|path| path.is_file());
        let file = file.map(|path| path.with_added_extension(NEWEST));
        let read = |file: &PathBuf| {
            let noted = words::read(file).ok().and_then(|it| codec::from_word(NEWEST, &it).ok());
            noted.with_context(|| format!("cannot read {}: mend or delete it", quoted(file)))
        };
        let noted: Option<[Notices; 2]> =
            file.as_ref().filter(|it| it.exists()).map(read).transpose()?;
        // An earlier network's note counts as none.
        let [used, signed] = noted.unwrap_or_default().map(|it| Notices::newest(network, [&it]));
        Ok(Self { network: network.clone(), key, file, used, signed })
    }

    /// Fails if `draft` follows an older notice than one that was used.
    pub fn ensure_newest(&self, draft: &Draft) -> Result<()> {
        let (last, used) = (draft.last.versions().root, self.used.versions().root);
        let Some(file) = &self.file else { return Ok(()) };
        ensure!(
            last >= used,
            "this follows the root's notice {}, and would undo its later notice {}: use the steward's newest \
             folder, or --ticket. If that notice is lost and has reached no node, delete {}",
            last.number,
            used.number,
            quoted(file)
        );
        Ok(())
    }

    /// Fails if `draft` skips the last file that was signed. Only a person knows whether that was delivered.
    pub fn ensure_knows_last_file(&self, draft: &Draft) -> Result<()> {
        let [last, signed] = [&draft.last, &self.signed].map(|it| it.versions().root);
        let next = draft.sign(&self.network, &self.key)?.notices.versions().root;
        ensure!(
            last >= signed || next == signed,
            "this does not know of the root's notice {}, the last that this key has signed. If that was delivered, \
             gather again with --ticket. If it never was, destroy it and add --overrule",
            signed.number
        );
        Ok(())
    }

    /// The same for a command that no quorum has answered. Its nodes may only have missed that notice.
    pub fn ensure_follows_last(&self, draft: &Draft) -> Result<()> {
        let [last, signed] = [&draft.last, &self.signed].map(|it| it.versions().root);
        ensure!(
            last >= signed,
            "the nodes that answer lack the root's notice {}, the last that this key has signed, and have no quorum. \
             If it was delivered, use the folder that has it, or wait for the other nodes. If it never was, add --overrule",
            signed.number
        );
        Ok(())
    }

    /// Has `draft` outrank the last notice that was signed. If it does not already, that needs the steward to `overrule`.
    pub fn void_last_file(&self, draft: &mut Draft, overrule: bool) -> Result<()> {
        let next = draft.sign(&self.network, &self.key)?.notices;
        let Some(purges) = purges_to_void(&next, &self.signed) else { return Ok(()) };
        ensure!(
            overrule,
            "the root key has signed a notice {} that this folder does not know of, and that could undo this one. If \
             it was delivered, use --ticket, once its nodes are back. If it never was, void it with --overrule, as in \
             `steward contacts`",
            self.signed.versions().root.number
        );
        draft.next.purges = purges;
        Ok(())
    }

    /// Warns if `draft` would undo the last file that was signed, had that been delivered.
    pub fn warn_of_last_file(&self, draft: &Draft) {
        if draft.last.versions().root < self.signed.versions().root {
            note(
                "This does NOT follow the last notice that the root key has signed. If that was delivered, this UNDOES it.",
            );
        }
    }

    /// Goes by the network's notices, if there are any. The note may be of one that an old folder has stored.
    pub fn trust(&mut self, theirs: &Notices) {
        if *theirs != Notices::default() {
            self.used = theirs.brief();
        }
    }

    /// With `is_carried`, the notice goes into a file.
    pub fn sign(&self, draft: &Draft, is_carried: bool) -> Result<Signatures> {
        let signatures = draft.sign(&self.network, &self.key)?;
        if is_carried {
            self.write([&draft.last, &signatures.notices]);
        } else {
            self.warn_of_last_file(draft);
        }
        Ok(signatures)
    }

    /// Notes that a folder has stored `notices`. Unless that `is_final`, they count as a signed file does.
    pub fn note(&self, notices: &Notices, is_final: bool) {
        self.write([if is_final { notices } else { &self.used }, notices]);
    }

    fn write(&self, noted: [&Notices; 2]) {
        let word = codec::to_word(NEWEST, &noted.map(|it| it.root_alone().brief()));
        // The key may be on a stick that is locked against writing.
        if let Some(Err(error)) = self.file.as_ref().map(|file| secret::replace(file, &word)) {
            note(format_args!("warning: the root key cannot remember what it signs: {error:#}"));
        }
    }
}
