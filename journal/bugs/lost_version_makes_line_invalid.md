# `submit --file` reported a line that had run as invalid

**Found by** a model that read the fix of [invalid_line_runs_later](invalid_line_runs_later.md). It suspected a rollback, which is harmless: the catalog keeps every version, and a partition looks for a receipt before it validates.
An independent model tester then showed it after a restore (`clients/lost_line_reported_as_invalid`).

**How it showed.** A restore, or old disks under the control group, lost the version that had a field of the line. The resumed job reported `invalid_request`, which says that the line never ran and belongs in a new file.

**Cause.** The client refuses a request that no version in the catalog can encode, so no partition was asked.

**Fix.** If an earlier run may have sent the line, and its ID is older than the control group's epoch, the result is `too_old`, with the cause. The log of IDs records that, and no later run sends the line.
An ID from before a restore needs no such record: the fence refuses it, and another restore may have its receipt.
Stopping the job until the version is deployed again was rejected: a line that was never valid would stop it for good.

The clients and the HTTP API had [the same fault](lost_version_makes_retry_invalid.md).

**Cost.** A line that was never valid also gets `too_old`, if it was in flight when the job was killed, and a cold start followed. An earlier release refuses to resume a log with that flag.

**Tests.** `TestLineThatALostVersionMayHaveRunIsNotReportedAsInvalid` and `TestLineThatARestoreMadeInvalidGetsItsReceiptAfterAnother` in `internal/command/requestfile` fail without the fix.
On three real processes, the line got its receipt after a rollback. After a return to disks from before the deployment, it got `invalid_request` without the fix, and `too_old` with it.
