# Sealing a notice on the network's head

A command that has its key at hand signs its notice twice more, each time after a quorum has adopted the last. No other copy of the steward's key can then undo it.
A key that signs only once, offline, gets no such guarantee, and the root's has a bound. Those cases are [still open](#what-is-still-open).

## The problem

Nodes take the notice with the highest number from anyone, however late. So a notice that one copy of the folder had signed could undo what another had finished: from a mislaid file, from the one node that a killed command had reached, or from a command that had heard only nodes which were behind.
Three tests of the model showed that. On real nodes, two offline revocations in a backup outranked the next revocation of the true folder.

Whatever the rule is, a revocation must work without a quorum and with an offline key. Folders of 0.5.0 have such notices waiting, and nodes of 0.5.0 compare only the epoch, the number and a hash.

## The rule

A steward's number has five kinds of step, and each outranks any run of those before it.

| step | who takes it |
|---|---|
| minor | `relays` without a network, as only this step gets into a ticket |
| middle | every command that has looked at the network |
| long | any other setting without a network |
| major | a revocation without a network |
| seal | only a repeat of the notice that the first section's quorum has just adopted |

When a command's first notice is adopted, no notice anywhere is more than one seal above it. The command's second seal is two above, so it outranks them all. What is signed later and higher has been built on the head, and so has the change.

A seal of the root's adds two to its count of purges, which is what nodes compare first. The rule is in [`seals.rs`](../crates/steward/src/seals.rs). Each seal goes through the same check for rivals as the first notice, as two commands that run at once could otherwise tie.

## The options

[The model](../testing/spec/src/notices.rs) has two folders and four commands. A command may be killed after any notice, hear only a node that has any notice ever signed, or sign offline. Anyone hands over any notice at any time, even in the middle of a command, and ties go either way.

| rule | result |
|---|---|
| no seal, as in 0.5.0 | a killed, lagging or mislaid notice undoes a finished command |
| one seal | a killed command's seal ties with the next command's |
| **two seals** | holds, in 1,093,802 states |
| two seals, and 0.5.0's major step for online revocations | holds for sealed commands. But a command that fails before its seals can undo an offline folder's announced notice. |
| **two seals, and the middle step online** | that holds too, in 23,528 states |
| two large steps, of which the first has the change | holds in an earlier model (2063e5a8), but only if nothing else takes a large step |

**The last rule was the plan, and costs one adoption less.** Every command would first need a quorum's word on the head, in a file for an offline key, and 0.5.0's waiting revocations have taken large steps already.
Seals leave all of that alone, as they use number bits above 0.5.0's steps. A command that fails has also put nothing high at large that the network had not adopted.

**Can a seal be saved?** We found three ways on paper, and built none.

- Seal by the height of the entry that has adopted the notice. That needs one seal, but the root's rank has only 16 bits for it.
- Skip the first seal if the head was a finished command's. The root's notice has no room that shows this, so the two series would need two rules.
- Let protocol 6 compare a new field first. Nodes of 0.5.0 would then disagree with the others about which notice is the later. Nodes that check a chain of notices would divide for good on two children of one head.

**A thief of the steward's key** gains nothing. `replace-key` still needs no head, and the new key's numbers start anew. The model has him sign the highest number at any moment, and checks that a cure can be signed in every state, whoever answers, and that it can succeed.

**The root key's note** had one gap. A command that heard only lagging nodes could replace a key above a delivered file of the same root key, with only a warning. It now asks the quorum, and without one needs `--overrule`.

## What it costs

`steward revoke` takes 3.0 to 3.3 s, where it took 1.0 to 1.5 s. That is five runs of each, in turn, against five nodes of 0.5.0 on loopback on two busy cores, with the new program unoptimised.
On the same network, a backup's offline revocations lifted a finished one before the change, and were refused after it. A revocation that 0.5.0 had signed offline came into force with the next command, and 0.5.0's program could sign again afterwards.

Each section has up to three entries for a command, where it had one. A steward's key lasts for 131,000 commands, and the next starts anew. The root's count lasts for 13,000 sealed purges, or 16,000 other commands, and after that its notices are ordered by key and number alone.

A backup from before any sealed command of the root's can no longer replace a key offline: its notice is below the network's, and `announce` says so. With a ticket it can.

## Wrong guesses

- **That `descent.rs` and the other guards could go.** They could only if every notice were sealed. An offline key's are not, and a backup can still outnumber those, so the guards stay and the steward's code has grown.
- **That the middle step would shield an offline folder from every failed command.** The checker found the killed seal below.
- **That the check for rivals needed no change.** A command that had lost to another's seals reported, at its next run, that it had replaced that one's first notice. A notice now counts as replaced only if ours was adopted next.
- **That the note would make the root's series safe in all cases.** It says only how high the key has signed, and a purge or a change of key is above that anyway.

