# modules/time_branch_commits_stale_run

**Found by** an independent model tester. A payment that compares `ctx.Now` with a row, and then writes three undeclared payees, was rejected as not yet effective in 6 to 16 of 200 tries.

**Cause.** That of [stale_time_after_restart](stale_time_after_restart.md), although no key depends on the time. After a miss, the run with the first time took the branch that needs no payee, and committed.

**Fix and cost.** The same: a run with a past time is never final.

**Test.** `TestTimesOfAnEntityAscendWithSkewedClocksAndReadsThatDependOnTheTime` in `internal/core` fails without the fix. The script passes.
