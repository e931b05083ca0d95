# Retries that could not commit starved a healthy entity

**Found by** a model tester, on real processes, in [the order of lock waits](../lock-waits.md).

**How it showed.** One partition had lost its majority, and had stranded a lock on a provider. Eight clients retried commands for one member and that provider.
Another command of that member, whose partitions all served, got no receipt in 15 s. Without those clients it got 258, and with the earlier order by arrival 5.

**Cause.** A wait ended only with a result. Each retry locked the member for a round trip, met the stranded lock, and returned with a longer wait than any later command could reach.
Retries that an entry refuses, as for an unreachable partition, likewise took every turn at the unlock.

**Fix.** A try that meets a stalled lock on another partition, or that an entry refuses, begins a new wait, since no priority would have helped it. The outcome says whether the lock is stalled (protocol 5). Before the upgrade, every remote conflict of a command begins one.
The same run then got 37 receipts, on a busy machine.

**Cost.** Such retries still take their equal share of the entity's turns. After a failover they rank from their last try.

**Test.** `TestRetriesThatCannotCommitLeaveTheirHomeToOthers` in `internal/protocol/partition`.
