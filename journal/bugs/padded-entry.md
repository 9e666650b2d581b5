# One elder stopped its section with a padded entry

**S1. Fixed.** One lying elder could have the others lock on an entry that only just fitted a message, which they could then never propose again.

**How it showed.** An outside review built it in the simulator. With 18 of 19 elders honest and up, no entry was decided in an hour, and writes ended in `NoQuorum`.

**Cause.** An entry that adopts notices has the root's and the steward's. Only one had to be later than the section's, and the other was neither verified nor measured.
The liar filled that one until its proposal took exactly 512 KiB. To propose it again takes one more byte, for the valid round. Locks are on disk, so no restart helped.

**Fix.** Three rules, of which each of the first two would have been enough:

- An entry must carry exactly the notices that the state has afterwards, or those of them that are new.
- A change is valid only up to `Change::MAX_BYTES`, which is 32 KiB less than a message. The fullest batch that an honest elder can make is smaller.
- What travels with an entry is cut to fit: the contacts in an announcement, and the other entries of a page. A page could pass the limit with honest entries alone.

**Tests.** `one_elder_cannot_stop_its_section_with_an_entry_that_only_just_fits_a_message`, `an_entry_with_bytes_that_nobody_has_signed_is_invalid`,
`a_change_that_would_not_fit_a_message_is_invalid`, `a_page_of_large_entries_fits_a_message` and `the_fullest_batch_is_within_the_limit`.

**Cost.** The rules for entries have changed, and no format has. They refuse nothing that an honest elder could have sent, but for a merge whose sealed side is within 32 KiB of a whole message.

## The attack

A reviewer stopped a section again, with an entry of 120 KB and uplinks of 4 Mbit/s. Elders sent a locked draft to all others again every second. The copies shared the link, none arrived, and in the
simulator no entry came in 20 minutes. Any elder could make such a draft, as an entry could have 256 proofs that nothing needed. Both are mended:

- An entry may have two proofs for each invite or grant in it, and no more (`an_entry_has_no_more_proofs_than_its_invites_and_grants_can_need`). A large draft now takes many real grants, invites or reports.
- A draft is sent again at about 1 Mbit/s at most (`one_elder_cannot_stop_a_section_on_slow_links_with_a_large_entry`). That section now goes on after a minute. The cost: with 19 elders, a lost draft of over 6 KB is repeated later.

The real transport also gave a note up after 5 s, which the simulator did not. That undid the second point, and is [fixed](large-notes-never-arrived.md).
This was not tried on real processes. Each test above fails without its fix, but for that of the fullest batch, which only checks a sum.
