# Cached small files

A gateway keeps the headers of its answers for files of up to 32 KiB, and the release is built with thin link-time optimisation. Under `wrk`, two cores then serve 1.95 times as many cached files of 16 KiB. The lab, which checks every byte, shows only 1.6, and [1.2 and 1.6](after-people-first.md) on the merged code. So the aim of twice is missed.

**The problem.** A cached thumbnail took 46 µs: 17 in the kernel, 7 in hyper, axum and their layers (the cost of `/healthz`), and about 20 in our handler. The profile was flat. No function of ours had more than 1%, and allocating had 11%.

**The design.** `gateway/src/content/ready.rs` keeps an answer's headers with the two facts that they rest on: the deny list's edition, and the version that the name led to. Each use checks both, by the functions that a first request calls. The bytes still come from the cache of chunks, and the lease, the metrics and reading ahead are those of any answer.
A seeded test compares every answer with that of a router which has never been asked, while versions, denials and takedowns change. It fails if either check is taken out.

| option | why not |
|---|---|
| Keep whole answers for a second, as nginx's microcache does | A withdrawn file would be served for that second, and the time is a guess. |
| Keep the bytes with the headers | A second cache to bound and to purge. |
| Answer before the router | It saves about 3 µs more, but S3's dispatch, CORS and the metrics would be written twice. |
| Thin the handler, piece by piece | With so flat a profile we expected a third at best. Not tried. |
| mimalloc | No gain, below. It also [keeps idle nodes large](transport.md). |

## Figures

Requests a second, with the gateway on two cores of an idle machine with 32. The builds took turns. `wrk` had 48 connections and 1,000 files, and checks only the status. The lab (`lab reads --nodes 12 small,cores=2,seconds=5`) has 50 files, and checks every byte.

| build | `wrk` | user; system µs each | the lab |
|---|---|---|---|
| 0.5.0 | 28,300, 28,900, 28,700 | 43; 26 | 32,500, 31,200, 30,500 |
| kept headers | 52,800, 45,100, 43,000 | 18 to 24; 21 | 51,400, 46,600, 51,100 |
| and mimalloc, preloaded | 45,500, 42,900, 45,300 | 21; 23 | |
| kept headers and thin LTO | 56,100, 55,500, 56,400 | 16; 20 | |

**What stands in the way now.** The kernel has 20 of the 36 µs, with the reader's side of loopback, and the HTTP libraries 7. nginx took about 14 µs in an earlier trial, by `sendfile`, which would send bytes from a disk without verifying them.
