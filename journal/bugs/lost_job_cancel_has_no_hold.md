# A handler's lost cancellation of a job was not reported

**Found** by a model tester. `--no-roll-forward` discarded an archived `Cancel`, no lost decision showed it, and the run paid.

**Cause.** The archive has the command, but only its run shows that it cancels a job.

**Fix.** From protocol 5, the partition keeps the cancelled keys in its metadata until an item of any leader has named them. A manual hold reports that item as `cancel_job`.
A leaf was rejected: it may not have a job's ID or tenant, and a digest would not tell the operator which job it is.

**Cost.** One more item after a cancellation. One that the archive has without that item, which follows within a commit, is not reported, like one that it lacks.

**Test.** `TestLostCancellationByAHandlerKeepsTheHold`.
