# A purge deleted what another name had at the same path

**L2. Fixed.** Withdrawing a path of one name covered the same folder in every other name, so a purge deleted it from their newest versions.

**How it showed.** An outside review copied `archive/1912` to `drafts/1912`, and withdrew and purged the copy. No copy of the archive's scan was left. It went the same way with a name
whose version was a folder of the archive, and with a stranger's nameless folder.

**Cause.** `Paths::new` puts each line's path under every collection, and matches a line's root wherever that occurs. That suits a gateway, which has one collection. The steward used it for all names.

**Fix.** The steward uses `Paths::exact`. A line that was given by a name holds in that name's versions alone, and one that was given by a link only below that link. In a purge only the chosen
withdrawals cover paths, as any other may be undone.

**Tests.** `purge_takes_another_name`. `a_purge_spares_what_lies_under_a_withdrawal_that_is_not_chosen` passed before too, and guards what these fixes could have broken.

**Cost.** `withdraw LINK/path`, with the link of an old version, no longer covers that path in the newest one. The command says that it stays readable.

## The attack

Broken by a sibling, within one name. A withdrawal of a whole version covered every version with the same link. So a thief restored `letters@1`, the steward withdrew and purged the thief's versions as the guide
says, and the first version was lost. A whole version is now covered alone (`withdrawing_a_whole_version_covers_no_other_that_has_the_same_link`). No way across names was found by reading.
