# A purge destroyed an acknowledged upload

**Found** by an independent test of the steward's commands. A gateway was killed before it had listed an upload, or `put` ran out of patience. A purge of a box with the same file deleted it.

**Cause.** Until it was listed, the network had no trace that such a file had been saved by itself.

**Fix.** Whoever gives out an unlisted link first saves a *bookmark*, an ordinary chunk with that link. The search for unlisted records reads every small chunk that nothing reaches, so it finds those. A thief's bookmarks bear his stamp, and go with `--written-by`.

| option | verdict |
|---|---|
| List before answering | A busy gateway or a loop would get one save in 30 s, and one stopped section would fail all. |
| Have a purge refuse while a gateway is off | Nobody knows all gateways, and a finished `put` is always off. |
| A bookmark at any address | Each small upload would need a second section. |
| **A bookmark whose address shares 12 bits with a chunk of its record** | Chosen. A counter in it is raised until that holds: 4,096 small hashes on average. |

The tests had given `put` 30 s for its listing, where users had 3. Both now have 10.

**Test.** `a_purge_spares_an_upload_whose_gateway_was_killed_before_it_listed_that`, `a_put_that_could_not_list_its_link_is_spared` and `a_bookmark_spares_a_record_inside_another_unless_it_is_taken_down_itself`

**Cost.** Each upload through a gateway waits for one more small write, and leaves one more chunk, which every takedown reads. A `put` whose register's section is stopped takes 10 s, and not 3. Gateways of 0.4.0 leave no bookmarks.
