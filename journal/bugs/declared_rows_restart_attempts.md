# storage/declared_rows_restart_attempts

**Found by** an independent model tester. A query of 3.6 MB of declared rows restarted for 50 s, and added 809 MiB to the archive.

**Cause.** Past 1 MiB, an attempt left out large declared rows, and each restart added only one.

**Fix** (protocol 3). Once a run has missed such a row, the attempt brings the declared rows nearest to it, up to 8 MiB. It cannot bring all, since a handler may declare far more than an attempt holds.

**Cost.** Such a restart may carry 7 MiB that nobody reads. A handler that declares much more than 8 MiB and reads it at random can still need a restart for many of its rows.

**Test.** `TestLargeDeclaredRowsCostFewRestarts` in `internal/core` failed before the fix, with 47 attempts. The script passes in 0.12 s, with 4 MiB archived.

**Open** for that random order. With 64 declared rows of 200 KB, five random orders of 20 took 11 to 16 attempts. The decider learns of one missing row in each run, and an attempt cannot bring all, so some order defeats every choice of rows.
Bringing none after a few misses would log fewer bytes, but restart for every row. `TestLargeDeclaredRowsInRandomOrderCostFewRestarts` is the expected failure.
