# A complete search still missed four kinds of word

**Fixed.** An independent test of [the first fix](search-trusts-a-guessed-encoding.md) found it.

**How it showed.** It missed a word that was broken beside its accent, an accent that was a file's last byte, a stray byte in UTF-8, and ISO-2022-JP.

**Cause and fix.** A byte in doubt now counts as a letter. Any text that is not valid UTF-8 is in doubt, whatever was guessed. The detector may now say ISO-2022-JP.

**Test.** `a_search_that_misses_a_text_in_a_guessed_encoding_is_not_complete`.

**Cost.** None.
