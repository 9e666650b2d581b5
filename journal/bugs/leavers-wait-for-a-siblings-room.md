# Leavers wait for room that only the sibling has

**H25. Open.** No section merges for lack of room. So where those who stay have too little, leavers wait until new nodes come, however much room the sibling has.

Still open: if the nodes that stay in a section have no room for a leaver's chunks, it waits until more join there, even if the sibling section has room. Expected to fail: `leavers_go_although_only_their_sibling_has_room`.

**How it showed.** `sim cramped --seed 927400244` at 8ef9ebfb. Each leaver asked while those who stayed had room for seven copies. Then newcomers made the section split. Ten minutes later, eight of one half's 17 adults were still leaving.
Seven of the other nine had small disks, which together had room for about two copies of its 183 chunks. The leavers kept their copies, and no chunk was lost.
[An earlier review](../custody-review.md#not-fixed) had seen leavers wait in this way, and left no test.

**Cause.** A split asks how many adults each half has, and whether their radii cover it. Leavers count, and room does not. A merge is due only when too few adults are left.

**No fix has been tried.** A split could wait while many are leaving, which would have saved this seed and not the test. A section could merge when its leavers say that they wait for room. It must then not split again at once,
and liars must not be able to force merges. Both change the rules for entries.

**Meanwhile** `node leave` says that it waits for room. More disk in that section ends the wait.
