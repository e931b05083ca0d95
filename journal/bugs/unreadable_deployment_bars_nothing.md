# A lost deployment that cannot be read bars no version

**Found by** a model tester, by reading the fix of [`barred_version_runs_after_restore`](barred_version_runs_after_restore.md).

**How it showed.** Three nodes with two partitions were restored to a backup before a deployment with `Module.Required`. One partition had not archived that, and took the barred version's commands while the other refused them.
So did a partition whose segment with it was damaged.

**Cause.** A replica read only its own partition's discarded entries. After three failed reads it stops waiting, because damage must not stop a restored cluster. At first it also stopped reading.

**Fix.** The write of a segment that activates such a version begins with a record in `ledger/versions/`, and every search lists those. So a deployment that any partition has archived bars all of them, even if each of its segments is damaged.
Failed reads continue during the hold, with a delay that doubles from 1 s to 512 s, and [their bars add up](partial_read_drops_bar.md).

| Other design | Why not |
|---|---|
| Each node reads the discarded entries of all partitions | After `--until`, each would read everything that was discarded. |
| The partitions tell each other their bars | Nothing logs them, so each restarted leader would wait for all partitions, or serve before it knows. |
| The restore reads all partitions, and records the bars | It misses a cold start with `--accept-data-loss`, and one machine reads everything that was discarded. It would cover the fourth release's archives, and was not tried. |

**Cost.** One more write for each partition and such deployment, and one more listing beside the search's other reads. The name and the content are those of the third release, so the fourth release's `archive rekey` and repair take them.

**Still open.** The fourth release wrote no record, so its deployments are found only in a partition's own segments.
[A partition that has logged for longer](late_partition_ignores_record.md) ignored a record at first.

**Tests.** `TestLostDeploymentBarsWithoutThePartitionsOwnSegment` and `TestBarReturnsOnceItsSegmentIsReadable` fail without their fixes. `TestDeploymentThatTheFourthReleaseHasArchivedBarsWithoutItsSegment` is the expected failure.
On real processes, both partitions refused the version with the damaged segments, and without them in three locations, also after another cold start. Without the record, the bar came 2.3 s after the repair of the segments.

**Closed** by [the command gate](../command-gate.md), which removed the search and its records. `TestUnreadableHistoryStopsCommandsUntilItIsAcknowledged` and
`TestAcceptedLossClosesTheGateOfEachPeerThatHadAColdStart` replace the tests above.
