# A complete search missed words with markup in them

Found by an independent test that tried cases from other products' bug reports, at 71c9db53.

**How it showed.** It missed 10 of 10 files of TEI and HTML.

**Cause.** All but twelve elements ended a word.

**Fix.** Whether a `span` ends a word differs from file to file. So a text has two readings, and both are indexed where they differ. The joined one also joins words that a hyphen breaks at a line's end, and leaves out what TEI marks as replaced.

**Test.** `a_word_is_found_whatever_markup_is_in_it_or_around_it`.

**Cost.** Most texts from OCR have a broken word, and so are indexed twice, though stored once. Not measured.

## The attack

An independent test of the fix found words that 0.4.0 had found: the parts of `Smith-<lb break="no"/>Jones`, two `damage` elements in a row, and a page after an unclosed CDATA in HTML. Each had been joined or hidden in both readings, and no longer is. A drop cap with a footnote's number was in neither, so an edge before a number now ends a word.
