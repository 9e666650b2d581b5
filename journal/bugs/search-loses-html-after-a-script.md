# A complete search lost the text after a script

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** A script with `i<n` hid the rest of its page, and EndNote's XML had no words.

**Cause.** Scripts were read as markup, and any `style` was hidden.

**Fix.** HTML's scripts are raw text. Only HTML and SVG hide `script` and `style`.

**Test.** `a_word_is_found_whatever_markup_is_in_it_or_around_it`.
