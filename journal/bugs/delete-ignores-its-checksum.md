# DeleteObjects passed over its checksum

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** A list with one flipped bit and its true `Content-MD5` or CRC32 deleted another key.

**Cause.** `s3s` parses the XML and checks neither.

**Fix.** The gateway keeps a copy of the XML as it passes, and checks it as it does any body. So does a completion.

**Test.** `xml` in `s3_calls.py`.

**Cost.** A second copy of up to 4 MiB for a moment.
