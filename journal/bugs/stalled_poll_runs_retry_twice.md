# One stalled listing delayed the stop of the original

`backup/stalled_poll_runs_retry_twice`. **Found by:** An independent model tester, in the fixes of this area.

**Symptom.** The original stopped 20 s after the restore's start, and 131 retries ran on both clusters.

**Cause.** Checks were sequential, and had the store's timeout of 15 s.

**Fix.** A check begins in every interval, whether or not earlier ones have ended.

**Cost.** An original whose checks all fail during the restored nodes' wait, and which they cannot reach, is K1.

**Test.** `TestStalledCheckDoesNotDelayTheStop` fails without the fix. The script passes.
