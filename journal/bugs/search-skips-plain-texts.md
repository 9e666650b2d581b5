# A complete search skipped plain texts

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** It missed texts that begin with "GIFT" or "BMD", and `page.123`.

**Cause.** It believed two-letter signatures, and any extension.

**Fix.** [One rule gives the type](texts-served-as-pdf-or-image.md). Every file that is not named as an image, a recording or a PDF gets a look at its first bytes.

**Test.** `a_text_is_searched_whatever_its_first_letters_and_its_extension`.

**Cost.** One more read for each such file.
