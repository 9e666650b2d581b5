//! One random run that hunts for a chunk that is stranded far from its holders. Whole neighbourhoods
//! of a few chunks leave, die, join, restart and fill up, while copies and requests are held back
//! for long. Meanwhile a chunk must be readable whenever a running member has it. Then the faults stop
//! and the dead come back, but not those who have left. Every chunk must be on its five holders within
//! 180 s, and be read.
//!
//! Holders from whom messages are held back may never hear of a chunk. A reader then cannot tell it from
//! a made-up link, on which it may spend only 20 calls, so only the near copies bind it. That would
//! excuse most of a run, and so there is also one in which nothing is held back.

use sectionstore_protocol::{Address, Prefix, Time};

use crate::check::promised::order;
use crate::{Detail, Envelope, FilterId, HostId, Kind, Setup, Tally, World, secs};

/// Enough to replace every node of a neighbourhood several times.
const STEPS: usize = 60;
/// Few, so that most nodes have nothing to hand over, and so that all can be read at each step.
const CHUNKS: usize = 4;
/// A reader asks at least so many members beyond the holders and spares, with the few spares of these runs.
const OUTWARD: usize = 3;
/// A step draws one of so many faults. Those from `HOLDING_BACK` on hold messages back, or end that.
const FAULTS: u8 = 18;
const HOLDING_BACK: u8 = 14;

/// Runs the seed, and counts what happened. Panics if a promise is broken. Once the faults have stopped,
/// a node from which no chain of running nodes leads to a member gets a fresh ticket, and no other gets help.
pub fn run(seed: u32, detail: Detail) -> Tally {
    run_with(seed, detail, FAULTS, rescue_the_lost)
}

/// The same with no message held back, so that every copy in the section binds every read. The help
/// here is a stable contact, which the root names once the faults have stopped.
pub fn run_unhindered(seed: u32, detail: Detail) -> Tally {
    run_with(seed, detail, HOLDING_BACK, World::name_contact)
}

/// As [`run`], but with no help at all. About one seed in 300 strands some nodes for good.
pub fn run_without_contact(seed: u32, detail: Detail) -> Tally {
    run_with(seed, detail, FAULTS, |_| {})
}

/// All at once. One's fresh ticket is no way in for the others, who may learn that it was removed and forget it.
fn rescue_the_lost(world: &mut World) {
    let lost = Vec::from_iter(world.nodes().into_iter().filter(|node| world.is_lost(*node)));
    lost.into_iter().for_each(|node| world.give_fresh_ticket(node));
}

fn run_with(seed: u32, detail: Detail, faults: u8, after_faults: fn(&mut World)) -> Tally {
    let mut setup = Setup { detail, ..Setup::new(seed).sections(4, 12 + seed as u16 % 3 * 8, 7) };
    setup.params.spares = (seed / 3 % 3) as u8;
    let mut world = World::grown(setup, 30);
    let client = world.add_client();
    let chunks = world.save(client, CHUNKS);
    let mut exodus = Exodus::new(world);
    for _ in 0..STEPS {
        let chunk = chunks[exodus.world.dice.usize(..CHUNKS)];
        exodus.strike(chunk, faults);
        exodus.read_during(client, &chunks, Exodus::wait);
    }
    let Exodus { mut world, filters, dead, .. } = exodus;
    filters.into_iter().for_each(|filter| world.unfilter(filter));
    dead.into_iter().for_each(|node| world.restart(node));
    after_faults(&mut world);
    world.nodes().into_iter().for_each(|node| world.fill_disk(node, None));
    world.await_repair();
    for chunk in chunks {
        assert!(world.read(client, chunk).is_ok(), "{chunk:?} cannot be read");
    }
    let mut tally = Tally::default();
    tally.add_world(&world);
    tally
}

/// The running members that have `chunk`. With `only_near`, those adults among them that a reader must
/// ask even if every newcomer comes first.
fn sources(world: &World, chunk: &Address, only_near: bool) -> Vec<HostId> {
    let (section, keepers) = (world.history().section(chunk), world.keepers(chunk));
    let mut nodes = world.members(section);
    if only_near {
        let adults = order(section, chunk);
        let newcomers = section.members.len() - adults.len();
        let asked = world.setup.params.copies() + OUTWARD.saturating_sub(newcomers);
        nodes = adults.iter().take(asked).map(|(adult, _)| world.node_at(adult)).collect();
    }
    nodes.retain(|node| keepers.contains(node));
    nodes
}

struct Exodus {
    world: World,
    filters: Vec<FilterId>,
    /// When messages were last held back.
    hindered_at: Option<Time>,
    leavers: Vec<HostId>,
    dead: Vec<HostId>,
}

impl Exodus {
    fn new(world: World) -> Self {
        let (filters, hindered_at, leavers, dead) = Default::default();
        Self { world, filters, hindered_at, leavers, dead }
    }

    /// Reads `chunks` while `wait` lets time pass. None may fail that was to be had all that time.
    fn read_during(&mut self, client: HostId, chunks: &[Address], wait: fn(&mut Self)) {
        let is_recent = |at: Time| self.world.now() - at < World::REPAIR_TIME;
        let is_hindered = !self.filters.is_empty() || self.hindered_at.is_some_and(is_recent);
        let world = &mut self.world;
        let reads = Vec::from_iter(chunks.iter().map(|chunk| {
            (chunk, world.begin_read(client, *chunk, None), sources(world, chunk, is_hindered))
        }));
        wait(self);
        let world = &self.world;
        for (chunk, read, mut keepers) in reads {
            let still = sources(world, chunk, is_hindered);
            keepers.retain(|keeper| still.contains(keeper));
            let has_failed = world.outcome(read).is_some() && !world.succeeded(read);
            assert!(!has_failed || keepers.is_empty(), "{chunk:?} is not read from {keepers:?}");
        }
        self.hindered_at = (!self.filters.is_empty()).then(|| world.now()).or(self.hindered_at);
    }

    fn strike(&mut self, chunk: Address, faults: u8) {
        let (group, world) = (self.neighbourhood(&chunk), &mut self.world);
        match world.dice.u8(..faults) {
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
            HOLDING_BACK if world.dice.bool() => {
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

#[cfg(test)]
mod tests {
    use sectionstore_protocol::wire::Request;

    use super::*;

    #[test]
    #[should_panic(expected = "is not read from")]
    fn a_read_that_fails_is_not_excused_by_the_distance_of_the_copies() {
        let mut world = World::grown(Setup::new(0).one_section(4), 8);
        let client = world.add_client();
        let chunk = world.save(client, 1)[0];
        let near = Vec::from_iter((0..16).map(|_| world.add_node_under(Prefix::of(&chunk, 10))));
        world.calm_down();
        // The planted bug: no holder gets the chunk back, and the reader gets nothing from the rest.
        world.drop_messages(|e| {
            e.is_copy() || matches!(e.message.request(), Some(Request::Read { .. }))
        });
        near.into_iter().for_each(|node| world.delete_file(node, chunk));
        assert!(sources(&world, &chunk, true).is_empty(), "a near copy is left");
        Exodus::new(world).read_during(client, &[chunk], |exodus| exodus.world.run_for(secs(40)));
    }
}
