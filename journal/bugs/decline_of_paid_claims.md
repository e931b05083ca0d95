# `--held decline` declined claims that the bank had paid

`backup/decline_of_paid_claims`. Found by: an independent model tester.

**How it showed.** Acknowledging one foreign payment declined 10 resubmitted, paid claims. A reissue then paid them again.

**Cause.** Matching took every `accepted` record for booked, although a module that returns `SendsHeld` expects the callback.

**Fix.** A listed key is declined only if its own handler chose to decline. The claims module also [books each lost payout once](resubmission_order.md), whatever its callback says.

**Cost.** None.

**Test.** `TestListedIntentIsDeclinedOnlyIfItsOwnHandlerChoseThat` fails without the fix. The script now has 0 failed and 100,000 paid cents.
