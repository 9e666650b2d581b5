# A publisher that reached no elder saved nothing

**P31. Partly fixed.** A write is to go round elders that its publisher cannot reach, but it failed if that was all of them.

Still open: a publisher that reaches none of the elders of a name's section saves its chunks, but cannot publish a version. Expected to fail: `a_publisher_that_cannot_reach_the_elders_publishes_through_other_members`.

**How it showed.** In the outside check's `detours`, at seed 901, a publisher reached all five holders and none of the seven elders. `put` ended after 60 s with "too few of the section's elders answer".

**Cause.** A round asked for missing signatures only through elders that had signed. With none it asked nobody, and a single one could be a liar. An elder whose signature had come through another also counted as a way to the rest, although it was out of reach.

**Fix.** A round asks through the members that have brought it a good signature. While those are f or fewer, each attempt also tries three plain adults, which the round's nonce draws.

The write itself had the same fault. Half of its forwarders are elders, and each that is out of reach costs 16 s of its minute. Once a forwarder has been silent, it now tries plain adults, and keeps to one that answers.
Drawing from all adults, or afresh for the second look, was not enough for the test.

**Test.** `a_publisher_that_cannot_reach_the_elders_saves_through_other_members`.

**Cost.** Up to nine more handshakes in a round in which f elders or fewer have answered after 0.7 s. No message has changed.

**Limits.** A holder that has answered within the last minute counts as in reach. So writes that are under way when 13 of 30 nodes are cut off can still use up their minute, and end with an error.

## The attack

It was not broken. The test fails without the round's change ("no quorum"), and without the write's (three receipts). Its case also passed on 24 other seeds, half of them with every plain adult in reach.

By reading, a lying forwarder is not kept to: a refusal ends the search among plain adults, and silence makes it suspected. Three plain adults that each bring one signature and no more spoil only one round, as the next draws anew.

**A version does not go round.** `Publish` is sent only straight to the elders. So `put --into` with none of them in reach saves its chunks, and after a minute says that the version is not known to be published. `detours` has since shown that. The fix is a new kind of forwarded request. It was found too late in the round for a change of protocol, and has not been tried.
