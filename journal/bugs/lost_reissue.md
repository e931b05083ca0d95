# A restore that lost a decline and its reissue paid twice

`backup/lost_reissue`. Found by: an independent model tester.

**How it showed.** A payout was pending in the backup, and declined and reissued in the lost history. The restored cluster sent it again: 20,000 cents paid, 10,000 in the ledger.

**Cause.** The lost reissue was not booked, and nothing stopped the payout that it had replaced.

**Fix.** The module [books the reissue](resubmission_order.md) and skips its number. That alone would only show the second payment. So it returns `ReplacesEarlier`.
From protocol 3 the handler's commit then records the outbox's last sequence for the entity, and its intents up to that sequence are looked up but never sent.

**Cost.** The provider's other pending payouts need a `resend`.

**Test.** `TestLostReissueIsNotRepeatedAndItsKeyIsSkipped`, `TestLostPaymentMayHaveReplacedTheEarlierIntentsOfItsEntity` and `TestIntentThatALostPaymentMayHaveReplacedIsNotSent` fail without the fix. The script now has 10,000 cents paid.
