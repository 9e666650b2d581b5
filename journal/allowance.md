# A monthly allowance, and a page to see it on

The transport counts a node's traffic against its owner's monthly limit, and never holds back votes or repair. Strangers get what those leave
of each hour's part, one source at most half, and otherwise hear "busy". A node that is nearly out leaves in the usual way, and rests until the next month.

## The problem

A home uplink of 20 Mbit/s carries 216 GB a day, and any stranger could draw all of it. Many homes have a cap of a few hundred gigabytes a month.
A plain cap would be worse than none: one stranger could use it up at a record's nine keepers on the first of the month, and so hide the record.

## What we chose

[`allowance`](../crates/protocol/src/allowance/mod.rs) has the rule, and [reserve.md](reserve.md) what 0.6.0 has added for people. It needs no new message, refusal or state in the history.

| need | what does it |
|---|---|
| readers are told at once | "Busy", which already sends a reader to the next copy. |
| it costs no chunk | Leaving, which already waits until four others have proved each chunk. |
| it comes back | A node that returns with its disk already has its share. |
| pause, and a change of speed | To the network the node is switched off and on. The process stays. |
| it is never passed | The pacer, through which every message goes, waits for credit. |
| it survives a crash | Credit is given only for what `traffic.json` already counts as used. A crash costs 4 to 64 MB. |

**The hour's budget** is what is left of three quarters of the allowance, divided by the hours left. With 500 GB that is 515 MB. A large repair
shrinks all later hours, and a quiet night enlarges them. In the unit tests' month, a crowd that takes all it can gets 12 to 13 GB on every day; and beside 250 GB of repair, it
never makes the node step aside.

**A source** gets a chunk only if it then has had no more than remains. So one takes at most half, and it takes about ten in turn to leave less than a chunk.
Other answers and stored uploads count as chunks do. What it moves beyond its share is rubbish, which has [a budget of its own](bugs/rubbish-uses-up-an-allowance.md#the-fix), and is taken from
all the hours that are left. A source that moves too much of that is shut out for the hour.

## What we rejected

These were reasoned, and not measured.

| option | why not |
|---|---|
| A rate limit of the allowance divided by the month | 500 GB is 190 KB/s. A chunk would take 5 s, and repair would miss its three minutes. |
| A budget for each day | Sources that use it up would hide a record for a day, and not an hour. |
| A token bucket for each source, at half of the rate | Two sources would leave nothing. |
| Shrinking the radius as traffic runs low | It makes neighbours fetch, and saves nothing of what an idle node costs. |
| Counting messages, in the state machine | It never sees handshakes, repeats or rubbish. |
| Writing the count every minute | A crash loop would pass any limit. |
| One count, reset when the month changes | A clock that starts in 1970 would reset it at each boot. |

## Wrong guesses

- **That a stranger is whoever is no member.** A go-between passes a stranger's writes on as its own, so one replayed chunk could have
  drawn a holder's whole allowance as repair. It now asks the holder first, which costs a round trip, and rations requests that store nothing.
- **That the count could be kept from announced lengths.** A stranger can announce a megabyte and send nothing. Announced bytes now only say when to read QUIC's own count.
- **That QUIC's count, with the packets' headers, is all.** An idle home with two relays counted 256 KB in 100 s, and its network card 309 KB.
  With 600 B/s charged for each relay, it was 323 and 276. After fetching its share, a node behind either kind of router counted 3 to 6% more than its card
  (`the_months_count_is_no_less_than_what_has_crossed_the_network_card`).

## With a tenth run low

`cargo test -p sectionstore-sim allowances`: 60 nodes, of which six have nothing for readers while two others die, and then step aside. They are any six, or six
of the seven keepers of a chunk that is read every second. No read fails, no chunk falls below four copies as they go, and repair is within 180 s both times.

## Limits

- About ten sources that read leave other readers nothing for the hour, and some two hundred that send rubbish have all strangers shut out ([why](bugs/rubbish-uses-up-an-allowance.md#why-no-fix-is-possible-for-the-rest)).
- If all of a chunk's keepers are low and nobody has an extra copy, it cannot be read until one steps aside or the month ends.
- A gateway is one source. Whoever crawls through it uses its half, and its other readers then wait for the next hour if all keepers say so.
- Repair is not rationed, so a member can draw on its neighbours until they step aside.
- Repair is not spread either. Under *Gone* it takes 318 GB each way ([custody.md](custody.md)), which is more than many allowances. Nodes would then step aside late in the
  same month, each adding to the others' repair. That was never simulated.
- A limit that is lowered below what has been used stops the node at once, without handing over, like switching it off.
- Packets that belong to no connection are not counted, nor the short answer that asks a dialler to prove its address, or that tells it that it is shut out (13 a second at most). A hundredth of the allowance is kept back.

## The page

It reads the node's folder and writes its orders there, as the commands do, so the node has no second way in. It has no scripts.
[`guard.rs`](../crates/cli/src/node/page/guard.rs) lists each attacker and what stops it. We chose a secret in the path, as Jupyter has in its query, over a
cookie: browsers send a cookie to every port of 127.0.0.1, and so to other users' programs. `node page` hands the address to the browser as an argument,
which other users of a Linux machine may see in the list of processes.

## The exact rules and bounds

These hold in 0.4.0. [docs/volunteers.md](../docs/volunteers.md) has what users need of them.

| of the allowance | the node |
|---|---|
| up to three quarters | serves readers. That part is spread evenly over the hours of the month, and repair comes first. No one address gets more than half of an hour's. |
| then | only votes and repairs. Readers are sent to other nodes at once, except in a blackout, in which they may take a week's part in a day. |
| at nine tenths | hands its chunks over, and rests. It keeps its disk, and comes back by itself next month, or when you allow it more. |

So readers alone never make it rest, and neither does rubbish, unless it comes from thousands of addresses. If your provider's month begins on another day, the even spread still holds, but a large repair may fall twice into one
of its months. Packets that strangers send without being connected cannot be counted, or stopped.
