# Each leader keeps its next segment in memory (open)

**Found by** a model developer, in the heap profile of one node with 1,024 partitions. A deployment put a module of 790 KB into each ledger, and the node held 440 MB of segments and 380 MB of their encodings.

**Fixed part.** A process encodes and writes at most 64 MiB of segments at a time, in order of arrival. Those up to 64 KiB do not wait. `TestLargeSegmentsWaitForTheMemoryOfEarlierWrites` in `internal/process/ledger` covers it.

**Open part.** An `Archiver` reads its segment before that wait, and keeps it through failed writes. A reservation before the read was considered, and not built: a leader without a majority would hold
its own indefinitely, a waiting leader would not report a stalled archive, and either would stop all payouts. The segment should instead be dropped after its mark is known, and read again for each write.

**Test.** `TestLeadersOfANodeShareABudgetForUnwrittenSegments` in `internal/process/ledger` is the expected failure.
