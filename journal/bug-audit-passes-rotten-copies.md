# `audit` passed records that had no sound copy

**W5. Partly fixed.** `audit` and the fixity report called files sound of which every copy was damaged.

Still open: `audit` without a link passes although a record that is in no name's newest version is gone from every node, so audit such a record by its link. Expected to fail: `an_audit_without_a_link_notices_a_lost_record_that_is_under_no_name`.

**How it showed.** One byte was flipped in all copies of three files of 1 MiB. `get` failed for each, and the report said `sound` or `short`. It also passed a withdrawn record whose copies were all rotten.

**Cause.** A holder proved one leaf of 64, and read no other. For a withdrawn chunk, its list alone counted.

**Fix.** Before the proof, the audit asks for the copy's stamp, which a node gives only once it has hashed the whole copy. Nodes now give a stranger the stamp of a withdrawn chunk too, as it has none of its bytes.
`--quick` says in its text and its JSON that it has checked nothing.

**What is left to try.** The outside check's `audit` scenario still fails for this, as its lost records have no name. The audit could walk the earlier versions too, and nodes could list what they have lost or set aside. A record that is under no name, and that all nodes have forgotten, nobody can miss.

**Test.** `fixity_passes_unreadable_files`.

**Cost.** An audit has every copy read from its disk, and makes two or three calls for it where it made one. Anyone can learn which grant a withdrawn chunk was stored under. No format has changed.

## The attack

The reviewer's script passes. An audit without a link still passed when a collection's record was on no node. It now walks each name's newest version, within the bounds of a takedown's walk (four million chunks for
a name), and counts those chunks too. Test: `an_audit_without_a_link_notices_a_lost_record`. That costs a read of their manifests. A publisher who names a chunk that does not exist now fails this audit, which is a true report.
