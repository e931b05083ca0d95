# A start that waited for its archive kept its port closed

**Found by** a model tester, who imitated a deployment in containers.

**How it showed.** While S3 answered 403, `/healthz` refused connections, so a liveness probe would kill the process, and no probe showed the cause.

**Cause.** Only the wait for the peers opened the port. The waits for the archive, for a restore's old cluster, for the store's verification and for disk space did not.

**Fix.** `runSlowStep` serves the waiting handler during each of them, after one second.

**Test.** `TestStartThatCannotReadTheArchiveIsLiveAndNamesTheCause` in `internal/process/daemon`.
