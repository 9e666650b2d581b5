# A mirror by wget was empty without a quorum

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** At `/c/NAME/` it exited with 0, and fetched no file.

**Cause.** It was sent to `/c/NAME@N/`, which `-np` does not enter.

**Fix.** wget gets 503 for such a folder.

**Test.** `wget_is_not_sent_to_a_folder_that_it_would_not_enter`.

**Cost.** D45's redirect no longer holds for wget at a folder. The numbered URL still works.

## The attack

The first fix took a final slash for a folder. An independent test found that this refused `?zip`, and missed a folder without its slash. It now goes by what the path leads to.
