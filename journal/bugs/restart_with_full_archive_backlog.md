# A full archive backlog blocked the rolling restart that repairs it

`operations/restart_with_full_archive_backlog`. **Found by:** An independent model tester, on fc25118.

**Symptom.** After a corrected `archive.url`, `cluster restart` waited in vain for its first node to be ready.

**Cause.** Readiness included the backlog, which only the leader can reduce, and leaders restart last.

**Fix.** Readiness ignores the backlog. Commands are still refused.

**Cost.** None.

**Test.** `TestReplicaWithAFullArchiveBacklogBecomesReady` fails without the fix. The script passes.
