# Batch commands displaced normal ones from a lock's queue

`batch_file_displaces_normal_commands`. **Found by** a model tester, on real processes.

**How it showed.** A payroll from `submit --file` got the normal-priority transfers of the same payer refused, while its own lines committed.

**Cause.** `Table.joinLockQueue` and `lockWaiters.add` ignored the priority.

So did the queue for a full route, and wait-die on another partition.

**Fix.** [Both queues](../lock-waits.md) serve normal priority first, and only the requests ahead of a command count for its admission. From protocol 5, a batch command is at most 250 ms old in a conflict.

**Cost.** Normal commands that saturate an entity leave batch commands nothing, as in the log's queue.

**Tests.** `TestLockQueueRefusesBatchPriorityFirst`, `TestFullRouteQueueRefusesBatchPriorityFirst` and `TestBatchCommandsLeaveABusyParticipantToNormalOnes` in `internal/protocol/partition` fail without the fix.
