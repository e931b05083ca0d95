# `sdktest` runs a job that a cluster blocks (open)

`sdktest_runs_job_that_cluster_blocks`. **Found by** a model tester, on real processes.

**How it showed.** A test of an upgrade ran a scheduled job after its index had gained a key field. On a cluster that job waits for good.

**Cause.** `canRunJob` compares the index's name. `findRunnableJob` compares its ID, and also validates the job's request and the caller's roles.

**Fix, not tried.** Share one rule between both.

**Test.** `TestJobWaitsOnceItsIndexHasOtherKeys` in `sdk/sdktest` is the expected failure.
