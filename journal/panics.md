# What a panic costs

A panic in a library costs a gateway only the request that caused it. Every other panic still aborts the program, in every command. A hook decides that, so the release unwinds and no longer has `panic = "abort"`.

**The problem.** An independent test sent one S3 request without keys, whose date had hyphens. `s3s` 0.14 subtracts `'0'` from a character before it checks for a digit, our release checks overflows, and the gateway aborted. Reading `s3s` found a second: it slices the metadata `=?=` from 2 to 1. Our fuzzer had always signed rightly, so it never damaged a date.

| option | why not |
|---|---|
| A newer `s3s` | It needs a newer Rust, and the next library's panic would end the gateway again. |
| No overflow checks in libraries | It hides the first panic, and not the second. |
| Catch every panic of a request | Our own broken invariants would leave a gateway half alive. |
| Catch only around calls into parsers | `s3s` calls our code from inside its own, and hyper parses before any of ours runs. |

**The design.** `gateway/src/panics.rs` has it. The hook lets a panic unwind only if the thread is serving a connection or reading a record's words for the index, *and* the panic's place lies outside `crates/`. `unwrap`, `expect`, `assert!`, indexes and overflows all report our line. The request gets 500, or its body is cut, and `sectionstore_panics_total` counts it.

**What it cannot tell.** If we misuse a library that reports its own line, that also costs one request and not the process. A lock of ours that it unwinds through is poisoned, and its next user aborts. A stack overflow or a failed allocation still ends the process.

**Screens.** Dates with signs in them get 400 before `s3s` sees them. Every request now takes the detour of `s3/detour.rs`, so `s3s` parses no metadata, and no other header that we read ourselves. That parses a request's path and query twice.

**The trial.** A release build with the hook and without the screens answered the three mistyped dates with 500, and went on. The fuzzer found the date in it within 20 s. With the screens, 116,000 damaged requests caused no panic.

**Cost.** The stripped Linux program grew from 55 MB to 71 MB, for the code that unwinds. It also costs about an eighth of a gateway's cached small reads: see below. The test programs `lab` and `liar` have no hook, and now unwind in a release build as they always did in others.

## What unwinding costs

We had guessed that it costs nothing while nothing panics. These are cached files of 16 KiB a second, on two cores of an idle machine with 32 (`lab reads --nodes 12 small,cores=2,seconds=6`). The builds took turns.

| build | run 1 | run 2 | run 3 |
|---|---|---|---|
| 0.5.0 | 26,700 | 24,600 | 28,100 |
| `fe9e3b2b` | 23,600 | 21,700 | 25,900 |
| the same with `panic = "abort"` | 27,400 | 27,400 | 27,400 |

So unwinding is all of the loss, and the new rules for ranges, denials and deadlines cost nothing there. We keep it, as a request must not end a gateway.
Link-time optimisation has since [gained about as much](cached-reads.md).

Among 600 mixed homes (`faults,rate=48,seconds=73`, then `small,cores=2,seconds=8`), three runs of each in turn gave these. No read failed, and no run was void.

| | 0.5.0 | `79d29371` |
|---|---|---|
| p50, ms | 145, 144, 144 | 143, 144, 142 |
| p99 | 249, 271, 248 | 262, 242, 241 |
| the gateway's processor seconds a GiB | 13.6, 13.7, 14.1 | 14.3, 14.2, 13.5 |
| the nodes', beyond idling | 43.7, 41.1, 40.8 | 45.0, 46.3, 45.6 |
| cached small files a second | 30,000, 30,300, 29,100 | 23,700, 23,800, 26,600 |

The nodes' figure is 11% worse. Its cause was not traced, and the whole runs took the same processor time.
