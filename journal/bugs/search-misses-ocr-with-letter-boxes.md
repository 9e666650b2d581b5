# A complete search missed hOCR with a box for each letter

Found by an independent test that tried cases from other products' bug reports, at 71c9db53.

**How it showed.** Tesseract's page was indexed as single letters.

**Cause.** Each `span`, and the white space between them, ended a word.

**Fix.** Nothing within an `ocrx_word` does, and the letters that Tesseract did not choose are left out. The test has Tesseract's own output.

**Test.** `a_phrase_is_found_in_each_output_of_tesseract`.
