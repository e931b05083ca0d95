# A second restore dropped the first backup's request timeout

`backup/second_restore_drops_lost_timeout`. **Found by** an independent model tester, on real processes.

**How it showed.** A backup of `fc25118` with a `request_timeout` of 15 minutes was restored, and the value lowered to 5 s. A backup from during that hold was restored too.
The hold ended 14 minutes before a lost call's `Not-After`: 20,000 cents for a claim of 10,000.

**Cause.** The fix of [timeout_limit_shortens_hold](timeout_limit_shortens_hold.md) stores the timeout with the lost key scope, and the second restore replaced that entry.

**Fix.** An entry with a longer timeout stays beside the new one. It counts only for a loss that began before its own cut.

**Test.** `TestSecondRestoreKeepsTheLongerRequestTimeoutOfTheFirst` fails without the fix. No tester has tried to break the fix.
