# An independent test of protocol 6

On real processes in namespaces, with the release builds of 0.5.0 and of this release. No run lost a byte or gave a wrong one.

| what we tried | outcome |
|---|---|
| 12 nodes of 0.5.0, upgraded one by one, with an old and a new gateway and publisher at work. Then each was killed in turn, all were restarted, two were paused, and the founder left. | No read or `put` failed. The rules changed with the tenth node. `audit` passed. |
| In that run, a write through S3 and at once an `rm` with a fresh `--map-dir`, 442 times. Also some 330 edits of one path in a row, by old and new programs. | One `rm` was refused, as all the elders restarted while it ran. It blamed "another publisher", and now names the restart among its causes. |
| The same `rm` after `aws s3 cp`, boto3 and `put --no-wait`, behind emulated homes with round trips of up to 200 ms and 2% loss. | None of 52 was refused. |
| Two sections, of which only `/1` was upgraded, and then merged. | The merged section went on under 5, and moved to 6 with the other nodes. Old and new programs worked throughout. |
| The same after a re-founding of `/1`. | Both sides worked, and merged only once `/0` was upgraded. `status` says "about to merge" meanwhile, and not why it waits. |
| A re-founding with 3 of 9 survivors upgraded, and then with 7. | First a clear refusal. Then the old survivors and the old dead joined again. A new name began above a thousand million, and its `@1` was not found. |
| An old `put` to a new name there. | It said nothing for the two minutes that we gave it. `docs/upgrades.md` now says so. |
| 11 nodes without relays for seven minutes: servers, one of 0.5.0, one with low limits, one that may send only from its own port, homes with forwarded ports and no way back in, two of them behind one router. | None that was reachable was called unreachable. A lost forward was noticed within 95 s, and its return within 60 s. |
| Among them, a home without a forward and without `--advertise`. | **It called itself healthy throughout,** as an elder that `audit` could not reach. [Mended.](../bugs/unreachable-holder-says-healthy.md#members-knock) |

We did not try relays, IPv6 or liars. By reading, a node is wrongly called unreachable if the only members that it can ask all sit behind routers that drop their knocks.

## The changed tests

[changed-tests.md](../changed-tests.md#for-060) has each verdict. Four scenarios had become laxer for their old runs: fifty newcomers, the order at a source, the leaver's four proofs, and the starved restart.
Nodes that stop at protocol 5 give a seed its old addresses, so each old run is back beside the new ones, with its old limit and timing. All pass.

The guard in `repair_is_in_time_on_slow_uplinks_that_would_carry_it_in_two_minutes` allowed five late seeds and 300 s. Two are late, with 204 and 238 s, and with 196 and 224 s in the old layouts. It now allows two, and 240 s.

`SECURITY.md` still named a second meaning that protocol 6 has closed.
