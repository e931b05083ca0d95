# A cold start refused commands for over 30 s with a slow archive

**Found by** a model tester, on real processes with an S3 mock that answered each request after 700 ms.

**How it showed.** One node with two earlier epochs took its first command after 39 s. `quorate status` said only `not serving`.

**Cause.** 52 requests ran in sequence: 12 of a preliminary comparison, 12 of the final one, and 28 of the search for lost deployments. The search took at least eight for each earlier epoch, because each of its listings checked the archive's members again.

**Fix.** The final comparison begins on time, and replaces a preliminary one that still runs. The search runs beside it, and is repeated afterwards if it fails. It has one session, and both make their independent reads at once, up to eight epochs at a time.
The status has the leader's reason for refusing commands.

| Measure | Before | After |
|---|---|---|
| Round trips after six epochs, simulated: comparison and search | 12 and 68 | 6 and 7 |
| First command on one node, single runs | 39.0 s, with two earlier epochs | 13.2 s, with four |
| The same on three nodes with six partitions and two earlier epochs | | 14.1 s; the first payment came after 25.6 s |

Of the 13.2 s, 2.3 were the node's start, 2.25 the old leader's lease, and the rest 12 round trips. Five of those showed that an old epoch with a segment beyond its mark had ended before the loss.

**Cost.** A search can hold eight segments instead of one. Each further eight epochs of a partition add 4 to 9 round trips.

**Tests.** `TestReadsOfAColdStartShareTheirRoundTrips` in `internal/process/ledger`, `TestColdStartWaitsForOneReadOfASlowArchiveAndReportsIt` in `internal/protocol/partition`, and `TestStatusNamesWhatAPartitionWaitsFor` in `cmd/quorate`.
