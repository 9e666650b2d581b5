# A holder that no new caller reaches said that it was healthy

Found by an independent test of the core, at 71c9db53.

**How it showed.** 200 s after its forwarded port was lost, `node status` said "Reachable: yes", while `audit` failed.

**Cause.** One accepted connection since the start counts as reachable for ever, and probes use flows that exist already.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/unreachable-holder-says-healthy.py`
