# A purge during an outage could break an unlisted record

**Closed in 0.6.0, as far as a loss goes.** The purge can still miss such a record, but [keeps a copy](../purge-copies.md), and `--forget` finds the record once it is back. Only a copy that is deleted while the record is still away loses it, which is the limit "purge".

**Found** by an independent reading of [the journal](../adoption.md#the-attack-on-the-code). Four silent adults stop a purge only until they are removed. If they had all copies of an unlisted record's top page, the purge then deletes the small files that this record shares.

**Cause.** A purge noticed only missing manifests of known records, which are few among an archive's chunks.

**Fix, in part.** It now refuses while any chunk of a version or a listed record is on no member, unless that is withdrawn or given up. Nodes keep neighbouring addresses, so those that have taken one chunk away have as a rule taken its neighbours too. A chunk that the members' lists lack is asked for before it counts, as it may have been saved since.

**Test.** `a_purge_stops_while_a_chunk_of_any_known_file_is_on_no_member`

**Cost.** A file that is lost for good stops purges until it is withdrawn, or named with `--give-up`.

## In a nearly empty network

There the absent nodes may have had no known chunk to themselves, and the chunks that remain look the same as if the record had never been saved.

**Fix.** The history does show it. A purge refuses if a section has removed four nodes as unreachable in its last 1,024 entries, and they are neither back nor revoked. To do so everywhere had been rejected, as no purge would run under ordinary churn. So this holds only while versions and listed records have under 256 chunks for each member. Above that, a sixteenth of one member's share lacks a known chunk with a chance of e^-16, and the first rule notices. A file of one chunk that is purged by its own link is exempt, as no record could spare it.

**Test.** `a_purge_spares_an_unlisted_record_whose_top_page_alone_is_away` now runs on real nodes. Its earlier form had only chunks in memory, and so no outage that anything could see.

**Cost.** A small archive that has lost four nodes of a section for good needs `--without-absent-nodes`, also if all their chunks were repaired. Its purges read each section's latest entries.

**What is left.** An outage that is older than those entries, or than the ones that members still give, goes unseen there. So does a top page that has rotted on every disk. `a_record_that_the_purge_could_not_see_stops_forgetting_and_is_mended_by_an_undo` shows the mistake and its cure.

**An independent test agrees that this cannot be prevented.** With that page on no node, the chunks are exactly those of a network in which the record was never saved, so no search can tell the two apart. To refuse after any departure, however old, would end all purges.
