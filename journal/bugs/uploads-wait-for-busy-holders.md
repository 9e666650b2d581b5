# A busy gateway's uploads can take 43 s

**Fixed.** Found among [5,000 homes](../where-the-time-goes.md#what-else-it-found). [Among 25,000](../25000-homes.md#the-three-mends), one of some 12,000 uploads still took 47 s.

Each gateway read 67 records a second, and uploaded 0.7 chunks. From the ninth minute of reads until the blackout, 14 of 1,359 uploads took 42 to 46 s, where the median was 1.5. All were saved.

- In each, no holder had the chunk for 21 s, and then four had it within three more. The write ended another 20 s later.
- Four gateways had them. Twice, one gateway had two at the same holders.
- In five, none of the seven closest nodes had died.
- There was none in the first eight minutes of reads, and none after the full hour.

## The cause

A gateway's reads and uploads draw on one share of a node's hour, and reads favour fast homes. A holder with no share left for it said that it lacked room and was making some, as one does that deletes extra copies.
The write took that for a passing answer. With two such holders no bytes went out, and it turned to a forwarder only after `OVERDUE`, which is 20 s.

The simulator did not limit a holder's room by its allowance. Now that it does, `a_write_does_not_wait_for_holders_whose_share_the_gateway_has_read` took 21.0 s with two such holders.

**A wrong guess** was that the second 20 s were the stale write's second look. In the simulator that costs one round trip. An upload goes on to write its bookmark, which lies beside the file, and so meets the same holders. That part is from reading the code.

## The fix

A holder whose allowance offers less than a whole chunk answers `Rationed`, with the room that is left. A chunk that fits is sent as before. Otherwise the holder counts as refusing, so the write takes a forwarder as soon as two do.
Protocol 5 gets the old answer. The scenario's writes now take 1.0 s with two such holders, 1.5 with three and 1.6 with five.

These were reasoned, and not measured:

| option | why not |
|---|---|
| Refuse with `Refusal::Allowance` | The holder does not know the chunk's length, so a small chunk that fits would lose the direct way. |
| Take a forwarder whenever two holders are making room | It would change writes without allowances, and add to the load of disks that are nearly full. |
| Reads leave a part of the share for uploads | A share shrinks as other addresses read, so no part of it can be kept. |

## What is left

A forwarded chunk counts against the forwarder's share for the publisher, and as upkeep at the holder, as it did after the 20 s. If the forwarders' shares are gone too, the write still waits or fails. So does one whose holders or gateway are of 0.5.0.
