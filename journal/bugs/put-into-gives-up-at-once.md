# `put --into` gave up at once if its name's section was silent

**Fixed.** Found by an independent test of agreement. It failed after 10 s of a pause of 40.

**Cause.** Each caller had its own loop, and most retried no lookup.

**Fix.** Patience belongs to the client. With it, every lookup, read and announcement waits for a section that is silent or behind, once any node has answered. Writers give it `--patience`, `get` ten minutes, and `ls`, `log`, `diff` and `audit` 20 s. Gateways and `status` have none, as they must say what is unreachable.

**Test.** `commands_outlast_a_section_that_is_silent_when_they_need_it`.

**Cost.** A command in a dead section fails later.
