# Forgetting history

A node keeps its section's last 3,072 entries, and the proof since a daily checkpoint, but at least 512 steps of it.
The checkpoint is signed by [two online keys](bugs/stolen-keys-and-many-sources.md#a-second-signature), at first by one, so it moves only a party that no proof can bring to the present.
A rival past by elders who retired before it is logged, and stops nothing.

## The problem

One section-year, made by the rules of 0.2.0 in a trial before the code, had 70,777 entries, 58% of them empty. It was 7.2 MB of proof and 240 MB on each node.
Scaled up, `audit` needed 110 GB of memory after a year, and a new gateway fetched 3.7 GB for each year. A checkpoint was a chunk that a
ticket named, so it aged with the ticket. And one header signed with the departed founder's key stopped all writes for good.

## The choices

| question | chosen | rejected |
|---|---|---|
| What bounds the history? | A count of entries. | Days: no node trusts a clock. The checkpoint alone: its thief could make all nodes drop their proofs, and so move everyone. |
| When does a map take the checkpoint? | When a whole lookup has found no proof, after asking every member that it last knew, and most paths bear the checkpoint out. | On one node's word that it has no proof: a thief runs such a node. Whenever it is later, as in 0.2.0: the online key would then be worth all elders. |
| Which rivals are only logged? | Those whose signers' term has ended *in this map*, before the checkpoint or 4,096 generations ago. | By the rival's own generation, which its signer chooses. By the checkpoint alone: a false one would silence alarms about sitting elders. |
| How is a misled party brought back? | An anchor remembers the epoch of the key that it started from. A new key's first checkpoint replaces it, unless it has passed through that checkpoint. | Dropping every such map: nearly all nodes start from a checkpoint, so all would restart at once. |

An idle section's empty entries now come at doubling gaps, from 10 to 80 minutes.

## What a review found

- **Replacing a stolen key could have handed the thief every node.** Staff would set up a fresh service. Its blank map would start from the thief's
  checkpoint, and the new key would sign that map, which all nodes obey. `checkpoint` now refuses such a map without `--trust-map`.
- **The first answer fixed a new party's start.** The founder, whom old tickets name, could hand out a true checkpoint from the days when it sat
  alone, and sign any past from there. A map that has followed no proof now moves on to each later checkpoint.
- **The root's correction needed a map**, which a new client cannot get under a false or voided checkpoint. It now goes to the ticket's nodes and the contacts' too.
- **A five-year-old ticket waited 5 s** for a checkpoint from its dead nodes. A party without a map now asks the stable contacts at the same time.

## What measuring changed

[before-the-release.md](before-the-release.md#an-old-network) has the figures.

- **4,096 entries took 19 MB on disk with 13 elders, and 27 MB with 19**, which also make 117 entries a day and not 102. So nodes keep 3,072, and an eighth more.
- **We had guessed that entries would fill an audit's memory. It was connections.** Confirming 512 sections kept one to each elder for five minutes, and the audit took 907 MiB
  (13 elders, a debug build). A client that goes round the network now closes each after a second, and takes 360 to 455 MiB with 19.
- **Stand-ins, and not nodes.** 25,000 processes with a month each would take 550 GB of disk, and the simulator counts no processor time or memory. A transport takes three
  open files, so one process has room for 11 members of each section.

## Limits

- A map from a term whose quorum has since been stolen follows the thieves' proof, and no checkpoint moves it. That is outside the promises.
- A new party whose stable contacts are all slow by over a second, or impersonated, takes its peers' word for the newest checkpoint. The founder may be one, so it [waits a second for the others](bugs/retired-founder.md#a-new-party-that-hears-of-no-checkpoint).
- Without a service, the founder's rival is an alarm for 4,096 generations, or until the root clears it.
- A party that was up to date within the last day of its own running time takes no checkpoint. A machine's clock stands still while it is suspended,
  so one that has slept for over a month waits up to a day, unless its program is started again.
- The thief of the service's key can sign any number of checkpoints, and each node fetches and stores each one.
- Between the root's replacing the key and the new key's first checkpoint, a party without a map cannot get in.

## The exact rules and bounds

These hold in 0.4.0. [docs/commands.md](../docs/commands.md) has what users need of them.

The first signer signs where every section stands, once a day (`--every SECONDS`, or `--once`), and the network passes that on. The second looks for that every ten minutes, checks it against
the sections, and countersigns it. Only then does it count, so one stolen key misleads nobody. New readers and nodes start from
there, and nodes then keep only about a month of proofs. Without it nothing stops, but each newcomer verifies the whole past. The keys are copies of
`steward/service-key` and `steward/second-key`. Keep each `--map-dir`: a signer follows each section from its own map, and remembers there what it has signed.

A section keeps its last point, with a warning, if it has a fork alarm, if no quorum confirms it, or if it shows the two signers different histories. So do the sections that have split from it since the last checkpoint. If two sections do not bear their
points out, the second signer warns and signs nothing. A captured section can become two, by splitting. Checkpoints' numbers rise, but may skip. Each command ends with an error if the root has
replaced its key, or if **someone else has signed with it**, so have something watch the processes.

**A fork alarm** stops this machine's writes to that section. A forked past by elders who retired before the last checkpoint raises none, and is only
logged. For one that has been raised, `steward clear-alarm --ticket TICKET --map-dir DIR` shows what the root would sign, and `--yes` signs it. `DIR` is a map
that has the alarm and is on the true branch. It refuses while the elders who signed the conflicting entry still sit.
It also clears, in advance, every ended term in which one key decided alone. Its first run retires the founder's key.
