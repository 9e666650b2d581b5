# Pages said zero where nobody had answered

A sum over members now knows whether it lacks any, and is shown as "at least" or "unknown". A section is sound only by the word of all its members, given after its last loss has settled.
Metrics leave out what is unknown.

## What was seen

Fourteen nodes held 608 copies, and the page was read every two seconds.

| moment | before | cause | after |
|---|---|---|---|
| the first look | "0 silent", "Stored 0 B" | A missing answer was added as zeros. | "unknown" |
| just after two kills | "sound" for 5 to 7 s | The old answer counted during the 4 s of waiting for the next, and the picture was drawn for the look before. | "sound" for 2 to 4 s. An answer lapses once the next is a second late. |
| once the two were removed | "sound" with 527 copies | Spares wait up to 20 s before they fetch, and report no wanted copies meanwhile. | "mending" until the copies are back |
| twelve dead in all | "0 copies urgently missing" | Silence was added as zeros. | "unknown" |

Stale answers were the first guess for the third row. But they were fresh: `Fetcher::plan` does not count a spare's copy while the spare waits.

| option for the third row | verdict |
|---|---|
| Nodes count those copies | Nodes of the last release would still say zero, and the gateway can hear of a loss before a node has planned. |
| Compare `needed` with `bytes` | Extra copies hide a lack. |
| Forget all answers when the members change | At 400 sections under churn, some would always be unknown, and that alert would never end. |
| The gateway calls a section mending for 25 s after a loss | Chosen. In this run it cost 18 s of "mending" after repair had ended. |

A spare's copy that does not fit on its disk is still not counted as wanted. The page shows how full the section is.

## The same kind elsewhere

- A section's page counted unasked elders as answering.
- The alert for failing reads left out `/c/`, where readers of a collection are.
- A volunteer's page said "All is well" before the node had found its section.
- A cited TIFF's page compared only the TIFF with the newest version, but displayed the JPEG. It now compares all forms, which costs a second scan of the folder.
