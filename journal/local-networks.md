# Running a local network

`dev` starts one background process, which is the parent of all nodes and the only writer of `dev.json`. It calls a network ready only once
no handover or split is due, and each gateway has saved a file. Ctrl-C stops a node without making it leave its section.

Scripts kill and pause the nodes of `dev` from outside, call `dev add` every second, and read `dev.json` all the while.

## One keeper, not a lock around each command

The plain way is for each command to lock `dev.json`, start its nodes and exit. It was not built, for two reasons:

- Its nodes would be orphans. Where the first process does not wait for orphans, as in many containers, a killed node stays
  a zombie, and `kill -0` says that it lives.
- Nothing would run when a node is killed, so the ticket in `dev.json` would go stale with no command to refresh it.

So one background process is the parent of all nodes and the only writer of `dev.json`, and commands ask it over a Unix
socket. A parent can signal its child with no fear that the process id has been reused. Only after the keeper itself has been
killed does `dev down` go by the ids in the file, and then it checks each process's command line first. The foreground `dev`
uses the same keeper, which ends the network if that `dev` disappears, even by SIGKILL.

Networks side by side do not race for ports. A node takes another if its own is gone, and says which, and the keeper binds each gateway's port and
hands the socket down.

## What "ready" means

"All nodes are adults" is too early. In one start of 32 nodes, 29 were adults at generation 3 while the founder was still the
only elder, so killing that one node would have stopped the section for good. `dev` also waits until no handover or split is
due, and then saves a file through each gateway.

Release build at 5d38815, `time sectionstore dev --detach ...`, on 32 cores that other work kept at a load of about 260:

| | three starts | `dev add 1` | `dev down` | `dev` again |
|---|---|---|---|---|
| `--nodes 32` | 1.6, 1.5, 1.9 s | 0.02 s | 0.05 s | 1.2 s |
| `--nodes 200 --elders 7 --split-at 12 --merge-at 9` | 15.7, 18.8, 15.3 s | 0.02 s | 0.18 s | 3.6 s |

The worst that was seen for 32 nodes, at a load of 400 to 660, was 13.6 s.

## Not all at once

At first `dev` started every node as soon as the founder was up. With 1,000 nodes that took over three minutes on the busy
machine: all 999 invites named only the founder, which refused 3,248 requests from strangers and grew to 135 MB. Then 64 to 256
nodes joined at a time, each with a ticket that names up to 16 adults. The 200 nodes above then took 13.3 and 11.0 s, in a
debug build at a load of about 210. That was still too many for 1,000 nodes on a busy machine ([bugs.md](bugs.md#on-real-processes)), and now it is 48:
the 200 nodes took 12.9 s in a release build at a load of about 300.

## Stopping is not leaving

At first Ctrl-C and SIGTERM made a node leave its section. But a reboot would then move its chunks, and a machine full of
nodes would shrink the network. When five nodes of five were once told to stop together, four waited out their time limit,
as a section cannot let everyone go. Now those signals only stop the node, and `node leave` leaves.

## What pasting the advice found

A test pastes what `dev` suggests into a shell, which ends in `put` and then `audit`. Once, on a busy machine, the audit found
four copies. Those commands in a loop, on new networks of five nodes, failed 16 times in 318.

The first guess was that an elder can decide a join that it never saw, and then drops the newcomer's contact when it arrives
with the entry. The code did that, and no longer does, but the loop still failed 7 times in 188. A trace of the client's calls
showed the cause. `put` offers a chunk's address before its bytes, and when four holders had saved the chunk before the fifth
answered its offer, nobody was left to send the fifth its bytes. No promise was broken, as repair makes that copy, but a
writer should. It does now, and the loop passed 240 times in 240.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

`dev` also takes the parameters of `steward init` and the limits of `node`. It starts 16 nodes and a gateway unless told
otherwise, each a process that uses only loopback. Gateways take ports from 8080 up if those are free, and else any. `D` is
`sectionstore-dev` by default, with the logs in `D/logs`. `--abroad` puts the last N nodes outside a home region, and `dev.json` says of each node whether it is `"abroad"`. `add --zone abroad` starts more there.

It also runs a desk with 1,000 invites, of which one address gets 600 a day. Their label is `desk`.

The network is *ready* when all nodes are adults, no handover or split is due, and each gateway has saved one small file.
A sample collection has been saved by then, and its originals are in `D/sample`. `--detach` returns then. Without it, Ctrl-C stops everything. So do `dev down` and deleting `D`. Running `dev` on the folder
again brings the network back, with every node that it ever had.

The commands may overlap. `add` and `restart` return as soon as the processes run. A node that is killed or paused from
outside stays so. A wiped node keeps its address, and is admitted again once the section has removed its old self.

`D/dev.json` is private, kept current and replaced atomically. Its ticket names up to 16 nodes that are running. `state` is
`running`, `paused`, `killed`, or `failed` with the reason in `log`. The `pid` of the last two may by now be another process's.
