# An independent test of the reserve for people

It took half an hour, on networks of five to eight real nodes with faked clocks. Every file that was read was compared with its original.

## Found and mended

| find | mend |
|---|---|
| **A node that was upgraded in the middle of a month lent what its repair needed,** as the `traffic.json` of 0.5.0 has no upkeep. In a modelled month with 180 GB of upkeep and a crawler that passes for people, it ended at 283 GB of 300, and so rested. | All that such a file has not served counts as upkeep. That month ends at 261. |
| **An audit that waited for the hour failed with "no node answers".** It had taken its address's share, so what a gateway at the same address sent was rubbish, and had both shut out. The waiting itself costs a node 2 kB a minute. | `audit` and `get` wait out a silence that follows a refusal, until the hour that was named. The same audit then went on in the next hour. It needed a third, which was not waited for. |
| Once a crawl had taken a gateway's share, its questions about names were rubbish. Twelve busy names cost one node about 45 MB an hour, where 300 GB allow 25. The shut-out was seen only in a model, as the real runs were too short. | A gateway with a grant borrows for those answers too. |

## Left open

- Readers make a node rest whose upkeep is 200 GB of 300: its month ends at 285. So does a late repair of 36 GB after a drained reserve. The guide had promised that readers never do. Both are now expected failures.
- If only two nodes of eight are short, `audit` says that it waits for the hour, but fails after three minutes, with the true cause. A longer wait would let two liars hold it up.
- With 0.5.0 at either end, an exhausted gateway blames the link, and `get` says that the section does not answer. 0.5.0 alone does the same.
- A gateway without a grant gives bulk half of its share. That is what kept its people reading: 660 MB were crawled, and none of 86 people's reads failed. With 40 MB an hour at each of five nodes, the crawler took all before it counted as heavy, and people got 503.

## What held

- A gateway with a grant from `steward grant --read-only` served every person during and after a crawl, and refused to start with `--token`. `put` of 0.5.0 refused that grant. No write with it was sent to a node of 0.5.0.
- A revocation during a crawl ended the borrowing within seconds, and the reserve left the metrics.
- A debt survived `kill -9`, with the lease added, and quiet hours repaid it. Clocks that went back an hour, to 1970, and to the next month and back, erased no count.
- Without limits, over 14,000 reads of a crawl were all served. Lifting the limits ended the 429s within 20 s.
- `get` and `audit` waited for a real hour's end, and finished within seconds of it.

Speeds were not compared with those of 0.5.0.
