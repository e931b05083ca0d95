# A payout that a netted reissue had replaced was sent again

`backup/netted_reissue_pays_twice`. Found by: an independent model tester.

**How it showed.** Lost history had declined one claim, reversed another and reissued the difference. The restored cluster paid 20,000 cents for 10,000.

**Cause.** [The handler](lost_reissue.md) returned `ReplacesEarlier` only if the reissue exceeded the failed payouts. A reissue is net of overpayments that may be lost too, so its amount proves nothing.

**Fix.** Every lost reissue returns `ReplacesEarlier`.

**Cost.** The pending payouts of every provider with a lost reissue need review.

**Test.** `TestLostReissueMayReplacePendingPayoutsWhateverItsAmount` fails without the fix. The script now has 10,000 cents paid.
