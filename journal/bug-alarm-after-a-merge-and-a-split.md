# Alarms outlast a merged section that has split again

**W27. Open.** If a section merges past the re-founding of one side, and splits again before it hears of that, alarms remain although each address has one owner.

Still open: if the staff wrongly re-found one side of a section that has merged unseen, and that section splits again before it hears of it, clients can refuse to write to either side until the root re-founds the parent. Expected to fail: `no_alarm_is_left_once_a_merged_section_has_split_again_and_its_half_has_yielded`.

**How it showed.** By reading the fix of [W1](bug-refound-after-a-merge.md), and then in a test of the map. Nothing is lost, and no answer is wrong.

**Cause.** The new half yields to the order. But a map that saw the order while the section was merged has an alarm for the whole parent, which only a re-founding of the parent ends.
And a map that obeyed the order before the merge raises one when it looks the other half up, as the proof of that leads through the merge.

**Why it was left.** To drop the first kind of alarm would help only those maps, and would hide from the staff that the others are stuck. The second would need a map to accept a merge with elders that the root has replaced, and to keep only one half of what follows. That was not tried.
The way out is the same as if the section had not split: re-found the parent.
