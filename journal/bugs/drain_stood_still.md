# A drain once stood still for two minutes (not reproduced)

K23. **Found by** a model's run of the `outage` scenario on an earlier release. [No logs were kept](../state-memory.md), so the cause stays unknown, and nothing was fixed for it.

**What could have caused it.** The scenario counts progress only while every partition's status arrives within 200 ms, so a stalled disk, which that run suggested, looks the same as a stalled drain.

**What was tried.** The scenario stopped its load before the drain and stranded no lock. With `--drain-rate` it now does both, and reports the longest time in which the backlog did not fall. One run each, with 25% cross-partition claims, 10% dropped replies and a kill every 10 s:

| Machine | Backlog, and load | Drain | Longest stall | Stranded locks | Largest node | Checks |
|---|---|---|---|---|---|---|
| 32 idle cores, 7 nodes | 2,181,497; 2,500/s | 209 s, 20 kills | 6.2 s | 60 | 1,114 MiB | Passed, 2,674,521 payouts |
| 4 cores of a busy machine, 5 nodes | 1,068,142; 1,000/s | 275 s, 17 kills | 6.5 s | 156 | 1,152 MiB | Passed, 1,268,504 payouts |
| The same | 2,089,082; 1,500/s | Stopped at 690,085, for its disk space | | | | None |

Each longest stall is little more than the 5 s for which the scenario pauses a majority.
