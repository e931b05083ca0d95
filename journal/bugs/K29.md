# K29: long loops, and a tie between two replicas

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

The first takes that ordinary claim beyond the 8 million of a short run, so it would be throttled. Neither met the test's 1 s there, and neither was kept.
A deployed module cannot get a new price: its history must replay, and a command that commits today could end as `fuel_exhausted`. So this needs a second sandbox version
beside the first, which only rebuilt modules get, and only from protocol 3.

**Second attempt** (accdf70, reverted). Sandbox version 2 charged 400 for each load or store that missed the modelled cache, which it reset after each run. The sandbox's tests of determinism passed.
The ranges are of three runs, at a load average of about 100:

| Handler | Version 1 | Version 2 |
|---|---|---|
| The loop | 27 to 37 s | 0.9 to 1.4 s |
| Adds two arrays of 256 KiB, 100 times | 168 million fuel | 463 million; its whole limit until the cache's index was hashed |
| Counts 8 million samples in a histogram of 1 MiB | 433 million fuel, 0.13 to 0.30 s | Its whole limit, after 0.12 to 0.16 s |
| A claim of 5 lines | 143,000 fuel, 10 to 14 µs | 174,000 fuel, 14 to 19 µs |

It ends the stall, but rejects the histogram, a valid command that commits today. A CPU overlaps independent misses, and the model cannot tell them from dependent ones.
The price has little room: the histogram needs one below about 260, and at 400 the loop already takes about the test's second.
It was reverted, since a committed rejection of a valid command is worse than a stall behind an endless loop. The choice of the version by the cluster's protocol was not built, nor was a larger model tried.

**Fix.** An [instruction limit](../instruction-limit.md) ends the loop after 0.6 s. One over a [large input](loop_over_large_input.md) has a limit on cache misses.

**Two replicas that disagree** while the third needs a snapshot. This was not repeated on real processes. Two different digests are the same evidence
whichever replica is wrong, so a rule that chooses by them alone sometimes releases the wrong result. The partition stops instead; five replicas avoid the tie.
`TestGroupOfThreeServesWhileItsTwoCurrentReplicasDisagree` in `internal/protocol/partition` tests that limit, with the third replica cut off.
