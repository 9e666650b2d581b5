//! A node's figures for Prometheus. `docs/volunteers.md` lists them.

use sectionstore_node::Status;
use sectionstore_protocol::node::{Stall, Standing};

use crate::metrics::MetricsPage;

pub fn describe(status: &Status, page: &mut MetricsPage) {
    let Status { custody, net, health, standing, .. } = status;
    let is_adult = matches!(standing, Standing::Adult | Standing::Elder);
    page.gauge("adult", "Whether it is an adult of its section", is_adult);
    page.gauge("elder", "Whether it has a seat", *standing == Standing::Elder);
    page.gauge("generation", "The generation that it has reached", status.generation);
    page.gauge("protocol", "The newest protocol that it speaks", custody.release.protocol);
    page.gauge("section_protocol", "The protocol of its section's rules", status.rules);
    page.gauge("too_old", "Whether it must be upgraded", status.outdated.is_some());
    page.gauge("quorum_lost", "Whether too many elders are silent", health.lacks_quorum);
    for (name, help, stall) in [
        ("elder_catching_up", "Whether it has a seat, and is behind", Stall::CatchingUp),
        (
            "elder_recalling",
            "Whether it is asking how it voted before a restart",
            Stall::RecoveringVotes,
        ),
        ("elder_abstaining", "Whether it abstains until the next entry", Stall::Abstaining),
        ("elder_copied", "Whether it does not vote as its folder is a copy", Stall::Copied),
        ("elder_awaiting_adults", "Whether too few adults have answered it", Stall::AwaitsAdults),
        ("elder_awaiting_owner", "Whether it waits for `node vouch`", Stall::AwaitsOwner),
        ("elder_awaiting_disk", "Whether its votes wait for its disk", Stall::Disk),
        ("elder_awaiting_quorum", "Whether an entry is overdue", Stall::NoQuorum),
    ] {
        page.gauge(name, help, status.stall == Some(stall));
    }
    page.counter("voting_errors", "Errors that kept it from voting", status.voting_errors);
    page.gauge("cut_off", "Whether half of its neighbours are silent", health.is_cut_off);
    page.gauge("forks_seen", "Whether it has seen forked histories", status.rivals.is_some());
    page.gauge("chunks", "Chunks on its disk", custody.chunks);
    page.gauge("stored_bytes", "The room that they take up", custody.bytes);
    page.gauge("chunks_set_aside", "Unreadable copies, not yet replaced", custody.set_aside);
    page.gauge("capacity_bytes", "The most that it may store", custody.capacity.unwrap_or(0));
    page.gauge("needed_bytes", "What its share takes; the rest are extra copies", custody.needed);
    page.gauge("chunks_wanted", "Chunks that it has yet to fetch", custody.wanted);
    page.gauge("chunks_short", "Those of them that are short of five copies", custody.short);
    page.gauge("connections", "Open connections", net.connections);
    page.gauge("relayed_connections", "Those of them that go through a relay", net.relayed);
    page.gauge("relay_connected", "Whether it can be dialled at a relay", status.relay.is_some());
    page.counter("served_bytes", "Sent for readers and writers", net.messages_sent.reader);
    page.counter("sent_bytes", "All that it has sent", net.bytes_sent);
    page.counter("received_bytes", "All that it has received", net.bytes_received);
    page.counter("requests", "Requests taken", net.requests);
    page.counter("refused", "Messages for which it had no room", net.refused);
    page.gauge("month_bytes", "Sent and received in this month", status.traffic.month.used);
    let limit = status.traffic.limit.unwrap_or(0);
    page.gauge("month_limit_bytes", "The most that it may, or 0 for no limit", limit);
    page.gauge("resting", "Whether it is paused or out of traffic", status.rest.is_some());
    page.counter("fetched_bytes", "Fetched by repair", custody.fetched_bytes);
    page.counter("damaged_chunks", "Copies found damaged or gone", custody.damaged);
}
