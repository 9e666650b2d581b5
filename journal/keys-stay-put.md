# Intent is typed where the key is, and secrets stay where they were made

`steward sign` takes no new key from a gathered file: it makes the steward's itself, and must be told the two for checkpoints.
Those two are made on their servers, so the steward's machine never has either. A file that skips the last signed one is refused, unless a person says that the last was dropped.

## The problem

In 0.5.0 the gathering machine made every new key. Its thief did not even have to change the file: a copy of the folder gave him the new key too. And the signer showed keys as 64 digits, which nobody can tell from a thief's by reading.
`steward init` made both keys for checkpoints, which are meant to need two thefts.

## Options

| option | result |
|---|---|
| Fetch the network's state into a file, and run the ordinary command beside the root key | Not built. Each of eight commands would need its reads of the network replayed from a file, and the ledger would have to travel too. The signer already shows every setting in words. |
| **Type at the signer only what cannot be checked by reading** | Chosen. That is the keys. A release's programs were checked so already. |
| Put the root's word for the second key into its notice, so that the server fetches it | It saves copying one public file, but changes the notice and the format of gathered files. Not built. |
| Let a trial network keep both keys in the folder | A second rule, for no gain. Only a folder that has the root key itself, as that of `dev`, still does. |

A genesis must name a service's key. Without `--checkpoint-keys` it names the root's own, and the root vouches for no second key, so no checkpoint counts. `replace-key service` without keys does the same, which voids stolen ones before the servers are ready.

We first thought that a key made at the signer ends the matter. But the thief can also add his own grants to the list of what the new key keeps, and the signer has no ledger. So `--deliver` compares that list with the ledger of the folder in which it runs.

## What it costs

- `replace-key service --trust-map` is gone, as it needed both secrets on one machine. After a theft, new readers wait until both servers have signed.
- Starting checkpoints takes the root key once more, unless the keys were given to `init`.
- To sign again after a file was dropped takes `--overrule`. 0.5.0 let such a file pass if it raised its rank, and so could a thief's.

## What is left

A thief of the gathering machine can put honest chunks into a purge. Only the network says whose a chunk is, and the signer hears of the network only through that machine. So two networks, in one of which the chunks are the withdrawn record's, give the signer the same file, and no rule there can tell them apart.
The purge's copy makes that recoverable. The same holds for the evidence of `clear-alarm`.

## A re-founding that cannot lie in wait

A signed re-founding was good for ever. Nodes cannot refuse a late one, as they cannot tell it from one that was delivered while they were away. So the *file* must be incomplete instead.

A node that is asked now signs only an *offer*. With the order, the root signs a *summons* for each new elder and the slot of its offer. At delivery each elder turns that into its consent, if it is still at that slot and still lacks a quorum.
The entry's format and its checks are as before, so older programs obey it. One request is new.

| question | answer |
|---|---|
| Why not summon without a slot? | The file would work in any later outage. |
| What about elders that lie? | They could void each order by deciding an entry. So a node with `--refound-after 0` takes a summons for any slot, for as long as it runs so. |

**Test.** `a_signed_order_that_was_never_delivered_gets_no_consent_once_its_section_has_gone_on`

**Cost.** Every new elder must still be there at delivery, and must not have restarted. If nodes come and go every 50 hours, one of 43 has gone after ten minutes one time in seven, and after an hour more often than not. Staff then gather and sign again, with no new wait for those that have stayed.

**What has no fix.** Whoever has the file while the section is still stopped can collect the consents, and keep the whole entry. For each node that is the same as a delivery whose last message is slow, which it must obey.
A consent names its slot and not its order, as the entry's format has it. So consents to a later order, which every node sees, can complete a dropped one that seats only those nodes. That one has the lower number, and yields wherever the later one reaches.
