# A `put` that had failed at its start undid a correction

**Fixed.** Found by an independent test of the clients. 0.4.0 has it too.

**How it showed.** A `put` failed as its machine was offline. A colleague corrected a file, and the second run brought the old one back in silence.

**Cause.** A run kept its base for the next only once the network had named one.

**Fix.** Before it asks anyone, it keeps its time and the version in its saved map. The next run counts as [a slow start](put-with-a-slow-start-overwrites-a-rival.md) from there. That also holds if the path is missing, as on a disk that is not plugged in, which our first fix had left out. A test of the second found that it missed a symbolic link to such a disk, which is now followed too, and a test of the third that it missed such a link with a final slash.

**Test.** `a_put_that_has_reached_no_node_counts_from_that_run`.

**Cost.** The second run can refuse once for a change that came before the first, if this machine had not seen it.
