# A restarted gateway went back a version

**Fixed.** A gateway serves no version that its saved map lacks.

Found by an independent test of the core. A gateway served `maps@2`, was killed within 10 s, and then reached only four nodes that had missed that version. It redirected `/c/maps/page` to `maps@1`.

A later independent test of the gateway needed no crash. With a full disk, a gateway served a correction, was stopped cleanly, and went back. With a hung disk it never ended, not even on a second signal.

**Cause.** At first the map was saved every 10 s. It was then saved before each new version, but a failed save was only logged, and one that took over a second was not waited for. At its end the client waited for the disk without a limit, and no longer listened for signals.

**Fix.** `Client::save_head` says whether the map on disk has a version, and a gateway takes up only those that it has. Until then that name's unnumbered URLs give 503, as the last version is known to be out of date. The driver remembers which versions are on the disk. So a hung or full disk stops no other name, not even after a restart, and a slow save counts once it has ended.
Closing waits 10 s for the disk, and a further signal ends that wait.

The test of that showed one more hang: a stopping gateway read its map again, to list its last uploads. That has a limit now too. An independent test of the fix then found that a gateway which started on a full disk refused a name's saved versions, once the name had moved. It now serves every number that its saved map has reached.

**Tests.** `a_gateway_that_starts_on_a_full_disk_serves_the_versions_that_it_had_saved`, `a_gateway_has_saved_each_version_that_it_serves`, `a_gateway_that_cannot_save_a_new_version_serves_neither_it_nor_the_last` and `a_gateway_whose_disk_hangs_ends_on_a_signal`.

**Cost.** Availability: a gateway whose `--map-dir` cannot be written to serves no new version, and takes no further S3 write to that name. Its `/readyz` still says ok, as it serves links. Each new version waits for one synced write of the map. That was not measured on a large map.
