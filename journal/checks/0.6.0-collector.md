# An independent test of the collector

It found that collected votes were unsafe for elders with old disks, and [took them out](../collector.md#why-votes-go-to-all-again).
