# Each byte once: `put --via`

A publisher sends each chunk once, over HTTP, to a gateway that writes it with the publisher's nonce. The publisher believes only a proof that is under 5 s old and holds against its own map.
Whatever the gateway does not prove is written directly.

**The problem.** `put` sent each chunk to five holders: 5.3 bytes for each that it saved, or 1.9 MB/s of 100 Mbit/s. TCP carries 1,448 bytes in a frame of 1,514, so one copy can have 11.9 MB/s.

## Attacking the design first

The plan was one sentence: the publisher draws the nonce, and checks the proof against its own map. Reading the code against that found five holes.

| hole | what was built |
|---|---|
| A proof is sound for ever. A gateway could hold it until the copies are gone, which undoes the [second look](write-path.md). | A proof counts for 5 s after its nonce was drawn. Later, the publisher asks again without the bytes. A second look by the publisher itself would need a connection to every holder. |
| `WriteProof::verify` passes for a section that the gateway has invented. | The proof's elders must be the ones who sit in the publisher's map. Asking for the map's very generation would never end in a section that takes a version each second, so the proof brings its own state, which the quorum's signatures bind. |
| A chunk's stamp proves no grant, as anyone can copy one from a node. | The grant signs each request's list of chunks, with a challenge of the gateway's. |
| A gateway could end a `put` by saying "revoked" or "full". | It can say only "unsaved". The direct write that follows finds the true cause. |
| A second `put` would send everything again. | Each chunk of a file is first asked for without its bytes. |

## Choices, from reasoning

- **HTTP, at `/upload`.** The nginx settings that 0.3.0's guide gave allow 1 MiB at every other path, which is less than a chunk with its stamp.
- **Batches.** Those settings also allow an address 32 connections. One chunk a request would be 20 MB/s, or 200 small files a second. So a request takes whatever has gathered while it waited for one of 16 connections.
- **A response ends after 3 s,** and the write goes on. Otherwise a section that is stalled would soon hold every connection. The question that follows is the one for an old proof and for resuming, so there is one mechanism for three needs.
- **The gateway's challenge, and no clock.** It also makes the first request a small one, so no bytes go to something that is no gateway.

## What it gains

`testing/lab/put-via.sh`, through the guide's nginx, in the development build on a busy machine. One run each. Sent is all that left the publisher, with the packets' headers.

| uplink | file | MB/s | bytes sent for each saved |
|---|---|---|---|
| 100 Mbit/s | 100 MB | 11.1 | 1.05 |
| 1 Mbit/s | 7 MB | 0.117 | 1.08 |

Small files gain no time on loopback: 3,072 of 16 KiB took 17 s, and 18 s directly, on four crowded cores. Putting them again took 9 s, and 5 s directly.

## One gateway to 600 homes: missed

The aims were 50 MB/s, and a readers' p99 within 1.25 times the calm one beside 23 MB/s.

**The limits.** A write takes one to two seconds, so an upload's window of 8 MiB allowed 6 MB/s. An upload now borrows up to 96 MiB more, and `put --via` keeps 128 MiB under way. At 50 MB/s the gateway sends 2.1 Gbit/s.
Each of 600 homes then takes in 7.3 Mbit/s, and sends 4 for the six spares, where three in ten have an uplink of 5 or less.

One run of `lab reads --mixed --records 200` at bae1d07e, on 32 cores. They waited for their host for a third as long as they ran. **Every row with a writer is void**, as 2 to 9% of its packets were late.

| row | MB/s | readers' p50, p99 | misses |
|---|---|---|---|
| `calm,rate=24,seconds=35` | | 146, 249 | 0 of 854 |
| `publish,way=via,pace=23,rate=24,seconds=35` | 19 | 376, a miss | **42 of 1,029** |
| `publish,way=via,rate=2,seconds=60` | 14; about 25 for 30 s | 340, 911 | 0 of 202 |
| `publish,way=upload,rate=2,seconds=45` | 14 | 443, 2,080 | 0 of 151 |
| the third again, cut off after 90 s | 12 | | |

In both unpaced `put`s a few chunks had no proof within 20 s, and went directly, where they found only two or three holders willing. The kind of the 42 misses was not kept.

**We had guessed that the window was the only limit.** But the nodes together took about 750 processor seconds for each GB, so 50 MB/s would need some 40 cores for them alone: this machine cannot show the aim.
The gateway took 60 to 70 s for each GB, or 3.5 cores at the aim, and 440 MiB. Its profile among 100 homes was flat: 37% in the kernel, and no function of ours or of QUIC's above 3%.

To tell the machine from the links, we ran 100 mixed homes on eight cores, where 4 MB/s is the same load for each home. These rows are sound, but each is one run of 500 to 600 reads. None failed.

| `lab reads --mixed --nodes 100 --records 40` | p50 | p99 | times calm |
|---|---|---|---|
| `calm,seconds=40` | 144 | 242 | |
| `publish,way=via,pace=1,seconds=2` | 146 | 362 | 1.5 |
| `publish,way=via,pace=4,seconds=7` | 163 | 386 | 1.6 |

