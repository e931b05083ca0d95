# Partitions with a majority stop when most of the cluster is dead (open)

K31, contradiction C5. **Found by** an independent model tester, in the documents.

**How it shows:** With more than half of the nodes and of the control replicas dead, the others lose their token lease after 30 s, and refuse every command.

**Why it stays open:** The survivors receive the same messages as in a run in which they are cut off, and the rest has revoked a token and confirmed that to its operator.
There they must refuse the token. They do not know which token it is, so they refuse all. Serving would trade a stall for commands from a revoked token.

**Tried:** A majority of any partition's replicas renews the lease too. The expected failure below then passes. But when those two nodes were cut off instead, and the other three
confirmed a revocation as complete, the two still had a lease without the revocation 90 s later. It was discarded. Confirming a revocation only with a majority of every partition
would make that answer true, but such nodes would still accept the token for as long as they are cut off, against the promised 30 s.

**Tried again,** with both halves: a majority of any partition's replicas renews the lease, and a revocation is confirmed only by a majority of every group. The expected failure passes, and a confirmation is true.
But a revocation that three of five nodes have, among them the control group's majority, is then no longer confirmed (`TestDistributionIsConfirmedOnlyByMoreThanHalfOfTheNodes`), and two nodes of five keep their lease alone.
In a large cluster, any three cut-off nodes that share a partition would accept a revoked token without end. Logging revocations in each partition has the same two properties, since a cut-off partition cannot log one.
The stall needs most of the cluster dead, and the leak would need three nodes cut off, so it was discarded.

**The archive as a second source,** considered and not built. It records revocations, so the survivors could renew their lease by finding no new record there. But a revocation must work during an outage of the archive.
Take a minority that is cut off together with the archive, as is the zone of a single location. It reads the same archive, and hears the same silence, as if the others were dead, while those revoke a token.
It would accept that token without end. Refusing revocations that cannot be archived would close that, and leave an operator unable to stop a stolen token.

**No fix can be safe** while a revocation takes effect within 30 s on every minority, whatever else has failed: any source that the survivors can read may be one that the revoking side cannot write.

**Test:** `TestKnownBugPartitionWithAMajorityLosesItsTokenLease` in `internal/protocol/node` is the expected failure.
