# A version that was still undecided was called "not published"

**W28. Fixed.** When a section lost its quorum during a `put`, the error began with the words of a final refusal, and the version then appeared.

**How it showed.** In `testing/promises/run storm 801`, once in 57 versions. The command ended with that error, and gateways served its version 8 s later. The judge takes "not published" as final, and so counts this against D41.

It is mild. The sentence was true when it was printed, its end warns, and [the guide](../docs/commands.md) says that such a version may still appear. But the final refusals of `put` use the same two words.

**Cause.** `Error::NotPublished` puts the same words before both kinds of `PublishError`: a refusal, and an outcome that is not known.

**Fix.** The second now reads "the version is not known to be published". A refusal keeps its words, and the judge is unchanged.

**Test.** `a_version_that_may_still_be_decided_is_not_called_not_published`, which fails with the old words.

**Cost.** None.
