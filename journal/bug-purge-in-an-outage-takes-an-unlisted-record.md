# A purge during an outage could break an unlisted record

**Found** by an independent reading of [the journal](adoption.md#the-attack-on-the-code). Four silent adults stop a purge only until they are removed. If they had all copies of an unlisted record's top page, the purge then deletes the small files that this record shares.

**Cause.** A purge noticed only missing manifests of known records, which are few among an archive's chunks.

**Fix, in part.** It now refuses while any chunk of a version or a listed record is on no member, unless that is withdrawn or given up. Nodes keep neighbouring addresses, so those that have taken one chunk away have as a rule taken its neighbours too. A chunk that the members' lists lack is asked for before it counts, as it may have been saved since.

**Test.** `a_purge_stops_while_a_chunk_of_any_known_file_is_on_no_member`

**What is left.** In a nearly empty network, the absent nodes may have had no known chunk to themselves. What remains then looks the same as if the record had never been saved. Refusing after any four recent departures was rejected: under ordinary churn no purge would ever run. `a_purge_spares_an_unlisted_record_whose_top_page_alone_is_away` is expected to fail.

**Cost.** A file that is lost for good stops purges until it is withdrawn, or named with `--give-up`.
