# A large draft never arrived over slow links

**H17. Fixed.** The transport gave every note up after 5 s, so one elder could stop a section whose uplinks take longer to send a valid draft to all elders.

**How it showed.** The simulator carried a note however long that took ([J2](simulator-carried-any-size.md#the-attack)). Once it gave notes up as the transport did,
`one_elder_cannot_stop_a_section_on_slow_links_with_a_large_entry` failed: no entry came in 300 s. So that part of the fix of [the padded entry](padded-entry.md#the-attack) had worked only in the simulator.

**Cause.** The copies of a draft share the uplink. With 120 KB, 18 other elders and 4 Mbit/s, each was cut off just short of its end, every time. The elders were locked on it, and could propose nothing else.

**Fix.** A note has 5 s, and a second more for each 5 KB. That is its share of 1 Mbit/s, the rate at which drafts are sent again. The transport and the simulator both take it from `wire::note_timeout`.

**Tests.** That one, `nor_on_links_that_take_over_five_seconds_to_carry_it`, and `the_simulator_gives_a_note_up_when_the_transport_would`. All three fail with a plain 5 s. This was not tried on real processes.

**Cost.** A large note to a slow peer holds its place and its memory for longer: 110 s for the largest. No format has changed.

**Limits.** A locked draft still waits for a proposer with about 1 Mbit/s. The simulator does not drop a note that the network merely delays, as a packet that has left can arrive at any time.

## The attack

By reading, nothing broke. A stranger can draw only the shortest notes, a large one holds only its own peer's places, short ones overtake it, and a node that stops does not wait out its time.
On real connections, `a_members_votes_do_not_pass_a_download_limit` has notes of 256 KB arrive under a limit of 50 KB/s.
