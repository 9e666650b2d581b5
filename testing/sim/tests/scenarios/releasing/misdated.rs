//! A true proof that names a false generation counts for nothing, and must hold nobody up.

use sectionstore_protocol::history::Tip;
use sectionstore_protocol::wire::{Reply, Request, custody};
use sectionstore_sim::liar::{Liar, Lies};
use sectionstore_sim::secs;

use crate::words::*;

#[derive(Clone, Copy, Debug)]
enum Misdater {
    Past,
    Future,
    Elsewhere,
}

impl Liar for Misdater {
    fn reply(&mut self, _: &mut Lies, request: &Request, mut reply: Reply) -> Option<Reply> {
        if matches!(request, Request::Custody(custody::Request::Prove { .. })) {
            reply.tip = match self {
                Self::Past => Tip { generation: 0, ..reply.tip },
                Self::Future => Tip { generation: reply.tip.generation + 1000, ..reply.tip },
                Self::Elsewhere => Tip { prefix: prefix("0"), ..reply.tip },
            };
        }
        Some(reply)
    }
}

fn assert_leaves_beside(liars: usize, seconds: u64) {
    for lie in [Misdater::Past, Misdater::Future, Misdater::Elsewhere] {
        let mut world = one_section(4, 10, 14);
        let chunks = world.stock(300, 16);
        let near = nearest(&world, &world.address(adults(&world)[0]), 1 + liars);
        near[1..].iter().for_each(|node| world.corrupt(*node, lie));
        world.leave(near[0]);
        world.run_until("it has left", secs(seconds), |w| !w.is_member(near[0]));
        world.kill(near[0]);
        assert!(chunks.iter().all(|chunk| world.keepers(chunk).len() >= 5));
    }
}

#[test]
fn one_holder_that_misdates_its_proofs_does_not_delay_a_leaver() {
    assert_leaves_beside(1, 30);
}

#[test]
fn three_holders_that_misdate_their_proofs_cost_a_leaver_only_minutes() {
    assert_leaves_beside(3, 360);
}
