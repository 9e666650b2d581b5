//! A node's figures for Prometheus. `docs/volunteers.md` lists them.

use sectionstore_node::Status;
use sectionstore_protocol::node::Standing;

use crate::metrics::Page;

pub fn describe(status: &Status, page: &mut Page) {
    let Status { custody, net, health, standing, .. } = status;
    let is_adult = matches!(standing, Standing::Adult | Standing::Elder);
    let gauges = [
        ("adult", "Whether it is an adult of its section", is_adult.into()),
        ("elder", "Whether it has a seat", (*standing == Standing::Elder).into()),
        ("generation", "The generation that it has reached", status.generation),
        ("quorum_lost", "Whether too many elders are silent", health.lacks_quorum.into()),
        ("cut_off", "Whether half of its neighbours are silent", health.is_stranded.into()),
        ("forks_seen", "Whether it has seen rival histories", status.rivals.is_some().into()),
        ("chunks", "Chunks on its disk", custody.chunks),
        ("stored_bytes", "Their size", custody.bytes),
        (
            "capacity_bytes",
            "The most that it may store; 0 for no limit",
            status.capacity.unwrap_or(0),
        ),
        ("chunks_wanted", "Chunks that it has yet to fetch", custody.wanted),
        ("chunks_short", "Those of them that are short of five copies", custody.short),
        ("connections", "Open connections", net.connections),
        ("relayed_connections", "Those of them that go through a relay", net.relayed),
        ("relay_connected", "Whether it can be dialled at a relay", status.relay.is_some().into()),
    ];
    for (name, help, value) in gauges {
        page.gauge(&format!("node_{name}"), help, value);
    }
    let counters = [
        ("served_bytes", "Sent for readers and writers", net.messages_sent.reader),
        ("sent_bytes", "All that it has sent", net.bytes_sent),
        ("received_bytes", "All that it has received", net.bytes_received),
        ("requests", "Requests taken", net.requests),
        ("refused", "Messages for which it had no room", net.refused),
        ("fetched_bytes", "Fetched by repair", custody.fetched_bytes),
        ("damaged_chunks", "Copies found damaged or gone", custody.damaged),
    ];
    for (name, help, value) in counters {
        page.counter(&format!("node_{name}"), help, value);
    }
}
