# One lost request kept a holder waiting for minutes

**P8. Fixed.** After its fetches had been lost for long, a holder waited up to ten minutes for the last of them, and missed promise 5.

**How it showed.** `sim exodus --seed 2701000442` at 9196d54: 180 s after the last fault, a holder still lacked a chunk that 17 others had.

**Cause.** That holder's requests for copies had been dropped for 1,100 s. Each timeout makes a node a quarter more patient, as its link may just be slow, and a chunk is asked of one source at a time. The gaps between its requests
had grown from 19 to 222 s. It sent the last at 1,402 s, the faults stopped at 1,475 s, and at 1,655 s it was still waiting for that one. A source that failed was also left alone for as long as the failure had taken.

**Fix.** When a holder's chunk has been on its way for a minute, the node asks for it once more, of each source in turn and every 30 s. If that request overtakes the first, the link is not to blame, and all old transfers are given up.
A source is left alone for a minute at most.

A lower limit on the patience would be simpler. But a link under about 1 Mbit/s would then time out on every chunk, and never get one.

**Test.** `a_holder_whose_fetches_were_lost_for_long_has_its_chunks_soon_after_that_ends`. The seed takes another course now, so it shows nothing.

**Cost.** One more transfer at a time, while one is over a minute old. A link that delivers chunks slowly gets none.

## The attack

By reading only. A hedge that succeeds also ends slow transfers that were getting on, but each success brings a chunk, so that cannot go on for ever. On a link too slow for any hedge, it takes one share among
the transfers. New seeds of `sim exodus` showed no late repair.
