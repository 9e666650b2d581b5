# One section holds up no checkpoint

A checkpoint may always repeat a section's last point, provided that it also repeats all that has split from that section since. The service signs one fallback for each
section, which the second key countersigns if it doubts that section. So any number of lost sections, and one captured one that does not split, hold up only themselves and their kin.

## The problem

These were three expected failures of [S20](bugs/stolen-keys-and-many-sources.md).

1. A repeated point from before a merge, beside a new one from after the next split, kept new parties out. It was caught only if the repeated section gave its history.
2. For that check, every repeated point had to be within 512 entries. So a half that was lost just after a split ended all checkpoints after four days.
3. A captured section showed each signer another entry, and the second key could sign only all or nothing.

## The first two have one cause

The check asked the section that is lost. We had guessed that a fix needs another format, as a point does not say which split made it. But the *living* section's state does, in `State::splits`.
A point whose generation is below that of a split is from before it. `Checkpoint::family` gives the widest such split, and a family is renewed whole or not at all. No history is needed.

A captured section can claim that it has only just split from the root. Then the doubt falls on its own new point, and not on the repeated ones.

## The third

| option | why not |
|---|---|
| The second key marks the points that it doubts. | 0.3.0 ignores the mark, and would trust a false point by the service's thief. |
| The second key objects in a notice, and the service proposes again. | It bears any number of captured sections. But 0.3.0 refuses that notice, so a new client of that release would get no checkpoint while it stands. |
| The service halves its proposal until one is signed. | Eight rounds of ten minutes or more, each sent to every node, and a dead second signer looks the same. |
| The staff name the section. | It needs a person. |
| **The service signs each variant beforehand.** | Chosen. What is countersigned has the old format, and there is no further round. |

**Cost.** While a proposal waits, the notice has about 70 bytes more for each section: 54 KB for 256, and not 36. From about 1,900 sections on, not all fallbacks fit. A doubt has the second signer check everything twice.
It gives the history behind one point ten minutes at most.

**What a thief gains.** With the service's key it can have any sections repeated for ever, where it could stop all checkpoints before. The second signer warns of each. With the second key it can do that to one family, unnoticed by the service.
A fallback that renews nothing is not signed, so a wholly false proposal is still an error.

## The attack

- **A section is taken back. It hit.** A fallback had its proposal's number, and of two notices with one number a hash decides. So a thief of the second key could replace a checkpoint that already counted by one with a section's earlier point,
  or in a network of one section by the whole earlier checkpoint. Fallbacks now have the number before their proposal's, and the service signs none that renews nothing.
- **One captured section becomes two. It hit,** and stays. It splits, behaves for one checkpoint, and then shows the signers different entries in both halves. Fallbacks for every wider prefix would bear that, but would let the second key's thief
  hold back half of all sections. And it could still split until no checkpoint fits a notice.
- **A false point: none found.** Each point in a fallback is checked like the proposal's, or equals the last countersigned one. A stale point gets through only as such a repeat, of which the second signer warns.

## Still open

Two sections that are captured at once hold up all checkpoints until one is re-founded: `two_captured_sections_block_no_checkpoint_of_the_others`. So does one that has split: `a_captured_section_that_splits_blocks_no_checkpoint_of_the_others`. A lost half holds up its family until it is re-founded. There is no first checkpoint while any section is lost.
No fallback has been countersigned on real processes.
