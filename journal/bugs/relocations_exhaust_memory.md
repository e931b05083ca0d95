# All groups relocated their logs at once

**Found by** a model developer, in a heap profile during three deployments to one node with 1,024 partitions. The node peaked at 2,347 MiB.

**Cause.** The log had exceeded its size before the groups' checkpoints had the module. Each group then read its entries and appended them again. A step was bounded for one group, but all took theirs
before the next sync.

**Fix.** No group begins a step while 32 MiB of the log are not synced. It is asked again within 100 ms.
That alone left a peak of 2,271 MiB, with 158 MB of entries that had been read, presumably by groups that passed the check together. So only one group at a time takes a step.

The next profile had 167 MB of memtable chunks. A checkpoint that carried a module's ledger entry into the next memtable copied it, and the chunk of 1 MiB then stayed, uncounted, for the small records
behind it. Such a value is now shared.

**Tests.** `TestRelocationsOfManyGroupsDoNotOutrunTheDisk`, `TestGroupRelocatesNothingWhileAnotherReadsItsLog` and `TestCarriedSharedValueIsNotCopied`.
