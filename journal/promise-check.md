# Checking the guarantees on real processes

The promises are listed in [docs/guarantees.md](../docs/guarantees.md), with what the check does not cover.

## Design

The standard workload's receipts cannot order reads across two partitions. The checker adds registers: a member and a provider whose totals are the same bit set of claims, so that a read of either half names the claims that it saw.

Wrong guess: a plain set model would be fast enough for porcupine. An outage makes many writes concurrent, and three registers of seed 1 ran into a 60 s timeout. The model now refuses a write until every read that lacks it is ordered, which excludes no linearization. The same saved history then passed in 4.9 s, all checks included.

## Runs

All faults, on a shared machine; ten cores, except for the test. Rates are offered rates.

| Seed | Rate | Duration | Faults | Acknowledged commands | Result |
|---|---|---|---|---|---|
| 1 | 3,000/s | 20 s | 25 | 68,630 | Passed, after the change above |
| 2 | 4,000/s | 60 s | 30 | 216,704 | Passed |
| 3 | 4,000/s | 25 s | | | No verdict: it shared its cores with seed 2, and a 75 s limit stopped it while it resent commands |
| 1 (the test, two cores) | 100/s | 10 s | 23 | 3,106 | Passed, in 35 s |

Each node fault ran only once in seeds 1 and 2, so rare interleavings are not covered. The slowest answer of a minority took 1.81 s.

## A node exited instead of rebuilding

The test then failed under the race detector: after a table was corrupted, a node exited. The first guess, a
corruption error that was not classified as one, was wrong: about 1,080 starts of a single node on randomly damaged
copies gave no exit. Sixteen parallel runs of the test's own seed gave seven, all with one cause. After a checksum
mismatch Pebble did not close within 2 s and was abandoned, but it kept its directory lock, so the empty store could not
be opened. Why it does not close was not investigated.

Releasing only the lock would have let the abandoned instance write into the new directory, which has the same path.
Its file system now blocks every operation once it is abandoned. The same sixteen runs then passed, though only two of
them logged a checksum mismatch on that node; `TestAbandonedEngineDoesNotAffectItsSuccessor` reproduces the case every time.

After that fix, at `53b6cc9`, seeds 11 and 12 each ran for 60 s at an offered 5,000/s, side by side on 32 cores. Both passed all
twelve checks, with 35 and 37 faults and 251,791 and 262,961 acknowledged commands.
