# A search index keeps names that it should have dropped

**Open, and no fix has been tried.** An independent test of the clients found both cases.

| how it shows | cause | script |
|---|---|---|
| 85 s after a folder is withdrawn and removed, the names of its scans are still in `--index-dir`. No search shows them. | Only an item that has been read is tied to its chunks, so nothing has the others' segments written anew. | `index-keeps-the-names-in-a-withdrawn-folder.py` |
| A file is listed twice, after its folder was put with its accents stored otherwise, and the file got its old bytes back. | A difference has the new spelling, and removes only that. | `search-lists-a-respelt-file-twice.py` |
