# After a cold start, a pipe stopped at an invalid line

`clients/pipe_stops_at_invalid_line`. **Found by** an independent model tester, on real processes.

**How it showed.** `submit --file - --with-ids` stopped on every run at a line that was never valid, and whose ID was older than a cold start.

**Cause.** The fix of [lost_version_makes_retry_invalid](lost_version_makes_retry_invalid.md) gives that line `outcome_unknown`, which a pipe took for an error that a retry ends.

**Fix.** The catalog's own refusal decides whether the run stops. The line's answer stays `outcome_unknown`.

**Test.** `TestRetryThatALostVersionMayHaveRunIsNotRefusedAsInvalid`, on real processes, fails without the fix.
