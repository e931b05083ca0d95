# Many partitions that filled their entries at once exceeded a node's memory

`storage/many_partitions_crash_loop`. Found by: an independent model tester.

**How it showed.** 12 timers of 4.1 MB each were due at once on each of a node's 100 partitions. The node reached 2,444 MiB. Under a limit of 2 GiB it was killed at each of 5 starts.

**Cause.** The [budget of an entry](large_entry_crash_loop.md) is for one partition, and nothing bounded how many partitions applied one at once. A heap profile had 840 MB in
write buffers, 350 MB in the runs' own buffers, and 320 MB in hash inputs that each pooled scratch kept. `NodeDirtyBytes` did not count the buffers that waited for the commit loop.

**Fix.** No result changes, so it applies under every protocol, and to the replay at a start.

- An entry needs one of four permits before it writes over 1 MiB (`internal/protocol/storage/entry_memory.go`). Small entries never wait, so a slow handler does not stop them.
- A run cannot wait, because it occupies an instance of its module, which the permits' holders need. If it has written over 256 KiB and no permit is free, its outcome is
  discarded, and it runs again after the wait.
- An uncommitted large entry stays charged, and its replica leaves the following entries until their commit. So no holder of memory waits for more.
- An apply loop writes its own buffer while `NodeDirtyBytes` wait for the commit loop. A pooled scratch keeps no large buffer.

**Cost.** A partition whose large entry waits answers nothing meanwhile, and may give up its leadership. A large run can execute twice. Groups that keep a leader but cannot commit
keep their charge, and 128 MiB of that [delays](stalled_groups_block_large_entries.md) the node's other large entries.

**Tests.** `TestOnlyLargeEntriesWaitForAPermit`, `TestUncommittedEntryStaysChargedUntilItEnds`, `TestBuffersThatWaitForTheCommitLoopAreBounded`,
`TestWaitForMemoryKeepsNoWritesAndChangesNoResult` and `TestEntriesBehindALargeUncommittedOneWaitForTheirCommit` fail without their part of the fix. The script now peaks at 1,239 MiB.
Three nodes with 64 partitions, one of them restarted during the burst, peaked at 1,055 MiB, and none diverged. The simulator has one thread, and runs without permits.

`TestLargeTimersOfManyPartitionsStayWithinTheMemoryLimit` in `e2e` replaces the script: its node peaked at 1,441 MiB, and at 3,300 MiB without the limit on permits.
