# A completion's late failure was no XML

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** After 55 s its body had two XML declarations. s3cmd crashed.

**Cause.** `s3s` adds a second one to a late error.

**Fix.** The gateway sends the spaces itself, and then the usual answer. Copies get them too.
At first that broke D142 in the scenario `s3`: six small copies and completions waited for their version for so long that they got a 200 and then their error, which boto3 reports as 500. One that has waited for its version for 5 s by then now gets a plain 503 at 54 s.

**Test.** `a_late_failure_is_the_same_xml_as_an_early_one`.

**Cost.** None.
