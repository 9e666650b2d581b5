# A rebuild takes a grant's name

Found by an independent test of the steward's commands, at 71c9db53.

**How it showed.** A grant with a name had published only to its register. A rebuild listed it as kept, and `put --into` its name then failed as revoked.

**Cause.** The root keeps a grant by the hash of its key and its name. Until the grant publishes there, that name is only in the lost ledger and in the publisher's word.

**Fix.** None, so it is **open**. The rebuild now says so before it asks for `--yes`, and a new grant helps. Three fixes were weighed, and none was built:

- Keep the grant for any name, or for every name that exists. Then whoever has it and the lost key can take those names.
- Have a register's versions carry the name. They have no field for it, so entries would change their encoding, and existing registers would still lack it.
- Refuse. A grant with no name looks the same, so nearly every rebuild would be refused.

**Test.** `testing/known-bugs/steward/rebuild-takes-a-grants-name.py`, which no longer accepts a warning.

**Cost.** None.
