# A module rollback counted a lost payout twice

`backup/lost_payout_after_rollback`. Found by: an independent model tester.

**How it showed.** After a rollback to the second release's claims module, the bank paid 10,000 cents for 20,000 payable.

**Cause.** A regression of [booking lost payouts](resubmission_order.md). The old module knows the overpayment, but not that it is reserved. Another claim recovered it, and the resubmitted claim settled it again.

**Fix.** `reserved_cents` is in `Module.Required`, so the cluster refuses that rollback.

**Cost.** No rollback to the second release's claims or payout module.

**Test.** `TestRollbackToAVersionThatReservesNoLostPayoutIsRefused` fails without the fix. The script now has 20,000 cents paid.
