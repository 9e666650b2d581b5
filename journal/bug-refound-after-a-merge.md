# Two sections owned the same addresses after a re-founding

**W1. Partly fixed.** `steward refound` restarted a section that had merged while its consenting members were off, and two quorums then confirmed the same addresses.

Still open: if the staff wrongly pass `--unmerged`, or an elder that consents is lying, or a merge happens between gathering and delivering a re-founding, two sections own the same addresses until the root re-founds their parent. Expected to fail: `a_merged_section_yields_to_a_re_founding_of_one_of_its_sides`.

**How it showed.** An outside review ran it on real processes, with no liar. Five members of /1 were off while it merged, and came back while all others were off. `steward refound /1` went through. When the others returned, / and /1 each had a quorum.

**Cause.** The command needed no word from the sibling if it knew some state of the section. And a map refuses an order for a part of one of its anchors, as the rest would have no owner. So the merged section never yields.

**Fix.** The command now needs a reason to believe that there was no merge. Either a quorum confirms some section under the sibling, or so many of the section's own elders consent at its last state that the rest cannot have
gone on, and that state cannot be followed by a seal. Otherwise it tells the staff to name the parent, to which every branch yields.

It does not move to the parent by itself. After a loss of most nodes everywhere, that would end at the root, with a state too large for a message. So `--unmerged` lets the staff say that they know better.

**What has not been tried.** The merged section's nodes could stop confirming and deciding once they are shown such an order, whose split is in their own past. They would have to store it and pass it on to their elders. Both sides would
then wait for the root to name the parent. An order that was signed and never delivered could then stop a healthy section, which needs thought. To stop the re-founded side instead is not enough: a re-founded 0-side sees no conflict.

**Test.** `refound_after_a_merge`, on real processes.

**Cost.** Two siblings that have both lost most of their elders are re-founded as one section, or with one more flag.

## The attack

The test fails without the check, because the side is re-founded, and the review's script now passes. By reading, a sealed sibling confirms nothing, and so does not pass for one that is at work.
But the count of consenting elders trusts each of them. If the absent ones are one short of a quorum, a single liar that has gone on with them and consents at the old state gets past the check.
No count can allow for f liars, as it would then take a quorum. The test's set-up, and that of `s47`, depended on how the addresses fell, and no longer do.