So the failed reads were probably the machine's, and the aim is missed even without them. Making the spares later, or only from fast uplinks, has not been tried.

## Tests

`no_gateway_makes_a_put_take_its_word` has twelve kinds of gateway, among them one with a section of its own and one that holds true proofs back. The gateway's `tests/via.rs` has forged, copied and revoked grants, and the budget.
By hand, a gateway was killed for 2 s in a `put` of 80 MiB, which then sent 98 MiB and never went directly. One with `--buffer-mib 16` took 100 MiB, at a peak of 63 MiB for the whole process.

## The attack afterwards

**What held.** Reading found no way to a false "Saved": the quorum signs the header's hash, the header has the state's, and the round covers receipts that have the nonce. These ran on real processes, once each, with four elders and no spares:

| during `put --via` | result |
|---|---|
| Two elders killed in turn, and two plain adults at once, among 10 nodes | A stream of 135 MiB and 37 folders read back the same. The longest `put` of a folder took 15 s. |
| 18 nodes join, the section splits, and an elder of each half is killed | 70 MiB and 17 folders read back the same. One listing missed its 3 s, just after the kills. |
| The first chunks are withdrawn | "not saved", and so is a second `put` |
| The grant is revoked | 403, and no chunk more on any disk |
| The same, a moment before the last chunks, which the holders have already | "Saved", which is true, with a warning that the grant is revoked. Neither the gateway nor the publisher had heard of the revocation in time. |

In the first two, nothing went directly, and no chunk was sent twice.

**What was mended.**

| fault | the fix | not chosen |
|---|---|---|
| Behind a proxy that took 10 KB/s on each connection, a `put` of 30 MiB was still at it after 70 s. | [A trial](../crates/client/src/via/trial.rs) of the direct way. It now ends in 21 s. Leaving a gateway also ends its other requests, and an answer must end within 15 s. | A least rate: an honest link may have 3.5 KB/s, and would then be made to send five times as much. |
| One grant's stalled chunks filled the memory for uploads, for five minutes at a time. | Each grant's arriving chunks get half. A request's questions no longer keep their memory while its chunks stall. | Cutting the slowest off, as for readers: two fast publishers would end every slow one. |
| An overheard request could be repeated for twenty minutes, and so let a stranger do the same. | A challenge takes each nonce once. It changes after 100,000, which bounds their memory. | |
| A plain upload of unknown length borrowed 96 MiB until it ended, even while it sent nothing. By the budget's arithmetic, 12 then fitted where 0.3.0 took 21. | It borrows for each chunk, while that is being written. | |
| Among mixed homes, listing the link twice missed its 3 s. | It gets a quarter of the time that saving took, from 3 to 30 s. This has not been run among those homes again. | |

## Limits

- A gateway that takes just under 15 s for each request, or 20 s for each proof, is not left. That can hold a `put` to about 30 KB/s. `--direct` is the way out.
- A lying gateway can pass each request on to another gateway, once, if it shows the publisher that gateway's challenge. A gateway does not know its own name, so nothing binds a request to one.
- Two grants together can still fill the memory for uploads with stalled chunks, until the steward revokes one.
- Each confirmation comes with its section's state, about 15 KB. That is little beside a chunk, but small files over hundreds of sections each bring their own. It has not been measured.
- A second `put` through a gateway ends at four copies, and leaves a missing fifth to repair.
- The simulator does not run the HTTP exchange, so no sweep covers it.

## The exact rules and bounds

These hold in 0.4.0. [docs/put-via.md](../docs/put-via.md) has what users need of them.

A publisher may have a gateway make its writes, so that it sends each chunk once. It stamps the chunk, and draws the nonce that holders sign. It calls the chunk saved only if:

- a quorum of the elders who sit in **its own map** has confirmed a generation. It gets that map from nodes, and never from the gateway;
- four holders of that generation have signed the chunk's address and the nonce, and the confirmation covers those receipts;
- it drew the nonce less than 5 s ago. Otherwise it asks again, with a new nonce and without the bytes.

A chunk that has no such proof 20 s after the gateway's answer to its bytes is written directly. So a lying gateway can slow a publisher down, and can leave out the fifth copy, which repair then makes.
It can also hold a proof back for those 5 s, where a direct write would look again after one.

Once a request with chunks has taken 15 s, the publisher also writes those chunks directly, for a third of that time. If that saves them, the gateway is slow and the link is not, so the gateway is left for five minutes.
Trials that fail take a twentieth of the time at most.

Each chunk is reserved in the memory for uploads before it is read, and waits up to 20 s for that. Chunks that one grant has yet to finish sending hold half of that memory at most.
A long upload of a plain file borrows up to 96 MiB there, out of half of what is left, and gives each MiB back once it is saved.
