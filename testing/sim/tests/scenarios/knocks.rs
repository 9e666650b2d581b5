//! Where a node is willing to knock. The knocks themselves take real sockets.

use sectionstore_protocol::io::Origin;
use sectionstore_protocol::wire::Refusal;

use crate::words::*;

#[test]
fn a_node_knocks_only_for_a_member_at_its_signed_socket_and_the_address_that_it_calls_from() {
    let mut world = one_section(1, 4, 6);
    let stranger = world.add_client();
    let [own, asker, other, ..] = world.nodes()[..] else { unreachable!() };
    let node = world.node(own).unwrap();
    let socket = |host| {
        let peer = node.knockers().into_iter().find(|peer| peer.key == world.key(host));
        peer.unwrap().reach.sockets[0]
    };
    let knock = |host, ip| node.socket_to_knock_at(&Origin { key: world.key(host), ip });
    assert_eq!(knock(asker, Some(socket(asker).ip())), Ok(socket(asker)));
    // As for a member that has signed another's socket.
    assert_eq!(knock(asker, Some(socket(other).ip())), Err(Refusal::Nonsense));
    assert_eq!(knock(asker, None), Err(Refusal::Nonsense));
    assert_eq!(knock(stranger, Some(socket(asker).ip())), Err(Refusal::Stranger));
}
