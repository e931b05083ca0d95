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

Fuel counts instructions, not cache misses, and a timer would end the run differently on each replica. Two prices for loads outside the frame were prototyped in the rewriter,
and measured at a load average of about 90. The loop ran once, and the claim of 999 lines is the best of three runs:

| Price | The loop | Fuel of the claim | Its time |
|---|---|---|---|
| None | 22.0 s | 2.1 million | 257 µs |
| 300 for each load | 1.1 s | 12.0 million | 294 µs |
| 300 for each miss of a modelled, direct-mapped cache of 256 KiB | 1.6 s | 2.4 million | 365 µs |

The first takes that ordinary claim beyond the 8 million of a short run, so it would be throttled. The second is the one to build, but neither met the test's 1 s there, and neither was kept.
A deployed module cannot get a new price: its history must replay, and a command that commits today could end as `fuel_exhausted`. So this needs a second sandbox version
beside the first, which only rebuilt modules get, and only from protocol 3. That was not built. The prototype also lacked a price for stores, and a reset of the model between runs.
`TestDefaultFuelEndsALoopOfCacheMissesWithinASecond` in `internal/sandbox` is the expected failure.

**Two replicas that disagree** while the third needs a snapshot. This was not repeated on real processes. Two different digests are the same evidence
whichever replica is wrong, so a rule that chooses by them alone sometimes releases the wrong result. The partition stops instead; five replicas avoid the tie.
`TestGroupOfThreeServesWhileItsTwoCurrentReplicasDisagree` in `internal/partition` is the expected failure, with the third replica cut off.
