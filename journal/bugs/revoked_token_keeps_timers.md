# A revoked token's timer kept running

`revoked_token_keeps_timers`. **Found by** a model tester.

**How it showed.** A handler that sets its own timer again ran with the token's roles for good.

**Cause.** The command line paused a token's jobs, and no partition knew of a revocation.

**Fix.** From protocol 6, each partition stores the held callers, and begins no run of their earlier work. Held sends are blocked sends, so the existing listing, discard and alert cover them. A held job takes no slot.

| How to recognize the work | Result |
|---|---|
| The token's ID in each caller | Exact, but 17 more bytes in each leaf and intent, and stored timers lack it. |
| The name, for good | A rotation keeps the name, so the new token's sends would stop too. |
| The name, while no valid token has it | Rotating a stolen token would release the thief's timers. |
| The name and the oldest cause period | Built. It stores nothing new for each send. |

| How a partition learns of it | Result |
|---|---|
| Only from the command line | Misses the HTTP route, and a partition that is down. |
| Only from the catalog | A restore without the tokens could lose it unreported. |
| From both | Built. The command's own operation is stable, and a lost one keeps a manual hold. |

**Wrong guess.** Holding callbacks too looked like the simpler rule. Then each revocation would stop the booking of payouts that the bank has made, until a release that also frees the timers.

**Tests.** `internal/core/caller_hold_test.go`, `TestRevocationHoldsARecurringTimerThroughAColdStartAndARestore` in `e2e`, and the simulator's seeds with jobs, in which held work must still run once.

**Two gaps of the first fix,** which a model tester found on real processes:

- Without the control group, `token revoke` revoked the token on the running nodes, and returned its error before the hold. No leader had the revocation in its catalog, so the timers went on.
  The command now holds the work after any revocation that one node has taken (`TestRevocationWithoutTheControlGroupHoldsARecurringTimer`).
- `sends list` showed the next run of a held job, and `sends discard` succeeded without ending it, so the job ran after the release. Only `jobs list` shows it now (`TestHeldJobsWaitAndTakeNoSlot`).
  A discard that cancels the job was not built: the same command is the remedy for an ID conflict, and would end the schedules of every held caller.

**The HTTP route alone** left the hold to the leaders. It therefore held nothing without the control group, and a restore just after its answer lost the hold unreported, because the leaders' entries were not yet archived.
The route now sends the stable operation to every partition, and `complete` includes their answers (`TestHTTPRevocationWithoutTheControlGroupHoldsARecurringTimer`, and the token `last` in the test of the restore).
