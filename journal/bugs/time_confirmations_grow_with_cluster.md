# The messages for strong reads of the time grew with the cluster

**Found by** a model tester, by reading [the order of strong reads](strong_read_time_across_partitions.md).

**How it showed.** One of 24 processes got 600 strong reads a second for 5 s. The cluster took 7.1 and 7.3 s of CPU if their handler ignored the time, and 10.5 and 11.2 s if it called `ctx.Now`.

**Cause.** A node asked every node up to once a millisecond. With 300 nodes, that is 300,000 requests a second and as many replies, on the loop that also routes its commands.

**Fix.** The interval is 0.2 ms for each node, so a node sends at most 5,000 requests a second, and receives at most as many. The same runs then took 7.7 and 7.1 s, and 10.3 and 9.2 s. No larger cluster was run.

**Cost.** Such a read can wait that interval: 3 ms with 15 nodes, and 60 ms with 300.

**Test.** `TestMessageRateDoesNotGrowWithTheCluster` in `internal/protocol/node/timebarrier` counts 300,000 requests in a second without the fix.
