//! A steward who withdraws, restores and purges chunks throughout a random run, and revokes their grant.
//!
//! Each notice reaches the nodes one by one, and often without its lists, so that they seldom agree.

use std::collections::BTreeSet;

use sectionstore_protocol::chunk::Chunk;
use sectionstore_protocol::notice::List;
use sectionstore_protocol::testing::key;
use sectionstore_protocol::wire::{Request, Response};
use sectionstore_protocol::{Address, Grant, Notices};

use crate::load::Load;
use crate::{HostId, Tally, World, secs};

const CHUNKS: usize = 48;

pub(super) struct Steward {
    publisher: (HostId, Grant),
    chunks: Vec<(Address, Chunk)>,
    saved: Vec<Address>,
    withdrawn: BTreeSet<Address>,
    purged: BTreeSet<Address>,
    notices: Notices,
}

impl Steward {
    pub fn new(world: &mut World) -> Self {
        let grant = Grant::issue(world.network(), world.cast().steward(), key("grant", 1));
        let (client, mut chunks, mut writes) = (world.add_client(), Vec::new(), Vec::new());
        for _ in 0..CHUNKS {
            let (address, chunk) = world.new_chunk(1024);
            let chunk = Chunk { stamp: grant.stamp(world.network(), address), ..chunk };
            chunks.push((address, chunk.clone()));
            writes.push((address, world.begin_write(client, (address, chunk))));
        }
        writes.iter().for_each(|(_, write)| _ = world.finish(*write));
        writes.retain(|(_, write)| world.succeeded(*write));
        let saved = writes.into_iter().map(|(address, _)| address).collect();
        let (withdrawn, purged, notices) = Default::default();
        Self { publisher: (client, grant), chunks, saved, withdrawn, purged, notices }
    }

    pub fn tick(&mut self, world: &mut World) {
        let chunk = self.chunks[world.dice.usize(..CHUNKS)].clone();
        match world.dice.u16(..400) {
            0..8 => self.purge(world, chunk.0),
            8..24 => {
                if !self.withdrawn.remove(&chunk.0) {
                    self.withdrawn.insert(chunk.0);
                }
                self.sign_withdrawals(world);
            }
            24..40 => _ = world.begin_write(self.publisher.0, chunk),
            40 => self.revoke(world),
            _ => {}
        }
        let nodes = world.nodes();
        if let Some(node) = world.dice.choice(nodes) {
            let told = if world.dice.bool() { self.notices.brief() } else { self.notices.clone() };
            world.hand_notices(node, &told);
        }
    }

    fn purge(&mut self, world: &mut World, chunk: Address) {
        self.purged.insert(chunk);
        world.expect_purge(&[chunk]);
        let (list, pieces) = List::new(self.purged.iter().map(|chunk| chunk.0));
        let (network, root) = (world.network(), world.cast().root());
        self.notices.amend_root(network, root, |n| n.purged = list).expect("it is the root's key");
        self.notices.add_pieces(&pieces);
    }

    fn sign_withdrawals(&mut self, world: &World) {
        let (list, pieces) = List::new(self.withdrawn.iter().map(|chunk| chunk.0));
        let (network, key) = (world.network(), &world.cast().steward().secret);
        self.notices.amend_steward(network, key, |n| n.withdrawn = list).expect("it is its key");
        self.notices.add_pieces(&pieces);
    }

    fn revoke(&mut self, world: &World) {
        let (list, pieces) = List::new([self.publisher.1.credential().item]);
        let (network, key) = (world.network(), &world.cast().steward().secret);
        self.notices.amend_steward(network, key, |n| n.revoked = list).expect("it is its key");
        self.notices.add_pieces(&pieces);
    }

    /// Everyone hears all of it.
    pub fn announce(&self, world: &mut World) {
        world.announce(&self.notices);
    }

    /// Demands of a calm network that no honest node has what is purged or serves what is withdrawn,
    /// and that all but the purged can be read once the withdrawals are undone.
    pub fn finish(mut self, world: &mut World, tally: &mut Tally) {
        world.run_for(secs(10));
        for node in world.nodes() {
            let disk = world.disk(node);
            let mut files = disk.files().chain(disk.set_aside()).map(|(chunk, _)| chunk);
            let kept = files.find(|chunk| self.purged.contains(chunk));
            assert_eq!(kept, None, "{node:?} keeps what is purged");
        }
        for &address in self.withdrawn.difference(&self.purged) {
            let mut keepers = world.keepers(&address);
            keepers.retain(|node| !world.is_faulty(*node));
            let Some(node) = world.dice.choice(keepers) else { continue };
            if let Ok(reply) = world.ask(node, Request::Read { address, range: None }) {
                assert_eq!(reply.response, Response::Absent, "{node:?} serves what is withdrawn");
                tally.add("takedown: refused to a reader", 1);
            }
        }
        tally.add("takedown: purged", self.purged.len() as u64);
        self.withdrawn.clear();
        self.sign_withdrawals(world);
        self.announce(world);
        self.saved.retain(|chunk| !self.purged.contains(chunk));
        Load::demand_service_of(world, self.saved);
    }
}
