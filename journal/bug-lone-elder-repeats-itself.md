# An elder that is alone in a height repeats itself

**P36. Open.** A section with nothing to decide is to be quiet, but one elder can go on sending its vote to the others every 5 s.

Still open: an elder whom others have asked for an empty entry, and who then forget that in a power cut, repeats its vote every 5 s for some minutes, which costs only those messages. Expected to fail: `an_elder_that_is_alone_in_an_empty_height_falls_quiet`.

**How it showed.** In the sweep, at [seed 2007505](bugs.md). In the test, the elder still sends 36 messages to three others in the fourth minute.

**Cause.** More than f elders' wish starts a height, and an elder repeats its messages until that is decided. The others ignore one elder's wish, or one liar could keep them busy.

**Not fixed.** The repeats also wake elders that return after a lost quorum. By reading they end within about ten minutes, when the others ask for an empty entry themselves.
