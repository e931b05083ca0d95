# modules/one_leader_lowers_retention

**Found by** reading the code, and reproduced in a Go test. After one entry with a lower `dedup_retention`, a retry within the other nodes' retention got `too_old`. It did not run again.

**Cause.** Each leader logged the retention of its own config, and the floor never falls.

**Fix.** Nodes state their setting in clock replies, and a leader logs the longest of its own and its neighbors'. It keeps a silent neighbor's last value.
A restarted node logs nothing before it trusts its clock, so it has those replies first. What an entry does is unchanged.

**Cost.** A lower retention applies only once the leader's neighbors have it too. A neighbor that stays down keeps the old value in force until the leader restarts or the neighbor is removed.
Released builds state no value.

**Test.** `TestLowerDedupRetentionAppliesOnlyOnceEveryNodeHasIt` in `internal/protocol/node`. It replaces the expected failure in `internal/core`, which built the leader's entry by hand
and so cannot see a fix in the leader.
