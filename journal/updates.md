# Nodes update themselves

The root's notice names a release, as a number and the link of a folder of programs. A node whose owner has agreed fetches its program, excuses itself, and stops once its section says that it can be spared.
The installed program is never replaced: it runs the newer one as its child, and goes back if that fails.

## The problem

Each of 25,000 volunteers had to fetch and start an unsigned program, and a node two protocols behind counts as gone. The cure runs the archive's code in every home, so the design was attacked by reasoning before it was built.
Only the chosen options were built.

| question | option | verdict |
|---|---|---|
| Who signs | The steward's key | `steward withdraw` takes that key online. |
| | A key for releases, named by the root | A seventh secret, whose thief can do more than the root's. |
| | **The root, in its notice** | The notice is ordered, reaches every node, and is passed on by 0.3.0. It costs each ticket about 50 bytes. The root's thief now also gets the willing homes. |
| What is signed | A link that `put` has printed | Whoever owns the publishing machine would choose the program. |
| | **A link worked out beside the key** | The signer sees the files' checksums. |
| The download | A client beside the node | Two transports would each use the owner's whole rate, and the second would ignore a pause. |
| | **Calls on the node's own transport** | Chunks prove themselves, so the node only asks the way, and needs no map. |
| When to restart | At a random time alone | Machines that were off at their time all come on in the morning. Nor does chance know that a third of the elders are away. |
| | A slot on the clock for each member | Clocks differ, and a restart has no bound. |
| | A lease from the elders | A new kind of entry, and none is decided while the fault that the release mends stops the section. |
| | **At a random time, excuse oneself, and then count the others** | Of any nodes that go together, the last to excuse itself has counted none of the rest. A restarted elder counts only after its roll call. |
| Replacing the program | Write over it | The units forbid that, and so does `Program Files`. |
| | Count failed starts, and `exec` | In a terminal nobody starts it again, a hang is never counted, and Windows has no `exec`. |
| | **A parent that stays** | One way for all systems. It costs an idle process, and the parent is never updated, so it does little. |

## The attack

| attack | answer |
|---|---|
| An old notice, or an old program under a new number | Notices are ordered, a node takes only a higher number, and the program must print the number that was signed. |
| A peer crashes nodes, to send them back to a program with a known hole | That works only in a program's first ten minutes at work. |
| An automatic restart applies `--capacity` again, which the owner has lowered since | The child ignores those flags. |
| A node that is leaving restarts, which takes the leaving back | It does not take its turn. |
| A broken-into service plants a program, and its owner starts the node with `sudo` | Checking the signature again would not help, as the root's key comes from the same folder. Nothing is run unless the folder is the user's own, and private. On Windows only the second is checked. |
| A second start on the same folder fails, and is blamed on the new program | It is refused before any child starts. |
| The link is down during the trial | The node goes back, and tries again in a day. |
| The new program converts the folder, and then fails | No older program could open it, so the launcher stays with the new one. |
| A power cut | Six files each appear whole and in order, and the launcher checks the program's checksum at each start. |

### A second attack, on the built code

| attack | result |
|---|---|
| The owner turns updates off during the download, which may take hours | **It went on, and the program was run** for its number. Now it ends, and consent is read again before the program runs. |
| A release prints its number, and otherwise exits with 0 | **The launcher ended too,** as it would at every later start. No service restarts after a success, and the section would remove each such node and then spare the next. With 75 it would go round for ever. Now any end before the first work fails the trial, unless that process has left the section. |
| Staff type 4.1.0 for 0.4.1 | Nodes refuse it, but **no lower number could ever be signed again.** Now one can, after a halt. |
| A ticket has a release under another key, which outranks all of the root's | Held. |
| The root signs a number below the node's | Held. |

## Measured

On loopback, one run each, in the default build.

| | |
|---|---|
| 40 nodes with seven elders to a section, of which 38 agreed, and no spread. The release was a script around the same program. | Each of the 38 started it once. The run took 24 s with the founding. 230 records were saved and read back meanwhile, and none failed. |
| A real program of 65 MB, with its number patched | A node was off the network for 0.1 to 0.2 s. One with a limit of 20 Mbit/s came 23 s after one without, where the bytes alone take 26 s. |
| The launcher's own memory | 4 MB |

**A wrong guess:** that the test could freeze half of a section first, and still have the program fetched. No node gave it, probably as they all took themselves for cut off.

## What is left

- **Liars can hold an update up,** if they and the absent are a sixth of a section's adults or elders. Liars who claim to be at work use up the other half of the slack, like any faulty elder.
- **A section that has a sixth of its adults away and cannot remove them does not update.** Those nodes need their owners.
- **A release that hangs, with a spread of minutes, can thin a section out.** The others remove each absent node, and can then spare the next, until the first come back after ten minutes. At 72 hours, 0.2% are out at once (calculated).
- **A release that starts well and does harm later** is not undone. That is what the spread and `--halt` are for.
- **An invite names the root key.** So whoever gives a newcomer an invite to a network of their own, as a desk's thief could, chooses that node's releases.
- **The thief of the steward's key can withdraw the programs,** which stops an update until that key is replaced.
- **A node that runs from an unplugged disk may end,** where the installed program would wait. A service is started again, and a terminal's is not.
- No power was really cut. No systemd has run the units. `ExecPaths=` is there because newer releases of systemd are remembered to mount a dynamic user's folder without programs. Nothing of this has run on Windows.
