# `put` of a home folder failed on its own map

**Fixed.** Found by an independent attack on these fixes. It had sent everything.

**Cause.** [The last look](put-saves-half-a-scan.md) took the saving of the map for a change.

**Fix.** It passes over that network's files in the map's folder, and taking the lock no longer writes.

**Test.** `the_clients_own_map_is_no_change_and_a_file_beside_it_is`.

It [still failed](put-still-trips-over-its-own-map.md) if the map was saved before it had been sent.
