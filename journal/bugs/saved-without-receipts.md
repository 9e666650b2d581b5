# "Saved" was said of chunks that had no sound copy

**L6. Fixed.** A second `put` of a large folder, and `cp`, gave out a link or a version without receipts for its chunks.

**How it showed.** A reviewer changed one byte in every copy of a chunk, and put the folder again, as `audit` advises. `put` printed the link and
"sent 0 B", and `get` failed. `cp LINK` published a version although a chunk of the link was on no node.

**Cause.** For a folder of 1,000 entries or more, `put` skipped the chunks of its last link that four holders claimed. A claim was an unsigned
look at a file's length. `cp` read one byte of each of 16 chunks.

**Fix.** Both shortcuts are gone. `put` gets receipts for every chunk, and a holder checks its whole copy before it signs. `cp` reads every chunk
as a reader would, and writes it like any other (`Publisher::put_link`). So it also mends what is short of copies, and refuses a tree that no reader could read.

`mv` and `rm` get receipts only for the pages that they make. All else in their version is in the newest one already, so they announce nothing new.

**Tests.** `second_put_trusts_rotten_copies`, `cp_publishes_no_link_with_a_chunk_that_is_on_no_node`, and
`a_link_is_put_again_only_if_each_of_its_chunks_is_acknowledged`.

**Cost.** A second `put` makes each holder read each copy. [The earlier measurement](../ingest.md) of the two ways was 52 s against 4.4 s, and it was not repeated.
`cp` downloads all that it copies, and fails on a record that has been taken down. No format has changed.

## The attack

The reviewer's script passes. `restore` broke the rule: it announced a version with a record that had left the collection and been lost since. It now compares the two versions, and reads and gets receipts for
all that the newest lacks (`Publisher::put_back`), or for everything if they cannot be compared. It passes over what has been taken down, or one withdrawn record would bar a version for good.
That costs about a `get` of what comes back. Tests: `restore_brings_back_no_record_with_a_chunk_that_is_on_no_node`, `what_is_put_back_is_what_the_current_version_lacks`.

A loss in a part that a change leaves alone does not stop it, and that breaks no promise. Each chunk there got four receipts for sound bytes when `put`, `cp` or `restore` brought it into the name, and has been in
every version since. The change does not say that it has saved that chunk again, as a second `put` did. If the chunk is lost, the earlier version has lost it too, and `audit` reports that. To refuse would
save nothing, and would bar even the changes that replace or remove lost records, unless one change dealt with them all.
