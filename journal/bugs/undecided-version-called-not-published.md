# A version that was still undecided was called "not published"

**W28. Fixed.** When a section lost its quorum during a `put`, the error began with the words of a final refusal, and the version then appeared.

**How it showed.** In `testing/promises/run storm 801`, once in 57 versions. The command ended with that error, and gateways served its version 8 s later. The judge takes "not published" as final, and so counts this against D41.

It is mild. The sentence was true when it was printed, its end warns, and [the guide](../../docs/commands.md) says that such a version may still appear. But the final refusals of `put` use the same two words.

**Cause.** `Error::NotPublished` puts the same words before both kinds of `PublishError`: a refusal, and an outcome that is not known.

**Fix.** The second now reads "the version is not known to be published". A refusal keeps its words, and the judge is unchanged.

**Test.** `a_version_that_may_still_be_decided_is_not_called_not_published`, which fails with the old words.

**Cost.** None.

## The attack

The words are right for each kind of error. But two refusals that were not final were passed off as such, and so still read "not published".

- **A revocation that the section had not adopted yet.** Elders called the version invalid as soon as their newest notices revoked its grant. One that a quorum has backed [is decided all the same](revoked-grant-writes.md#the-attack).
  In the simulator the publisher was told "refused", and the name then had its version (`a_version_that_is_being_decided_as_its_grant_is_revoked_is_not_called_refused`, seen to fail). Until the adoption an elder now answers "busy", and still takes nothing.
  So that refusal comes one entry later. No format has changed. A first form of the test, which held up the precommits, passed without the fix: an elder that has precommitted confirms nothing. It now holds up the prevotes.
- **An elder with a thousand versions waiting** called the next invalid, although another elder might have it. It now passes over it, as over a competitor (`a_version_is_not_called_invalid_because_too_many_others_wait`, seen to fail).

By reading, every other "not published" comes before the request to the elders, or after a certified state has another version at that number. An error in reading that state's records claims nothing.

A third developer read both mends, and broke neither. A publisher counts only `Invalid`, from more than f elders at a confirmed generation. Such a refusal now rests on that generation's state, by which the next entry is judged,
and each elder then drops the version from those that wait. If the section never adopts the revocation, the version is called undecided.
