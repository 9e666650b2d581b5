# `rescue` called adopted pieces records

**Fixed.** Found by an independent test of rescues and upgrades. After `steward adopt`, the chunks of a file of 3 MB were reported as three records, with no word of `--links`.

**Cause.** Adoption lists loose chunks as files, and nothing says which register is an adopter's.

**Fix.** Any file's first piece is a full chunk. If a register lists one as a record, its records of one chunk are named as possible pieces.

**Test.** `a_register_with_pieces_or_without_its_list_is_named`.

**Cost.** A true file of exactly one chunk causes a needless warning. The pieces still need their link.
