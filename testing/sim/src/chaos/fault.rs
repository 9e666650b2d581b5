//! The faults that a seed picks from, and how those that pass are made and ended.

use fastrand::Rng;
use sectionstore_protocol::Time;

use crate::{Direction, HostId, World, millis, secs};

/// What ends a passing fault.
pub type Undo = Box<dyn FnOnce(&mut World)>;

/// Each seed draws for these in order, so any change here gives every seed another run.
#[derive(Clone, Copy, Debug, strum::VariantArray)]
pub enum Fault {
    Crash,
    PowerCut,
    SectionPowerCut,
    ZoneOutage,
    Pause,
    Overload,
    Partition,
    ClockJump,
    Move,
    SlowDisk,
    FullDisk,
    Rot,
    ReadError,
    Vanish,
    EmptyDisk,
    OldDisk,
    Lie,
    LowerCapacity,
}

impl Fault {
    pub fn lasts(self) -> bool {
        matches!(self, Self::Vanish | Self::EmptyDisk | Self::OldDisk | Self::Lie)
    }

    /// Strikes with a fault that does not last. Gives what ends it, and when, if it takes any time.
    pub fn hit(self, world: &mut World, node: HostId) -> Option<(Time, Undo)> {
        let mut neighbours = world.members(world.section_of(node));
        let undo: Undo = match self {
            Self::Crash => stop(world, vec![node], World::kill),
            Self::PowerCut => stop(world, vec![node], World::cut_power),
            Self::SectionPowerCut => stop(world, neighbours, World::cut_power),
            Self::ZoneOutage => {
                let mut zone = world.nodes();
                zone.retain(|other| world.zone(*other) == world.zone(node));
                stop(world, zone, World::cut_power)
            }
            Self::Pause => {
                world.pause(node);
                resume(node)
            }
            Self::Overload => {
                let stall = millis(world.dice.u64(100..5000));
                world.overload(node, stall);
                resume(node)
            }
            Self::Partition => {
                world.dice.shuffle(&mut neighbours);
                neighbours.truncate(world.dice.usize(..=neighbours.len()));
                let direction = pick(
                    &mut world.dice,
                    [Direction::Both, Direction::Inbound, Direction::Outbound],
                );
                world.partition(&neighbours, direction);
                Box::new(World::heal)
            }
            Self::SlowDisk => {
                let delay = millis(world.dice.u64(100..3000));
                world.slow_disk(node, Some(delay));
                Box::new(move |world| world.slow_disk(node, None))
            }
            Self::FullDisk => {
                world.fill_disk(node, Some(0));
                Box::new(move |world| world.fill_disk(node, None))
            }
            Self::LowerCapacity => {
                let bytes = world.disk(node).used_bytes() * world.dice.u64(..10) / 10;
                world.set_capacity(node, bytes);
                Box::new(move |world| world.set_capacity(node, None))
            }
            _ => {
                self.hit_once(world, node);
                return None;
            }
        };
        let longest = pick(&mut world.dice, [500, 5000, 40_000]);
        Some((world.now() + millis(world.dice.u64(..longest)), undo))
    }

    fn hit_once(self, world: &mut World, node: HostId) {
        match self {
            Self::ClockJump => {
                let by = secs(pick(&mut world.dice, [1, 30, 100_000]));
                world.jump_clock(node, by);
            }
            Self::Move => world.move_home(node),
            _ => {
                let files: Vec<_> = world.disk(node).files().collect();
                let Some((chunk, _)) = world.dice.choice(files) else { return };
                if matches!(self, Self::ReadError) {
                    let times = pick(&mut world.dice, [1, 3, u32::MAX]);
                    world.fail_reads(node, chunk, times);
                } else {
                    world.damage(node, chunk);
                }
            }
        }
    }
}

pub fn pick<T: Copy, const N: usize>(dice: &mut Rng, options: [T; N]) -> T {
    options[dice.usize(..N)]
}

/// Stops those of `nodes` that run, and gives what starts them again.
fn stop(world: &mut World, mut nodes: Vec<HostId>, how: fn(&mut World, HostId)) -> Undo {
    nodes.retain(|node| world.node(*node).is_some());
    nodes.iter().for_each(|node| how(world, *node));
    Box::new(move |world| nodes.into_iter().for_each(|node| world.restart(node)))
}

fn resume(node: HostId) -> Undo {
    Box::new(move |world| {
        if world.node(node).is_some() {
            world.resume(node);
        }
    })
}
