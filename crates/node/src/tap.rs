//! The one place where another program can come between a node and the network.

use sectionstore_net::{Incoming, Transport};
use sectionstore_protocol::io::NetOp;
use sectionstore_protocol::node::Node;

/// All that a node hears and says passes through its tap. Tests put liars here.
pub trait Tap {
    /// Waits for the next thing that `node` is to hear. Dropping the future must lose nothing.
    fn next(&mut self, transport: &mut Transport, node: &Node) -> impl Future<Output = Incoming>;

    /// Does what `node` wants done. It never waits.
    fn execute(&mut self, transport: &mut Transport, node: &Node, op: NetOp);
}

/// Changes nothing.
pub(crate) struct Honest;

impl Tap for Honest {
    fn next(&mut self, transport: &mut Transport, _: &Node) -> impl Future<Output = Incoming> {
        transport.next()
    }

    fn execute(&mut self, transport: &mut Transport, _: &Node, op: NetOp) {
        transport.execute(op);
    }
}
