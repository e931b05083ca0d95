# Batch commands displace normal ones from a lock's queue (open)

`batch_file_displaces_normal_commands`. **Found by** a model tester, on real processes.

**How it showed.** A payroll from `submit --file` got the normal-priority transfers of the same payer refused, while its own lines committed.

**Cause.** `Table.joinLockQueue` and `lockWaiters.add` ignore the priority.

**Fix, not tried.** Give batch commands a shorter limit there, and the last place.

**Test.** `TestLockQueueRefusesBatchPriorityFirst` in `internal/protocol/partition` is the expected failure.
