# 0.6.0: the steward's keys, revocations and re-foundings

An independent test on real processes, from the documents, in networks of 7 to 24 nodes.

## What held

| tried | result |
|---|---|
| `replace-key steward` in three steps, after a thief had undone three of four withdrawals | With no answer, or a wrong number, nothing was signed. `--take-down 1,3` left exactly the second readable, and the thief's grant ended. |
| A rebuild in three steps, with `--keep-grant` and a file that had a BOM and CRLF | The grant that was shown went on. The others ended, and their records stayed readable. |
| A folder and nodes of 0.5.0, with an unannounced revocation | The upgrade's `withdraw --again` delivered it. The old keys for checkpoints signed until they were replaced, and the new ones after. |
| `revoke`, with two sections of 0.5.0's nodes | 1 s. With one section frozen it failed after 88 s, and named that section. |
| A re-founding whose new elder was restarted, killed or frozen before the delivery | Nothing was delivered. A new order cured the first two, and the same file the third. |

## What was mended

- **A failed re-founding named no node.** A node that offers and never consents is seated by each new order, so staff had no way to find and revoke it. The error now gives the addresses. It also told staff to sign again where the same file would have done.
- **`--keep-grant` was passed over at `--deliver`.** If it had not been given at `--gather` too, the command succeeded and ended that grant. It now refuses.
- **`reissue` with a section stopped** revoked the invite, made no new one, and advised only `announce`. It now says that no invite is made.
- **The guide's cure for a theft failed after a thief's undo,** which is what its `--take-down all` is for. It also needs `--lift` or `--overrule`, and the guide now says which.
- **Two limits were open bugs,** in whole or in part: the argument for two offline keys had been used for a key at hand too, and that for contacts held only for nodes. Both have [since been narrowed](../signing-on-the-head.md#what-has-no-fix).

## The cost of consent at delivery

With the root key at hand, only seconds pass between offer and consent. With an offline key, a failure costs one more signature, and no new wait if enough nodes are left. Otherwise it costs the hour of a fresh or restarted node.
Each lying node can cost one more signature, which 0.5.0 did not allow. A section stays curable: once a node's invite was revoked, the next order left it out, although no quorum had confirmed that.

## Left as it is

- `replace-key steward --gather` does not ask for `--lift` or `--overrule`. The delivery does, and takes either with the same file.
- If the *first* section is stopped, `revoke` says so, and names no other.
- A change of key that 0.5.0 has signed is refused with advice about `--new-key`, where it must be gathered again.

Not tried: 43 elders, a node that really lies, full disks, and killed commands.
