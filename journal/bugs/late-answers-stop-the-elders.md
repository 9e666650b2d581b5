# Late answers stopped the elders

**H22. Fixed.** Where every message was seconds late, as on a starved machine, new or restarted elders never voted, and each entry cost a minute of failed rounds.

**How it showed.** Sections on full machines had decided nothing for minutes, with every elder alive, mostly while they grew ([H12](stalls-and-stranded-nodes.md#stalls)). Those runs cannot be traced any more.
Delaying all messages in the simulator shows two such stalls. That they are the ones that were seen is likely, and not known.

| cause | fix | test |
|---|---|---|
| An elder that is seated or restarted asks a quorum for its own votes, and dropped any answer that took over 3 s. With a longer round trip it never voted, although 8 s will do for a probe. | It asks again as often as before, but each call stays open for 20 s. | `elders_that_ask_for_their_own_votes_take_late_answers` |
| Tendermint's timeouts grow by half a second a round, and begin anew in each slot. | Each step also waits as long as the elder's probes have lately taken. | `late_messages_do_not_cost_each_entry_a_minute_of_failed_rounds` |

| each message is late by | 1 s | 2 s | 3 s | 3.9 s |
|---|---|---|---|---|
| seconds for an entry, with seven elders: before | 5 | 26 | 53 | 77 |
| after | 5 | 9 | 13 | 16 |

**Cost.** A round whose proposer is dead or silent, and not yet suspected, lasts one round trip longer. Two liars that an elder watches can stretch that to 8 s for it, by answering late. No timeout has a part in safety.

## The attack

Probes do not show a slow disk or a large proposal on a slow uplink, so there each entry still costs its failed rounds. With every proposal 4 s late, a section goes on. That case showed
[another bug](revoked-grant-writes.md), in what elders propose in late rounds.

With both fixes undone, both tests fail.

**A second attack, in the simulator, broke nothing.** It had ten cases, with 7 and 13 elders on six seeds each. Every message was late by 2.5 s or by up to 3.8 s at random, or half of the elders' by 3.5 s. Meanwhile f elders were dead, silent or equivocating,
elders restarted in the middle of decisions, also from old disks, all nodes restarted, or 20 joined. In the last case f elders sent no votes, and all else 7 s late. Each run decided its three entries, and no checker objected.
The slowest entry took 98 s, with two equivocators among seven. With dead elders it was 28 s.
