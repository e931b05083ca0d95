# A sequential scan of wide structs counted as cache misses

`sequential_scan_counts_as_misses`. **Found by** a model tester, on real processes, in the fix of [`loop_over_large_input`](loop_over_large_input.md). No release had it.

**How it showed.** A deployed handler searched 30,000 constant structs of 168 bytes for each of 300 lines, in 0.2 s. After `finalize-upgrade` the same request got a committed `fuel_exhausted`.
With structs of 64 bytes it passed. The manual says that a sequential scan has no misses.

**Cause.** The line table had no order, so only adjacent lines counted as prefetched. Each struct was a range of its own.

**Fix.** A load's mark is its interval of 4,096 units of fuel. A line also continues a range if the marked one before it has the same interval. No run has more misses than before.

**Rejected.** Excusing regular distances between lines needs no other mark, but still rejects a scan of strings of varying length, and excuses a shuffled list of equal nodes.

**Cost.** One shift for each mark. In three alternating runs on a busy machine, a claim of 5 lines took 8.0, 5.7 and 9.2 µs before, and 8.2, 8.5 and 9.2 after.
The loop of dependent loads ended after 1.1, 1.3 and 1.2 s before, and 1.1, 1.4 and 1.3 after. A loop of ascending loads that a processor does not prefetch now ends only at its instruction limit.

**Test.** `TestSequentialScanOfWideRecordsHasNoCacheMisses` in `internal/process/sandbox` fails without the fix.
