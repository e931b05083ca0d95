# A delayed command ID ended as too_old although it never ran

`K9`. Known from this journal; listed by an independent model tester.

## How it showed

`TestCommandsBegunDuringAColdStartRunOnce` and `TestColdStartDuringSubmitDropsNoLineThatWasRefused` failed now and then on a loaded machine.
One full run of the long tests lost 104 of 30,000 lines as `too_old`. That run was not traced.

## Cause

Renewal depended on timing. An ID is stamped 250 to 500 ms ahead, and one that took longer to reach a leader could be behind the
fence. `too_old` then did not say that this delivery never ran. Three needless unknown outcomes also kept an ID from being renewed:

- The client abandoned an attempt 100 ms after a leader notice, and discarded its later refusal.
- A router reported `outcome_unknown` if the new leader refused before the former one had.
- A router that had held a request for 1.5 s gave its leader only 0.3 s.

## Fix

A request says whether its ID can still be renewed. The leader refuses such a command with `unavailable` before the log if its ID precedes
the fence, and the client renews it, after any delay. This adds no assumption: that delivery did not run, and the router and the client
each still report an unknown outcome if another delivery is in doubt. The check precedes the log because a proposal can time out.

The client remembers abandoned attempts for 10 s, and may renew the ID once all were refused. For a renewable ID, the router awaits an earlier
attempt, and holds it for at most 1 s. Skipping abandonment only at a new epoch was rejected: by reading, a handover to
the preferred leader can follow within the fence's wait. A real timeout or a lost connection still keeps the ID.

The first version checked the fence on the apply loop, and the second test still failed in 2 of 30 runs beside other load, with 105 and 66 lines. Both logs
showed a stalled apply loop, which in the first was compiling the module for 2.5 s: the commands timed out there. `Partition.Handle` now refuses them itself.
That version also extended the router's timeout by the time for which it had held a request. This broke the promise of an answer within 2 s, and was undone.

## Cost

A node waits 1 s instead of 1.5 s for the leader of a command with a renewable ID; the client then retries. Earlier leaders ignore the flag.

## Tests

`TestCommandWhoseIDIsDelayedAcrossAColdStartRuns` blocks `IDStore.ReplaceID` across a cold start of real processes. It failed with `too_old` before
the fix. So did, each in its way, `TestRenewableIDBeforeTheFenceIsRefusedAsUnexecuted`, `TestIDIsRenewedOnlyAfterAnAbandonedAttemptWasRefused`,
`TestRefusalOfARenewableCommandAwaitsItsEarlierAttempt` and `TestRenewableCommandIsNotForwardedJustBeforeItsTimeout`,
and `TestRenewableIDIsRefusedWithoutTheApplyLoop`. The two original tests are unchanged.
With the final fix, each passed 30 of 30 runs beside other builds and tests, at a load average of about 50 on 32 cores.
