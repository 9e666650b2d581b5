# Two times at which the checkpoint is not to be had

**H8. Open.** A machine that was suspended for a month waits a day, and no new client gets in after `replace-key service`.

Still open: a machine that was suspended for a month finds its section only after a day or a restart, and after `replace-key service` no new client gets in until the new key has signed a checkpoint. Expected to fail: `a_client_that_was_suspended_for_a_month_finds_its_section`, `a_new_client_gets_in_just_after_the_services_key_is_replaced`.

Both show in the simulator as lookups that end with `Unproved`. No real machine was suspended. No fix has been tried yet, for lack of time.

**The suspended machine.** A map that was current within the last day never jumps to the checkpoint (`Recency` in `lookup/fallback.rs`). That day is counted on a clock that stands still during a suspension.
The drivers should clear `Recency` when a clock that counts sleep has gained a day. It must be the boot clock and not the date, or whoever sets the time could lift that defence.

**The replaced key.** `replace-key service` voids the old checkpoint, and brings none. It should sign and announce the first one together with the root's notice. To go on with the old one would not be sound, as its key may be a thief's.
