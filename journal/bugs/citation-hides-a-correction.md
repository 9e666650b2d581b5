# A citation hid a corrected text

Found by an independent test in a browser, at 71c9db53.

**How it showed.** After `2.alto.xml` or `ocr/2.txt` was replaced, the page of `2.jpg` said that the record was the same.

**Cause.** Citations knew fewer forms than hits.

**Fix.** [They share one rule](hit-leads-to-the-wrong-scan.md).

**Test.** `a_citation_tells_of_a_corrected_text_wherever_that_lies`.
