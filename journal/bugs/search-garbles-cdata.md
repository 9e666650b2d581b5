# A complete search missed words in CDATA

Found by an independent test that tried cases from other products' bug reports, at 71c9db53.

**How it showed.** It missed three of three files.

**Cause.** CDATA was read as a comment of HTML, which ends at the first `>`.

**Fix.** The tokenizer is told that CDATA is text.

**Test.** `a_word_is_found_whatever_markup_is_in_it_or_around_it`.
