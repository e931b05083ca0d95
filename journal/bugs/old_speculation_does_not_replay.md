# An entry that the fourth release's workers ran past a reference writer does not replay

Open. `old_speculation_does_not_replay`. **Found by** a model tester, on real processes, while trying the fix of [`speculation_passes_reference_writer`](speculation_passes_reference_writer.md).

**How it showed.** Three nodes had `GOMAXPROCS` 2, 6 and 8, so two had workers. One entry of a busy partition had the first reference change, by a handler that declares a remote call, and commands that each read the table 9,000 times.
The two with workers agreed on a result, and the third diverged and was rebuilt. `audit replay` then failed at that entry, and so did the restore of an earlier backup, with the fourth release's binary and with this one.
A backup from after the upgrade restored. That was 10 of 15 trials with the fourth release, and none of 14 with the fix, or of three in which two of the nodes had it under protocol 4.

**Cause.** Workers ran the readers with `ReferenceAccessEmpty`, which costs less fuel, so the throttle and the entry's budget admitted other commands. A replay runs them in order.

**Why it stays.** Whether a replica uses workers depends on its timing, and the entry does not record it. The same entry can thus have either result in an archive, and no rule of protocol 4 can give both.
A replay could try the second result after a mismatch. That was not built: it needs a rollback in every reader of the archive, for at most one entry of a cluster, and a handler whose declaration the manual forbids.

**Test.** `TestFirstReferenceChangeReplaysAsTheWorkersOfTheFourthReleaseRanIt` in `internal/core` is the expected failure. Its loader gives the readers the input that those workers did.
