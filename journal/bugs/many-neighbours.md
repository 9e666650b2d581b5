# A node kept only 112 neighbours in view

**P6. Fixed.** An adult with more than 112 neighbours never heard of the chunks that only the farthest of them had.

**How it showed.** An outside review put one adult alone in its half of a section, beside 150. After 180 s it still lacked chunks of which it was a holder.

**Cause.** Each chunk's claims were the bits of one `u128`, so the table of neighbours was cut off. Those left out never handed a chunk over, as they were its keepers.

**Fix.** The set of claims grows as needed, and the table has no limit but the section's size. That also removes the rules for leavers that were out of view, and for suspicions that found no place.
A first trial let the farther neighbours take turns. It reached only 560 in 180 s, and forgot who was dead while out of view.

**Tests.** `an_adult_that_is_alone_in_its_half_gets_chunks_that_only_far_adults_have`, `flags_behave_as_sets`.

**Cost.** 16 more bytes of memory for each chunk, and 16 again for each further 128 neighbours. In a section of over 113 whose radii are limited, a node now reconciles with every adult, and not with 112.
That was not tried with more than 151. No format has changed.

## The attack

Only by reading. A flag's claims are cleared before it is used again, and the share of the largest section is within what a neighbour accepts. No fault was found. Sections of over 151 adults were not run.
With all of this round's changes, the scenario with 150 adults takes 157 s of processor time where it took 114 s (one run each). Which change costs that was not traced.
