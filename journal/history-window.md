# How much history a node keeps when a name is busy

**The problem.** Nodes kept their section's last 3,072 entries. Churn makes about 110 a day, so that was four weeks. A gateway that takes uploads all day lists them every 30 s, which makes 2,880 more.
The history of that register's section was then one day long, and a daily audit could meet a gap. This was found by calculation when [registers](registers.md) were built.

All figures here are calculated, for an entry of 5 KB, as with 43 elders. Every 64th entry ends a term, whatever the others hold.

| window | calm | a busy register | a version a second, four hours a day | most disk | |
|---|---|---|---|---|---|
| 3,072 entries | 28 days | 1 day | under an hour, after the burst | 17 MB | The old rule. |
| 384 MiB | 2 years | 27 days | 5 days | 450 MB | Every newcomer of every section would fetch and verify all that, and a first audit 100 GB. |
| 28 days | 28 days | 28 days | 28 days | 12 GB for each name at a version a second | Entries carry no time, and a newcomer cannot tell the age of one that it fetches. |
| 3,072 entries, not counting those that only publish | 28 days | 20 days | 9 days | 64 times the old rule's, and more with many versions in an entry | A publisher chooses the size. |
| **3,072 entries, with 128 KiB of those that only publish as one** | 28 days | 11 days | 3 days | 450 MB | Chosen. It needs no clock, and no stored position changes its meaning. |

A node that has skipped entries does not know what they held. It takes the generations that have passed, less the versions that its section's names have gained. That errs towards keeping more.

**With 43 elders** a section has about 100 adults, and makes 190 entries a day in the simulator. So the window became 6,144 entries, with 64 KiB as one: 32 days when calm, 13 with a busy register, and the same most disk.

**The cost.** A newcomer to a section with a busy register fetches about 200 MB of entries in the background, beside some 100 GB of chunks.

**Test.** `a_busy_register_does_not_push_the_rest_of_the_history_out` lists 7,840 versions while one node sleeps through most, and then adds a newcomer. Every node must have every entry.

**Other windows still count entries or terms:** the steps of a proof, how long a fork alarms, a rank penalty, and the votes kept as evidence. An audit still insists only on the last 1,536 entries, and reports older ones that nobody gives.

**After an upgrade,** by reading: the positions in a journal of 0.3.0 keep their meaning. But those nodes have kept only half as many entries, so for some weeks a newcomer asks once a minute for older ones that nobody has.
