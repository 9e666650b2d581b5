# A `put` that was interrupted at its end undid a correction

**Fixed.** Found by an independent attack on these fixes. It was run again, as it advised.

**Cause.** [The kept base](resumed-put-undoes-a-correction.md) was forgotten before the wait for gateways.

**Fix.** Its own version is kept as the base until the link is printed.

**Test.** `a_put_that_could_not_report_its_version_undoes_no_later_one`.

**Cost.** One more synced file.
