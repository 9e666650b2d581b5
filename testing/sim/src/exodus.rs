//! One random run that hunts for a chunk that is stranded far from its holders. Whole neighbourhoods
//! of a few chunks leave, die, join, restart and fill up, while copies and requests are held back
//! for long. Meanwhile a chunk must be readable whenever a node within a reader's reach has it. Then
//! the faults stop and the dead come back, but not those who have left. Every chunk must be on its
//! five holders within 180 s, and be read.

use sectionstore_protocol::{Address, Prefix};

use crate::check::promised::order;
use crate::{Detail, Envelope, FilterId, HostId, Kind, Setup, Tally, World, secs};

/// Enough to replace every node of a neighbourhood several times.
const STEPS: usize = 60;
/// Few, so that most nodes have nothing to hand over, and so that all can be read at each step.
const CHUNKS: usize = 4;
/// A reader asks at least so many members beyond the holders and spares.
const OUTWARD: usize = 3;

/// Runs the seed, and counts what happened. Panics if a promise is broken. The root names a stable contact
/// once the faults have stopped, as nothing else leads back a node whose acquaintances have all gone.
pub fn run(seed: u32, detail: Detail) -> Tally {
    run_with(seed, detail, World::name_contact)
}

/// The same in a network that has no stable contact, which would make up for many a fault in how
/// nodes find each other. About one seed in 300 strands some nodes for good.
pub fn run_without_contact(seed: u32, detail: Detail) -> Tally {
    run_with(seed, detail, |_| {})
}

fn run_with(seed: u32, detail: Detail, after_faults: fn(&mut World)) -> Tally {
    let mut setup = Setup { detail, ..Setup::new(seed).sections(4, 12 + seed as u16 % 3 * 8, 7) };
    setup.params.spares = (seed / 3 % 3) as u8;
    let mut world = World::grown(setup, 30);
    let client = world.add_client();
    let chunks = world.save(client, CHUNKS);
    let mut exodus = Exodus { world, filters: Vec::new(), leavers: Vec::new(), dead: Vec::new() };
    for _ in 0..STEPS {
        let chunk = chunks[exodus.world.dice.usize(..CHUNKS)];
        exodus.strike(chunk);
        let world = &mut exodus.world;
        let reads = Vec::from_iter(chunks.iter().map(|chunk| {
            (chunk, world.begin_read(client, *chunk, None), within_reach(world, chunk))
        }));
        exodus.wait();
        let world = &exodus.world;
        for (chunk, read, mut keepers) in reads {
            let still = within_reach(world, chunk);
            keepers.retain(|keeper| still.contains(keeper));
            let has_failed = world.outcome(read).is_some() && !world.succeeded(read);
            assert!(!has_failed || keepers.is_empty(), "{chunk:?} is not read from {keepers:?}");
        }
    }
    let Exodus { mut world, filters, dead, .. } = exodus;
    filters.into_iter().for_each(|filter| world.unfilter(filter));
    after_faults(&mut world);
    dead.into_iter().for_each(|node| world.restart(node));
    world.nodes().into_iter().for_each(|node| world.fill_disk(node, None));
    world.await_repair();
    for chunk in chunks {
        assert!(world.read(client, chunk).is_ok(), "{chunk:?} cannot be read");
    }
    let mut tally = Tally::default();
    tally.add_world(&world);
    tally
}

/// The running adults that have `chunk`, and that a reader must ask even if every newcomer comes first.
fn within_reach(world: &World, chunk: &Address) -> Vec<HostId> {
    let (section, keepers) = (world.history().section(chunk), world.keepers(chunk));
    let adults = order(section, chunk);
    let newcomers = section.members.len() - adults.len();
    let asked = world.setup.params.copies() + OUTWARD.saturating_sub(newcomers);
    let nodes = adults.iter().take(asked).map(|(adult, _)| world.node_at(adult));
    nodes.filter(|node| keepers.contains(node)).collect()
}

struct Exodus {
    world: World,
    filters: Vec<FilterId>,
    leavers: Vec<HostId>,
    dead: Vec<HostId>,
}

impl Exodus {
    fn strike(&mut self, chunk: Address) {
        let (group, world) = (self.neighbourhood(&chunk), &mut self.world);
        match world.dice.u8(..18) {
            0..5 if world.nodes().len() > 20 => {
                group.iter().for_each(|node| world.leave(*node));
                self.leavers.extend(group);
            }
            0..7 => {
                let near = Prefix::of(&chunk, world.dice.u8(..7));
                (0..world.dice.u8(1..9)).for_each(|_| _ = world.add_node_under(near));
            }
            7..10 => self.kill(group),
            10..13 => group.into_iter().for_each(|node| world.restart(node)),
            13 => {
                let room = world.dice.bool().then_some(0);
                group.into_iter().for_each(|node| world.fill_disk(node, room));
            }
            14 if world.dice.bool() => {
                self.filters.drain(..).for_each(|filter| world.unfilter(filter))
            }
            _ => {
                let kinds = [
                    Envelope::is_copy,
                    Envelope::is_copy,
                    Envelope::is_member_request,
                    Envelope::is_member_request,
                    is_custody,
                ];
                let is_held_back = kinds[world.dice.usize(..kinds.len())];
                let concerns = move |e: &Envelope| group.contains(&e.from) || group.contains(&e.to);
                self.filters.push(world.drop_messages(move |e| is_held_back(e) && concerns(e)));
            }
        }
    }

    /// Some running adults that are next to each other in their distance from `chunk`.
    fn neighbourhood(&mut self, chunk: &Address) -> Vec<HostId> {
        let world = &mut self.world;
        let (skipped, count) = (world.dice.usize(..16).saturating_sub(8), world.dice.usize(3..15));
        let adults = world.history().section(chunk).closest(chunk, skipped + count);
        let nodes = adults.iter().skip(skipped).map(|(adult, _)| world.node_at(adult));
        nodes.filter(|node| world.node(*node).is_some()).collect()
    }

    /// Spares the elders, so that the section goes on changing.
    fn kill(&mut self, mut group: Vec<HostId>) {
        let world = &mut self.world;
        group.retain(|node| !world.is_elder(*node) && world.disk(*node).files().next().is_some());
        // Mostly one at a time, as four failures at once would excuse any loss.
        group.truncate(if world.dice.u8(..8) > 0 { 1 } else { group.len() });
        group.iter().for_each(|node| world.kill(*node));
        self.dead.extend(group);
    }

    fn wait(&mut self) {
        let world = &mut self.world;
        for _ in 0..[1, 3, 15, 15, 80][world.dice.usize(..5)] {
            world.run_for(secs(1));
            world.stop_departed(&mut self.leavers);
        }
    }
}

fn is_custody(envelope: &Envelope) -> bool {
    envelope.kind == Kind::Custody
}
