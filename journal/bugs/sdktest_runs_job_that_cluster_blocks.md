# `sdktest` runs a job that a cluster blocks

`sdktest_runs_job_that_cluster_blocks`. **Found by** a model tester, on real processes.

**How it showed.** A test of an upgrade ran a scheduled job after its index had gained a key field. On a cluster that job waits for good.

**Cause.** `canRunJob` compares the index's name. `findRunnableJob` compares its ID, and also validates the job's request and the caller's roles.

**Fix.** The harness compares the index's ID, which both take from `sdk/rowindex`, requires that the request survives the version's codec, and checks the caller as at the start.
The cluster's validator is internal, and the SDK imports nothing there, so the request's check is still a second implementation.

**Test.** `TestJobWaitsOnceItsIndexHasOtherKeys` and `TestJobWaitsForAVersionThatTakesItsRequestAndItsCaller` in `sdk/sdktest`.
