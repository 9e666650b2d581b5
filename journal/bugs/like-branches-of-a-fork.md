# Like branches of a fork did not notice each other

**Who found it.** It was left open when [nodes learnt to notice forks](../audit-rebuilt.md#forks-that-nodes-did-not-notice).

**How it showed.** By reading. Two branches with the same members and generation have equal tips and contacts. No node raised the alarm until one branch moved.

**Cause.** Nothing in a probe or its answer depended on the last entry.

**Fix.** An answer has a digest of the node's contacts, of 64 bits. For 2 s in every 256, which differ by caller, 48 bits of the last entry's hash are mixed into it. A caller at the same tip that finds the upper bits equal, and the rest neither plain nor
mixed with its own hash, looks the member up. That raises the alarm.

| option | why not |
|---|---|
| A field in the tip or the answer. | It changes the commonest messages, and so takes [a new protocol](../protocol-6.md). |
| Mix it in always. | A node of 0.4.0 takes that for other contacts, and would swap all of them every 2 s. |

**Tests.** `two_branches_with_the_same_members_notice_each_other` for the caller, and `answers_to_probes_show_the_last_entry_now_and_then` for the callee. The simulator's judge ends a run at a true fork, so a liar plays the other branch. No run had two real ones.

**Cost.** No byte between upgraded nodes. An older node swaps contacts once in four minutes with each upgraded one that it probes. A fork can go unnoticed for those four minutes. A liar can cause a lookup, as it could by a false tip.
