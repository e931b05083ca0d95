# All groups relocated their logs at once

**Found by** a model developer, in a heap profile during three deployments to one node with 1,024 partitions. The node peaked at 2,347 MiB.

**Cause.** The log had exceeded its size before the groups' checkpoints had the module. Each group then read its entries and appended them again. A step was bounded for one group, but all took theirs
before the next sync.

**Fix.** No group begins a step while 32 MiB of the log are not synced. It is asked again within 100 ms.

**Test.** `TestRelocationsOfManyGroupsDoNotOutrunTheDisk`.
