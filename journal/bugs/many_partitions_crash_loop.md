# Many partitions that fill their entries at once exceed a node's memory (open)

`storage/many_partitions_crash_loop`. Found by: an independent model tester.

**How it showed.** 12 timers of 4.1 MB each were due at once on each of a node's 100 partitions. The node reached 2,444 MiB. Under a limit of 2 GiB it was killed at each of 5 starts.

**Cause,** by reading. The [budget of an entry](large_entry_crash_loop.md) is for one partition, and nothing bounds how many partitions apply one at once.

**No fix has been tried.** A bound for the node would have to delay applies before their output is known, without letting one slow handler stop other partitions.
