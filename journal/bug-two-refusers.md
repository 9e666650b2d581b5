# Two lying holders block a write for ever

**S14 (the holders). Open.** Two holders can refuse a write, and still satisfy the elders who look into it.

Still open: two lying holders of a chunk can keep it from being saved. Expected to fail: `two_holders_that_know_a_write_by_its_nonce_do_not_block_it`, `two_holders_that_have_each_other_cleared_do_not_block_a_write`.

**How it showed.** In an outside review's two scenarios, the write had not succeeded after 900 s.

**Cause.** An inquiry has a nonce of its own, so the liars refuse only the nonce that a stranger has shown them. Or they keep complaining of each other about a chunk that they have: an elder that has cleared a holder
hears no complaint of it for a minute, whatever the chunk.

**What is left to try.** An overdue write goes through every elder, and an elder whose forwarded write is refused makes its inquiry with that address and that nonce, even of a holder that is cleared.
Then either an honest elder brings the receipt, or all honest elders convict.

By reading, that is not enough, so it was not built. An inquiry bears with "busy" for over a minute, which is longer than a write lasts. So the liars could sign each nonce just after its write has given up.
A write must also keep its nonce from one try to the next, and a late receipt must do for its second look.

**Cost.** Nothing has changed.

## The attack

The second expected failure depended on luck, and passed on three of three other seeds: the elders' verdicts ended together, so one true complaint could get in at all of them. The liars now stagger those, and it fails on six of six.
