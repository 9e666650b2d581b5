# A stored page ran its script

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** With the type `application/pdf;a=b, text/html`, Chromium ran the page in the gateway's origin.

**Cause.** The gateway judged the first type of the list, and browsers take the last.

**Fix.** A type with a comma gets the strictest sandbox.

**Test.** `browsers` in `s3_calls.py`.

**Cost.** A PDF with a comma in its type may not be shown in the browser.
