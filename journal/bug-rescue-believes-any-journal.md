# `rescue` believed any journal

**Partly fixed.** Found by a review of the manual. By reading, one volunteer's journal could name any chunk as the newest version, or lift all withdrawals.

**Cause.** Nothing in a journal was verified.

**Fix.** A journal's version must be signed under a grant for its name, and only authentic notices replace earlier lists. **What is left:** a forged journal can choose among signed versions, or add withdrawals. Nodes drop the entries that would prove more.

**Test.** `a_journal_lifts_no_withdrawal_and_names_no_version_that_the_network_has_not_signed`.

**Cost.** A version counts as missing if its stamp is rotten in every copy. Its folder still comes out under its link.
