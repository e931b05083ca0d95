# A piped `submit` skipped lines during an outage

`clients/pipe_skips_lines_in_outage`. Found by an independent model tester, on real processes.

## How it showed

With `--concurrency 1`, line 19 timed out, the later lines ran, and the documented repeat ran line 19 last.

## Cause

A pipe stopped only for errors that affect every line.

## Fix

It follows a job's rules: it waits out overload, and stops at the first error that is not final.

## Cost

A pipe stops in an outage that outlasts `--timeout`.

## Tests

`TestPipedCommandsWaitForOverloadAndStopInAnOutage`. It fails without the fix.
