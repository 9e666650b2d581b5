# A newcomer with the least radius was never promoted after a merge

**H11. Fixed.** A newcomer with a very small disk went on asking for a radius that its merged section could not grant.

**How it showed.** An outside review held back such a newcomer's request until its section had merged. An hour later it still asked for a radius below the new least.

**Cause.** The least radius is a part of the section's span, so a merge widens it. `Resizer::update` only ever narrowed a newcomer's aim.

**Fix.** The aim of a newcomer, or of an adult that is growing, is never below the least radius.

**Test.** `a_newcomer_with_the_least_radius_is_promoted_after_a_merge`.

**Cost.** None is known. No format has changed.

## The attack

By reading, the floor also holds for a demoted adult and for one that is growing. The test passes six other seeds.
