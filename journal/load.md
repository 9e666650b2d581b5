# The load generator

The load generator sends requests on a fixed schedule, and times each from when it was due, so that a stall cannot hide. A failure counts as
slower than any answer, and every byte is checked. At 2 GB/s it takes a little over one core.

**The problem.** The project's number is the slowest 1% and 0.1% of reads while nodes fail. A generator can flatter that
number in several ways, and must not itself be the limit at the 2 GB/s that we aim for on loopback.
The figures below were recorded in bb35c31.

## What it refuses to hide

These follow from reasoning, and each is held by a test against a fake gateway (`testing/lab/src/load/tests.rs`).

- **Stalls.** A fixed set of clients stops asking while the store stalls, so a long stall costs only a few samples. Arrivals
  are therefore a Poisson schedule on a thread of their own, and times run from when a request was due. The closed loop is
  kept only for throughput. The report includes the generator's own lag.
- **Failures.** A quick 503 would otherwise improve a percentile. A failure ranks behind every success, and a percentile
  that falls on one is printed as `miss`. All samples are kept and sorted: runs have at most a few million, and a histogram
  would have needed a made-up time for a miss.
- **Wrong bytes before a cut.** Each piece is checked as it arrives, not the body at its end.
- **Caches and duplicates.** First reads come from records that nobody has read. The seed repeats the schedule and the
  sizes but never the data, or a second run on one network would find its writes already stored.

## Checking every byte

One core with AVX-512, pieces of 256 KiB, in a throwaway program:

| way | GB/s | |
|---|---|---|
| hash the body with BLAKE3 | 6.2 | cannot check a range, or a body that is cut |
| make the bytes again from BLAKE3's output stream | 5.2 | |
| make them again with wyrand, seeded for each 4 KiB | 6.7 | chosen |

The speeds hardly differ; we had expected the plain generator to be far ahead. It was chosen because it needs no vector
instructions (the others were not measured without them). Keeping the data in memory was not tried: first reads alone
would need 20 MB for each second of a default run.

## Its ceiling

Against a throwaway server that answers from memory, on a shared 32-core machine, with
`lab load --gateway … --same-size --writes 0 --first-reads 0 --ranges 0 --phases calm:5` (2 MiB records, one run each):

| mode | MB/s | p50 ms | p99 ms | own lag, p99 ms | the generator's CPU |
|---|---|---|---|---|---|
| `--clients 1` | 1,625 | 1.2 | 2.3 | | 1.1 cores |
| `--clients 32` | 9,289 | 7.1 | 14.2 | | 4.7 cores |
| `--rate 1000` | 2,061 | 1.5 | 2.8 | 0.3 | 1.3 cores |

So at 2 GB/s it takes a little over one core, and adds at most 1.5 ms to a read of 2 MiB.

## The mix

By count, a fifth of the records are about 100 KiB, three quarters about 1.8 MiB and 4% about 16 MiB; popularity is Zipf
with exponent 0.9. These are guesses at an archive of scans with a mean of 2 MiB, not a trace. With only 100 popular
records the sizes of the first few ranks move the result, so compare runs with the same seed, or use `--same-size`.
