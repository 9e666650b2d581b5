# Any withdrawal widened the earlier ones unseen

**L4. Fixed.** Each `steward withdraw` worked all earlier withdrawals out again and showed only the new ones, so a purge deleted what they had been said to spare.

**How it showed.** In an outside review, withdrawal 1 covered 2 chunks when it was approved, and 8 after an `rm` and an unrelated withdrawal. Undoing one that had a `--spare` widened the others too.

**Cause.** `Withdrawals::take` extended every withdrawal by what its path covered at that moment.

**Fix.** No chunks are looked for under an earlier withdrawal (`TakedownLine::is_closed`). It grows only when it is asked for again, and is then shown. A file that two withdrawals share is now with
the later one alone, so `--undo` looks at all that lies under the undone one to give it back. A trial that let earlier ones gain what a new one covers was dropped: they kept it once that was undone.

**Test.** `withdrawal_grows_unseen`.

**Cost.** `--again` no longer widens anything. Each command reads less.

## The attack

By reading, no command widens a withdrawal that it does not show. `--undo` errs the other way: it also frees what another withdrawal has of the same files, if a newest version now spares that. It shows the number first.
