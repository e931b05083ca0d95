# `submit --file` counted lost commands as accepted

**Found by** a model, by reading, and then shown on real processes. It has no script.

**How it showed.** An old disk lost a line's command. The next run of the job reported every line as accepted, and exited with 0. A forced recovery can lose commands in the same way.

**Cause.** The job doubted its results only if the cluster ID had changed, as [after a restore](submit_file_after_restore.md).

**Fix.** A run first repeats, for each partition and epoch of its saved receipts, the line with the greatest log index, under its ID and with its saved session token. After `session_lost` it sets the results aside, and sends every line again.
Repeating it without the token was rejected: `too_old` does not tell a lost command from an expired one. Comparing audit roots was rejected, since it needs the role `audit`.

**Cost.** One more pass over the input, and one request for each partition and epoch. A run fails while one of those partitions is down. After a loss, a line that is older than the dedup retention gets `too_old`; its receipt stays in the earlier results.

**Tests.** `TestResumedJobChecksItsSavedReceipts` in `internal/command/requestfile` and, on real processes, `TestFileJobReportsTheLinesThatAnOldDiskHasLost` fail without the fix.
