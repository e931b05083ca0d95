# One burst of large writes exhausted a node's memory

`burst_of_large_writes_exhausts_memory`. **Found by** a model tester, on real processes.

**How it showed.** 4,096 transactions of 3.75 MB on 64 partitions ended the node at 3 GiB.

**Cause.** Each partition kept memory that it no longer needed, while it waited for a permit or was idle.

| Memory | Why it stayed | Fix |
|---|---|---|
| Written rows, 1,490 MB | Only a group's own apply loop evicts, after its next entry or 10 s. | A waiting group evicts whenever it wakes, and an exceeded budget makes all groups evict. |
| An earlier entry's writes, 840 MB | A pooled scratch had stale pointers to them, and each waiting entry had borrowed one. | The scratch of an entry above 1 MiB is not reused. |
| Five times a run's writes | Each write referred to another size of a growing buffer. | A large buffer is continued, not copied. |
| Speculated outcomes, up to 16 MiB | Workers ran before the entry had a permit, and kept their last rows. | They stop without a permit, and drop their rows. |

The first fix alone left the peak at 2,340 MiB. Only 128 groups at a time may now exceed 64 KiB without a permit, since 1,024 entries just below 1 MiB would need none.
A fixed share of 128 KiB was tried first, but would have slowed one hot partition on a node with many idle ones.

**Cost.** Beyond those 128 groups, entries from 64 KiB on share the four permits.

**Test.** `TestIdleGroupsReleaseTheirWrittenRows`, `TestGroupThatWaitsForAPermitReleasesItsWrittenRows` and `TestEntriesOfManyGroupsAreLargeEarlier` in `internal/protocol/storage`.
