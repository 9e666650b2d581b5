//! A node among liars: f elders, a member and a stranger, whose signatures always verify. Any
//! reply may be a lie too. It must not panic, leave the true history or raise a false alarm.

use sectionstore_protocol::consensus::{Message, Proposal};
use sectionstore_protocol::custody::Limits;
use sectionstore_protocol::disk::Journal;
use sectionstore_protocol::history::Change;
use sectionstore_protocol::node::{Boot, Event, Node};
use sectionstore_protocol::wire::{Note, NoteBody};
use sectionstore_protocol::{Signature, Time, codec};
use sectionstore_sim::{Input, Machine};

use crate::replay::{self, Replay, Step};
use crate::stage::{NodeScene, STAGE};
use crate::{pick, script};

pub fn run(input: &[u8]) {
    accepted(input);
}

/// Runs an input, and gives how many entries the node accepted.
pub fn accepted(input: &[u8]) -> usize {
    let [scene, steps @ ..] = input else { return 0 };
    let (scene, steps) = (pick(&STAGE.nodes, *scene), Vec::from_iter(script(steps)));
    // Most mutations spoil the lie, and the honest steps alone would take long to show nothing.
    if steps.iter().all(|step| matches!(step, Step::Play(_))) {
        return 0;
    }
    let machine = Machine::Node(Box::new(Node::new(Time::default(), boot(scene))));
    let mut replay = Replay::new(machine, Some(scene.disk.clone()), &scene.tape);
    for step in steps {
        match step {
            Step::Call(liar, call) => replay.call(*pick(&scene.liars, liar), call),
            Step::Note(liar, note) => replay.handle(Input::Note(*pick(&scene.liars, liar), note)),
            Step::Propose(round, change) => {
                if let Some(note) = proposal(scene, node(&mut replay), round, change) {
                    replay.handle(Input::Note(scene.liars[0], note));
                }
            }
            step => replay.take(step),
        }
    }
    let events = std::iter::from_fn(|| node(&mut replay).poll_event());
    let heads = events.filter_map(|event| match event {
        Event::Accepted(section) => Some(section.head()),
        Event::VotingFailed(error) => panic!("{error}"),
        Event::Fork(_) => panic!("a false alarm"),
        _ => None,
    });
    heads.inspect(|head| assert!(STAGE.heads.contains(head), "a fork")).count()
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = replay::seeds(STAGE.nodes.iter().map(|scene| &scene.tape));
    for (number, scene) in (0u8..).zip(&STAGE.nodes) {
        let next =
            STAGE.history.iter().find(|(at, _)| scene.disk.journal.head.as_ref() == Some(at));
        seeds.push(codec::encode(&(number, Step::Play(12), Step::Leave, Step::Play(80))));
        seeds.extend(next.map(|(_, entry)| {
            let propose = Step::Propose(0, Change::clone(&entry.change));
            codec::encode(&(number, Step::Play(12), propose, Step::Wait(20)))
        }));
    }
    seeds
}

fn boot(scene: &NodeScene) -> Boot {
    Boot {
        release: Default::default(),
        network: scene.network.clone(),
        identity: scene.disk.identity.clone(),
        // Its tape has no answers to a roll call, and it must get as far as voting.
        journal: Journal { is_vouched: true, ..scene.disk.journal.clone() },
        chunks: scene.disk.files().collect(),
        set_aside: scene.disk.set_aside().collect(),
        lost: Vec::new(),
        limits: Limits { upload: Some(100_000), ..Limits::default() },
        reach: Default::default(),
        seed: [0; 32],
    }
}

fn node<'a>(replay: &'a mut Replay) -> &'a mut Node {
    let Machine::Node(node) = &mut replay.machine else { unreachable!("it was made a node") };
    node
}

fn proposal(scene: &NodeScene, node: &Node, round: u32, change: Change) -> Option<Note> {
    let section = node.section()?;
    let draft = section.draft(&scene.network, change.into()).ok()?;
    let signature = Signature([0; 32], [0; 32]);
    let message = Message::Proposal(Proposal { round, valid_round: None, draft, signature });
    Some(Note { tip: section.tip(), body: NoteBody::Consensus(message) })
}
