//! A round of confirmation is shared by addresses that a split has since parted.

use std::sync::Arc;
use std::time::Duration;

use crate::client::{Client, OpOutcome};
use crate::history::{Change, Section};
use crate::io::NetOp;
use crate::map::Correction;
use crate::testing::Cast;
use crate::wire::{Confirmation, Reply, Request, Response};
use crate::{Params, Peer, Prefix, Ticket, Time};

#[test]
fn one_childs_elders_confirm_nothing_for_the_other_child() {
    let params = Params { elders: 4, split_at: 5, merge_at: 5, spares: 0, chunk_kib: 1 };
    let mut cast = Cast::new(params);
    let grown = cast.grow(&Section::genesis(&cast.network), 1..24).1;
    let ready = cast.ready(&grown, &grown.due_handover(&params).unwrap());
    let (handover, root) = cast.decide(&grown, Change::Handover { ready });
    let (split, children) = cast.decide(&root[0], cast.succession(&root[0]).unwrap());
    let (root, zero) = (&root[0], &children[0]);

    let peers = root.keys().into_iter().map(|key| Peer { key, reach: Arc::default() });
    let ticket = Ticket { peers: peers.collect(), ..cast.ticket() };
    let mut now = Time::default();
    let mut client = Client::new(now, cast.network.clone(), &ticket, None, [1; 32]);
    // For so many tenths of a second, the members of `section` answer, and all others hang.
    let run = |client: &mut Client, now: &mut Time, section: Option<&Section>, tenths| {
        for _ in 0..tenths {
            while let Some(op) = client.poll_net() {
                let NetOp::Call { id, to, call, .. } = op else { continue };
                let Some(section) = section.filter(|s| s.knows(&to.key)) else { continue };
                let response = match call.request {
                    Request::Confirm { nonce } => {
                        let said = Confirmation { slot: section.slot(), nonce };
                        Response::Confirmed(cast.network.sign(cast.secret(&to.key), &said))
                    }
                    _ => Response::Map(Correction {
                        steps: [&handover, &split]
                            .map(|step| step.certified.clone())
                            .into_iter()
                            .filter(|step| step.header.generation < section.generation)
                            .collect(),
                        section: Some(section.clone()),
                        contacts: Vec::new(),
                    }),
                };
                client.handle_reply(*now, id, Ok(Reply { tip: section.tip(), response }));
            }
            *now = *now + Duration::from_millis(100);
            client.handle_timeout(*now);
        }
    };
    let (low, high) = (Prefix::ROOT.first(), Prefix::ROOT.last());
    client.locate(now, low);
    run(&mut client, &mut now, Some(root), 1);
    // A first round gets no answers, and the two that wait behind it share the next.
    client.confirm(now, low);
    client.confirm(now, low);
    let asked = client.confirm(now, high);
    run(&mut client, &mut now, None, 50);
    run(&mut client, &mut now, Some(zero), 50);

    let outcomes = Vec::from_iter(std::iter::from_fn(|| client.poll_done()));
    let (_, outcome) = outcomes.iter().find(|(op, _)| *op == asked).unwrap();
    let OpOutcome::Confirmed(tip) = outcome else { unreachable!() };
    assert!(tip.is_none_or(|tip| tip.prefix.covers(&high)), "no node of 1 has answered: {tip:?}");
}
