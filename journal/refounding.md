# Re-founding a section

A section whose quorum is gone for good is started again by an order of the root key, however few of its nodes are left. The order
is a new start for the prefix: it follows from no entry, brings a whole state, and has a number that outranks all that the old elders can sign.
It seats a full set of elders, from fresh invites if need be, each of whom has consented after its own hour without a quorum.

Nothing can restart such a section within promise 3, as fencing the old elders takes a quorum of them. So the way out is a fork that is made
openly, and the work is in keeping it from being anything more. The options below were reasoned and tested, but not measured against each other.

## The first design, and why it went

It needed the consents of more than half of the section's last adults, and carried their state so that maps could count them. A stopped section
admits nobody, so that majority melts. If 2% leave for good each hour, it is there after 24 hours in 95% of sections, and after 48 in 4%.
One such section then makes every large `put` fail for good.

The majority was meant to bind the steward, but never did: whoever signs invites can make adults. What it cost was a carried parent, a limit of 64 abandoned
entries, a rule against parents that are dated after their term, a rule for the founder's term, and a needless alarm. All of those are gone.

| option | verdict |
|---|---|
| Drop only the majority, and keep "parent plus a thousand million". | Two attempts from one parent get the same generation. A party that is 65 entries on refuses it. With nobody left there is no parent. |
| Let the sibling absorb a dead section. | It needs no key, but a live section that is merely cut off is then forked with nobody's decision. |
| **The root numbers its orders, and a map obeys one that is above all of its anchors there.** | Chosen. |
| The time as the number, so that no file has to remember it. | Generations would pass 2^53, which readers of JSON cannot hold. |

## The attack on the design

A reviewer attacked the plan before it was built.

| finding | what closes it | test |
|---|---|---|
| Generations repeat, and maps that have gone far refuse the order. | Number n starts at n thousand million. The command writes the number down before it signs. A retry takes a higher one, which replaces the first. | `any_branch_yields_to_a_re_founding`, `one_number_used_twice` |
| Liars answer the roll call and never vote, so nobody consents. | An owner can run a node with `--refound-after 0`, and `--force` seats only such nodes. | `nodes_whose_owner_says_so` |
| A captured section claims the largest generation. | Elders cannot pass a multiple of a thousand million. An absorb that must do so shows the root's signature on that number, for another section. | `captured_elders_cannot_count_past` |
| With nobody left, nobody has the state. | The splits come from any section under the sibling. Names and bans come from the map that the staff's commands have saved, if it has the section. | `a_section_of_which_no_node_is_left` |
| Fresh nodes are no members, and the dead stay holders. | Any node may consent. The new state has those who did, as adults, and nobody else. | `s47` |
| A mark of "unfit" lasts for ever. | It expires after 1,000 entries, and not before, even if its member leaves. | `a_mark_of_unfit` |
| The sibling absorbs a seal from the abandoned branch. | The command also delivers to the sibling's elders. Two stopped siblings can be re-founded as their parent. | `two_stopped_sections_become_one` |

The reviewer would have given one number to all sections of one command. Each has its own, as a captured section could otherwise use its
neighbour's to count past its own order.

## What "long" means

Most nodes never talk to most elders, so they cannot know that a quorum is gone. Watching for it would cost every idle node
connections, for an event that should never come. Instead a node begins to call the roll when it is first asked. The price
is an hour from the first run of the command, however long ago the elders died. The hour is a node's setting and not in the
genesis: it is each node's own judgement, and nobody else can check it.

The staff name the fresh nodes. Waiting applicants could have been found through their neighbours, which would save that step. But the
root must choose whom it seats when it recovers from a thief who has issued invites.

## A section of which nothing is left

Three things assumed that some node of a section answers.

- **A lookup** that starts from a wide anchor learns the splits only from the section that it ends in. If that is dead, a new client saw no section at all,
  and a fresh node could not take its order. Now a lookup whose calls fail also asks the nearest neighbour for its own proof.
- **Routing tables** have no way into the new section, and it has none out. Its elders look up one address for each bit of their prefix.
- **The old nodes may all come back together,** with their quorum, and nobody in the new section knows them. So each elder looks its own
  section up from outside every ten minutes. That is one lookup beside the forty refreshes of its routing table in that time.

