# A replay skipped its comparison with the cluster

`backup/replay_accepts_old_copy`. **Found by:** An independent model tester, on fc25118.

**Symptom.** With `--archive` or `--config` beside `--cluster`, a copy with 1 of 101 commands passed.

**Cause.** Either flag disabled the comparison, in `audit replay` and `archive rekey`.

**Fix.** Both compare whenever a cluster file is given.

**Cost.** A `QUORATE_CLUSTER` that names an unrelated running cluster now fails such a replay.

**Test.** `TestReplayComparesANamedArchiveWithTheCluster` (e2e/restore_cut_test.go) fails without the fix. The script
passes.