## Earlier mends

- **Only `relays` takes a minor step without a network.** `home`, `zones` and `put-via` took one too, so an old folder's ticket could outnumber them.
- **The root steps above its note, if a person says so.** A notice that would not outrank the last one that the key has signed is refused. With `--overrule` it takes a higher count of purges, which voids that one. An earlier attempt did so unasked, and [undid a real purge](bugs/signed-file-outlasts-a-later-notice.md) when only a lagging node answered.

## What is still open

The builder took these three for limits. An independent test found that each argument covers only some rules, and made each an expected failure on real processes.

**An offline notice and a killed seal.** An online command's last seal must outrank whatever an offline copy has signed meanwhile. Kill the command just after it has signed a seal, and that can undo the offline copy's next notice.
No flag is needed: `announce` in a whole copy of an offline folder is killed, and the folder's next revocation is announced without its key.

No choice of numbers mends that. Let two offline folders sign A1, A2 and B1, B2. A2 must outrank the last seal of A1, which must outrank B2, and the same holds with A and B swapped. That is a circle.
But a seal needs a quorum anyway. So under a later protocol, nodes could take one only with the first section's proof that it has adopted it next, and a killed one would be void. That [passes in the model](notices-with-proofs.md), and is not built.

**An offline root key, and a copy of it without the note.** A change of key or a purge outranks all lower ranks, even if its command was killed. To outrank those, each offline signature would have to raise the count of purges.
Then a backup's dropped `contacts` would outrank an offline change of key, or tie with it, and so bring a stolen key back. That is a trade-off between two rules, and no proof. The steward's series has no such fault before the seals, as its online step is below its offline ones.

**A root key that voids file after file.** Two seals outrank three undelivered purges or voidings, and a killed seal counts as two of those. Each `--gather` that is not followed by its delivery is such a voiding, even if nothing was signed.
The builder argued that each file must outrank the last, so that their ranks have no bound. But the steward's offline steps also rise for ever, and stay below a seal. The bound comes from the 16 bits that nodes of 0.5.0 compare.
Larger seals, or voiding by the number where no key has changed, would narrow it. A wider rank in a later protocol could end it.

### Could a command refuse instead?

We went through the three cases again before 0.6.0, on paper, and built nothing.

| refusal | why not |
|---|---|
| `announce` refuses an offline notice while the network's head is unsealed, as a seal of it may be at large | The head is the same after every `announce` without the key. So an offline folder could never revoke twice. |
| A copy seals nothing that it has not signed itself | That ends only the test's way in. Any other command in the copy seals too. A revocation that was made without a quorum is also finished by `announce`, whose folder a whole copy cannot be told from. |
| A seal is stored only once a node has it | That node may then go off, and bring the seal back later. |
| `--deliver` refuses while a killed change of key may be at large | The killed command has reached no node that answers, and the key has no note of it. So all that `--deliver` can see is as if that command had never run. |
| The root key refuses its fourth undelivered purge or voiding in a row | That copy can count them. But each way on is such a notice, so it could not replace a stolen key until a quorum had adopted one of its files, which may be lost. It also cannot tell a dropped file from one that another machine has delivered. |
| A dropped file is voided by a higher number alone | The file has no field for a number, so `sign` of 0.5.0 would sign the old one. |

In the first two cases the command that is undone sees nothing of its rival, and the rival has done nothing wrong until it is killed. Seals of 8 in place of 2 would bear 15 dropped files in place of 3, but the root's count would last for 4,000 commands in place of 16,000. That only moves both bounds.

[An independent reading](checks/0.6.0-far-times.md#a-second-copy-of-a-key) upholds the first five rows. The last is only not built, as the manual already asks for one release throughout.

## What has no fix

An independent test has checked both arguments.

**Two copies that sign once each.** Both are shown the same head, and neither hears of the other. One notice is delivered, and the other is dropped. Swap the two fates, and the signers have seen exactly the same, so they sign the same two notices.
Nodes order those alike in both runs, so in one of them the dropped notice wins. This covers relays or contacts that two folders name without a network.

**Nodes take no new contacts from a folder that has not heard of its last delivery.** An offline folder is the same whether its last long step was announced from another machine, or was never delivered while another copy signed a halt. In the first case nodes take new contacts only from a notice above that step. In the second, a ticket with such a notice undoes the halt.
The ticket's *holder* [gets them all the same](bugs/ticket-lacks-new-contacts-after-a-resize.md).
