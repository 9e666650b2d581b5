# A failed disk under the index ended the gateway

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** One search gave SIGBUS.

**Cause.** The index is mapped.

**Fix.** [Each range is first read in the ordinary way](bad-sector-in-the-index-kills-the-gateway.md). The test shortens a file, which gave the same signal.

**Test.** `an_index_that_is_damaged_while_it_is_open_is_made_anew_and_gives_no_wrong_answer`.
