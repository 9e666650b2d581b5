# Paging back from `mets.xml` skipped every scan

Found by an independent test in a browser, at 71c9db53.

**How it showed.** Previous led only through the XML files.

**Cause.** Paging kept the extension that was being read.

**Fix.** It does so only from a record that has an image, where the reader has had a choice.

**Test.** `paging_goes_from_scan_to_scan_past_their_texts`.
