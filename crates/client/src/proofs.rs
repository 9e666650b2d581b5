//! Checks the signatures in corrections and receipts on other threads, before the machine sees them.
//!
//! A client that starts among 400 sections has some 70,000 to check. On the machine's one task that
//! takes seconds, and every read waits behind it. A publisher has five for each small file. So true signatures
//! are remembered, and the machine, which still checks everything itself, finds them known.
//! No outcome can depend on this.

use std::sync::{Arc, LazyLock};
use std::thread::available_parallelism;

use quick_cache::sync::Cache;
use sectionstore_protocol::crypto::{Ed25519, Scheme};
use sectionstore_protocol::map::Correction;
use sectionstore_protocol::wire::{Receipt, Request, Response};
use sectionstore_protocol::{Hash, Network, PublicKey, SecretKey, Signature};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// The contacts of 25,000 members, which come again with each lookup, and as many others. It is 4 MiB.
const REMEMBERED: usize = 1 << 16;

static TRUE_SIGNATURES: LazyLock<Cache<Hash, ()>> = LazyLock::new(|| Cache::new(REMEMBERED));

/// [`Ed25519`], which does not check again what it has lately found true.
#[derive(Debug)]
pub(crate) struct Remembering;

impl Scheme for Remembering {
    fn sign(&self, key: &SecretKey, digest: &Hash) -> Signature {
        Ed25519.sign(key, digest)
    }

    fn verify(&self, key: &PublicKey, digest: &Hash, signature: &Signature) -> bool {
        let check = || Ed25519.verify(key, digest, signature).then_some(()).ok_or(());
        let all = Hash::of("remembered signature", &(key, digest, signature));
        TRUE_SIGNATURES.get_or_insert_with(&all, check).is_ok()
    }
}

#[derive(Clone)]
pub(crate) struct ProofLog {
    network: Network,
    /// One for each core, so that the tasks that serve readers keep their share.
    threads: Arc<Semaphore>,
}

impl ProofLog {
    /// `network` must use [`Remembering`].
    pub fn new(network: Network) -> Self {
        let cores = available_parallelism().map_or(1, usize::from);
        Self { network, threads: Arc::new(Semaphore::new(cores)) }
    }

    /// What to do with the response of `holder` to `request`, in case it is a receipt.
    pub fn receipt_check(
        &self,
        holder: PublicKey,
        request: &Request,
    ) -> impl FnOnce(&Response) + Send + use<> {
        let due = match *request {
            Request::Write { address, nonce, .. } => {
                Some((self.network.clone(), Receipt { address, nonce }))
            }
            _ => None,
        };
        move |response| {
            if let (Some((network, receipt)), Response::Receipt(signature)) = (due, response) {
                network.verify(&holder, &receipt, signature);
            }
        }
    }

    /// Gives `response` back as it is.
    pub async fn verify_ahead(self, response: Response) -> Response {
        if let Response::Map(correction) | Response::Forked { correction, .. } = &response {
            let (turn, correction) = (self.threads.acquire_owned().await, correction.clone());
            // It fails only as the runtime shuts down, and the verdict is the machine's anyway.
            spawn_blocking(move || (is_signed(&self.network, &correction), drop(turn))).await.ok();
        }
        response
    }
}

/// Looks at no more contacts than the machine would.
fn is_signed(network: &Network, Correction { steps, section, contacts }: &Correction) -> bool {
    let last = section.iter().filter_map(|section| section.certified.as_ref());
    let members = section.as_ref().map_or(0, |section| section.keys().len());
    steps.iter().chain(last).all(|certified| certified.verify(network).is_ok())
        && contacts.iter().take(members).all(|contact| contact.verify(network))
}

#[cfg(test)]
mod tests {
    use sectionstore_protocol::testing::key;

    use super::*;

    #[test]
    fn a_remembered_signature_fits_nothing_else() {
        let (signer, other) = (key("signer", 0), key("signer", 1));
        let (said, unsaid) = (Hash([1; 32]), Hash([2; 32]));
        let signature = Remembering.sign(&signer, &said);
        for _ in 0..2 {
            assert!(Remembering.verify(&signer.public(), &said, &signature));
            assert!(!Remembering.verify(&signer.public(), &unsaid, &signature));
            assert!(!Remembering.verify(&other.public(), &said, &signature));
            assert!(!Remembering.verify(&signer.public(), &said, &Remembering.sign(&other, &said)));
        }
    }
}
