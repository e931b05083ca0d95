# K29: long loops, and a tie between two replicas (open)

**Found in** the journal.

**A looping handler.** On three real nodes with the default fuel, on a loaded machine, one run each:

| Loop | Longest gap between other receipts of its partition |
|---|---|
| Empty | 0.11 s |
| Empty, 32 commands at once | 0.23 s |
| `Get` of absent rows | 0.09 s |
| Copies of 8 MiB | 0.32 s |
| Dependent loads from 16 MiB | 12.5 s |

Fuel counts instructions, not cache misses, and a timer would end the run differently on each replica. A price for loads that covers a miss
would divide every handler's useful fuel by as much, and needs a new sandbox version. It was not built.
`TestDefaultFuelEndsALoopOfCacheMissesWithinASecond` in `internal/sandbox` is the expected failure.

**Two replicas that disagree** while the third needs a snapshot. This was not repeated on real processes. Two different digests are the same evidence
whichever replica is wrong, so a rule that chooses by them alone sometimes releases the wrong result. The partition stops instead; five replicas avoid the tie.
`TestGroupOfThreeServesWhileItsTwoCurrentReplicasDisagree` in `internal/partition` is the expected failure, with the third replica cut off.
