# A review of the archive's three locations

A reader who wrote none of [that code](archive-locations.md) compared it with the manual, and then operated real processes. Reading found all five faults; no release has any of them.
Each has a test in `internal/process/ledger/location_faults_test.go` that failed before its fix.

## Faults

| Fault | Consequence | Fix |
|---|---|---|
| A restore observed a segment that only one location had, and that location stopped answering before the cut was read. | The cut lacked the segment. If the old cluster then completed it, paid and died, the restored nodes found exactly the observation and started: a lost paid claim. | A command's listing fails if it lacks a name that an earlier one had from a minority. |
| A copy on which a restore or a cold start had been rehearsed has the archive's identity, so it could join. The manual even said to delete its `locations/`. | The repair copied its marker, epochs and gaps into the members. The cluster stopped for good, and the rehearsal's history outranked the real one. | A location gets no vote while it has a marker, an epoch, a gap or a loss that the members lack. |
| A restored cluster that added locations left the old nodes without a quorum, and that error replaced the marker that they had found. | Old nodes kept running, or started again, and gave receipts that no history keeps. They had no lease, so they paid nothing. | Without a quorum, a node looks for a later marker in the members that answer. |
| A location that is rolled back to before the growth names no members, so it counted alone while the other two did not answer. | A restore with wrong credentials for two buckets read an old copy, with only a warning. That is more than one fault, but the manual promised a failure. | A command that is given several locations needs two answers before it believes that there are no members. |
| Each segment had a new budget for a location that lags, and a partition writes one segment of at most 8,192 leaves at a time. | A location 400 ms behind never timed out, was shown as `current`, and made the backlog grow for as long as it lasted. | A full segment waits at most 1 s in all. |

Comparing the cut with the observation would have fixed only the first fault's segments, and not a lineage or a serving record that disappears in the same way.

For the last fault, a budget that spans segments was rejected: it would also drop a healthy distant location from the fences of an idle cluster. Omitting a location from writes for 15 s was rejected too,
since the listings alone can take over 2 s. The chosen rule has no state, and applies only while a backlog exists. Its cost is that a location counts as the one fault sooner under such a load.

## Payout delay

Three nodes, three SeaweedFS prefixes behind proxies, `quorate bench` and about nine further claims a second shared four cores. The figures are the longest times, in seconds, from the receipt of such a claim
to its gateway call. Each is from one run.

| Fault of one location | Partitions, operations a second | Before the fixes | After |
|---|---|---|---|
| None | 1, 5,500 | 0.7 | 0.7 |
| Each request 400 ms late, for 30 s | 1, 5,500 | 11.5, with a backlog of 30 MB at the end | 7.5, with 3 MB |
| Writes hang and reads succeed, for 35 s | 1, 5,500 | 5.6 | 4.8 |
| Each request 550 ms late, for 30 s | 1, 3,000 | 6.3 | Not run |
| Each in turn silent for 7 s | 4, 1,000 | Not run | 5.2; 5.2; 4.6 |
| With directories, each in turn missing for 7 s | 4, 1,000 | Not run | 2.3; 2.3; 2.3 |

**Wrong guess.** Hanging writes seemed the worst case, because each probe readmits such a location. But the segments between a timeout and the next probe omit it, and nearly catch up.

## What held

All of this ran with the fixes.

- Under load, one location missed the last 7 s and returned, all nodes were destroyed, and another location was lost. That one was deleted, rolled back and emptied in three successive restores
  with directories, and silent in one with SeaweedFS. No restore had a hold cause. Each of the 306 to 518 paid claims that were followed kept its receipt, the gateway's log of up to 50,989 payments had none twice, and a replay passed.
- Two restores were given different pairs of locations, and started together. The earlier one's nodes exited, and the later lost nothing. A restore from one location was refused, and one with `--until` had the cause `earlier_cut`.
- All disks and the first location were rolled back together, and the third had missed what followed. Both partitions halted, and nothing was paid.
- A restore added two locations, one was replaced by a rolling restart, and the key was rotated and deleted. A location from before the rotation was then repaired, and another refilled.
- By reading only: a delegated segment must have the leader's root, whose leaves bind the feed's rows. A stored frontier reaches no restored node. A restored cluster archives an unmarked segment again, so it never depends on a partial write.

## What remains

- A restore that is given two locations treats the third as the one fault. If one of the two is rolled back as well, only the gateway's listing shows the loss.
- A copy that keeps its `locations/` cannot be told from the member itself, even if a rehearsal has written to it.
- A command waits for a slow location in each listing, so a long restore or replay is slower with it than without it.
- Amazon S3, a hung network mount and a history of more than a few minutes were not tried.
