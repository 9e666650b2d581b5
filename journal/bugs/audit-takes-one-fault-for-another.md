# An audit dropped checksums, called a sound folder missing, and vouched for an unchecked version

**All three are fixed.** Independent tests of the operator's tools and of the promises found them, each with a script.

| what happened | cause | fix | test |
|---|---|---|---|
| With one holder away, `--sha256` replaced the list with one that lacked a withdrawn folder's lines. | An item had only its worst state, and "short" hid "taken down". | Whether it is taken down is a fact of its own. | `a_list_keeps_the_checksums_of_what_is_taken_down_and_is_never_written_over`, now with a holder away |
| Late in a month, a folder that people could read was `MISSING`, with advice to put it again. | Any failed read of a manifest passed for its loss. | A refusal or a silence ends the audit with its true cause. | `an_inventory_takes_no_refusal_for_a_missing_manifest` |
| A resumed round passed, and named a version that had come later and had lost a file. | It compared the publisher's clock with its own. | A round notes each name's version as it begins. | `a_round_keeps_the_versions_with_which_it_has_begun` |

**Cost.** An audit of a link gives no report while allowances refuse one of its manifests. A round that an earlier release has begun marks every version as later than itself.
