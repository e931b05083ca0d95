# A restore took one node's lower dedup retention

`backup/restore_takes_lower_retention`, a gap in the fix of [one_leader_lowers_retention](one_leader_lowers_retention.md). **Found by** a model tester, on real processes.

**How it showed.** One node's config had 3 s instead of 168 hours. After a backup and a restore, every node had 3 s, and the retries of kept commands got `too_old`.

**Cause.** The backup's manifest had the config of the node that answered.

**Fix.** It has the longest retention of that node and its neighbors, as a leader's entries do.

**Test.** `TestBackupOfANodeWithALowerDedupRetentionHasTheLongest` in `internal/protocol/node` fails without the fix.
