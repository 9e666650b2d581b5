//! Publishers who race for a few names, or a few registers, throughout a random run.

use std::collections::BTreeMap;

use sectionstore_protocol::Name;
use sectionstore_protocol::client::{OpOutcome, PublishError};
use sectionstore_protocol::history::Change;
use sectionstore_protocol::names::Version;

use crate::{HostId, Op, Tally, World};

/// Enough that some are on each side of a split.
const NAMES: [&str; 4] = ["census", "films", "letters", "maps"];
/// A single lost message can cost an operation its deadline, so a few tries are fair.
const TRIES: usize = 3;

pub(super) struct Publishers {
    clients: [HostId; 2],
    /// Whether they race for as many grants' registers, and not for the names.
    lists: bool,
    tried: Vec<(Version, Op)>,
}

impl Publishers {
    pub fn new(world: &mut World, lists: bool) -> Self {
        Self { clients: [world.add_client(), world.add_client()], lists, tried: Vec::new() }
    }

    /// Now and then, both begin the next version of one name.
    pub fn tick(&mut self, world: &mut World) {
        if world.dice.u8(..20) == 0 {
            let name = world.dice.usize(..NAMES.len());
            self.clients.into_iter().for_each(|client| _ = self.begin(world, client, name));
        }
    }

    fn begin(&mut self, world: &mut World, client: HostId, name: usize) -> Op {
        let link = self.tried.len().to_string();
        let after = |previous: Option<&Version>| match self.lists {
            true => world.cast().listing(name as u32, previous, &link),
            false => world.cast().version(NAMES[name], previous, &link),
        };
        let chain = decided(world).remove(&after(None).version.name).unwrap_or_default();
        let stamped = after(chain.last());
        let (version, op) = (stamped.version.clone(), world.begin_publish(client, stamped));
        self.tried.push((version, op));
        op
    }

    /// Demands of a calm network that each name moves on, that its versions are one chain which ends at
    /// its head, and that every publisher was told the truth.
    pub fn finish(mut self, world: &mut World, tally: &mut Tally) {
        let client = world.add_client();
        for name in 0..NAMES.len() {
            let moves = (0..TRIES).any(|_| {
                let op = self.begin(world, client, name);
                matches!(world.finish(op), OpOutcome::Published(Ok(_)))
            });
            assert!(moves, "a calm network takes no version of name {name}");
        }
        let ends = Vec::from_iter(self.tried.iter().map(|(_, op)| world.finish(*op)));
        let chains = decided(world);
        for (name, chain) in &chains {
            let section = world.history().section(&name.address(world.network()));
            assert_eq!(
                section.names.get(name).map(|head| head.record),
                chain.last().map(Version::address)
            );
            for (at, version) in chain.iter().enumerate() {
                let previous = at.checked_sub(1).map(|before| chain[before].address());
                assert_eq!(
                    (version.number, version.earlier.first().copied()),
                    (at as u64 + 1, previous)
                );
            }
        }
        for ((own, _), end) in self.tried.iter().zip(ends) {
            let chain = &chains[&own.name];
            let has_won = chain.get(own.number as usize - 1) == Some(own);
            match end {
                OpOutcome::Published(Ok(head)) => {
                    let told = chain.get(head.number as usize - 1).map(Version::address);
                    assert!(
                        head.number >= own.number && told == Some(head.record),
                        "{own:?} is told {head:?}"
                    );
                    tally.add(if has_won { "race: won" } else { "race: lost" }, 1);
                }
                OpOutcome::Published(Err(PublishError::Refused(why))) => {
                    assert!(!has_won, "{own:?} is decided, though it was refused: {why}");
                }
                _ => {}
            }
        }
    }
}

/// Each name's versions in the true history, the oldest first.
fn decided(world: &World) -> BTreeMap<Name, Vec<Version>> {
    let mut chains = BTreeMap::<_, Vec<_>>::new();
    for decision in world.history().decisions() {
        let Change::Batch(batch) = decision.change() else { continue };
        for stamped in &batch.versions {
            chains.entry(stamped.version.name.clone()).or_default().push(stamped.version.clone());
        }
    }
    chains
}
