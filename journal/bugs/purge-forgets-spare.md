# A second purge destroyed what the first had spared

**Found** by an independent test of the steward's commands. `purge 1 --spare LINK` and then the guide's `purge 1 2` deleted every copy of that record.

**Cause.** Each withdrawal had its own spared links. `purge` and `withdraw --again` stored none, and `--undo` dropped them.

**Fix.** `withdrawals.json` has one set for all commands. A link leaves it only when it is withdrawn by itself. Older files are read into it. A stored link that cannot be read stops a purge, but no withdrawal. If a spared link is withdrawn already, the command says which withdrawal to undo.

**Test.** `a_link_stays_spared_whichever_command_took_it_until_it_is_withdrawn_itself`

**Cost.** A spared folder that is lost needs `--give-up` in each purge until it is withdrawn.
