# Many sources that each held a little kept a reader out

**S24. Fixed.** A reply of a whole chunk got room only from a source that held more than a chunk, so sources that each announced a few short messages had readers refused.

**How it showed.** It was the flood of [S20](stolen-keys-and-many-sources.md): 80 sources each announced 30 messages of 16 KB, and sent none of them.

**Cause.** `Quota` judged greed by bytes alone. It also looked only at the greediest source, so one whose claims were all with the state machine shielded the rest.

**Fix.** A source's first claim comes before any other source's second, however small that is. And a source's only claim gives way only to a smaller first one, so the flood cannot take the reader's room back.

**Tests.** `many_sources_that_each_hold_a_little_do_not_keep_a_reader_out`, which was an expected failure, `a_sources_only_claim_displaces_smaller_ones_and_is_not_displaced_by_them` and
`a_source_whose_claims_the_machine_has_shields_no_other`.

**Cost.** On a full node, a reader or gateway with several replies under way loses its newest to a source that has none. No format has changed.

## What is left of S20's flood

A node has room for 28 replies of a whole chunk. So 28 sources that each asked for one, and took it slowly, still had the next such reader refused. That reader now
[gets it in pieces](stolen-keys-and-many-sources.md#the-flood). In the same way 16 sources held the wide windows that writers need, until [those got room of their own](stolen-keys-and-many-sources.md#slow-writers).

Each rule for displacing them that we thought of fails:

- If a newcomer displaces the oldest, then under an honest overload no reply ever ends.
- If a reply is safe for some seconds, or while it moves at some rate, the attacker asks afresh that often, or reads that fast. It then does just what honest readers on slow links do.

## The attack

By reading, nothing broke the rule. A first claim that finds too little to displace has still ended the claims that it found, but those were second ones, which any smaller first claim could end too.
