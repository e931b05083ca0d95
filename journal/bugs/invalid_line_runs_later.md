# A line that was reported as invalid ran in a later run

`clients/invalid_line_runs_later`. **Found by** an independent model tester, without any fault.

**How it showed:** A line had a field of the next module version, and ended as `invalid_request`. After the deployment it was submitted in a new file. The first job,
run again without its results file, then executed it too: a balance of 200 for 100.

**Cause:** The results file is only a cache, but neither the cluster nor the log of IDs recorded that refusal.

**Fix:** The line's record gets a flag, which is durable before the line is reported. A later run repeats the refusal and sends nothing.

**Cost:** Invalid lines share three syncs. A repeated refusal does not name the field. An earlier release refuses to resume a log with that flag.

**Test:** `TestLineThatWasReportedAsInvalidNeverRuns` in `internal/command/requestfile`. The last line of `TestJobStoresOnlyFinalAnswers` required the bug, and now requires the refusal.
