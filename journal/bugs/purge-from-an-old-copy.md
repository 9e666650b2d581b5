# A purge ran in an old copy of the folder

**Found** by an independent test of the steward's commands. It destroyed a record that the newest folder spared.

**Cause.** `purge` signs only the root's notice, and compared only that.

**Fix.** It refuses unless the folder's steward's notice is the network's, and looks again just before it delivers.

**Test.** `a_link_stays_spared_whichever_command_took_it_until_it_is_withdrawn_itself`

**Cost.** A restored backup needs `withdraw --again --overrule` first. It cannot know the links that were spared since, and the refusal says so.
