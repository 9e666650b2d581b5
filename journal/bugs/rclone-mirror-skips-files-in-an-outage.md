# A mirror by rclone skipped files in an outage

Found by an independent test of the clients and connectors, at 71c9db53.

**How it showed.** With the nodes frozen for 23 s, `rclone copy` exited with 0 without 16 of 20 files, and `rclone sync` deleted them.

**Cause.** rclone 1.60 leaves out each file whose `HEAD` fails, and ours fetched a KiB to find the type.

**Fix.** rclone's `HEAD` is answered from the folder alone. Its `GET` then fails, which it does report.

A gateway that cannot tell what is taken down, or cannot read the folder again, answers rclone's `HEAD` with 200 and no length or date, for any path. That tells nothing, and the `GET` decides: `rclone_is_told_of_a_file_although_the_gateway_is_cut_off`. A `HEAD` that reaches no gateway still loses its file.

**Test.** `rclone_is_told_of_a_file_that_no_node_gives`.
