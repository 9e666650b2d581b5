# A section that is cut off takes a revoked grant's writes

**Open, and no fix has been tried.** An independent test of the core found it, twice in two runs. A whole section and a gateway were cut off together, and the gateway's grant was revoked.
When the cut healed 25 s later, five uploads got 201 in the first tenth of a second, and all later ones 403. A frozen or killed section refuses them all.

**Cause,** by reading. The nodes heard each other throughout, so none doubted its notices. It is [W10](bug-nodes-serve-what-is-taken-down.md) for revocations. A lease would close it, and would stop a section that has its quorum (D5).

It has no test of its own yet, as the script depends on that tenth of a second.
