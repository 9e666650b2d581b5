# A label locked the ledger

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** After a label with U+FFFD, `revoke`, `invite` and `replace-key` failed.

**Cause.** The reader took each U+FFFD for a byte that it could not decode.

**Fix.** It does so only if the decoder has reported such a byte. Ledgers that were locked open again.

**Test.** `a_label_that_was_once_misread_stops_no_command`.

**Cost.** None.
