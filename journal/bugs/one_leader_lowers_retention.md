# modules/one_leader_lowers_retention

**Found by** reading the code, and reproduced in a Go test. After one entry with a lower `dedup_retention`, a retry within the other nodes' retention gets `too_old`. It does not run again.

**Cause.** Each leader logs the retention of its own config, and the floor never falls.

**Open.** There was no time to attempt a fix. Nodes could exchange the setting with their clock readings, and leaders log the largest that they know.

**Test.** `TestOneLeaderWithALowerRetentionExpiresNoID` in `internal/core` is expected to fail.
