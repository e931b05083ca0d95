# Each leader kept its next segment in memory

**Found by** a model developer, in the heap profile of one node with 1,024 partitions. A deployment put a module of 790 KB into each ledger, and the node held 440 MB of segments and 380 MB of their encodings.

**Cause.** An `Archiver` read its segment when it was due, and kept it through the wait for its release, a follower's write and every failed write.

**Fix.** An `Archiver` keeps only the segment's mark. The content is a copy in one queue of the node, which keeps the first 64 MiB, running writes included. Any other segment is read again when its turn has come.


A plain reservation before the read was rejected earlier, for two reasons that the queue had to answer:

- A leader without a majority would hold its memory indefinitely. So a position that has not asked to write for 2 s loses its copy.
- A waiting leader would not report a stalled archive. So the wait counts toward `StallTimeout`, and the leader hands over.

**Cost.** Beyond the budget, a segment is read twice, and once more after each failed write. A deposed leader whose copy was dropped, and whose successor has archived those entries, can no longer repeat
its write, and may lead again before its node reaches the archive. It then hands over again after 5 s.

**Test.** `TestLeadersOfANodeShareABudgetForUnwrittenSegments` in `internal/process/ledger` was the expected failure. It now also has leaders without a majority, an outage and its end.
