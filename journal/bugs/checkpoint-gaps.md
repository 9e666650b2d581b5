# Two times at which the checkpoint was not to be had

**H8. Fixed.** A machine that was suspended for a month waited a day, and no new client got in after `replace-key service`.

Both showed in the simulator as lookups that ended with `Unproved`.

**The suspended machine.** A map that was current within the last day never jumps to the checkpoint (`Recency` in `lookup/fallback.rs`). That day was counted on a clock that stands still during a suspension.
Both drivers now tell their machine how far the boot clock is ahead of that one (`os::time_asleep`), and `Recency` adds it. The date would not do, as whoever sets the time could then lift that defence.
No real machine was suspended, and the code for macOS was not compiled. A virtual machine that is frozen from outside may see the time on neither clock, and then still waits, or must be restarted.

**The replaced key.** `replace-key service` voided the old checkpoint, and brought none. With `--trust-map` it now signs the first one from the user's saved map, and announces the two together. Its client knows of the
new key from the start, so the old key's checkpoints cannot move that map. If it cannot sign, it replaces nothing.

That takes a flag and a ticket, since only the staff know whether a map is from before the theft, and everyone who started from the old key gives up their map for this checkpoint. Without such a map at hand there is nothing
that a new client could safely start from: the old checkpoint may be the thief's. The command then says what must follow, and new clients are refused until it has.

**Tests.** `a_client_that_was_suspended_for_a_month_finds_its_section`, `a_new_client_gets_in_just_after_the_services_key_is_replaced`, and for the command `a_replaced_services_key_comes_with_its_first_checkpoint`.

**Cost.** A driver reads two more clocks for each event.

## The attack

Only by reading. The time asleep can waver by a second, which does not matter beside a day. The first checkpoint is not stored where the service keeps its last, and the service takes it up all the same, as it has signed none
with that key. Nothing was found.
