# A loser of a race asks the elders for a turn

A publisher that has lost a race asks the elders each second to have the name's other publishers wait. They do so until its next version comes, for 30 s at most, and then give no turn for twice as long. The request is one that elders of every release already refuse, so no message is new.

**The problem.** Beside an S3 upload, an `rm` that was 200 ms further from the nodes lost every race until its patience ended. The winner never hears of a loser, so only the elders can help.

| option | result |
|---|---|
| The gateway leaves longer gaps | Not built. A try takes ten seconds at that distance, and the gap would have to be twice that, whether or not anybody waits. |
| The loser writes a row, as [gateways do](s3-writes.md) | It cannot: a row takes a version. |
| Elders count each party's losses, and give three times its last try after three | Built first. The `rm` took 50, 51 and 55 s. But a gateway that loses a conditional write has nothing more to publish, and would have left the name idle for its whole turn. |
| **The loser asks, and the turn ends four seconds after its last request** | It took 17 s, and 7 s with no upload beside it. It needs no guess at the loser's speed. |

A command asks after its first loss. A gateway asks after its fourth, when [its rows](s3-writes.md) have not helped.

**Who can ask.** The request carries the version that has lost. It must be signed, and the elder must remember another version with that number. Decided versions are public and do not count. A holder of the lost version's chunk could send it too, until the section has had 4,096 more versions.

**Cost.** The other publishers wait for one try of the loser's. At worst a name is held for a third of the time. One elder of an earlier release defeats a turn, as one elder is enough to have a version decided.
