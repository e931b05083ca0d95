# K14: a partition serves its half of a transaction that another has lost

The simulator had shown it. On seven real processes, at `fc25118` and now, all three disks of partition 1 were replaced by copies from before a transaction. While they were down,
partition 0 returned its half. After their start, both halted.

## Cause

A partition that has kept its epoch learns of the loss only from the other's first message. The partition with the cold start serves nothing meanwhile, so no read shows the lost half as absent.

## Why it stays open

Until that message, partition 0 has the same state and inputs as when partition 1 is merely down, in which case it must go on serving. No rule can separate the two, short of
stopping all partitions whenever one is unreachable. What it returns was acknowledged, but the restore that follows the halt may discard it.

Refusing in both executions was considered, and not built:

- **A lease from each peer** leaves the bug for the lease's duration, since the disks can be replaced just after a renewal.
- **A confirmation by each peer for each answer** closes it. But any partition without a leader, even during an election, would then stop every other that has ever had a transaction with it,
  which under the standard workload is all of them. That breaks the promise that other partitions continue, after an ordinary fault.

Neither would save the lost half. The loss is not silent: both partitions halt once they have exchanged a message.

## Test

`TestLimitPartitionServesItsHalfOfALostTransaction` is an expected failure.

## Simulator seed 7000459

It failed at `0f41240`, as the only one of 800, and is this bug. Partition 1 began a new epoch at index 190. Partition 2 kept its own, and 10 ms before it halted, gave a new
session a token with index 232 of partition 1's old epoch. That session's next read on partition 1 got `session_lost`, which is the right answer.

The check was wrong: it judged by the time at which a token was received whether it could name discarded history. After an uneven rollback it now also reads the token, and accepts `session_lost` if a
position is of an epoch that has ended, and was committed after the first copy. With that change alone, the seed passes at `0f41240`.
