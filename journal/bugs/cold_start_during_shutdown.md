# A graceful stop of all nodes began a cold start

An independent model tester found it at `fc25118`, with `recovery/cold_start_during_shutdown`: 10 cold starts in three restarts of 8 partitions.

## Cause

A stopping replica cannot campaign, so no election was expected. It still polled and promised during its drain, and a promise erases the restart record.

## Fix

A stopping replica answers no poll, refuses `Prepare` and begins no proposal. One that is already frozen keeps its promise.

## Cost

A necessary cold start waits for that node's next process.

## Test

`TestSlowShutdownOfAllProcessesKeepsTheEpoch` fails without the fix. The script now gives 0 cold starts.
