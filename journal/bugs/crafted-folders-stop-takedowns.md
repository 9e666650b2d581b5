# A publisher made takedowns run for ever, or take a gigabyte

**S11. Fixed.** The search for what to spare had no bound on its depth, work or memory.

**How it showed.** In an outside review, a file of six chunks at a withdrawal's path gave `steward withdraw` 260 million manifests to open. 710 KB of nested folders made it, and a gateway, take 1.2 GB.

**Cause.** On the way to a line the search skipped no repeats. It kept a whole path for each waiting manifest, to any depth. And it forgot all but the last 200,000 to 400,000 manifests (K24).

**Fix.** Each name and each line has a walk of its own, with a `Budget` (`budget.rs`). A walk remembers every manifest together with its place among the lines' paths. It ends at fixed numbers of
manifests, named chunks, missing manifests, flawed or repeated ones, and waiting bytes, and goes 128 folders deep. A path is kept up to 512 bytes.

A trial simply stopped at that depth, so a purge would have deleted what lay below. Now whatever a bound cuts off is *unread*: a purge refuses until the steward gives that version up, and a withdrawal needs `--force`.

**Tests.** `withdraw_never_ends`, `deep_collection_exhausts_takedowns`, `a_walk_of_a_folder_that_is_mostly_in_vain_ends_early_and_says_so`. No test reaches the bounds on manifests, named chunks or covered chunks.

**Cost.** Up to 60 bytes of memory for each manifest of a name, where it was 16 MiB in all, and four walks run at once. So a publisher who really stores 14 million manifests costs a takedown 400 MiB and
the time to read them. A name with more than that must be given up before a purge. Junk that spends its line's budget may keep chunks out of a withdrawal, which says so.

## The attack

By reading, every walk ends. But a spent budget cost honest versions of the same name what they spared, which is [mended](purge-takes-earlier-versions.md#the-attack). A name may now spend 16 budgets, one after another.
