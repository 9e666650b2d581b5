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
