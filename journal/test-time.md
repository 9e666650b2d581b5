# The time that the tests take

[The last section](#lanes-for-060) has today's `.ci/run`. The others are of an earlier one.

`cargo test` builds each crate as one unit, optimised for size and without debug information, and runs eight tests at a time. It leaves the 50 slowest
of its 1,069 tests to `.ci/run`, which runs its stages side by side. From nothing it now takes just under 12 minutes on four cores, where the build alone took 15.

All figures are from four of the 32 virtual cores of a machine that others kept full, at high priority. The same build's processor time varied by a third
with their load. Nothing was measured on an idle machine.

## The build

| `cargo test --no-run`, from nothing | wall | processor | disk |
|---|---|---|---|
| before (`d038f33`) | 15:06 | 52 min | 6.2 GB |
| now | 7:11 | about 28 min | 1.5 GB |

`[profile.dev.package."*"]` takes precedence over cargo's default for macros and build scripts. So `syn` and some thirty macro crates were optimised at level 3,
which was about a sixth of the build. Half of it was our own crates, each built once more for its unit tests.

| the protocol and the simulator, at level 1 | processor time to build | to run three seeds |
|---|---|---|
| as before: incremental, with line tables | 274 s | 8.9 s |
| no debug information | 231 s | 7.9 s |
| and not incremental | 212 s | 8.1 s |
| and `lto = "off"` | 154 s | 13.2 s |
| **or instead `codegen-units = 1`** | 157 s | 6.3 s |

In a second trial, with the dependencies, level `"s"` took 221 s where level 1 took 262, and ran in 10.5 s against 13.4. Level `"z"` took 206 s and ran in 15.6.

`lto = "off"` and level 0 were rejected, as a slower program changes the timing of the fault tests. With the new settings, three tests on real processes took
23.5 s of the processor, where they took 25.2.

The price is that an edit rebuilds its whole crate, and that backtraces have no lines. `--profile edit` has neither fault.

## The tests

The tests on real processes mostly wait: 73 of them took 1,535 s in all, and 572 s of the processor. Yet four cores ran one network at a time. Now they
run eight, and the checker's runs are in the same binary, as cargo runs binaries one after another.

Left to `.ci/run` are the tests on real processes that take 55 s, or 19 s of the processor; the scenarios that take 6 s of it, which were three quarters of the
simulator's time; and three tests of the transport that wait for 15 s or more. `cargo test` keeps one run of the checker under faults, which judges all five promises, and these:

| promise | on real processes |
|---|---|
| 1 | `s12_a_section_that_dies_all_at_once…`, `s29_a_write_passes_one_hung_holder…`, `s43_an_upload_whose_copies_are_destroyed…` |
| 2 | `files_and_folders_of_every_shape_come_back`, `curl_tells_malformed…` |
| 3 | `s10_elders_that_die_one_by_one…`, `two_founders_with_one_key…` |
| 4 | `an_elder_with_an_old_disk…`, `a_map_from_an_old_disk…` |
| 5 | `s30_three_holders_die…`, `s42_a_copy_that_cannot_be_read…` |

An expected failure is never left to `.ci/run`, however slow. Two were: `repair_is_in_time_after_eight_neighbours_have_gone_at_once` takes 25 s of one core, and
`repair_is_in_time_on_slow_uplinks_that_would_carry_it_in_two_minutes` 8 s until it fails, both with `--profile edit`. The times below are without them.

The whole of `cargo test` took 11:48, and 36 minutes of the processor: 7:11 to build, 2:35 for real processes, 0:54 for scenarios and 1:08 for the rest.
The README's other command, `cargo run --release -- dev`, built in 6:33 and 1 GB, and its network was ready 4 s later.

## `.ci/run`

It took 25 minutes on 32 cores. Its first half now has all that keeps the processor busy: four builds, the lints, the scenarios and the sweep. The second has the real processes, which
fail if they are starved. The README's test used to make a release build in the midst of those. The 5,000 slow readers come last, and alone. With fewer than 16
cores the stages run in turn. It needs 138 minutes of the processor, so two cores will take over an hour.

On 20 cores of the full machine, from nothing, it took 19:28: 10:11 for the first half, 7:14 for the second, and 1:25 for the slow readers. The tests' build was
then the last to end, so the other stages of the first half now run under `nice`.

## Wrong guesses

- That most of the 22 minutes were the tests'. The build alone missed the aim.
- That one unit for every crate is best. Cargo began the protocol's tests last, and three cores stood idle for two minutes. That crate has four.

## Lanes, for 0.6.0

By 0.5.0 `.ci/run` took 42 to 46 minutes, in seven waves that each waited for their slowest stage. It now takes 19 on 32 cores, from a fresh clone. No test was dropped to gain time, and none runs twice.

- **The builds come first,** and the first that fails ends the run.
- **The simulator has a quarter of the cores,** from the moment that its own build ends. Its scenarios use the `sim` profile, in which the eight longest of the first 200 took under half of the processor time.
- **Real processes have the rest:** the suites, then all storms together, then the slow readers.
- **Each test on real processes has its own process, ports and process ids** (`.ci/apart.py`), and the longest start first.
- **Tools and earlier releases' programs are kept** in the user's cache. On a machine without them, add their builds: the three releases take 53 minutes of the processor.

This is the first run, of `fe9e3b2b`, in seconds. A build for Windows ran beside its first seven minutes.

| stage | from | to | processor |
|---|---|---|---|
| `format` | 2 | 6 | 4 |
| `last_releases` | 7 | 7 | 0 |
| `texts` | 7 | 20 | 7 |
| `build_simulator` | 7 | 180 | 927 |
| `fuzz_seeds` | 7 | 326 | 536 |
| `lints` | 7 | 362 | 716 |
| `release_build` | 7 | 491 | 2549 |
| `build_tests` | 7 | 522 | 3054 |
| `sweep` | 180 | 838 | 825 |
| `scenarios` | 180 | 1049 | 4434 |
| `known_bugs` | 522 | 633 | 40 |
| `other_tests` | 522 | 697 | 54 |
| `system_tests` | 522 | 747 | 769 |
| `unit_tests` | 522 | 753 | 464 |
| `network_tests` | 522 | 843 | 3558 |
| `default_storm` | 843 | 903 | 331 |
| `liars` | 843 | 907 | 99 |
| `smoke` | 843 | 955 | 165 |
| `router_tests` | 843 | 964 | 258 |
| `upgrade` | 843 | 969 | 275 |
| `storms` | 843 | 1017 | 646 |
| `slow_readers` | 1017 | 1126 | 81 |

| option | outcome |
|---|---|
| `cargo nextest` | Not tried. It is one more tool to build, and would need a wrapper for the namespaces all the same. A runner for `cargo test` is 80 lines, and CI still calls the README's command. |
| The scenarios in the tests' own build, on eight cores | 198 of 810 had ended after ten minutes, beside other work. |
| The routers' tests among the other system tests | At a load of 500, writes outran a newcomer in one, which is a known bug. They used to run one at a time, by a lock that separate processes do not share. They now go with the storms, which leave half of the cores idle. |

That crowded trial also failed `a_laptop_that_slept_for_a_day…`, with the laptop's old zone. By reading, the test took a status from before the sleep, and [it now waits for the new one](changed-tests.md#for-060). All 428 network tests and all storms passed at that load.

`cargo test` no longer keeps to eight tests at a time. In a fresh clone on 24 cores it took 881 s, of which 398 were the build, and 96 minutes of the processor (one run). An outside run of 0.5.0 on as many cores had taken 29 minutes. Four cores were not timed again.

**Wrong guesses.** We took the scenarios for the lesser half, but they need more of the processor than all network tests. And separate process ids are not enough: libfaketime names its shared memory by them, so `/dev/shm` must be separate too.

**What is left.** The builds are nearly half of the time. The two longest scenarios take nine minutes of a core each, also when optimised, and share their cores with one that uses all eight.
