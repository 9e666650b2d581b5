# `rclone check` passes a cut file in an outage

**Open.** An independent test found it in the fix that had brought it in.

**How it showed.** While the gateway could serve nothing, `rclone check` found no difference in a file that was too short.

**Cause.** rclone's `HEAD` then gets 200 with no length, and an unknown length matches any.

**Why it stays.** With 503, `rclone copy` leaves the file out and `rclone sync` deletes it, both in silence, which is worse. An invented length would be shown by `rclone ls`, and cut files under `rclone mount`. `rclone check --download` fetches the file.

**Test.** `testing/known-bugs/gateway/rclone-check-passes-a-cut-file-in-an-outage.py`.
