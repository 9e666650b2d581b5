# Four dead adults made a command say that no node answers

**W19. Fixed.** A steward's command asked only four neighbouring adults for the network's notices, and failed if those were dead.

**How it showed.** `written_by_one_answer`, which kills four of seven nodes, failed in `.ci/run`, and then in 2 of 36 runs: `steward withdraw` ended with "no node of the network answers" while three did. The outside review had not found it.

**Cause.** `Client::fetch_notices` asks the four adults that are nearest to a random address. It had no second try.

**Fix.** If none of the four answers, it asks the next 32. A gateway does not, as it soon asks again at another address. The test that failed is unchanged.

**Test.** `notices_are_fetched_although_the_first_adults_that_are_asked_are_dead` fails without the fix.

**Cost.** Where no node answers at all, such a command takes up to ten seconds longer to say so. No format has changed.

## The attack

No caller's time limit is broken. But `put` and `audit` allowed five seconds for the notices, which four silent adults used up, and then went by the lists that they had. That was [W20](old-lists-of-takedowns.md).
