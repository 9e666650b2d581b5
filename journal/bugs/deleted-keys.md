# A deleted key could be confirmed by guessing it

**Fixed.** It was found by reading [the fix](upload-after-a-delete-turns-time-back.md) that had brought it in.

**How it showed.** A deletion through S3 left a row that the path alone opened, even once the folder was withdrawn.

**Cause.** The next write of the key needs the deleted object's time, and knows only the path. Whatever a gateway can find by a path, anybody can.

**Fix.** The name has one row, with the latest time of any deleted object and the address of the version before the last deletion. A new key whose write began before that time looks for itself in that version, and so on back. Only folders' pages have names, and those can be withdrawn.

| option | why not |
|---|---|
| Seal the row with the grant's secret | Other grants write to the same name. |
| Date every new key after the last deleted object | A lock file that comes and goes would date each long upload by its end. |
| Compare every version that deletes, as for `put` | A gateway would read them all after each start. |

**Test.** `deletions_leave_no_row_that_their_keys_open_and_move_no_other_keys_time`.

**Cost.** An upload reads the versions that have deleted since an object younger than itself was. If one is taken down, it is dated after them. A bound of 256 versions [has gone](times-from-one-state.md).
