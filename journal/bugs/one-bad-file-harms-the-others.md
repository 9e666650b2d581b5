# One file that could not be replaced cost a node its other copies

**Fixed.** A store fails because the disk is full, because that chunk's old file is blocked, or because the disk is failing. Only the first deletes copies, and a blocked file holds up no other chunk.

**Found by** an independent test of the core, in three ways.

| fault | what happened |
|---|---|
| One damaged inode | The node deleted about five sound spares a minute, on an empty disk. |
| Sixteen | After 190 s it still lacked over 1,000 other chunks. |
| `chunks/` takes no file, and nobody writes | The node stayed a holder, and `audit` failed for good. |

**Cause.** Any failed store counted as a full disk, and paused all fetching for 30 s. Only a publisher's write led to a complaint about a holder.

**Fix.** If a chunk does not get its name, the store tries to make an empty file in the same folder. If that works, the old file is at fault. The chunk is passed over for 30 s, and then for twice as long each time, up to six hours.
Any other failure is the disk's. If that recurs after a pause, a holder complains of itself, and the elders test it as they test any holder that does not store. It becomes a newcomer, keeps its copies, and is promoted again once its disk works. That needed no new message.

We first meant to count failures in a row. But sixteen bad files that are all a node lacks would then pass for a failing disk, and cost it its place. We then blamed the file whenever it had been set aside.
An independent test showed that a failing disk with rotten files then never stepped down, and fetched nothing for minutes once it worked again.

**Tests.** The scenarios of `failed_stores.rs`. The simulator's disk now has blocked files, and stores that fail although there is room. The finder's three scripts pass: no copy is deleted, only the sixteen chunks are short, and `audit` passes after 74 s in all.

**Cost.** A failing holder makes a handshake with each elder every 30 s, until it is demoted.

**Left.** A blocked name can never be used again, so that chunk has a stand-in in the place of this holder. A newcomer with such a file stays one until its owner repairs the disk.
