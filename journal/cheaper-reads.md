# Cheaper reads

Reads from homes stay on QUIC, with fewer wake-ups and a shorter erasure code. Nodes send 8 ms of packets at once, and readers take them in batches of up to 4 ms and acknowledge one in ten.
Nothing changes on the wire.

| 60 mixed homes, 10 reads a second, one run of 8 s on four cores of a busy machine | gateway, s a GiB | nodes, with idling | sends a read |
|---|---|---|---|
| before | 18.7 to 20.4 | 48 to 57 | 1,189 to 1,394 |
| after | 14.3 | 30.7 | 461 |
