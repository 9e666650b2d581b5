# A section that is cut off takes a revoked grant's writes

**Narrowed in 0.6.0, and the rest has no fix.** `steward revoke` succeeds only once every section has adopted the revocation, and names those that have not. So no write is taken after a revocation that was reported. Before then, a cut-off section still takes writes: see [why](#why-every-fix-costs-availability).

An independent test of the core found it, twice in two runs. A whole section and a gateway were cut off together, and the gateway's grant was revoked.
When the cut healed 25 s later, five uploads got 201 in the first tenth of a second, and all later ones 403. A frozen or killed section refuses them all.

**Cause.** The nodes hear each other throughout, so none doubts its notices. It is [W10](nodes-serve-what-is-taken-down.md) for revocations. In the simulator the section takes writes during the cut too.

**Test.** `a_section_that_is_cut_off_whole_takes_no_write_of_a_grant_that_is_revoked_meanwhile` is expected to fail.

## Why every fix costs availability

Take two runs. In one, the section and the publisher are cut off, and the grant is revoked outside. In the other, all other sections are switched off, and nothing is revoked.
The section and the publisher get the same messages in both, so they act alike. So a section that refuses the write in the first also stops writing whenever it is alone.
That does not cover the writes just after the cut has healed, which could be narrowed.

| way out | what it breaks |
|---|---|
| A lease: take writes only while another section answers | The second run. With two sections, the loss of one would stop all writes. Two that are cut off together would still take them. |
| A lease from the steward or the service | Every write would depend on one machine, and on clocks. |
| `steward revoke` ends well only once every section has confirmed it | It stops no write, and only tells the steward. |
| Delete such chunks afterwards | Nothing orders them against the revocation, and what a grant has saved before must stay. `withdraw --written-by` leaves that choice to the steward. |

## What was built

The third way. `revoke`, `reissue`, `announce` and `replace-key steward` wait until each section's own history shows the revoked list. That needs no confirmation, as an entry is never taken back, short of a re-founding.
A write needs the confirmation of a quorum at the section's newest entry, so none begins under the old list from then on. A section that has the same list from an earlier notice is not waited for, or one stopped section would fail every later `announce`.

**Test.** `revoke_names_a_section_that_has_not_adopted_it_and_succeeds_only_once_that_has`

**Cost.** One lookup of every section for each revocation. While any section is stopped, these commands fail after a minute, although the notice is in force elsewhere.

**Checked.** An independent test agrees with the arguments above and below: a section cannot tell its own isolation from the others' absence.

## Why the moment after a cut has no fix either

A message can be late by any time. So a run in which the cut heals, and the revocation is slower than the publisher's write, gives the section the same messages as one in which it is still cut off. Both runs above apply again.
To make the section ask another before each write is the lease of the first row.
