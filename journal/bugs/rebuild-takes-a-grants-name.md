# A rebuild takes a grant's name

**Closed in 0.6.0.** A rebuild keeps a grant only if staff show it, or state its name: see [the decision](../ask-the-steward.md). The rest is the history.

Found by an independent test of the steward's commands, at 71c9db53.

**How it showed.** A grant with a name had published only to its register. A rebuild listed it as kept, and `put --into` its name then failed as revoked.

**Cause.** The root keeps a grant by the hash of its key and its name. Until the grant publishes there, that name is only in the lost ledger and in the publisher's word.

**Fix.** None, so it is **open**. The rebuild now says so before it asks for `--yes`, and a new grant helps. Three fixes were weighed:

- Keep the grant for any name, or for every name that exists. Then whoever has it and the lost key can take those names.
- Have a register's versions carry the name. They have no field for it, so entries would change their encoding, and existing registers would still lack it.
- Refuse. A grant with no name looks the same, so nearly every rebuild would be refused.

**Test.** `testing/known-bugs/steward/rebuild-takes-a-grants-name.py`, which no longer accepts a warning.

**Cost.** None.

## An attempt: the register lists a file with the name

[The patch](../patches/names-in-registers.patch) has a named grant list a small file with its name on its register's first page, and the census read that. It needs no new entry, and the script passes with it.

We left it out, for two reasons.

- **The file is a record that nobody has saved.** Every reader of registers gets its link, in both releases. Of the first five tests of registers, four had not ended after a minute, as they wait for exactly the links that were put.
  By reading, `audit` would count the file and `rescue` would write it. To hide it takes a rule in each reader, while purges must still spare it.
- **It helps no register that exists.** For those no fix is possible. Take a grant that has the name `letters`, and one without a name, for which a thief of the lost key has signed `letters`.
  The network holds the same bytes, and the publisher shows the same grant. The root must refuse the second, so it cannot keep the first.
