//! A checkpoint counts only with two signatures, so that one stolen key misleads nobody.
//!
//! The service *proposes* a checkpoint. Another machine, with the *second key* and a map of its own,
//! checks it against the sections and *countersigns* it. Both steps are notices of the service's series.
//!
//! A captured section can show each signer another history. So a proposal comes with a *fallback* for
//! each section, which the second key can countersign in its place. Fallbacks have the number before
//! their proposal's, or the second key could put one over the proposal, and so take a section back.
//!
//! The upper half of such a notice's number is that of the countersigned checkpoint in it, which both
//! keys have signed. So neither key alone can take that checkpoint away, or bring an earlier one back.
//! The lower half counts the proposals.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::signed::{Signed, Step};
use super::{BadNotice, Checkpoint, Epoch, Notices, RoleKey, Series, amended};
use crate::crypto::Statement;
use crate::{Network, Prefix, PublicKey, SecretKey, Signature, codec};

/// What the service's two keys say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceNotice {
    /// What waits for the second key. Nobody else goes by it.
    pub proposal: Option<Proposal>,
    pub(super) countersigned: Option<Countersigned>,
    fallbacks: Vec<Fallback>,
}

/// The service's signature on its proposal as that would be if it repeated the last checkpoint under one prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fallback {
    repeated: Prefix,
    signature: Signature,
}

/// A checkpoint with the first of its signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// Where the sections stood when it was signed.
    pub checkpoint: Checkpoint,
    /// Grows from 1 in each epoch.
    pub number: u32,
    pub(super) signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Countersigned {
    pub proposal: Proposal,
    pub key: PublicKey,
    /// The root's word for `key`.
    pub vouched: Signature,
    pub signature: Signature,
}

/// What countersigns the proposals of one service's key, and is replaced with that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecondKey {
    pub(super) secret: SecretKey,
    pub(super) vouched: Signature,
}

#[derive(Serialize)]
struct Paired(RoleKey, PublicKey);

impl Statement for Paired {
    const PURPOSE: &'static str = "second key";
}

#[derive(Serialize)]
struct Standing<'a>(Epoch, u32, &'a Checkpoint);

impl Statement for Standing<'_> {
    const PURPOSE: &'static str = "checkpoint";
}

impl SecondKey {
    /// Has `root` vouch for `secret` as the second key beside the `service`'s.
    pub fn new(network: &Network, root: &SecretKey, service: RoleKey, secret: SecretKey) -> Self {
        Self::with(Self::vouch(network, root, service, secret.public()), secret)
    }

    /// The root's half of [`Self::new`], which needs no secret but the root's.
    pub fn vouch(
        network: &Network,
        root: &SecretKey,
        service: RoleKey,
        key: PublicKey,
    ) -> Signature {
        network.sign(root, &Paired(service, key))
    }

    /// The other half.
    pub fn with(vouched: Signature, secret: SecretKey) -> Self {
        Self { secret, vouched }
    }

    /// Whether it goes with this key of the `service`.
    #[track_caller]
    pub fn verify(&self, network: &Network, service: RoleKey) -> bool {
        let statement = Paired(service, self.secret.public());
        network.verify(&network.genesis().root, &statement, &self.vouched)
    }
}

impl ServiceNotice {
    /// Whether `it` is this notice's proposal or one of its fallbacks, or is numbered before them.
    pub fn accounts_for(&self, it: &Proposal) -> bool {
        let Some(own) = &self.proposal else { return false };
        let mut fallbacks = self.fallbacks.iter().filter(|own| own.signature == it.signature);
        it == own
            || it.number < own.number.saturating_sub((!self.fallbacks.is_empty()).into())
            || fallbacks.any(|own| self.fallback(own.repeated).as_ref() == Some(it))
    }

    /// The last proposal that has been countersigned.
    pub fn countersigned(&self) -> Option<&Proposal> {
        self.countersigned.as_ref().map(|it| &it.proposal)
    }

    /// What the service has signed in case the second key doubts `section` in its proposal.
    pub fn fallback(&self, section: Prefix) -> Option<Proposal> {
        let Proposal { checkpoint, number, .. } = self.proposal.as_ref()?;
        let covering = self.fallbacks.iter().filter(|it| it.repeated.contains(section));
        let Fallback { repeated, signature } = covering.max_by_key(|it| it.repeated.depth())?;
        let checkpoint = checkpoint.repeating(self.checkpoint()?, *repeated);
        Some(Proposal { checkpoint, number: number.checked_sub(1)?, signature: *signature })
    }

