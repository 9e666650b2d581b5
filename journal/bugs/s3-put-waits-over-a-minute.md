# A small PutObject took 86 s to fail

**Fixed.** Found by an independent check of a storm's record against D40. boto3 gives up after 60 s, and so never heard the 503. 0.4.0 has this too.

**Cause.** The wait for the version began anew after the wait for the chunks.

**Fix.** It counts from the arrival of the body's last bytes, and lasts at least 5 s.

**Test.** `a_write_that_has_waited_for_its_chunks_waits_less_for_its_version` has the rule. The whole case needs two sections, and was run by hand on real processes.

**Cost.** A write whose chunks were held up now gets 503 where it might have succeeded after over a minute.
