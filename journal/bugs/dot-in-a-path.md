# rclone left out every file with a colon in its name

**W25. Fixed.** The gateway said 404 for a path with `./` in it, so the guide's `rclone` command silently skipped such files.

**How it showed.** The outside check mirrored a folder with `scan 10:30.tiff`. rclone ended with 0, and the copy lacked that file.

**Cause.** rclone puts `./` before a name with a colon, and does not resolve it. The gateway looked for an entry named `.`, which no folder can have.

**Fix.** The gateway drops such names before anything else sees the path, the deny list included. The commands still refuse them, as `rm NAME/.` would remove everything.

**Test.** `a_dot_in_a_path_is_the_folder_itself_and_leads_round_no_line`.

**Cost.** None.

## The attack

The test fails without the fix. By reading, the dots go after the URL is decoded and before both kinds of line are looked at, so `%2E` leads round none either. A line that has `./` in it leads nowhere, and is logged as a mistake.
The same check found another name that a mirror gets wrong ([W26](wget-and-percent-signs.md)).
