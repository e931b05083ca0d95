# A repeated resolution closed the review of a return

**Found** by a model tester. An untracked payout needed review, and its return got a second review under the same key. `effects resolve KEY applied`, repeated as after `outcome_unknown`,
resolved first the payout and then the return, which nobody had seen.

**Cause.** The review of an unmatched event took a resolution without a revision, although a key does not name one review.

**Fix.** It requires the revision. **Cost.** One flag.

**Tests.** `TestReturnOfAPaymentThatIsNoLongerListedNeedsReviewOnce`, and the end-to-end test of an unmatched event.
