# A crawl's first requests can get people refused

**Open.** Found in the gate's model, [while tracing a crawl's start](../small-gains.md#a-crawls-start). It has not been seen on real processes.

**Cause.** The gate takes four steps of 200 ms in which newcomers ask for too much for a flood, and then refuses whoever would wait over 0.2 s.
Until a crawl's addresses ask again, they are such newcomers. With 64 addresses and 100 records a second that lasts 0.64 s, which can touch four steps.
With [a changed gate](../patches/narrow-window-as-a-crawl-begins.patch) that serves 50 records a second, 65 of 2,200 people were refused in forty such starts.
From 150 a second on none was, but 18 without that gate's rule that a flood must last into its latest step. It is not merged.

**Not tried.** A fifth step would mend this rate and not a lower one, and would add 0.2 s to the slowest reads of a true overload, which already miss their aim.

**Test.** `the_first_requests_of_a_crawl_at_twice_the_capacity_are_never_taken_for_a_flood`, expected to fail.
