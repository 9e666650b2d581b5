# An update ended a node whose settings had been moved

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** The `--config` file was moved or badly edited while the node ran. At the next release, the new program and then the old one failed to start.

**Cause.** Nothing read the settings again before the stop.

**Fix.** The node does, and stays up until they are mended. So it does if they now name another folder or socket. `node status` says so.

**Test.** The end of `a_bad_release_is_refused_or_undone_and_a_node_that_is_needed_waits`. The script that found it waits for the update, which now rightly does not come, so it ends as not set up. An independent test confirmed that.
