# Acknowledged writes were in no version

**Fixed.** An independent test of S3 found it in 0.4.0.

**How it showed.** Of 24 overlapping PUTs to one key, all got 200 and about 20 were in no version.

**Cause.** One version took several changes of one key.

**Fix.** A version changes a key once. Other writes of it wait for the next, unless they are the same object or fail on their condition. They take no place from other keys.

**Test.** `a_version_has_one_change_of_a_key_and_the_others_wait`.

**Cost.** One key takes one write a second. Of a crowd of over 50, the last get 503.
