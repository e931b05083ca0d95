# K13: a replica's lost row, and idle partitions

The journal had reasoned it. On three real processes of `fc25118`, `row_fault_directory` changed one of 20,001 rows on a follower, and the partition then stayed idle.
Nothing found it in 340 s.

## Cause

The scrub advances only while a partition has commands. A query runs on one replica, and a checksum finds only a changed value.

## Fix

Each leader compares the whole state every 6 hours, with the comparison that snapshots use. Scrubbing an idle partition would instead grow its log and archive for ever.
In the same run, the follower was now rebuilt after 293 s, at partition 0's first turn. `TestIdleGroupRebuildsAReplicaThatDiffers` fails without the fix.

## Cost

Every replica reads its whole state once in 6 hours, throttled and on at most one core of its node. That was not measured on a large state.

## What remains

Until a command, the scrub or a comparison finds it, a query still returns a row that its replica has lost or reverted. No fault injector does that to a real process;
`TestKnownBugQueryMissesARowThatItsReplicaHasLost` shows it. Sending every query through the log would close this gap, at the cost of a command for each, and would end
session reads on followers. That was not built.
