# A slow `put --into` undid what another had published meanwhile

**L11. Fixed.** Two overlapping `put --into` both succeeded, and one's file was gone from the newest version.

**How it showed.** While one publisher was sending the folder `1912`, another added `1912/page-3.tiff`. Both were told "Published". The first
folder then replaced the one with the new page, and the page's publisher heard nothing.

**Cause.** The command first looked at the name after it had sent everything, which may take hours. So it noticed only a race in the last moment.

**Fix.** It notes the name's newest version before it sends anything. If there is a later one in the end, it compares what its paths have in the two,
and publishes nothing if they differ. That one rule also decides a lost race. The first look needs no quorum, as a version that is out of date can only
make the command fail. Running it again sends nothing new.

**Test.** `overlapping_puts_lose_files`.

**Cost.** One more round of confirmation for each change, which takes five seconds without a quorum. A command whose name's section cannot be reached
at all now fails before it has sent anything, and not after.

## The attack

The reviewer's script passes. Reading found no way round the rule by `mv`, `rm`, `restore`, a lost race, a first look that is out of date, or a name that did not exist at the start.
