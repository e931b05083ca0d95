# An entry that the fourth release's workers ran past a reference writer does not replay

Fixed as it showed. A narrower case is open as `stopped_speculation_does_not_replay`. **Found by** a model tester, on real processes, while trying the fix of [`speculation_passes_reference_writer`](speculation_passes_reference_writer.md).

**How it showed.** Three nodes had `GOMAXPROCS` 2, 6 and 8, so two had workers. One entry of a busy partition had the first reference change, by a handler that declares a remote call, and commands that each read the table 9,000 times.
The two with workers agreed on a result, and the third diverged and was rebuilt. `audit replay` then failed at that entry, and so did the restore of an earlier backup, with the fourth release's binary and with this one.
A backup from after the upgrade restored. That was 10 of 15 trials with the fourth release, and none of 14 with the fix, or of three in which two of the nodes had it under protocol 4.

**Cause.** Workers ran the readers with `ReferenceAccessEmpty`, which costs less fuel, so the throttle and the entry's budget admitted other commands. A replay runs them in order.

Whether a replica uses workers depends on its timing, and the entry does not record it, so no rule of protocol 4 can give both results.

**Fix.** `core.ApplyRecorded` serves `audit replay` and a restore. Before protocol 5, and until the partition's first reference change, it first runs an entry that has a reference writer on a scratch store.
Only if that serial trial differs from the record, and a trial with the old speculation equals it, is the entry applied with the old speculation. Nothing needs a rollback, and the real result is compared as before.
In eight trials on real processes, the build without the fix failed to replay seven histories of the fourth release. With it, all eight replayed, and the earlier backups of those seven restored.

**Cost.** One or two more executions of such an entry, each with an `Open` of the machine. A replay with a candidate module does not compare the commands whose speculation it takes.

**Stopped workers.** A long run or a spent budget stopped all workers, each at a command that depended on timing. They took the chains in order, so the commands that they began are a prefix of that order, unless a chain has several commands.
The replay now also tries each prefix, after the two executions above. Each trial is bounded by the entry's budget.

**What stays open, and why.** Neither case has been seen on real processes.

- The archive has an entry's input and its leaves. A leaf has no fuel, and the debt is only in `Metadata`, which no leaf binds. So two executions can have the same record and different states.
  `TestFirstReferenceChangeReplaysIfOnlyItsFuelDependedOnTheOldWorkers` builds such a pair: the roots are equal, the debts differ, and a later long run is throttled in only one.
- Which commands the workers began was never stored. Later entries constrain it, but only where a throttle's decision differs, and one that refuses an attempt leaves its trace in another partition's log.
  Recovering it would be a search over the subsets of the entry's commands, each replayed until the debt is repaid. That search was not built.
- Up to four chains of several commands could stop midway. Their combinations are not tried, for the same reason.

A backup from after that entry has the true debt, so the limit is confined to replays and restores that begin before it. No release after the fourth can create such an entry.

**Tests.** In `internal/core`, `TestFirstReferenceChangeReplaysAsTheFourthReleaseRanIt` fails without the second trial, and `TestFirstReferenceChangeReplaysAfterTheOldWorkersStoppedEarly` without the prefixes. Their loader gives the readers the input that those workers did.
