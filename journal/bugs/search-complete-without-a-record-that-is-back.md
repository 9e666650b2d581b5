# A complete search lacked a text whose deny line was lifted

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** 44 searches did so over 0.8 s.

**Cause.** The collection serves a path at once, but its chunks count as covered until the collection has been searched. The index took that for a takedown.

**Fix.** After a lifted line or a new version, a covered chunk is only unavailable to the index until that search has ended. So the text is due, and searches are incomplete.

**Test.** `a_search_is_not_complete_without_a_text_whose_line_has_just_been_lifted`.
