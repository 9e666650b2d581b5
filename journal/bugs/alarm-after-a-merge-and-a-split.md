# Alarms outlast a merged section that has split again

**W27. Open.** If a section merges past the re-founding of one side, and splits again before it hears of that, alarms remain although each address has one owner.

Still open: if the staff wrongly re-found one side of a section that has merged unseen, and that section splits again before it hears of it, clients can refuse to write to either side until the root re-founds the parent. Expected to fail: `no_alarm_is_left_once_a_merged_section_has_split_again_and_its_half_has_yielded`.

**How it showed.** By reading the fix of [W1](refound-after-a-merge.md), and then in a test of the map. Nothing is lost, and no answer is wrong.

**Cause.** The new half yields to the order. But a map that saw the order while the section was merged has an alarm for the whole parent, which only a re-founding of the parent ends.
And a map that obeyed the order before the merge raises one when it looks the other half up, as the proof of that leads through the merge.

**The way out** is the same as if the section had not split: re-found the parent.

To believe only proofs [does not end these alarms either](refound-after-a-merge.md#the-last-attempt-believe-only-proofs).

## The fix that failed

It had two parts, in 40 lines. A map that obeyed an order dropped the alarm that this order had raised. And a map that had obeyed it before followed a proof through the merge in a copy of itself. If that split again, it kept only the half of the elders who had committed the merge,
which they could have handed to anyone, and dropped the merge's alarm. The test above then passed. Four tests that were written against it failed:

- **It dropped real alarms.** A map keeps one alarm for each prefix. A true fork that came second was lost with the first alarm, in both kinds of map. `a_fork_is_not_forgotten_because_a_merge_past_a_re_founding_raised_the_alarm_first` keeps that case.
- **It missed a fork.** Two different splits by the merged elders raised no alarm. By reading, the order's generation makes their term look long retired.
- **A shared map file brought the alarm back,** from a process that had not seen the split, and then nothing ended it.
- **The two sections could never merge, and nothing said so.** The re-founded side comes from the first split, and the other half from the second, so `State::is_sibling` is false for good. If either shrinks, it has nowhere to go.

More rules might mend the first three. The fourth is why we stopped: the parent's history has really gone two ways, only its re-founding joins them, and the alarm is all that tells the staff so.
To let sections of different splits merge would give up the check that keeps a seal from being used twice.

If the re-founded side is the 0-side, no map can follow the proof at all. The merge is then signed by the very elders that the root has replaced, perhaps as they were captured, and they could name anyone for the other half.
That half now [stops](refound-after-a-merge.md#the-second-attack).
