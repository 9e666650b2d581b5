# A publisher cut a name off from its past with a version whose record was taken down

**L13. Fixed.** A publisher signed a version, had its record withdrawn or purged as a file among his junk, and published it then.

**How it showed.** In an outside review's simulations, elders took a version whose record was withdrawn. They refused a request for one that was purged, but voted for it when an elder proposed it (K3).
All earlier versions are found through that record.

**Cause.** Only the records of decided versions were spared, and elders looked only at the list of purges.

**Fix.**

- A purge reads the start of every chunk that it would delete, and leaves what decodes as a version, and what it cannot read (`Client::sift`). So the root never signs such a record away, and nothing is lost.
- A withdrawal does the same for up to 10 s, but does cover what it could not read, as those copies may be on nodes that are off.
- Elders refuse a request for a version whose record is withdrawn.
- Each `withdraw` takes the records of all decided versions out of all withdrawals.

That left a record that was withdrawn before it was saved, and then decided with a lying elder's help or in a race. No rule for elders closes the race, as the version may be decided just before they hear of the list.
So a withdrawal no longer holds for a record: a node gives readers a withdrawn chunk of up to 1 KiB if its bytes decode as a version (`custody/serve.rs`). That is the steward's own rule, applied where the bytes are.

**Tests.** `what_could_be_a_versions_record_is_never_purged`, `a_version_whose_record_is_withdrawn_is_not_taken`, `one_elder_cannot_have_a_version_decided_whose_record_is_withdrawn`,
and with commands and a gateway `a_name_stays_open_although_a_versions_record_is_withdrawn`. The review's test for the purge had the root sign the list without the command,
so the first of these stands in its place.

**Cost.** A kilobyte is read of each chunk. A node reads its disk before it refuses a withdrawn chunk of up to 1 KiB. A file of up to 1 KiB that has the form of a version cannot be taken down. A chunk that no node gives stays withdrawn until a later purge.

## The attack

Only by reading. A purge leaves the records of all decided versions, whatever decodes as a version and whatever it cannot read, and elders check a version's pointers to earlier ones. No way to a loss was found.

A second reader asked whether the new rule serves withdrawn content, also by reading. Only a chunk that decodes as a version to its last byte gets out, whole or in ranges, and proofs and fetches are still refused.
Such a chunk can carry about 800 bytes of its author's choice. No manifest can be one, as its second byte is no letter or digit, so every folder and every larger file can still be taken down.
While a node lacks the newest list, it withholds a record that is on a piece which it has, or on the adopted list. That ends when the list is whole.
