# A version that was still undecided was called "not published"

**W28. Open.** When a section lost its quorum during a `put`, the error began with the words of a final refusal, and the version then appeared.

Still open: a publisher can be told "the version is not published, as it is not decided yet, though it may still be", and whoever goes by the first words is misled. No test in CI shows it yet.

**How it showed.** In `testing/promises/run storm 801`, once in 57 versions. The command ended with that error, and gateways served its version 8 s later. The judge takes "not published" as final, and so counts this against D41.

It is mild. The sentence was true when it was printed, its end warns, and [the guide](../docs/commands.md) says that such a version may still appear. But the final refusals of `put` use the same two words.

**Cause.** `Error::NotPublished` puts the same words before both kinds of `PublishError`: a refusal, and an outcome that is not known.

**To try.** Say "not known to be published" for the second. The judge is unchanged.
