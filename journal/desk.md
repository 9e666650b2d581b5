# The desk

Volunteers get their invites from a web page that holds a stock which the steward has drawn and signed, and no key. Each invite names its node's key, of which the volunteer's word has one half and
the desk gives the other once. So nodes need no new rule, and a used invite is worth nothing to a thief.

## The problem

At 500 new volunteers an hour, staff would send a secret by hand every seven seconds. And a used invite let its thief take a sleeping volunteer's place (S20).

## A stock, and no delegated key

| option | why not |
|---|---|
| A key that signs invites | Its thief grinds addresses, and no section can count a quota across the network. |
| A key for so many numbered addresses | Sound, but a new kind of invitation changes the encoding of entries, which takes two releases. |
| **A stock of finished invites** | Chosen. It works in a network of 0.3.0 too, and `revoke` and `replace-key` need nothing new. |

The price is that nodes read no clock, so only the desk enforces the expiry. A stolen stock is good until it is revoked.

## Binding on first use

| option | why not |
|---|---|
| Sections remember each address's key | Millions of keys a year in states of 376 KB. |
| The visitor pastes `node key` into the page | Only the steward's key could sign that in. |
| The desk keeps the invite's key, and signs each join | Every sleeper would need the desk every morning. |
| The desk signs one lasting binding to the node's own key | The best, as no other machine ever has that key. It needs a new rule for joins and vouchers, and a new stored identity. |
| **The steward draws the node's key too, in two halves** | Chosen. |

The price: the steward's machine and the desk have seen the key that a volunteer votes with. A thief who copies the stock unseen can vote as those members, or get them banned. Those are the same seats that
it could have taken outright. The halves need no cipher, so whoever reads a node's request over plain HTTP learns nothing without the word.

## Attacks on the design

| attack | answer |
|---|---|
| Ask until the address suits | Each try spends an invite and the visitor's daily share. At best it gets the whole stock, at addresses that it did not choose. |
| Another site posts from its readers' browsers | Refused by `Sec-Fetch-Site`. Browsers send that only over HTTPS and to loopback. |
| A botnet empties the stock | It can, and gains the quota. `--approval` stops it, though it can then fill the list of 5,000 applicants. |
| Claim a dead disk, again and again | The desk cannot revoke, so a reissue may be a second seat. It is refused while the old node is a member, given once, and a replacement is replaced only after 30 days. |
| Have a victim's invite "replaced" to evict it | The old invite is not revoked. Its key has died with the disk. |
| A node loses its journal, fetches its key again, and votes twice | The folder's proof of being the first goes when the journal is made. |
| A file of stock is copied in twice | An invite that has been handed out, or is a member's, is skipped. A desk [sets its stock aside](bugs/restored-desk-gives-a-key-twice.md) in a copy of its folder. |
| A thief stays on the desk, or a visitor comes daily, through many stocks | Not stopped. The quota bounds one stock, and the seats add up. |

## The quota

By default the stock is filled up to 2% of the members. With 5% of liars, a network of 256 sections of 43 elders has one captured less than once a century, and one of 400 sections of 19 about 20 times a year.
At 25,000 members that is 500 invites, so a campaign that brings 500 an hour needs a larger `--quota` or hourly stocking. No design avoids that choice: whatever hands out 12,000 seats a day to strangers can hand them to one.

## Runs

One run of `dev --nodes 16 --elders 7 --split-at 20`, on four cores in the default build, with the steward's folder deleted: a script asked the desk 500 times, and started a node with each answer.
After 192 s all 516 were adults, in 16 sections, and no request or node had failed. Half of the answers took under 13 ms, and the slowest 1.8 s. One more node fetched its half through nginx over HTTPS,
and refused to while the certificate was untrusted.

A second attack used a stock from a folder of 0.3.0, in a network of that release. Of 30 requests at once from one address, each with another false `X-Forwarded-For`, three got invites. A kill and restart, an IPv4-mapped
address, a port and other /64s of one /48 gained nothing. Forty at once got exactly the 14 that were left, all different. One fault: JSON passes an applicant's control characters on to staff's scripts, so they now become spaces.

The rules are tried in `desk::tests`, and the whole in `desk` of the network and the system tests.

## The node makes its own key

Until 0.6.0 the halves made the node's key, so a copy of the stock could vote as later volunteers, and a restored desk got two of them banned. Now they make the invite's key.

| option | why not |
|---|---|
| A queue of nodes' public keys, which the steward signs | Volunteers would wait for the staff. |
| Ordinary invites in the stock | They are not for one use. A leaked one took its sleeper's place within 15 s, and a third of the nodes sleep each night. |
| **The invite's key in two halves** | Chosen. Nodes need no new rule, and the words keep their bytes, with the invite's public key in the place of its secret one. |

An invite that names a node is of the earlier kind, so no mark is needed. The node keeps the whole invite in a file, as only a node's key must not outlive its journal. So a lost journal no longer costs the address or the replacement.
The key with which a node claims its half is the key that it joins with. So the desk can tell a running volunteer from a node that has displaced it, and replaces the invite only in the second case.
A volunteer can lie about that key, and so have the one replacement while its node runs. It could always have that by stopping the node for a minute.

We had meant to delete the guards against copies of the desk's folder. They stay, as two volunteers with one invite still keep each other out, and earlier stocks still have keys.
