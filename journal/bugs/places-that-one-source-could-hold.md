# One source could hold all places in five tables

**S26. Fixed.** After [S7](silent-connections-fill-a-relay.md) to S10, we went through the bounded tables, queues, permits and listeners, and found five more that one source or member could fill.

The rule is that no one source or member may hold all of a table, or hold a place for ever. All five were found by reading, and each test fails without its fix.

| table | what one source could do | fix | test |
|---|---|---|---|
| an elder's 1,024 waiting confirmations | have all writers refused while an entry was being decided | Beyond those, each party may have 8, up to as many again. | `one_source_does_not_hold_all_places_for_confirmations` |
| pages of history being read: 4 for strangers, 8 in all | keep audits out; one member could keep all others out | Members and strangers are counted apart, and beyond their number each party may have one. | `no_source_or_member_holds_all_places_for_pages` |
| room for requests that the state machine has, which cannot be taken away | hold all room, if the disk was slower than its link | One source may hold three quarters so. | `one_source_cannot_hold_all_through_the_machine` |
| the metrics port's 4 connections | hide the metrics | They are shared by source, as a stable contact's are. | `one_address_does_not_hide_the_metrics` |
| a gateway's 8 pages that ask nodes | have `/copies` refused, and sections shown without their history | Beyond those, each source may have one, up to as many again. | `one_source_does_not_hold_all_turns_to_ask_nodes` |

**Cost.** Three of the tables can be twice as large. A fifth scrape at once from one address is turned away, where it waited. A publisher hears "busy" from a slow disk at 24 chunks and not 28. No format has changed.

## What else was read

| table | how it is shared | a place ends |
|---|---|---|
| **transport** | | |
| 128 handshakes, and their ration | by source | after 4 to 28 s |
| 512 connections of strangers, 16 of them wide | The source with most loses one. A key has 3. | when idle or displaced |
| 2,048 exchanges, and their bytes; members' and strangers' apart | by source, then by key | below 1 KB/s, and after 180 s for a reply |
| 64 messages for the state machine; apart too | One message of a source waits at a time. | at once |
| 128 calls and 64 notes on a connection; 256 notes to a peer | each peer's own | by their timeouts |
| turns under a limit on speed | by source, then by key | with the transfer |
| 4 dials at once | ours | after 50 ms, and four usual handshakes |
| 4,096 accounts of an allowance | one for each source | with the hour |
| **node** | | |
| 128 jobs for the disk, and 16 MiB to store | Beyond them a member has 2 and a source 4. | with the disk's work |
| 64 questions about which chunks are there | 16 for a source, and 2 more for each member | the same |
| 128 requests to pass on, 16 MiB, 1,024 rations | a quarter for a source | by their timeouts |
| copies that are promised under an upload limit | members in turn, strangers apart | as the backlog drains |
| 512 joins | one for each invite | with the entry |
| early reports, members' requests, claims of a merge | one for each member or prefix | with the slot or the next look |
| **relay**: guests, and connections that are no guest's | a limit for each address | a guest's when it falls silent, another after 30 s |
| **stable contact**: 64 connections | by source | after 5 s |
| **gateway** | | |
| 8,192 connections | The source with most loses its oldest. | after 60 s without a byte |
| memory, and turns for the network and the disk | In an overload the greedy source loses its requests. | when a stalled reader is ended |
| checks of the upload token | a lock for each source | after 1 s |

## What one source can still hold

None of these was run. Each costs others only time, or has another way round it.

- **Two turns to pull a later notice.** Connections that claim one and then stall take 10 s each. Nodes also push notices, which waits for no turn.
- **Sixteen questions to relays** about new keys ([SECURITY.md](../../SECURITY.md#what-is-not-defended)).
- **Whom a node asks first** when it may be behind. The last claim counts, also a stranger's.
- **A gateway's 8 lookups of unknown names, and 4 walks to read ahead.** Others wait for the next round, or are not read ahead for.
- **A node's own page,** which only users of its machine reach, and all from one address.
- **An elder's confirmations, through members.** A member passes on 32 of a source's requests as its own, so a source that goes through 160 members or more fills both halves of the table.

## The attack

A second developer read the five changes, and broke none. A turn at a gateway's pages is given back when its reader leaves.
