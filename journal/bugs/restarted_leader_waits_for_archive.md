# One restart in an archive outage stopped a partition

**Found by:** A model tester, by reading [`barred_version_runs_after_restore`](barred_version_runs_after_restore.md), and then on three real nodes.

**Symptom.** During a restore's payment hold and an archive outage, one node restarted. Its partition refused every command until the archive returned, although both other replicas could serve.

**Cause.** A new process must read the lost deployments before it takes a command, and must repeat the cold start's comparison if the epoch has no segment. Leadership returned to it as the preferred replica,
and a leader handed over only to a node that reached the archive at that time.

**Fix.** A replica that waits for either read declines leadership, whatever its peers reach. If all wait, one leads as before.

**Cost.** During such a hold, a restarted replica gets its leadership back up to one idle tick later. If all replicas wait, an election takes as long as among unhealthy ones.
A restart of all replicas in the outage still stops the partition, since none can know whether its version is barred.

**Test.** `TestRestartedReplicaThatWaitsForTheArchiveDeclinesLeadership` in `internal/protocol/node`. On the real nodes, 24 of 75 commands were refused before, and none after.
