# DeleteObjects dropped CDATA

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** `Smith<![CDATA[ & Sons]]>` deleted `Smith`.

**Cause.** `s3s` leaves out CDATA.

**Fix.** XML with CDATA is refused. It cannot be rewritten first, as its hash is signed.

**Test.** `xml` in `s3_calls.py`.

**Cost.** Valid XML is refused, though none of the programs that we ran writes it.
