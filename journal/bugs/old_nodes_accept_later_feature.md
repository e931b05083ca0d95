# A deployment that reaches only earlier releases is unchecked

`old_nodes_accept_later_feature`. **Found by** the model that fixed [`module_active_before_its_protocol`](module_active_before_its_protocol.md), by reading. **Open.**

**How it shows.** Below protocol 4, a client other than `quorate module deploy` sends a module to a node of an earlier release, and the control leader runs one too. Neither refuses the feature, and the partitions activate the module.

**Cause.** The check is in the command line, the receiving node and the control leader. A partition's leader makes none.

**A fix** in that leader would leave the deployment pending on some partitions, since the earlier control leader has already accepted it.
It cannot be whole either. While the control leader runs an earlier release, so may a partition's leader, and then no code of this build is on the deployment's path. This build's followers
must apply that entry as the earlier release does, or they diverge. A refusal by only the upgraded leaders would split the partitions between two versions for the rest of the upgrade, which is worse than the bug.

**Test.** `TestVersionFromAnEarlierControlLeaderRunsOnlyUnderItsProtocol` in `internal/protocol/partition`.
