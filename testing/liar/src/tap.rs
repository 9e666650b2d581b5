//! Puts a liar between a real node and its transport.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sectionstore_net::{Incoming, Transport};
use sectionstore_node::Tap;
use sectionstore_protocol::io::{CallId, NetOp, RequestId};
use sectionstore_protocol::node::{Boot, Node};
use sectionstore_protocol::wire::{Reply, Request};
use sectionstore_protocol::{Network, Peer, PublicKey, SecretKey};
use sectionstore_sim::Message;
use sectionstore_sim::liar::{Liar, Lies};
use tokio::time::{Instant, sleep_until};
use tracing::info;

use crate::kind::Kind;

/// The liar's own calls all have this id, which the node never reaches.
const OWN_CALL: CallId = CallId(u64::MAX);
/// Nobody waits for the replies to those.
const OWN_TIMEOUT: Duration = Duration::from_secs(5);

/// A tap that lies, from the moment that its node has a section.
pub struct LyingTap {
    kind: Kind,
    liar: Option<Box<dyn Liar>>,
    network: Network,
    key: SecretKey,
    rng: fastrand::Rng,
    /// The requests that the node has yet to answer.
    asked: BTreeMap<RequestId, Request>,
    /// Replies that wait for their time.
    held: BTreeMap<(Instant, RequestId), Reply>,
    lies: u64,
}

impl LyingTap {
    pub fn new(kind: Kind, boot: &Boot) -> Self {
        Self {
            kind,
            liar: None,
            network: boot.network.clone(),
            key: boot.identity.key.clone(),
            rng: fastrand::Rng::with_seed(std::process::id().into()),
            asked: BTreeMap::new(),
            held: BTreeMap::new(),
            lies: 0,
        }
    }

    /// Lets the liar act in place of the `truth`, and sends what it adds. Also gives the delay
    /// that it asks for.
    fn lie<T: Clone + PartialEq>(
        &mut self,
        (transport, node): (&mut Transport, &Node),
        truth: Option<T>,
        act: impl FnOnce(&mut dyn Liar, &mut Lies) -> Option<T>,
    ) -> (Option<T>, Duration) {
        let Some(section) = node.section() else { return (truth, Duration::ZERO) };
        let mut cx = Lies {
            network: &self.network,
            key: &self.key,
            section: Some(section),
            rng: &mut self.rng,
            delay: Duration::ZERO,
            extra: Vec::new(),
        };
        let told = act(&mut **self.liar.get_or_insert_with(|| self.kind.liar(section)), &mut cx);
        if told != truth || !cx.delay.is_zero() || !cx.extra.is_empty() {
            self.lies += 1;
            if self.lies.is_power_of_two() {
                info!(kind = ?self.kind, lies = self.lies, "has lied");
            }
        }
        cx.extra.into_iter().for_each(|(to, message)| transport.execute(own(to, message)));
        (told, cx.delay)
    }

    /// Shows `incoming` to the liar, and gives it back unless it is kept from the node.
    fn hear(
        &mut self,
        transport: &mut Transport,
        node: &Node,
        incoming: Incoming,
    ) -> Option<Incoming> {
        let (from, message) = match &incoming {
            Incoming::Result(id, _) => return (*id != OWN_CALL).then_some(incoming),
            Incoming::Note(from, note) => (*from, Message::Note(note.clone())),
            Incoming::Request(_, from, call) => (from.key, Message::Call(call.clone())),
        };
        let told = self.lie((transport, node), None, |liar, cx| liar.hear(cx, from, &message));
        if let Incoming::Request(id, _, call) = &incoming {
            if let (Some(reply), delay) = told {
                self.held.insert((Instant::now() + delay, *id), reply);
                return None;
            }
            self.asked.insert(*id, call.request.clone());
        }
        Some(incoming)
    }
}

impl Tap for LyingTap {
    async fn next(&mut self, transport: &mut Transport, node: &Node) -> Incoming {
        loop {
            let due = self.held.first_key_value().map(|((at, _), _)| *at);
            tokio::select! {
                incoming = transport.next() => {
                    if let Some(incoming) = self.hear(transport, node, incoming) {
                        return incoming;
                    }
                }
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                    let ((_, id), reply) = self.held.pop_first().expect("one is due");
                    transport.execute(NetOp::Reply { id, reply });
                }
            }
        }
    }

    fn execute(&mut self, transport: &mut Transport, node: &Node, op: NetOp) {
        match op {
            NetOp::Notify { to, note } => {
                let long = node.section().and_then(|section| note.lengthened(&section.authority));
                let note = long.unwrap_or(note);
                let truth = Some(note.clone());
                let told = self.lie((transport, node), truth, |l, cx| l.note(cx, to.key, note));
                if let (Some(note), _) = told {
                    transport.execute(NetOp::Notify { to, note });
                }
            }
            NetOp::Reply { id, reply } => {
                let request = self.asked.remove(&id).expect("a request is answered only once");
                let truth = Some(reply.clone());
                let told = self.lie((transport, node), truth, |l, cx| l.reply(cx, &request, reply));
                if let (Some(reply), delay) = told {
                    self.held.insert((Instant::now() + delay, id), reply);
                }
            }
            NetOp::Call { .. } | NetOp::Cancel(_) => transport.execute(op),
        }
    }
}

/// A message that the node knows nothing of. It goes over a connection that the node has open.
fn own(key: PublicKey, message: Message) -> NetOp {
    let to = Peer { key, reach: Arc::default() };
    match message {
        Message::Note(note) => NetOp::Notify { to, note },
        Message::Call(call) => NetOp::Call { id: OWN_CALL, to, call, timeout: OWN_TIMEOUT },
        Message::Reply(_) => panic!("a reply needs a call"),
    }
}
