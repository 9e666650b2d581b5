# Uploads that were given up took a node past its download limit

**P33. Partly fixed.** The part of an upload that had arrived unread when its sender gave up was never counted, and neither were QUIC's own packets.

Still open: a node passes its download limit while more than eight uploads a second are given up, or more than 32 at once. Expected to fail: `a_download_limit_holds_however_many_uploads_are_given_up`, `a_download_limit_holds_although_uploads_are_given_up_in_large_bursts`.

**How it showed.** In the outside check's `limits` at seed 1001, a node with a limit of 100 KB/s received 2.8 MB in 20 s. That the limit had just been set did not matter, as a new limit binds a new transport.

**Cause.** A download limit is kept by reading slowly, so each sender is one stream window ahead: an eighth of a second's worth. The pacer counted only what was read. But a writer gives its upload to the slowest
holder up once four others have the chunk, and the node with the limit is always the slowest. About four such uploads a second each brought 12.5 KB that nobody read, which is half of the limit.
With the writes alone, and no readers, the node received 154% of its limit. With the readers alone it was 38%.

**Fix** (`net/pacer.rs`). A transfer that ends early is charged its window, whether it was given up, timed out or found no room. Those bytes take their turns afterwards, in the transfer's own priority and on the
account of whoever began it. Charged to everyone at once, they would let a stranger stop the node's downloads by announcing uploads, at nine bytes each. At most four seconds' worth wait in each priority.

**Tests.** `uploads_that_are_given_up_count_against_a_download_limit` has paused time, and finds 145% without the fix. `uploads_that_break_off_are_charged_their_window` goes through a real connection, and fails without it too.
`a_source_that_gives_up_all_it_announces_takes_only_its_share_and_not_for_long` is the other side.

| real processes, by the kernel's count | before | with the fix |
|---|---|---|
| the writes alone | 154% | 112% |
| `limits` 1001, where the judge allows 131% | 140%, and 120% in a second run | 117% |

Each figure is one run. The scenario had passed before, so the first row says more.
**With the fix, `limits` 1001 has since failed again, at 139%,** on busy cores and with up to 41 writes in a second ([the twelfth check](../outside-checks.md)).

**Cost.** Under a download limit, what is given up now takes time from what is not. QUIC does not say how much it has thrown away, so a sender that was slower than the limit is charged too much, by up to an eighth of a second.
`many_puts_at_once_on_slow_nodes_all_finish` took 172 to 178 s in three runs, and 165 to 176 s without the fix. Nothing changes without a download limit, and no format has changed.

## The attack

The fix let a stranger use up the download cheaply. A header of nine bytes was charged a whole window, in any priority that it named. Nine a second from one address made another's upload 5 times slower and urgent repair 14 times,
in a run of the pacer with paused time. Before the fix, that many cost a tenth. On a real connection, 40 headers took up 5.1 s of the limit.

Now a caller is charged, over all its uploads, no more than its connection has brought (`Conn::take_unread`). The same 40 headers take 0.08 s. `uploads_that_are_only_announced_cost_what_has_arrived` tests the pacer's part.
The cost is that an upload which is refused on a new connection, before its window has arrived, is charged too little. The runs on real processes above were not repeated.

As before the fix, a header is still granted its first piece, a hundredth of a second, before that has come. So 120 headers a second made the upload 2 times slower and the repair 7 times. Votes did not wait in any of these runs.

**That mend was attacked by another developer, by reading only.** No lost data, panic or endless wait was found. The bound also counts bytes that were read and paid for, so a caller can have each byte charged twice,
and can save that up on a long connection. What waits to be made up for is still at most four seconds for each priority. A reply that breaks off after its header is still charged a window, but only once for each call that the node itself makes.

## Counting every packet

The pacer counted messages, and a twentieth more for their packets. A node with an upload limit of 30 KB/s sent 41 to 65 KB/s while it fetched 80 to 105 KB/s from leavers.

Under a limit, every connection's count of packets is now read ten times a second. What it shows beyond the bytes that were charged is *owed*. Unused time pays that off, and otherwise each piece pays with at most
as much again. While over half a second is owed in one direction, the other direction's pieces take empty turns there too, as they cause the acknowledgments.

| option | why not |
|---|---|
| Charge the excess to everyone at once | A stranger's rubbish packets would stop all transfers. |
| An account for each connection | Keep-alives and handshakes belong to no transfer, so it needs the common account as well. |
| A fixed price for acknowledgments, such as a thirtieth | Too dear on a local network, and far too cheap under a small window. |

`acknowledgments_count_against_an_upload_limit` asked for 16 MiB of writes within 14 s each, under a limit of one byte a second. No transport with acknowledgments can do that, so it now writes for 20 s under 20 KB/s.
Three tests of the pacer, with paused time, pin the rates to within a few percent.

## What is left

- **More than eight windows a second are over the limit by themselves.** A stream's first window is sent before the node can say anything, and QUIC has one size for all streams. A smaller one would hold far senders under the limit.
  Left to try is a writer that waits to be asked for the bytes, which changes the protocol.
- **Of a burst, only 32 windows are made up for.** That is the likely cause of the twelfth check's failure. A larger bound was not tried: it moves the edge, and lengthens the stall that a source can leave behind, which a test pins.
- **What cannot wait is counted, but not held back:** votes, probes, keep-alives, handshakes, and whatever a stranger sends unasked, with QUIC's acknowledgments of it. Transfers make up for those bytes,
  but always keep half of the limit. So the limit is passed while QUIC's own packets alone take more than the other half.

The monthly allowance has none of these gaps.
