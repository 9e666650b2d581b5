# `rclone sync --http-no-slash` emptied a mirror

**Fixed.** Found by an independent test of the mends. 0.4.0 does not have it.

**How it showed.** `copy` fetched nothing, and `sync` deleted every file, both with success.

**Cause.** Since rclone's `HEAD` reads no chunk, it had no `Content-Type`. With that flag, rclone tells files from folders by it.

**Fix.** It gets `application/octet-stream`.

**Test.** `rclone_is_always_told_a_type_of_a_file`.
