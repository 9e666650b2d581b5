# Withdrawn words stayed in an index after a quick restart

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** They were still in `--index-dir` after 80 s.

**Cause.** The new gateway found the index locked by the old one, and used a temporary one for its whole run.

**Fix.** It tries the lock every 5 s, and then takes that index over.

**Test.** `a_gateway_takes_the_folder_of_indexes_over_once_its_forerunner_has_ended`.
