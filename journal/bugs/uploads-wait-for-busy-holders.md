# A busy gateway's uploads can take 43 s

**Open.** Found among [5,000 homes](../where-the-time-goes.md#what-else-it-found). No test in CI shows it.

Each gateway read 67 records a second, and uploaded 0.7 chunks. From the ninth minute of reads until the blackout, 14 of 1,359 uploads took 42 to 46 s, where the median was 1.5. All were saved.

- In each, no holder had the chunk for 21 s, and then four had it within three more. The write ended another 20 s later.
- Four gateways had them. Twice, one gateway had two at the same holders.
- In five, none of the seven closest nodes had died.
- There was none in the first eight minutes of reads, and none after the full hour.

## The likely cause

The holders' answers were not recorded, so this is an inference. A gateway's reads and uploads draw on one share of a node's hour (`allowance/mod.rs`), and reads favour fast homes.
If two of five holders have no share left for that gateway, no bytes go out. The write takes their answer for a passing one, and turns to a forwarder only after `OVERDUE`, which is 20 s (`client/write.rs`).
As it is then stale, it asks the holders once more, and waits again.

If so, this grows through each hour of an opening day, as more shares run out.

## A proposed fix

1. Confirm it with a small network whose hours are nearly used up by one gateway's reads.
2. A holder whose share is used up says so, as it does to readers, and the write turns to a forwarder at once. The second look keeps that forwarder.
3. Or people's reads leave a part of the share for the uploads of a gateway that shows a grant, since they can borrow and uploads cannot.

Until then, uploads through a gateway at another address should not be affected.
