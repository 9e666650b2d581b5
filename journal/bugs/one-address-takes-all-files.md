# One address takes all of a gateway's files

**Fixed.** An independent test of 0.5.0 found it.

**How it showed.** With a hard limit of 4,096 open files, the kernel's default, one address opened 4,300 connections and sent nothing. No other reader got an answer.

**Cause.** The greediest address makes way only beyond 8,192 connections, and accepting failed long before that.

**Fix.** The most connections follow from the limit: 512 files are kept for the gateway itself, and each connection counts as two, as a ZIP or an S3 upload has a temporary file. S3 shares the port, and so the count.
The desk and the metrics' port take 256 connections or fewer, and a relay bounds each address by itself.

**Test.** `idle_connections_of_one_address_shut_no_reader_out_when_open_files_are_few`.

**Cost.** At 4,096 files a gateway takes 1,792 connections, although most need only one file. It warns, and names the limit that it needs.
