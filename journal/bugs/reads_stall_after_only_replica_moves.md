# Strong reads stalled after a group's only replica had moved

**How it showed.** `TestOriginalTrustRootVerifiesProofsAfterEveryNodeIsReplaced/1_nodes` failed once, and passed its next 84 runs. After the control group had moved
from n1 to n2, `cluster remove` got no confirmed list of nodes for 30 s, although the group committed entries.

**Cause.** Found by reading. Raft completes a pending ReadIndex round only on a heartbeat response. A round that began in the joint configuration got none once the
leader was the only replica. Rounds are released in order, so every later strong read waited behind it until the term ended. No answer was wrong.

**Fix.** A leader that becomes the only voter gives the reads of its pending rounds to a new round. Letting a later round confirm the earlier ones was
rejected: with two rounds pending, no later one starts.

**Test.** `TestEveryReadEndsWhileTheOnlyReplicaMoves` leaves 10 reads pending without the fix.
