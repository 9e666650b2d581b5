# In a network of one section, leavers left a single copy

**L7. Fixed.** In a network of one section, a leaver went once all who stayed had its chunks, even if that was one node.

**How it showed.** Seven of eight nodes left in good order, the eighth failed, and a saved chunk was gone. The [stricter judge](blind-sweep.md) found it in 11 of 450 seeds of `sim exodus`.

**Cause.** The root section cannot merge, so the rule for leaving asked there for only as many proofs as there were adults that stayed. It kept that number, even after more had joined.

**Fix.** The exception is gone: four proofs, always. [Five adults must remain](drained-section.md) as well.

**Test.** `leavers_do_not_go_while_fewer_than_four_would_keep_their_chunks`.

**Cost.** The last nodes of a network that is being wound up wait for ever, and their owners must stop them.

## The attack

By reading, and with new seeds of `sim exodus`, which first showed it. No path asks for fewer than four proofs.