Old elders whom the new ones do know are reminded for two months.

## Limits

- The history of a prefix begins again, so `audit` no longer replays what came before, unless it did so earlier.
- An order for a section that has been absorbed is refused, and the root must name the wider prefix. A captured section whose prefix ends in 0 can
  force that with a false absorb, in maps that ask it first.
- A captured section can use a later order for another section to outbid its own, in maps that have missed that ([the model](../testing/spec/README.md)). So re-found it last.
- If the sibling's elders miss the delivery and absorb an old seal, two sections own the same addresses. The root must then re-found their parent.
- A fresh node's zone is its invite's label or else "unknown", as no elder has seen its packets.

## The details, as of 0.4.0

- A section beside a re-founded 0-side, at any level, stops if it has merged with the old elders and split again, as the new elders could absorb its old seal.
- If a map is past a re-founding for a part of its prefix, the deposed sections of the rest stop, as that map can no longer obey it.
- States and re-foundings list the re-foundings behind them. Generations alone cannot tell a section that lags from one on another branch.
- A re-founding closes the numbers of each name in the stopped states or the steward's ledger. It closes none if half of the old elders confirm the stopped state, just before it is signed and again before it is delivered.
- A sealed section needs no quorum, so only its merge target is re-founded.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

A section that is not ready holds up no other, and `steward refound` then fails after it has done the rest.

As many nodes must consent as a section has elders. Each does so once it has called the elders in vain for an hour, **counted from the first
run of the command**, which says how long is left. A node that restarts begins again at the next run. `node --refound-after SECONDS` sets
another time, and `dev` passes that flag on. If too few members are left, or none, the command says how many nodes to add.

If a section's absent elders are a quorum and its sibling has stopped too, the two may have merged among the absent nodes. The command then refuses, as two sections would own those addresses
when the nodes return. Name the prefix that the two share instead. If you know that they have not merged, or that the absent nodes are gone for good, add `--unmerged`, also to `--deliver`.
If they had merged after all, the merged section stops when it hears of the re-founding, and its nodes report two histories. Then re-found the shared prefix, with a ticket that names those nodes, or else with `--force`. Never re-found one of its halves alone, or two sections can own that half.

Delivery is refused if the quorum is back by then. Old members who return later need only be started.

**A re-founding can undo the last versions** of a name, or all if no node of its section is left. Their links keep working, and their numbers are not given again.
Numbers go on as before if half of the old elders confirm to `steward refound` that they have decided nothing more. Otherwise, after re-founding n, the next new version of each name in that section has the number n × 1,073,741,824 + 1.
That is also so after `--force` or `--sign`, if the section has not obeyed the last order that was signed, and for a name that an earlier re-founding has made skip. A skipped number gives "not found". A name that is granted later starts at 1.
Nodes that come back with undone versions announce them again by themselves, under their old numbers, unless the name has skipped those. So publish nothing to the name while they may yet return.
If they are gone, `sectionstore bring-back RECORD --ticket T` does the same, as long as nobody has published since. It needs no grant. Give it only a version that was decided, as any other would give its number a second meaning. `RECORD` is in the JSON of `ls`, `log` and `put`, and in the log of a gateway that
has seen the name go back, or of a node whose versions stay out. If it fails, it lists their links, and `cp LINK NAME` makes the same content the next version.

## From the manual

| invariant | rule | reason |
|---|---|---|
| A re-founding outranks the elders that it deposes. | Re-founding n starts at generation n × 10⁹, and elders cannot count past such a multiple. | A map can obey it without knowing what it replaces. |
| An address has one owner. | A section that has merged past a re-founding stops until it is re-founded whole. | It cannot give up a part. |
| `NAME@N` never leads to other bytes. | New versions count from n × 2³⁰ + 1, also those of new names. | The old elders may have acknowledged versions unseen, but not 2³⁰ of them. |
| Undone versions return with their nodes. | A returning node offers each version that its name lacks (`node/undone.rs`). | A version needs no key to be decided again, until a new one skips its number. |
