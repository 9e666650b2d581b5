# A double click lost a desk's invite

Found by an independent test in a browser, at 71c9db53.

**How it showed.** "Fetch my invite" and "Replace it" ended in a refusal, and the invite was never shown. "Get an invite" used two, and a reload another.

**Cause.** A browser shows only the second answer, and the desk answered once.

**Fix.** Each form has a random field, and the same form gets the same answer. A script that disables the button would not help a reload, and the page has none.

**Test.** `a_form_that_a_double_click_sends_twice_shows_one_invite_both_times`, which sends the page's own fields with curl.

**Cost.** The desk has the volunteer's half of a key in memory until the invite is used, for an hour at most while visitors come.
