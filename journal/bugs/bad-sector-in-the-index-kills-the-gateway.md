# One bad sector in the index aborted the gateway

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** 512 zero bytes in the postings, and then a search, made tantivy panic.

**Cause.** Checksums were checked only when the index was opened. Its files are mapped, so an unreadable sector or a shortened file would end the process too.

**Fix.** `search/checked.rs` keeps a checksum for each 32 KiB, and reads and compares a range's blocks before tantivy gets that range of the map. The ranges that tantivy keeps, such as its dictionaries, are compared again before each use. The two small files get a seal, which also names the format. A damaged index is made anew.

Catching the panic would not stop wrong answers or SIGBUS. Reading without a map would hold every dictionary in memory. A process of its own would be the most thorough, and by far the most code.

Left: damage that comes between a check and the use that follows it, in a page that the kernel drops meanwhile. That is milliseconds for a search, and can be minutes for a merge.

**Test.** `an_index_that_is_damaged_while_it_is_open_is_made_anew_and_gives_no_wrong_answer`.

**Cost.** Each search reads the dictionaries twice, and an idle index reads them every 5 s. Not measured. Each file of an index stays open.
