# Signing on the network's head: modelled, and not built

A model shows that two large steps above what a quorum has confirmed would keep any copy of the steward's folder from undoing a finished command, if the key is at hand.
It also shows that no rule does so for two offline copies of a key. We have not built the two steps, and have made two smaller changes that the model passes within their bounds.

## The problem

Nodes take the notice with the highest number from anyone, however late. So a notice that one copy of the folder has signed can undo what another has finished: from an old ticket, a mislaid file, or the one node that a killed command has reached.

## The model

[`testing/spec/src/notices.rs`](../testing/spec/src/notices.rs) has two folders and four commands in turn. A command finishes, is killed, hears only a lagging node, is signed by an offline key and delivered or dropped, or has no network at all.
A thief keeps every notice that has left a folder, and hands it over at any time. Ties go either way. The invariant is that the network has every change whose command has succeeded.

| rule | what may happen | result |
|---|---|---|
| today's | anything, with one folder | holds |
| 0.5.0's | two folders, which sign offline or finish | an offline `relays` in one undoes a setting that the other has announced |
| today's | the same | holds |
| today's, and one key with one note | anything but lagging nodes | holds |
| today's | a command is killed in the other folder | **its notice can undo a later one** |
| today's, even with the note | the other folder hears only lagging nodes | **it can undo an earlier one** |
| two steps on the head | anything, with the key at hand, or with one note | holds |
| one step on the head | the same | a killed command ties with the next |
| any of these | two offline copies of a key | a dropped file wins |

It leaves out commands that run at the same moment, which `rivals.rs` detects, and a thief of the steward's key, whose notices a new epoch voids whatever their numbers. It checks no liveness.

**A wrong guess.** We expected the note to make the root's series safe in all cases. The checker found the lagging node in three steps: the note says only how high the key has signed, and a purge or a change of key is above that anyway.

## What was built

- **Only `relays` takes a small step without a network.** `home`, `zones` and `put-via` took one too, so an old folder's ticket could outnumber them. They now take the middle step that they took with a ticket.
- **The root steps above its note, if a person says so.** A notice that would not outrank the last one that the key has signed is refused. With `--overrule` it takes a higher count of purges, which voids that one. An earlier attempt did so unasked, and [undid a real purge](bugs/signed-file-outlasts-a-later-notice.md) when only a lagging node answered.

The first has a cost. After an offline setting, new relays stay out of the folder's ticket until the folder has seen that setting delivered, as after an offline revocation. The command says so.

## Why the two steps were not built

They hold only if *no* command takes a large step without a quorum. Today `revoke` does so with no network at all, which the manual recommends for the steward's key, and folders of 0.5.0 have such notices waiting.
So every command would first need a fetched head, in a file for an offline key, and each of the three ways of delivering would need a second round. With any one of those left as it is, the guarantee is gone and only the cost stays.
That did not fit into this release, in which purges were rewritten too. It is the next thing to try, and would make `descent.rs` needless.

## What has no fix

**Two copies of a key that sign once each.** Both are shown the same head, and neither hears of the other. One notice is delivered, and the other is dropped. Swap the two fates, and the signers have seen exactly the same, so they sign the same two notices.
Nodes order those alike in both runs, so in one of them the dropped notice wins. This covers an offline root key without its note, and relays or contacts that two folders name without a network.

**A ticket that lacks new contacts.** An offline folder is the same whether its last long step was announced from another machine, or was never delivered while another copy signed a halt. In the first case nodes take new contacts only from a notice above that step. In the second, a ticket with such a notice undoes the halt.
Signing on the head does not help: a small step above the last head that the folder knows is below the network's, so no node takes it. The folder must hear from the network, and `steward invite --ticket` is how it does. Until then the command says that its ticket lacks the change.

## An independent check

The first argument holds only if *both* copies sign offline, once each. It had also been used for a root key without its note. But if the later command has its key at hand, two steps on the head outrank a dropped notice, and today's rule does not. The same is true of the steward's key, which has no note.
The model now shows both (`a_mislaid_notice_of_another_folder_undoes_no_later_command`), and that case is part of the open bug.

The second argument holds for nodes, but not for the ticket's holder, for whom [something is left to try](bugs/ticket-lacks-new-contacts-after-a-resize.md). So that is an open bug again.
