# Eight addresses use up a node's allowance

**S17. Open.** Each source may move three quarters of the hour's budget in rubbish, and nothing bounds their sum.

Still open: about eight addresses can use up what a node's monthly allowance has for readers, and so hide its records, and make it step aside within the month. Expected to fail: `a_few_dozen_sources_of_rubbish_leave_a_reader_a_chunk`, `strangers_alone_never_make_a_node_step_aside`.

## How it shows

With 500 GB, eight sources that send until they are shut out leave a reader no chunk in that hour. If they do so every hour, the node steps aside after 584 hours, and with a hundred after 50.
No chunk is lost, as stepping aside hands over first.

## The cause

`Allowance::shuts_out` looks at one source alone, and does not tell the chunks that it was given from what it sent unasked.

By reading, it has a sibling: a direct handshake does not show the dialler's key in time. So a member that shares its address with a source that is shut out cannot dial the node for that hour, though the node can dial it.

## What to try

No fix has been tried. Shut a source out once what it has moved, beyond the chunks that it was given or has had stored, passes a few MB in the hour. And shut all strangers out at a level below that of stepping aside.
Other sections' nodes and publishers are strangers too, so those that show a live invite or grant must be let in. For anonymous readers hiding cannot be ended: the allowance is a hard limit, and enough addresses take any budget by honest reads.
