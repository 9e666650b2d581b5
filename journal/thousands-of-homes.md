# Reads from thousands of mixed homes

## The question

Do the aims for reading hold when one gateway faces thousands of mixed homes: at 250 uncached reads of 2 MiB a second, under churn, after a sudden loss of a tenth
of the nodes, and at a quarter of that rate while 55% are dark and while they return?

The aims are a p50 of 150 ms and a p99 of 350 under load, and in the blackout no failed read and a p99 of 800. No section may stop after the loss.

One machine cannot answer it. The run of 25,000 had records of 16 KiB and perfect links, and the runs on home links had at most 1,200 nodes, each of which
a gateway asked every few seconds. 5,600 idle nodes take about 20 cores. Serving 250 reads a second takes them 20 more, the gateway 7 and the emulator 6.
So 32 cores would be full before any fault. The fleet needs about 240 for its hosts, since an earlier return of only a fifth of the nodes more than doubled their load.
