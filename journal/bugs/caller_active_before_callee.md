# After a restore, a caller was activated before its callee

`backup/caller_active_before_callee`. **Found by:** An independent model tester, on 14e2085.

**Symptom.** On a lagging partition, valid commands were rejected with `the callee is not deployed`.

**Cause.** All recovered deployments rolled out at once.

**Fix.** A restore lists callees first, and a rollout waits for the earlier pending deployments that it imports.

**Cost.** Those rollouts run in sequence. A
callee does not wait for a caller that has dropped its import.

**Test.** `TestRecoveredCallerWaitsForItsCallee` fails without the fix. The script passes.