    /// The checkpoint that counts.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.countersigned().map(|proposal| &proposal.checkpoint)
    }
}

impl Series for ServiceNotice {
    const SIGNER: &'static str = "service";
    /// With the other two it still fits one message.
    const MAX_BYTES: usize = 384 * 1024;

    fn signer(&self, network: &Network, service: RoleKey, number: u64) -> Option<PublicKey> {
        if number >> u32::BITS != self.countersigned().map_or(0, |it| it.number.into()) {
            return None;
        }
        let Some(Countersigned { proposal, key, vouched, signature }) = &self.countersigned else {
            return Some(service.key);
        };
        let standing = Standing(service.epoch, proposal.number, &proposal.checkpoint);
        let is_genuine = network.verify(&network.genesis().root, &Paired(service, *key), vouched)
            && network.verify(&service.key, &standing, &proposal.signature)
            && network.verify(key, &standing, signature);
        let is_seconds = number == countersigning(proposal) && self.proposal.is_none();
        is_genuine.then_some(if is_seconds { *key } else { service.key })
    }
}

/// The number of the one notice that the second key signs for `proposal`.
fn countersigning(proposal: &Proposal) -> u64 {
    u64::from(proposal.number) << u32::BITS | u64::from(proposal.number)
}

impl Notices {
    /// Signs the service's next notice, which proposes `checkpoint`.
    pub fn propose(
        &mut self,
        network: &Network,
        key: &SecretKey,
        checkpoint: Checkpoint,
    ) -> Result<Proposal, BadNotice> {
        self.propose_after(network, key, 0, checkpoint, &BTreeSet::new())
    }

    /// The same for a service whose `own` last proposal may have been outbid by the countersigning of an
    /// earlier one. If it used a number again, the second key could put an old proposal above a new one.
    /// It signs a fallback for each of the prefixes in `doubtful`, as far as the notice has room.
    pub fn propose_after(
        &mut self,
        network: &Network,
        key: &SecretKey,
        own: u32,
        checkpoint: Checkpoint,
        doubtful: &BTreeSet<Prefix>,
    ) -> Result<Proposal, BadNotice> {
        let (signer, mut last) = (self.service_key(network), self.service.clone());
        let previous = self.service().checkpoint();
        let variants = doubtful.iter().filter_map(|&repeated| {
            let variant = checkpoint.repeating(previous?, repeated);
            (Some(&variant) != previous).then_some((repeated, variant))
        });
        let mut variants = variants.peekable();
        let used = own.max(last.version.number as u32);
        let number = used.checked_add(1 + u32::from(variants.peek().is_some()));
        let number = number.ok_or(BadNotice::Exhausted(ServiceNotice::SIGNER))?;
        last.version.number += u64::from(number - 1 - last.version.number as u32);
        let sign = |number, it: &Checkpoint| network.sign(key, &Standing(signer.epoch, number, it));
        let signature = sign(number, &checkpoint);
        let proposal = Proposal { signature, number, checkpoint: checkpoint.clone() };
        let fallback = |(repeated, it)| Fallback { repeated, signature: sign(number - 1, &it) };
        let change = |notice: &mut ServiceNotice| {
            (notice.proposal, notice.fallbacks) = (Some(proposal.clone()), Vec::new());
            // The list's length takes up to two bytes more.
            let mut bytes = codec::encoded_len(notice) + 2;
            notice.fallbacks.extend(variants.map(fallback).take_while(|it| {
                bytes += codec::encoded_len(it);
                bytes <= ServiceNotice::MAX_BYTES
            }));
        };
        let service = amended(network, &last, signer, key, Step::Minor, change)?;
        let fault = self.merge_checked(network, &Self { service, ..Self::default() }).1;
        fault.map_or(Ok(proposal), Err)
    }

    /// Makes `proposal` the checkpoint, unless a later one is. The caller has checked that it is true.
    pub fn countersign(
        &mut self,
        network: &Network,
        key: &SecondKey,
        proposal: Proposal,
    ) -> Result<(), BadNotice> {
        let (epoch, number) = (self.service_key(network).epoch, countersigning(&proposal));
        let SecondKey { secret, vouched } = key;
        let signature =
            network.sign(secret, &Standing(epoch, proposal.number, &proposal.checkpoint));
        let countersigned =
            Some(Countersigned { proposal, key: secret.public(), vouched: *vouched, signature });
        let content = ServiceNotice { countersigned, ..ServiceNotice::default() };
        let service = Signed::new(network, secret, epoch, number, &content);
        self.merge_checked(network, &Self { service, ..Self::default() }).1.map_or(Ok(()), Err)
    }
}
