# A purge ignored `--spare` for a folder around its target

**Found** by an independent test of the steward's commands. A box was withdrawn by its own link, and deleted from the spared folder too.

**Cause.** Such a withdrawal holds wherever the box lies, and spared links were walked with it cut out.

**Fix.** In a spared link, a purge cuts out only what was withdrawn as a path in that very link. It names the link that spares.

**Test.** `a_spared_folder_keeps_a_box_that_was_withdrawn_by_its_own_link`

**Cost.** To delete the box after all, the steward withdraws `LINK/box` too.
