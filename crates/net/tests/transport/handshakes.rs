//! What a new connection costs. Nodes make several a minute, and that is half of an idle one's traffic.

use sectionstore_protocol::Address;
use sectionstore_protocol::wire::Request;

use crate::party::*;

/// QUIC pads three packets to 1,200 bytes. A busy machine repeats packets, so the cheapest of several counts.
#[tokio::test]
async fn a_connection_for_one_short_call_between_nodes_takes_under_seven_kilobytes() {
    let cost = async |number| {
        let (mut caller, peer) = (Party::node(number).await, Party::node(number + 8).await.serve());
        let reply = caller.call(&peer, Request::FindNode(Address([0; 32]))).await.unwrap();
        assert_eq!(reply.response, PONG);
        let stats = || caller.transport.stats();
        until(|| stats().connections == 0 && stats().bytes_sent > 0).await;
        stats().bytes_sent + stats().bytes_received
    };
    let mut costs = Vec::new();
    for number in 0..8 {
        costs.push(cost(number).await);
        if costs.last() < Some(&7000) {
            return;
        }
    }
    panic!("the connections took {costs:?} bytes");
}
