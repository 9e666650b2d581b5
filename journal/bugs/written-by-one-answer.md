# `--written-by` took an honest record on one holder's word

**L5. Fixed.** A chunk counted as a thief's if the only holder that answered showed his stamp, and a purge then destroyed it.

**How it showed.** In an outside review one of nine copies went missing, and the thief wrote it again before repair did. With the other four holders off, the record was withdrawn and then purged (K2).

**Cause.** `Client::stamped_by` dropped the holders that gave no stamp, and never asked the spares.

**Fix.** Four holders must show that stamp, and no holder or spare another. The command says how many chunks it could not decide. It now treats a collection that cannot be read or confirmed as
any other withdrawal does, so `--force` gets it past a publisher's unreadable version.

**Test.** `written_by_one_answer`.

**Cost.** Nine questions for each chunk in place of five. Junk whose holders are off is missed until the command is run again. By reading, repair copies a stamp along with its chunk, so a thief's
could reach every copy of a record that has lost all the others.

## The attack

The test passed with one holder's word for enough, as the spares contradicted him. It now has a second part without that, which fails so. No way round the rule was found by reading.
