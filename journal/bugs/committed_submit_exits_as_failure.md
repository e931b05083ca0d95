# A committed `submit` exited as a failure

`clients/committed_submit_exits_as_failure`. Found by an independent model tester, on real processes.

## How it showed

With standard output on a full disk, the command ran, and `submit` exited with 1 and named no ID.

## Cause

Only the write error was returned.

## Fix

A command whose answer cannot be written counts as an unknown outcome: standard error names its ID, and the exit code is 4. A closed pipe is treated alike.

## Cost

None.

## Tests

`TestCommandWhoseAnswerCannotBeWrittenHasAnUnknownOutcome`.
