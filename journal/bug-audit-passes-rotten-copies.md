# `audit` passed records that had no sound copy

**W5. Fixed.** `audit` and the fixity report called files sound of which every copy was damaged.

**How it showed.** One byte was flipped in all copies of three files of 1 MiB. `get` failed for each, and the report said `sound` or `short`. It also passed a withdrawn record whose copies were all rotten.

**Cause.** A holder proved one leaf of 64, and read no other. For a withdrawn chunk, its list alone counted.

**Fix.** Before the proof, the audit asks for the copy's stamp, which a node gives only once it has hashed the whole copy. Nodes now give a stranger the stamp of a withdrawn chunk too, as it has none of its bytes.
`--quick` says in its text and its JSON that it has checked nothing.

Without a link, an audit still knows only the chunks that some node lists. So a record that is gone from all nodes shows only in the audit of a link or a name that has it.

**Test.** `fixity_passes_unreadable_files`.

**Cost.** An audit has every copy read from its disk, and makes two or three calls for it where it made one. Anyone can learn which grant a withdrawn chunk was stored under. No format has changed.
