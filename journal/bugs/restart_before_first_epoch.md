# A restart while a cluster formed sent every payout to review

An independent model tester found it at `fc25118`, with `recovery/restart_before_first_epoch`: 0 of 80 payouts were made, and all needed review.

## Cause

Only the process that created a replica knew that it was new. One restarted founder made the first epoch a cold start, whose reconciliation began at log time 0, in 1970.

## Fix

Storing the flag on disk would let old copies begin a genesis without a fence. Three changes avoid that:

| Case | Change | Test that fails without it |
|---|---|---|
| Processes restart | The restart marker keeps the flag. It vouches for the disk, as it does for a vote. | `TestRestartsBeforeTheFirstEpochLeaveItAGenesis` |
| A minority reboots | A majority of new replicas suffices, if no other reporter has an entry. Without one of them, nothing can have committed. | The same |
| A majority reboots | That stays a cold start. From protocol 3, the first entry carries the config's `created_at`, at which reconciliation then begins. | `TestColdStartBeforeTheFirstEntryReconcilesSinceTheCreation` |

`TestDiskCopiesFromBeforeTheFirstEpochBeginNoGenesis` guards the fence. The script now gives 80 payouts and no review.

## Cost

In the third case the operator must end reconciliation, as after any cold start. `created_at` comes from the clock of the machine that ran `cluster create`.
