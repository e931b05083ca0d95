# A cancelled job runs after a restore of a cluster without a gateway

**Fixed.** Found by a model tester, on real processes.

**How it showed.** `backup restore --until` omitted `jobs cancel`, and printed that nothing is sent until `effects release`. The job ran when it was due, and `effects lost` exited with "the cluster lists no gateway".
With a gateway, the job waits and the cancellation is an open lost decision.

**Cause.** Holds and lost decisions are kept for each gateway, and a job waits only while one is held.

**Fix.** If a config has no gateway and the cause `earlier_cut`, the holds, the matcher and the cluster's description use the placeholder `no-gateway` (`Cluster.ListMatchedGateways`). Its pass records the lost decisions and reads no listing.
No executor or logged config has it, and no entry changes its meaning. A later restore inherits the cause until the placeholder's release. A gateway that is added meanwhile takes over the hold.
It applies only to a cluster that a restore has created at protocol 5, so an upgrade stops no job of one that was restored earlier.

Pausing every job in the restored state was not built: it needs a new log item, and running visits would precede its directives.

**Cost.** Jobs of such a cluster wait for `effects release`, and briefly after each later cold start. If an earlier release has restored a cluster to an earlier cut, its next restore inherits that cause once.

**Later.** A restore onto a new archive and an accepted loss still began no hold. With [the command gate](../command-gate.md), every cause that discards history holds the placeholder, and no other cold start does.
`TestCancellationThatIsLostWithTheArchiveStopsTheJobWithoutAGateway` covers the first.

**Test.** `TestLostCancellationStopsTheJobWithoutAGateway`. It sets the config that the restore writes.
