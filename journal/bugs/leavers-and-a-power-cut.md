# Elders left before the handover was on any disk

**H2. Fixed.** Leaving elders stopped once their successors had the handover in memory, and a power cut then stopped the section for good.

**How it showed.** All four elders left, and the other members, whose disks were slow, lost power. They came back before the handover, and those who could have decided it again were gone.

**Cause.** A leaving elder counted a successor by the tip in any answer. A tip moves before it is on disk. By reading, the transport's own "busy" counted too, which echoes the caller's tip.

**Fix.** Once a successor's own answer has shown the entry, the elder asks it for that entry. That is answered from the journal, after all earlier appends. Only this second answer counts.

**Test.** `elders_leave_only_once_their_successors_have_the_handover_on_disk`.

**Cost.** An elder takes half a second longer to leave, and as long as its successors' disks need.

## The attack

By reading only: a successor that restarts between the two questions, and one that answers "busy". Neither counts, and the second answer does wait for the journal. Nothing was found.
