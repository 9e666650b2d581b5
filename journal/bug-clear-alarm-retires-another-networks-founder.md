# `clear-alarm` retired another network's founder

Found by an independent test of the operator's tools, at 71c9db53.

**How it showed.** With a trial network's ticket it exited with 0. The true founder's key could then never be retired, and a copy of its folder had a write acknowledged that the network lacks.

**Cause.** `steward/clear/mod.rs` never calls `ensure_own`, and retires only while nothing is retired.

**Open.** No fix has been tried yet.

**Test.** `testing/known-bugs/*/clear-alarm-retires-another-networks-founder.py`
