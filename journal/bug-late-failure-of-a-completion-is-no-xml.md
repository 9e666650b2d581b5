# A completion's late failure was no XML

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** After 55 s its body had two XML declarations. s3cmd crashed.

**Cause.** `s3s` adds a second one to a late error.

**Fix.** The gateway sends the spaces itself, and then the usual answer. Copies get them too.

**Test.** `a_late_failure_is_the_same_xml_as_an_early_one`.

**Cost.** None.
