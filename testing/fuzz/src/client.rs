//! A client in a network where everyone may lie and every signature verifies, even a quorum's on
//! an absurd section. It must not panic, give a wrong byte, or wait for ever.

use sectionstore_protocol::Time;
use sectionstore_protocol::client::{Client, OpOutcome};
use sectionstore_protocol::wire::Response;
use sectionstore_sim::Machine;

use crate::replay::{self, Replay, Step};
use crate::stage::{STAGE, Task, mend};
use crate::{pick, script};

/// Waits of a minute, after which any operation has ended.
const LAST_MINUTES: usize = 8;

pub fn run(input: &[u8]) {
    let [scene, steps @ ..] = input else { return };
    let (scene, steps) = (pick(&STAGE.clients, *scene), Vec::from_iter(script(steps)));
    if steps.iter().all(|step| matches!(step, Step::Play(_))) {
        return;
    }
    let now = Time::default();
    let mut client = Client::new(now, STAGE.captured.clone(), &scene.ticket, None, [0; 32]);
    match scene.task.clone() {
        Task::Read(range) => client.read(now, scene.address, range, 0),
        Task::Write(chunk) => client.write(now, scene.address, chunk, Default::default()),
    };
    let mut replay = Replay::new(Machine::Client(client.into()), None, &scene.tape);
    for mut step in steps {
        if let Step::Reply(_, reply) | Step::Swap(reply) = &mut step
            && let Response::Map(correction) = &mut reply.response
        {
            correction.section.iter_mut().for_each(mend);
        }
        replay.take(step);
    }
    let outcome = (0..LAST_MINUTES).find_map(|_| {
        replay.take(Step::Wait(240));
        let Machine::Client(client) = &mut replay.machine else { unreachable!("it is a client") };
        client.poll_done()
    });
    if let (_, OpOutcome::Read(Ok(bytes))) = outcome.expect("the operation ends") {
        assert_eq!(bytes, scene.expected);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    replay::seeds(STAGE.clients.iter().map(|scene| &scene.tape))
}
