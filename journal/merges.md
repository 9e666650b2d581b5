# Merging without rollback

Two sections merge in two steps: one ends its history with a last entry, the seal, and the other absorbs that in an ordinary entry. So no
address ever has two owners, and no step has to be undone. Sections merge only in pairs, and a merge that has been pledged is always
completed.

## The problem

Two sections with separate elders must become one, with no moment at which an address has two owners, and with no
step that might have to be undone.

## Decided before the code

The 1-child *seals* (a last entry) and the 0-child *absorbs* the seal in an ordinary entry. A small model, a trial before
the code, forked in 5 steps when an old seal was replayed after the prefix had merged and split again. So each state
keeps, for each bit of its prefix, the split that made it, and seals must share it. `testing/spec/` now holds such a model.

## What changed when we wrote it

Both changes come from reasoning, not measurement.

**The other side's state is an observation, not a proof inside the entry.** Validity must be pure, so the first plan was
to put the sibling's proof, from the common split onwards, into the proposal. That proof grows by 1.7 KB with each of
the sibling's handovers, about one an hour: 15 MB for siblings that parted a year ago. Instead each elder verifies the
other side through its own map, in pages, and reports what it found. A quorum of reports holds f+1 honest verifiers. The
absorb still carries the seal, and the rule on splits is checked on it purely, so `audit` need not trust the reports.

**Merges go pair by pair.** The first design let the 1-child seal while the other side was still in several parts, and
had one last entry absorb all waiting seals. Now it seals only when its exact sibling has pledged and a quorum of that
sibling's elders has just answered. A pledge spreads to the far side's first section, which draws in its own sibling, and
so on. This takes more entries, but there is one kind of absorb, and the small section goes on taking writes for all the
time that the far side needs. It refuses them only between its seal and the next entry of a live sibling.

A pledge cannot be taken back, even if the small side grows again. The merge completes and the section splits afresh.
Taking it back would need the other side's consent, which is the rollback that we set out to avoid.

## A false absorb

A proof used to have an absorb's header and not the seal. So a quorum of lying elders in a 0-child could claim to have absorbed their sibling. The seal alone would not cure that, as the liars can
invent its signers. A proof now has the sibling's steps up to the seal too ([the fix](bugs/unnoticed-fork-and-false-absorb.md#the-false-absorb)).
