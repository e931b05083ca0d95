# A fast clock at a deployment barred `restore --until`

`limits/untrusted_clock_stamps_deployment`. **Found by:** The simulator (seeds 4720128 and 9000008), and a model tester
on real processes.

**Symptom.** All clocks stepped ahead during a deployment. Until that time came, `backup restore --until` refused every
later backup.

**Cause.** The control leader stamped a deployment without the clock guard, and a restore compared `--until` with every
stamp of the catalog.

**Fix.** A deployment waits for a trusted clock. A restore no longer needs the stamps that are stored: the control group
is backed up before any partition, so a finished deployment is in every snapshot, and one that a partition has staged is
inside the cut. Only a pending deployment that no partition knows is still judged by its stamp. The fixed seeds of the
simulator no longer skip restores.

**Cost.** None: a partition whose clock is untrusted would not stage the version either.

**Test.** `TestDeploymentWaitsForATrustedClock` and `TestUntilIsComparedOnlyWithTheStampOfAnUnstagedDeployment`
(protocol/control/restore_test.go).
