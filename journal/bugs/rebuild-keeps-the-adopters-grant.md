# A rebuild keeps the old key's grant for adopted records

**Closed in 0.6.0.** A rebuild keeps no grant that staff do not name, and a withdrawal takes each of the others for a possible adopter: see [the decision](../ask-the-steward.md). The rest is the history.

Found by an independent test of the operator's tools.

**How it showed.** `steward adopt` had listed a file of three chunks that 0.3.0 had saved. The steward's folder was then rebuilt. The replaced key could still write a register's version (E121).
`steward withdraw` by the file's own link covered nothing and failed, as the file's adopted pieces spared it (E71). Its warning names those pieces, and withdrawing them too works round it.

**Cause.** That grant is known only by its label in the ledger, and a rebuild labels every grant "found in the network". Its secret follows from the old key, which a rebuild lacks, and nothing in its register tells it from a publisher's.

**Test.** `upgrade/rebuild-keeps-the-adopters-grant.py` is expected to fail.
