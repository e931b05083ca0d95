# A cancelled job runs after a restore of a cluster without a gateway

**Open.** Found by a model tester, on real processes.

**How it shows.** `backup restore --until` omits `jobs cancel`, and prints that nothing is sent until `effects release`. The job runs when it is due, and `effects lost` exits with "the cluster lists no gateway".
With a gateway, the job waits and the cancellation is an open lost decision.

**Cause.** Holds and lost decisions are kept for each gateway, and a job waits only while one is held.

**Why it is open.** No fix was attempted. It needs a hold, a listing and a release without a gateway. The restored history is the one that the operator asked for, and no money can move.

**Test.** `TestLostCancellationStopsTheJobWithoutAGateway`, an expected failure.
