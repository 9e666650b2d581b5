# A cut ZIP opened as the ZIP within it

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** Python tested the cut download as sound, with the inner ZIP's entries.

**Cause.** Tools look for a directory in the last 64 KiB.

**Fix.** A ZIP that fails sends 128 KiB of a line that says so, before it is cut. A connection that breaks just there can still leave such a file.

**Test.** `a_cut_zip_neither_opens_as_the_zip_within_it_nor_can_be_resumed`.
