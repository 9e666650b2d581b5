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

**Cost.** The stripped Linux program grew from 55 MB to 71 MB, for the code that unwinds. Speed was not measured. The test programs `lab` and `liar` have no hook, and now unwind in a release build as they always did in others.
