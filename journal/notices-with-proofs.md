# Two cures for a second copy of a key

**Neither is built, and the bug is open.** Both are modelled in [testing/spec](../testing/spec/README.md#notices-srcnoticesrs). A seal with its section's proof is the smaller change, and passes, so it is the one to build with the next protocol.

## The problem

Nodes order notices by numbers that their signers choose. So [a killed command's seal can undo an offline folder's notice](signing-on-the-head.md#what-is-still-open). Revoking and withdrawing must go on working without a quorum.

## The options

| rule | a killed seal | two offline copies | result |
|---|---|---|---|
| Two seals, as built | undoes a notice | undo each other | |
| **A seal counts only if the quorum has adopted it right after the notice that it seals** | is void | undo each other | One seal is then enough: 348,696 states, 50,116 beside an offline folder, and 41,252 with a thief. |
| Each notice names its parent, and an unadopted takedown lapses when a rival is adopted | is gone, with all seals | cannot | **Fails.** A takedown that was made without a quorum is lifted by another folder's command, in six steps. |
| The same, and nodes keep every takedown that they have heard | | | **Fails.** A lifted takedown stays down, or comes back with any old notice. |
| The same, and a final notice names every takedown that was ever lifted | is gone | cannot | Holds, in 137,661 states. |

## Why the proved seal

It keeps today's format and order, and saves each command one adoption. The chain that passes needs a name for each takedown, a list of liftings that only grows, and a node that keeps several notices' lists at once.
It also leaves nodes with takedowns that the section's notice will never have. The staff could lift those only if `withdraw --list` gathered them from every node.

**Our wrong guess** was that the chain would be the simpler rule, as it deletes the seals. Its simple form breaks the promise that a revocation needs no quorum.

## What the models leave out

- The proved seal is one step in the model: it is signed and adopted at once, or never. The code must make that true. No node takes a notice whose count of seals is above that of its last proved one, and a folder drops a seal that was not adopted.
- The root's ranks. Two of the three expected failures concern those.
- Nodes of protocol 6, which take any seal. So the rule holds only after `require-protocol`.
- The chain's model has no thief and no change of key.
