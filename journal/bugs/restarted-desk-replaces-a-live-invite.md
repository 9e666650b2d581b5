# A restarted desk replaced an invite that was in use

Found by an independent test of the steward's commands, at 71c9db53.

**How it showed.** With two of its ticket's nodes gone, it gave a second invite for a member.

**Cause.** It waited 2 s for a look at the network, and then decided on the last one, which was empty. Any older look lacks those who have joined since.

**Fix.** A replacement needs a state of the invite's section that a quorum has confirmed during the request. Otherwise the answer is 409. Only a visitor who has passed all other checks makes the desk ask, and four are asked for at once.

**Test.** The end of `a_lost_journal_is_mended_with_the_same_invite…`.

**Cost.** A replacement takes up to 25 s where nodes are dead, and there is none while that section has no quorum.
